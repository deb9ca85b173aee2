/** A region, its lifecycle, and the state that the regions of one host share. */
@NullMarked
package io.regionstore.region.core;

import org.jspecify.annotations.NullMarked;
