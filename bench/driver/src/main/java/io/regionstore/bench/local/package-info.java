/** Faults and probes for the benchmarks of a local cluster, which may be of another build. */
@NullMarked
package io.regionstore.bench.local;

import org.jspecify.annotations.NullMarked;
