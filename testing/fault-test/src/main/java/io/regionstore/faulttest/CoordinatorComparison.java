package io.regionstore.faulttest;

import io.regionstore.coordination.ReleaseAuthentication;
import io.regionstore.launcher.Polling;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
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
import org.jspecify.annotations.Nullable;

/** Finds a coordinator whose data has diverged, which clients notice only by chance. */
final class CoordinatorComparison {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SESSION_TIMEOUT_MILLIS = 20_000;
  private static final int MAX_REPORTED_PATHS = 10;

  /** ZooKeeper's own records, and the disk epochs, which change in an idle cluster too. */
  private static final Set<String> SKIPPED_PATHS = Set.of("/zookeeper", "/file-service/servers");

  /** The paths that differed in the last complete sample, or null before the first one. */
  private @Nullable List<String> differingPaths;

  /** Waits until every one of {@code coordinators} holds the same records, or throws. */
  static void awaitEqualData(List<ProcessStatus> coordinators) {
    var comparison = new CoordinatorComparison();
    if (!Polling.waitUntil(
        TIMEOUT,
        () ->
            comparison.addSample(
                coordinators.parallelStream().map(CoordinatorComparison::readTree).toList()))) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "waited %d s for all coordinators to hold the same records: %s"
              .formatted(TIMEOUT.toSeconds(), comparison.describeDifference()));
    }
  }

  /** Returns whether {@code sample} has the tree of each coordinator, and all are equal. */
  boolean addSample(List<Optional<Map<String, String>>> sample) {
    if (sample.stream().anyMatch(Optional::isEmpty)) {
      return false;
    }
    List<Map<String, String>> trees = sample.stream().map(Optional::orElseThrow).toList();
    differingPaths =
        trees.stream()
            .flatMap(tree -> tree.keySet().stream())
            .distinct()
            .filter(path -> trees.stream().map(tree -> tree.get(path)).distinct().count() > 1)
            .sorted()
            .toList();
    return differingPaths.isEmpty();
  }

  String describeDifference() {
    return differingPaths == null
        ? "no attempt could read all of them"
        : "path_count=%d differed in the last attempt, starting with %s"
            .formatted(
                differingPaths.size(), differingPaths.stream().limit(MAX_REPORTED_PATHS).toList());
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
        readSubtree(client, path, records);
      }
    }
  }

  private static void readSubtree(ZooKeeper client, String path, Map<String, String> records)
      throws KeeperException, InterruptedException {
    var stat = new Stat();
    byte[] value = Objects.requireNonNullElse(client.getData(path, false, stat), new byte[0]);
    records.put(path, stat.getVersion() + ":" + HexFormat.of().formatHex(value));
    if (stat.getNumChildren() > 0) {
      readChildren(client, path, records);
    }
  }
}
