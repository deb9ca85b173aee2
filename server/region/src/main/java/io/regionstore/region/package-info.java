/** Regions: reads, writes, flush, compaction, split and move. */
@NullMarked
package io.regionstore.region;

import org.jspecify.annotations.NullMarked;
