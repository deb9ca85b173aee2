package io.regionstore.master.recovery;

import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.metadata.CopyCoverage;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.FollowedRanges;
import io.regionstore.protocol.PrefetchRegionsRequest;
import io.regionstore.protocol.PrepareTakeoverRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Has the followers of a server build their memtables, and load the indexes of their regions'
 * files. That is safe at any time, so a standby does it too.
 */
record TakeoverPreparation(MetadataState state, FollowerRing ring, ServerCaller caller) {
  /** A follower that a new server has displaced keeps its ranges until their next flush. */
  private static final int QUERIED_SERVER_COUNT = Followers.FOLLOWER_COUNT + 2;

  /** How long a follower may delay a takeover. The replay of a full log takes longer. */
  private static final Duration PREPARE_TIMEOUT = Duration.ofMillis(300);

  private static final Duration PREFETCH_TIMEOUT = Duration.ofSeconds(5);

  /** A follower loads the files of further regions when it opens them. */
  private static final int MAX_PREFETCHED_REGION_COUNT = 32;

  /** The regions that the follower {@code serverId} can open from its copy. */
  record Candidate(long serverId, CopyCoverage coverage) {}

  /** Sends a request to one shard. */
  interface ServerCaller {
    <Q, R> CompletableFuture<R> callServer(
        ServerRecord server, RpcMethod<Q, R> method, Q request, Duration timeout);
  }

  /** The future never fails. */
  CompletableFuture<List<Candidate>> prepareFollowers(ServerRecord owner) {
    return Futures.collectAll(
        ring.listSuccessors(owner, QUERIED_SERVER_COUNT).stream()
            .map(follower -> prepareFollower(follower, owner.getServerId()))
            .toList());
  }

  private CompletableFuture<Candidate> prepareFollower(ServerRecord follower, long logId) {
    var request =
        PrepareTakeoverRequest.newBuilder()
            .setServerId(follower.getServerId())
            .setLogId(logId)
            .build();
    return caller
        .callServer(follower, ClusterMethods.PREPARE_TAKEOVER, request, PREPARE_TIMEOUT)
        .exceptionally(_ -> FollowedRanges.getDefaultInstance())
        .thenApply(
            ranges -> {
              var coverage = new CopyCoverage(logId, ranges);
              prefetchFiles(follower, coverage, logId);
              return new Candidate(follower.getServerId(), coverage);
            });
  }

  private void prefetchFiles(ServerRecord follower, CopyCoverage coverage, long ownerId) {
    List<RegionRecord> records =
        state.getOwnedRegions(ownerId).stream()
            .filter(coverage::coversRegion)
            .limit(MAX_PREFETCHED_REGION_COUNT)
            .toList();
    if (!records.isEmpty()) {
      var request =
          PrefetchRegionsRequest.newBuilder()
              .setServerId(follower.getServerId())
              .addAllRecords(Reconciler.selectFirstBatch(records))
              .build();
      var _ =
          caller.callServer(follower, ClusterMethods.PREFETCH_REGIONS, request, PREFETCH_TIMEOUT);
    }
  }
}
