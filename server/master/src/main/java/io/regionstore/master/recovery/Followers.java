package io.regionstore.master.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.recovery.TakeoverPreparation.Candidate;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.SetFollowersRequest;
import io.regionstore.rpc.RpcMethod;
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
  static final int FOLLOWER_COUNT = 4;

  private static final Duration ASSIGNMENT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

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
   * Prepares the followers of {@code serverId}, if it still has its row. The future never fails.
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
    return new TakeoverPreparation(state, ring, this::callServer).prepareFollowers(owner);
  }

  private <Q, R> CompletableFuture<R> callServer(
      ServerRecord server, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return monitor.callServer(server.getServerId(), method, request, timeout);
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
