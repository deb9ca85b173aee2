/**
 * Benchmarks that check every result and reach the store only through {@link
 * io.regionstore.workload.StoreDriver}.
 *
 * <p>Every workload addresses a row by a <em>position</em>: a series, such as a vehicle, and a
 * sequence number within it. Keys sort as positions do, and values are pure functions of the seed
 * and the position, so the checker stores no rows.
 */
@NullMarked
package io.regionstore.workload;

import org.jspecify.annotations.NullMarked;
