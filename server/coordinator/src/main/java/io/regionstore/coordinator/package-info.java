/**
 * The coordinator process: an embedded ZooKeeper server, and the guards of its disk and its vote.
 */
@NullMarked
package io.regionstore.coordinator;

import org.jspecify.annotations.NullMarked;
