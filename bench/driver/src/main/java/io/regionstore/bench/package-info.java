/** Verified benchmarks. */
@NullMarked
package io.regionstore.bench;

import org.jspecify.annotations.NullMarked;
