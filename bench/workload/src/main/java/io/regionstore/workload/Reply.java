package io.regionstore.workload;

import org.jspecify.annotations.Nullable;

/**
 * The result of a successful operation.
 *
 * @param verification checks the response; too slow for an I/O thread
 */
record Reply(int rowCount, @Nullable Runnable verification) {}
