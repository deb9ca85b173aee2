/** The conversion of command-line values. */
@NullMarked
package io.regionstore.options;

import org.jspecify.annotations.NullMarked;
