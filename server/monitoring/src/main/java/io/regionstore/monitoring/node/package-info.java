/**
 * The list of a cluster's processes, the waits for absent ones, and the operator's declaration that
 * one is lost.
 *
 * <p>All of it must work while the cluster is blocked. So every node sends heartbeats directly to
 * every coordinator, which needs no quorum to report them, and every master and region server
 * handles the operator's requests. The coordination store only remembers the nodes that are down.
 * No failover depends on this package. See journal/decisions/node-list.md.
 */
@NullMarked
package io.regionstore.monitoring.node;

import org.jspecify.annotations.NullMarked;
