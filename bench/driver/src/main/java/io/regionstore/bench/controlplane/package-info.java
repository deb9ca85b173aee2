/**
 * A benchmark of real masters and coordinators, with region servers that hold records and no rows.
 */
@NullMarked
package io.regionstore.bench.controlplane;

import org.jspecify.annotations.NullMarked;
