/** Import and export of CSV and JSON Lines. */
@NullMarked
package io.regionstore.importexport;

import org.jspecify.annotations.NullMarked;
