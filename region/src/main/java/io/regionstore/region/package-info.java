/** Regions: reads, writes, flush, compaction, split, move and record transitions. */
@NullMarked
package io.regionstore.region;

import org.jspecify.annotations.NullMarked;
