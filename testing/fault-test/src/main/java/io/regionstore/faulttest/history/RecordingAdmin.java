package io.regionstore.faulttest.history;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.CheckResult;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.ServerInfo;
import io.regionstore.faulttest.history.Event.ListedRegion;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Splits, merges, moves, listings and checks. Each adds its result to the history, or its future
 * fails.
 */
final class RecordingAdmin {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(1);
  private static final int RESPLIT_RADIUS = 20;
  private static final Pattern MERGE_LIMIT_MESSAGE =
      Pattern.compile("would split again|compact the table first");

  private final Environment environment;
  private final AsyncAdmin admin;
  private final String tableName;
  private final RecordingTable probeTable;
  private final KeySpace keys;
  private final History history;

  RecordingAdmin(
      Environment environment,
      RegionStoreClient client,
      String tableName,
      KeySpace keys,
      History history) {
    this.environment = environment;
    this.admin = client.getAsyncAdmin();
    this.tableName = tableName;
    this.probeTable =
        new RecordingTable(client.getAsyncTable(tableName), environment.getRandom(), keys, history);
    this.keys = keys;
    this.history = history;
  }

  /** Splits at a random key, often in a recent daughter, while a probe writes and reads it. */
  CompletableFuture<Void> splitRandomRegion() {
    RandomGenerator random = environment.getRandom();
    int key =
        random.nextBoolean()
            ? keys.chooseKeyNearFocus(random, RESPLIT_RADIUS)
            : random.nextInt(keys.getKeyCount());
    keys.setFocus(key);
    long startNanos = history.getNanos();
    CompletableFuture<Void> split =
        admin
            .splitRegion(tableName, RowFormat.encodeKey(key))
            .whenComplete(
                (_, failure) ->
                    history.add(
                        new Event.SplitRequest(
                            history.measureSince(startNanos), key, failure == null)));
    return CompletableFuture.allOf(split, probeUntilDone(key, split));
  }

  /**
   * Merges the region of a frequently used key with an adjacent one, while a probe uses the key.
   */
  CompletableFuture<Void> mergeRandomRegions() {
    RandomGenerator random = environment.getRandom();
    int key = keys.chooseKey(random);
    return listRegions()
        .thenCompose(
            regions -> {
              if (regions.size() == 1) {
                return Futures.completedVoid();
              }
              int keyIndex = findRegionIndex(regions, RowFormat.formatKey(key));
              int lowerIndex = Math.clamp(keyIndex - random.nextLong(2), 0, regions.size() - 2);
              CompletableFuture<Void> merge =
                  mergeRegions(regions.get(lowerIndex), regions.get(lowerIndex + 1));
              return CompletableFuture.allOf(merge, probeUntilDone(key, merge));
            });
  }

  /** Moves the region of a frequently used key. */
  CompletableFuture<Void> moveRandomRegion() {
    RandomGenerator random = environment.getRandom();
    String key = RowFormat.formatKey(keys.chooseKey(random));
    return admin
        .getClusterStatus()
        .thenCompose(
            status -> {
              List<ServerInfo> servers = status.regionServers();
              if (servers.isEmpty()) {
                return Futures.completedVoid();
              }
              String serverName = servers.get(random.nextInt(servers.size())).name();
              return listRegions()
                  .thenCompose(
                      regions ->
                          moveRegion(regions.get(findRegionIndex(regions, key)).id(), serverName));
            });
  }

  CompletableFuture<List<RegionInfo>> listRegions() {
    long startNanos = history.getNanos();
    return admin
        .listRegions(tableName)
        .thenApply(
            regions -> {
              history.add(
                  new Event.Listing(
                      history.measureSince(startNanos),
                      regions.stream().map(RecordingAdmin::describeRegion).toList()));
              return regions;
            });
  }

  CompletableFuture<CheckResult> checkCluster() {
    long startNanos = history.getNanos();
    return admin
        .checkCluster()
        .thenApply(
            result -> {
              history.add(
                  new Event.ClusterCheck(history.measureSince(startNanos), result.violations()));
              return result;
            });
  }

  CompletableFuture<Void> flushOrCompact() {
    return environment.getRandom().nextInt(4) == 0
        ? admin.compactTable(tableName)
        : admin.flushTable(tableName);
  }

  /** Returns whether the split journal is empty and all regions are online. */
  CompletableFuture<Boolean> checkSettled() {
    return checkCluster()
        .thenCompose(
            result ->
                listRegions()
                    .thenApply(
                        regions ->
                            result.splitsInTransition() == 0
                                && regions.stream().allMatch(RegionInfo::isOnline)));
  }

  private CompletableFuture<Void> probeUntilDone(int key, CompletableFuture<?> split) {
    var result = new CompletableFuture<Void>();
    runProbe(key, split, result);
    return result;
  }

  private void runProbe(int key, CompletableFuture<?> split, CompletableFuture<Void> result) {
    Futures.handleOutcome(
        probeTable
            .writeRow(key)
            .thenCompose(_ -> probeTable.readRows(List.of(key)))
            .thenCompose(_ -> Futures.sleep(environment.getEventLoop(), PROBE_INTERVAL)),
        _ -> {
          if (split.isDone()) {
            result.complete(null);
          } else {
            runProbe(key, split, result);
          }
        },
        result::completeExceptionally);
  }

  private CompletableFuture<Void> moveRegion(long regionId, String serverName) {
    long startNanos = history.getNanos();
    return admin
        .moveRegion(regionId, serverName)
        .thenRun(
            () ->
                history.add(new Event.Move(history.measureSince(startNanos), regionId, serverName)))
        .exceptionallyCompose(
            // The region may have split, and the server may have left, since they were listed.
            failure ->
                StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                    ? Futures.completedVoid()
                    : failedFuture(failure));
  }

  private CompletableFuture<Void> mergeRegions(RegionInfo lower, RegionInfo upper) {
    long startNanos = history.getNanos();
    return admin
        .mergeRegions(lower.id(), upper.id())
        .whenComplete(
            (_, failure) ->
                history.add(
                    new Event.MergeRequest(
                        history.measureSince(startNanos),
                        describeRegion(lower),
                        describeRegion(upper),
                        failure == null)))
        .exceptionallyCompose(
            // A region may have split since it was listed, and the two may be too large together.
            failure ->
                StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                        || MERGE_LIMIT_MESSAGE.matcher(failure.toString()).find()
                    ? Futures.completedVoid()
                    : failedFuture(failure));
  }

  private static int findRegionIndex(List<RegionInfo> regions, String key) {
    return (int)
        regions.stream()
            .skip(1)
            .takeWhile(region -> RowFormat.decodeText(region.startKey()).compareTo(key) <= 0)
            .count();
  }

  private static ListedRegion describeRegion(RegionInfo region) {
    return new ListedRegion(
        region.id(),
        RowFormat.decodeText(region.startKey()).intern(),
        RowFormat.decodeText(region.endKey()).intern(),
        region.epoch());
  }
}
