package io.regionstore.master.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.CopyCoverage;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.FollowedRanges;
import io.regionstore.protocol.PrefetchRegionsRequest;
import io.regionstore.protocol.PrepareTakeoverRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SetFollowersRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells each region server its followers, and asks them what they have when it fails. Only speed
 * depends on the answers: a new owner checks its own copy, and replays the log if it has none.
 */
final class Followers {
  private static final int FOLLOWER_COUNT = 4;

  /** A follower that a new server has displaced keeps its ranges until their next flush. */
  private static final int QUERIED_SERVER_COUNT = FOLLOWER_COUNT + 2;

  private static final Duration ASSIGNMENT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** How long a follower may delay a takeover. The replay of a full log takes longer. */
  private static final Duration PREPARE_TIMEOUT = Duration.ofMillis(300);

  /** A follower loads the files of further regions when it opens them. */
  private static final int MAX_PREFETCHED_REGION_COUNT = 32;

  /** The regions that the follower {@code serverId} can open from its copy. */
  record Candidate(long serverId, CopyCoverage coverage) {}

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;

  /** The last request to each server, unless it has failed. */
  private final Map<Long, SetFollowersRequest> requestsByServerId = new HashMap<>();

  private List<ServerRecord> ringServers = List.of();
  private FollowerRing ring = new FollowerRing(ringServers);
  private boolean isAssignmentDue;

  Followers(MasterTerm term, MetadataState state, ServerMonitor monitor) {
    this.term = term;
    this.state = state;
    this.monitor = monitor;
  }

  void start() {
    term.runPeriodically(ASSIGNMENT_INTERVAL, this::assignFollowers);
  }

  /**
   * Has the followers of {@code serverId}, which still has its row, build their memtables and load
   * the indexes of their regions' files. The future never fails.
   */
  CompletableFuture<List<Candidate>> prepareTakeover(long serverId) {
    ServerRecord owner = state.findServer(serverId);
    if (owner == null || state.getOwnedRegions(serverId).isEmpty()) {
      return completedFuture(List.of());
    }
    // Each death changes the servers, so a new ring for each would take quadratic time.
    if (!ringServers.contains(owner)) {
      updateRing();
    }
    return Futures.collectAll(
        ring.listSuccessors(owner, QUERIED_SERVER_COUNT).stream()
            .map(follower -> prepareFollower(follower.getServerId(), serverId))
            .toList());
  }

  /** Has the followers of {@code owner} build their memtables before a term has sessions. */
  static void requestPreparation(Transport transport, FollowerRing ring, ServerRecord owner) {
    for (ServerRecord follower : ring.listSuccessors(owner, QUERIED_SERVER_COUNT)) {
      var _ =
          transport.call(
              Address.parse(follower.getAddress()).withShardIndex(follower.getShardIndex()),
              ClusterMethods.PREPARE_TAKEOVER,
              PrepareTakeoverRequest.newBuilder()
                  .setServerId(follower.getServerId())
                  .setLogId(owner.getServerId())
                  .build(),
              CALL_TIMEOUT);
    }
  }

  private CompletableFuture<Candidate> prepareFollower(long followerId, long logId) {
    var request =
        PrepareTakeoverRequest.newBuilder().setServerId(followerId).setLogId(logId).build();
    return monitor
        .callServer(followerId, ClusterMethods.PREPARE_TAKEOVER, request, PREPARE_TIMEOUT)
        .exceptionally(_ -> FollowedRanges.getDefaultInstance())
        .thenApply(
            ranges -> {
              var candidate = new Candidate(followerId, new CopyCoverage(logId, ranges));
              prefetchFiles(candidate, logId);
              return candidate;
            });
  }

  private void prefetchFiles(Candidate candidate, long ownerId) {
    List<RegionRecord> records =
        state.getOwnedRegions(ownerId).stream()
            .filter(candidate.coverage::coversRegion)
            .limit(MAX_PREFETCHED_REGION_COUNT)
            .toList();
    if (!records.isEmpty()) {
      var request =
          PrefetchRegionsRequest.newBuilder()
              .setServerId(candidate.serverId)
              .addAllRecords(Reconciler.selectFirstBatch(records))
              .build();
      var _ =
          monitor.callServer(
              candidate.serverId, ClusterMethods.PREFETCH_REGIONS, request, CALL_TIMEOUT);
    }
  }

  private void updateRing() {
    List<ServerRecord> servers = List.copyOf(state.getServers());
    if (!servers.equals(ringServers)) {
      ringServers = servers;
      ring = new FollowerRing(servers);
      requestsByServerId.keySet().removeIf(serverId -> state.findServer(serverId) == null);
      isAssignmentDue = true;
    }
  }

  private void assignFollowers() {
    updateRing();
    if (isAssignmentDue) {
      isAssignmentDue = false;
      ringServers.forEach(this::sendFollowersIfChanged);
    }
  }

  private void sendFollowersIfChanged(ServerRecord owner) {
    SetFollowersRequest.Builder builder =
        SetFollowersRequest.newBuilder().setServerId(owner.getServerId());
    for (ServerRecord follower : ring.listSuccessors(owner, FOLLOWER_COUNT)) {
      builder
          .addFollowersBuilder()
          .setServerId(follower.getServerId())
          .setAddress(follower.getAddress())
          .setShardIndex(follower.getShardIndex());
    }
    SetFollowersRequest request = builder.build();
    if (!request.equals(requestsByServerId.put(owner.getServerId(), request))) {
      Futures.handleOutcome(
          monitor.callServer(
              owner.getServerId(), ClusterMethods.SET_FOLLOWERS, request, CALL_TIMEOUT),
          _ -> {},
          _ -> {
            requestsByServerId.remove(owner.getServerId());
            isAssignmentDue = true;
          });
    }
  }
}
