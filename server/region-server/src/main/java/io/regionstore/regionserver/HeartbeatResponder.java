package io.regionstore.regionserver;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.WallClockService;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.HeartbeatResponse;
import io.regionstore.protocol.ProbePeerRequest;
import io.regionstore.protocol.ProbePeerResponse;
import io.regionstore.protocol.ShardHeartbeat;
import io.regionstore.protocol.ShardStatus;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/**
 * Responds to the master for all shards of a process, on the event loop of shard 0. A response
 * needs a task on every shard's loop, so it shows that all of them make progress.
 */
final class HeartbeatResponder {
  private record Shard(
      EventLoop loop,
      BiFunction<HeartbeatRequest, ShardHeartbeat, ShardStatus.Builder> handler,
      BooleanSupplier reachesFileServers) {}

  private final ProcessContext process;
  private final EventLoop loop;
  private final MapReplica map;
  private final Map<Integer, Shard> shardsByIndex = new HashMap<>();

  /** Takes the context of shard 0. */
  HeartbeatResponder(ProcessContext process) {
    this.process = process;
    loop = process.environment().getEventLoop();
    map = new MapReplica(process.environment());
  }

  MapReplica getMap() {
    return map;
  }

  /**
   * Makes {@code handler} respond on the event loop of {@code shard}. It must precede {@link
   * #start}.
   */
  void addShard(
      ProcessContext shard,
      BiFunction<HeartbeatRequest, ShardHeartbeat, ShardStatus.Builder> handler,
      BooleanSupplier reachesFileServers) {
    shardsByIndex.put(
        shard.address().shardIndex(),
        new Shard(shard.environment().getEventLoop(), handler, reachesFileServers));
  }

  void start() {
    process.transport().serve(ClusterMethods.HEARTBEAT, this::respondToHeartbeat);
    process.transport().serve(ClusterMethods.PROBE_PEER, this::probePeer);
  }

  private CompletableFuture<HeartbeatResponse> respondToHeartbeat(HeartbeatRequest request) {
    CompletableFuture<Void> update = map.applyHeartbeat(request);
    // The times must not wait for the load of a snapshot. The shards take its schemas from the next
    // heartbeat.
    CompletableFuture<List<ShardStatus>> statuses =
        Futures.collectAll(
            request.getShardsList().stream().map(shard -> callShard(request, shard)).toList());
    return update.thenCombine(statuses, (_, shards) -> createResponse(request, shards));
  }

  private CompletableFuture<ShardStatus> callShard(
      HeartbeatRequest request, ShardHeartbeat heartbeat) {
    Shard shard = shardsByIndex.get(heartbeat.getShardIndex());
    if (shard == null) {
      return completedFuture(
          ShardStatus.newBuilder().setIncarnation(ShardStatus.Incarnation.ENDED).build());
    }
    if (shard.loop.isCurrentThread()) {
      return completedFuture(shard.handler.apply(request, heartbeat).build());
    }
    long startNanos = loop.getMonotonicNanos();
    return Futures.computeOn(
        shard.loop,
        loop,
        () -> {
          long queueNanos = shard.loop.getMonotonicNanos() - startNanos;
          return shard.handler.apply(request, heartbeat).setQueueNanos(queueNanos).build();
        });
  }

  private HeartbeatResponse createResponse(HeartbeatRequest request, List<ShardStatus> shards) {
    return HeartbeatResponse.newBuilder()
        .addAllShards(shards)
        .setWallClockMicros(process.environment().getWallClockMicros())
        .setMonotonicClockMicros(loop.getMonotonicNanos() / 1_000)
        .setHostId(process.settings().get(WallClockService.HOST_ID))
        .setMapVersion(map.getSchemas(request.getMasterTerm()).mapVersion())
        .setMapDigest(map.getDigest())
        .setHasLocations(map.hasLocations())
        .setExternalPauseNanos(loop.getExternalPauseNanos())
        .build();
  }

  /** A rejected certificate is a response of the peer, and a refused connection is none. */
  private CompletableFuture<ProbePeerResponse> probePeer(ProbePeerRequest request) {
    if (request.getRequiresFileServers()
        && !requireNonNull(shardsByIndex.get(0)).reachesFileServers.getAsBoolean()) {
      return completedFuture(ProbePeerResponse.getDefaultInstance());
    }
    return LivenessProbe.sendProbe(
            process.transport(),
            Address.parse(request.getAddress()),
            Duration.ofMillis(request.getTimeoutMillis()))
        .handle(
            (_, failure) ->
                ProbePeerResponse.newBuilder()
                    .setHasResponded(failure == null || !Futures.isTransient(failure))
                    .setPadding(request.getPadding())
                    .build());
  }
}
