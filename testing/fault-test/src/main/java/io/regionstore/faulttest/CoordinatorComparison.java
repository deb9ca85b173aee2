package io.regionstore.faulttest;

import io.regionstore.coordination.ReleaseAuthentication;
import io.regionstore.launcher.ProcessStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/** Finds a coordinator whose data has diverged, which clients notice only by chance. */
final class CoordinatorComparison {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SESSION_TIMEOUT_MILLIS = 20_000;

  /** ZooKeeper's own records, and the disk epochs, which change in an idle cluster too. */
  private static final Set<String> SKIPPED_PATHS = Set.of("/zookeeper", "/file-service/servers");

  private CoordinatorComparison() {}

  /** Waits until every one of {@code coordinators} holds the same records, or throws. */
  static void awaitEqualData(List<ProcessStatus> coordinators) {
    FaultyCluster.waitUntil(
        TIMEOUT,
        "all coordinators to hold the same records",
        () -> {
          List<Optional<Map<String, String>>> trees =
              coordinators.parallelStream()
                  .map(CoordinatorComparison::readTree)
                  .distinct()
                  .toList();
          return trees.size() == 1 && trees.getFirst().isPresent();
        });
  }

  /** Returns the member's own copy of each record, or empty if the read was disturbed. */
  private static Optional<Map<String, String>> readTree(ProcessStatus coordinator) {
    try {
      var client = new ZooKeeper(coordinator.address().toString(), SESSION_TIMEOUT_MILLIS, _ -> {});
      try {
        ReleaseAuthentication.announceRelease(client);
        var records = new TreeMap<String, String>();
        readChildren(client, "", records);
        return Optional.of(records);
      } finally {
        client.close();
      }
    } catch (IOException | KeeperException exception) {
      return Optional.empty();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  private static void readChildren(ZooKeeper client, String parent, Map<String, String> records)
      throws KeeperException, InterruptedException {
    for (String name : client.getChildren(parent.isEmpty() ? "/" : parent, false)) {
      String path = parent + "/" + name;
      if (!SKIPPED_PATHS.contains(path)) {
        var stat = new Stat();
        byte[] value = Objects.requireNonNullElse(client.getData(path, false, stat), new byte[0]);
        records.put(path, stat.getVersion() + ":" + HexFormat.of().formatHex(value));
        if (stat.getNumChildren() > 0) {
          readChildren(client, path, records);
        }
      }
    }
  }
}
