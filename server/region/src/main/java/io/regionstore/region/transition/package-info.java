/** Opens, moves, splits and merges regions. */
@NullMarked
package io.regionstore.region.transition;

import org.jspecify.annotations.NullMarked;
