package io.regionstore.fileservice.repair;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.placement.RebalancePlanner;
import io.regionstore.fileservice.placement.RebalancePlanner.Move;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the moves of the {@link RebalancePlanner}, in rounds. A round moves only files that the
 * previous one found too, and only if both found the same servers. So neither short-lived files nor
 * restarts cause moves.
 *
 * <p>A server receives one move at a time, for half of the time. Moves pause during repairs.
 */
final class Rebalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Rebalancer.class);
  private static final Duration REPAIR_POLL_INTERVAL = Duration.ofSeconds(1);

  private record FileMove(long fileId, FileRecord file, Move move) {}

  private final Environment environment;
  private final EventLoop loop;
  private final FileServiceClient client;
  private final ReplicaMover mover;
  private final ShardMover shardMover;
  private final RepairQueue repairQueue;
  private final Duration interval;
  private final Supplier<Long> repairBytesPerSecond;

  // Owned by the running round.
  private List<String> previousServerNames = List.of();
  private long[] previousFileIds = {};

  private long roundStartNanos;
  private boolean isClosed;

  Rebalancer(
      ProcessContext context,
      FileServiceClient client,
      ReplicaMover mover,
      ShardMover shardMover,
      RepairQueue repairQueue,
      Duration interval) {
    this.environment = context.environment();
    this.loop = environment.getEventLoop();
    this.client = client;
    this.mover = mover;
    this.shardMover = shardMover;
    this.repairQueue = repairQueue;
    this.interval = interval;
    this.repairBytesPerSecond = context.settings().watchValue(FileServiceSettings.REPAIR_RATE);
  }

  /** The first round is delayed, so that it does not compete with a failover. */
  void start() {
    loop.schedule(
        interval,
        () ->
            PeriodicTasks.repeatWithDelay(
                loop,
                "rebalancing files",
                this::getRemainingTime,
                () -> !isClosed,
                this::runRound));
  }

  /** Starts no further move. */
  void close() {
    isClosed = true;
  }

  private Duration getRemainingTime() {
    return Duration.ofNanos(
        Math.max(0, interval.toNanos() - (loop.getMonotonicNanos() - roundStartNanos)));
  }

  private CompletableFuture<?> runRound() {
    return ReplicaInventory.collect(environment, client)
        .thenCompose(
            inventory -> Futures.computeInBackground(environment, () -> planMoves(inventory)))
        .whenComplete((_, _) -> roundStartNanos = loop.getMonotonicNanos())
        .thenCompose(
            moves -> Futures.awaitAll(moves.values().stream().map(this::runMoves).toList()));
  }

  /** Returns the moves by the name of their target. */
  private Map<String, Queue<FileMove>> planMoves(ReplicaInventory inventory) {
    List<RebalancePlanner.Server> servers = inventory.getServers().summarizeServers();
    List<String> serverNames = servers.stream().map(RebalancePlanner.Server::name).toList();
    long[] fileIds = inventory.listHealthyStoreFileIds();
    var moves = new TreeMap<String, Queue<FileMove>>();
    if (serverNames.equals(previousServerNames)) {
      long maxReceivedBytes = (long) (0.5 * repairBytesPerSecond.get() * interval.toSeconds());
      var planner = new RebalancePlanner(servers, maxReceivedBytes);
      for (long fileId : previousFileIds) {
        if (Arrays.binarySearch(fileIds, fileId) >= 0) {
          FileRecord file = inventory.getFileOrDefault(fileId);
          planMove(planner, file)
              .ifPresent(
                  move ->
                      moves
                          .computeIfAbsent(move.targetName(), _ -> new ArrayDeque<>())
                          .add(new FileMove(fileId, file, move)));
        }
      }
    }
    previousServerNames = serverNames;
    previousFileIds = fileIds;
    if (!moves.isEmpty()) {
      LOGGER.info(
          "rebalancing moves {} replicas to {} file servers",
          moves.values().stream().mapToInt(Queue::size).sum(),
          moves.size());
    }
    return moves;
  }

  private static Optional<Move> planMove(RebalancePlanner planner, FileRecord file) {
    return file.hasShards()
        ? planner.planShardMove(
            ShardLayouts.getServerNames(file.getShards()),
            ErasureCode.fromLayout(file.getShards()).getShardLength(file.getSealedLength()))
        : planner.planMove(FileRecords.getServerNames(file), file.getSealedLength());
  }

  private CompletableFuture<Void> runMoves(Queue<FileMove> moves) {
    return AsyncLoops.repeatWhile(
        loop,
        () -> !isClosed && !moves.isEmpty() && getRemainingTime().isPositive(),
        () ->
            repairQueue.isCopying()
                ? Futures.sleep(loop, REPAIR_POLL_INTERVAL)
                : runPacedMove(moves.remove()));
  }

  /** A failure ends the round's moves to this target. */
  private CompletableFuture<Void> runPacedMove(FileMove fileMove) {
    long startNanos = loop.getMonotonicNanos();
    return client
        .getCatalog()
        .readFile(fileMove.fileId())
        .thenCompose(
            file -> file.map(it -> runMove(fileMove, it)).orElseGet(Futures::completedVoid))
        .thenCompose(
            _ -> Futures.sleep(loop, Duration.ofNanos(loop.getMonotonicNanos() - startNanos)));
  }

  private CompletableFuture<Void> runMove(FileMove fileMove, Versioned<FileRecord> file) {
    if (!file.value().equals(fileMove.file())) {
      client.getCache().putFile(fileMove.fileId(), file.value());
      return Futures.completedVoid();
    }
    List<RemoteServer> sources =
        file.value().hasShards()
            ? client.getDirectory().getServers(file.value().getShards())
            : client.getDirectory().getServers(file.value());
    RemoteServer receiver = client.getDirectory().getServer(fileMove.move().targetName());
    List<RemoteServer> targets =
        sources.stream()
            .map(
                server -> server.getName().equals(fileMove.move().sourceName()) ? receiver : server)
            .toList();
    long domainCount =
        targets.stream()
            .filter(RemoteServer::isOperational)
            .map(RemoteServer::getFailureDomain)
            .distinct()
            .count();
    if (domainCount < Math.max(FileRecords.REPLICA_COUNT, sources.size())) {
      return Futures.completedVoid();
    }
    return file.value().hasShards()
        ? shardMover.changeFile(
            fileMove.fileId(),
            file.value(),
            change -> change.moveShards(Map.of(targets.indexOf(receiver), receiver), _ -> true))
        : mover.applyChange(
            new ReplicaMover.Change(fileMove.fileId(), sources, targets), file, _ -> {});
  }
}
