/** The compilation and evaluation of row filters. */
@NullMarked
package io.regionstore.storage.filter;

import org.jspecify.annotations.NullMarked;
