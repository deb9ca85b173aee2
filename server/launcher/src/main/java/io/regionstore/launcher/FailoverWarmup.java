package io.regionstore.launcher;

import static io.regionstore.launcher.WarmupCluster.FAMILY;
import static io.regionstore.launcher.WarmupCluster.TABLE;

import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;

/**
 * Runs a split, a move and two failovers in a {@link WarmupCluster}, so that this JVM has loaded
 * their classes and linked their lambdas before a range waits for them. See
 * journal/decisions/recovery-time.md.
 */
final class FailoverWarmup {
  private FailoverWarmup() {}

  /** Runs on the calling thread, and returns the value that the cluster has kept. */
  static long runFailovers() {
    var cluster = new WarmupCluster();
    cluster.await(cluster.admin.createTable(TableDefinition.create(TABLE).withFamily(FAMILY)));
    useRows(cluster);
    cluster.await(cluster.admin.flushTable(TABLE));
    cluster.await(cluster.admin.splitRegion(TABLE, new byte[] {'m'}));
    String targetName = cluster.await(cluster.moveFirstRegion());
    useRows(cluster);
    cluster.getProcess(cluster.await(cluster.admin.getClusterStatus()).masterName()).kill();
    cluster.getProcess(targetName).kill();
    return useRows(cluster);
  }

  /** Returns the number of calls so far, which a counter in the table holds. */
  private static long useRows(WarmupCluster cluster) {
    cluster.await(cluster.table.put("z", FAMILY, "text", "x".repeat(128 << 10)));
    cluster.await(cluster.table.get("z"));
    cluster.await(cluster.table.scanToList(Scan.ALL));
    return cluster.await(cluster.table.increment("a", FAMILY, "count", 1));
  }
}
