/** Import and export of CSV and JSON Lines. */
@NullMarked
package io.regionstore.transfer;

import org.jspecify.annotations.NullMarked;
