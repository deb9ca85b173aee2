/** Keeps the hosted regions of replicas up to date with their sources. */
@NullMarked
package io.regionstore.region.replication;

import org.jspecify.annotations.NullMarked;
