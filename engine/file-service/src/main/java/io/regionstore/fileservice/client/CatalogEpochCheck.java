package io.regionstore.fileservice.client;

import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.CatalogVersions;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A client's check that the catalog has the disk epochs and {@link CatalogVersions} which file
 * servers have reported. A file server finds a rollback of the coordinators only at its next disk
 * epoch, and only if it reaches them, but file contents must not come to depend on older
 * coordinators meanwhile.
 *
 * <p>A log segment takes its first append only after two servers have synced a new catalog version.
 * The deletion of a segment, the seal of a store file and a commit to the metadata root wait for
 * such a sync too, but for at most {@link #STORE_TIMEOUT}. The seal of a segment does not wait.
 */
record CatalogEpochCheck(Catalog catalog, ClusterRestartCheck restartCheck) {
  /** That of an append to a log segment, which is also one sync. */
  static final Duration STORE_TIMEOUT = Duration.ofSeconds(5);

  /** Keeps the cost of {@link #advanceOtherVersions} independent of the cluster's size. */
  private static final int MAX_OTHER_SERVER_COUNT = 8;

  /** As {@link #checkStatuses}, with the last status that each of {@code servers} has reported. */
  CompletableFuture<Map<String, Integer>> checkServers(List<RemoteServer> servers) {
    return checkStatuses(servers.stream().flatMap(it -> it.getLastStatus().stream()).toList());
  }

  /**
   * Returns the recorded catalog versions by server name. Fails with {@code UNAVAILABLE} if the
   * catalog is older than one of {@code statuses}, any file server has halted the cluster, or the
   * {@link ClusterRestartCheck} waits.
   */
  CompletableFuture<Map<String, Integer>> checkStatuses(List<ServerStatus> statuses) {
    List<ServerStatus> absentStatuses = restartCheck.listLastStatusesOfAbsentServers();
    return checkRecords(catalog, Stream.concat(statuses.stream(), absentStatuses.stream()).toList())
        .thenCompose(
            versions -> restartCheck.checkAbsentServers(statuses).thenApply(_ -> versions));
  }

  /** As {@link #checkStatuses}, without the {@link ClusterRestartCheck}. */
  static CompletableFuture<Map<String, Integer>> checkRecords(
      Catalog catalog, List<ServerStatus> statuses) {
    List<String> names = statuses.stream().map(ServerStatus::getServerName).toList();
    return catalog
        .readServers(names)
        .thenCombine(
            catalog.getVersions().readVersions(names),
            (records, versions) -> {
              var versionsByServerName = new TreeMap<String, Integer>();
              for (int index = 0; index < names.size(); index++) {
                checkStatus(
                    statuses.get(index),
                    records.get(index).map(ServerRecord::getDiskEpoch).orElse(0L),
                    versions.get(index));
                versionsByServerName.put(names.get(index), versions.get(index));
              }
              return versionsByServerName;
            })
        .thenCombine(catalog.getHalts().checkNotHalted(), (versions, _) -> versions);
  }

  /** Runs {@link #checkServers}, and then {@link #storeNextVersions}. */
  CompletableFuture<Boolean> advanceVersions(List<RemoteServer> servers) {
    return checkServers(servers).thenCompose(versions -> storeNextVersions(servers, versions));
  }

  /**
   * Starts {@link #advanceVersions} for random servers that {@code file} does not list. A server
   * that detects no rollback publishes disk epochs to the older coordinators, and then rejects the
   * current ones.
   */
  void advanceOtherVersions(ServerDirectory directory, FileRecord file, RandomGenerator random) {
    var servers = new ArrayList<>(directory.getServers());
    servers.removeAll(directory.getServers(file));
    advanceRandomVersions(servers, random);
  }

  /** The evidence of a passed check expires in a pause, and an idle cluster would not renew it. */
  void renewRestartEvidence(ServerDirectory directory, RandomGenerator random) {
    if (restartCheck.isEvidenceLost()) {
      advanceRandomVersions(new ArrayList<>(directory.getServers()), random);
    }
  }

  private void advanceRandomVersions(List<RemoteServer> servers, RandomGenerator random) {
    servers.removeIf(server -> !server.isOperational());
    if (!servers.isEmpty()) {
      Collections.shuffle(servers, random);
      var _ = advanceVersions(servers.stream().limit(MAX_OTHER_SERVER_COUNT).toList());
    }
  }

  /**
   * Gives each operational server the successor of its version in a result of {@link
   * #checkServers}. Returns whether two have synced it. Those detect the loss of any write to the
   * coordination store that preceded that check. It also waits for a sole operational server.
   */
  CompletableFuture<Boolean> storeNextVersions(
      List<RemoteServer> servers, Map<String, Integer> versionsByServerName) {
    var increments = new ArrayList<CompletableFuture<Integer>>();
    var calls = new ArrayList<CompletableFuture<Void>>();
    for (RemoteServer server : servers) {
      Integer version = versionsByServerName.get(server.getName());
      if (version != null && server.isOperational()) {
        var increment = catalog.getVersions().incrementVersion(server.getName(), version);
        increments.add(increment);
        calls.add(increment.thenCompose(it -> server.storeCatalogVersion(it, STORE_TIMEOUT)));
      }
    }
    int awaitedCount = Math.min(calls.size(), FileRecords.WRITE_QUORUM);
    return Futures.awaitAll(increments)
        .thenCompose(
            _ ->
                Quorum.awaitQuorum(calls, awaitedCount, "storing a catalog version")
                    .handle(
                        (_, failure) ->
                            failure == null && awaitedCount == FileRecords.WRITE_QUORUM));
  }

  private static void checkStatus(ServerStatus status, long recordedEpoch, int recordedVersion) {
    String name = status.getServerName();
    if (recordedEpoch < status.getDiskEpoch()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          FileRecords.describeRollback(name, recordedEpoch, status.getDiskEpoch()));
    }
    if (CatalogVersions.isOlder(recordedVersion, status.getCatalogVersion())) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          FileRecords.describeVersionRollback(name, recordedVersion, status.getCatalogVersion()));
    }
  }
}
