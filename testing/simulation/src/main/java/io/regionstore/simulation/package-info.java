/** Simulated time, network, coordination store and disks for deterministic tests. */
@NullMarked
package io.regionstore.simulation;

import org.jspecify.annotations.NullMarked;
