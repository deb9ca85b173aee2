/** Runs the benchmark workloads on HBase and Cassandra, and tabulates the results. */
@NullMarked
package io.regionstore.compare;

import org.jspecify.annotations.NullMarked;
