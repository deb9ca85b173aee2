/**
 * The cluster's configuration record, which has the feature level and the cluster-wide settings,
 * and its copy in each process.
 *
 * <p>No process polls the record. Each coordinator compares the revision in a node's heartbeat with
 * that of its own tree, and responds with the record if they differ. See
 * journal/decisions/feature-levels.md.
 */
@NullMarked
package io.regionstore.monitoring.configuration;

import org.jspecify.annotations.NullMarked;
