/** Rate limits and per-table metrics of reads and writes. See journal/decisions/rate-limits.md. */
@NullMarked
package io.regionstore.regionserver.traffic;

import org.jspecify.annotations.NullMarked;
