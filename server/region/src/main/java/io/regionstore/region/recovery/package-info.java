/** Replays a dead server's log into memtables. */
@NullMarked
package io.regionstore.region.recovery;

import org.jspecify.annotations.NullMarked;
