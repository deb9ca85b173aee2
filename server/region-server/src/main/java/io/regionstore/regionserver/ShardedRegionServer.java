package io.regionstore.regionserver;

import io.regionstore.backup.StorageProvider;
import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.region.core.ProcessBudgets;
import io.regionstore.regionserver.traffic.RateLimiter;
import io.regionstore.regionserver.traffic.TableLabels;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The region server role: one {@link RegionServer} per event loop. The shards share no mutable
 * state but the {@link MapReplica}, {@link ProcessBudgets}, {@link RateLimiter} and {@link
 * TableLabels}, and pass each other only tasks. Unless they state otherwise, the methods of this
 * class run on the loop of shard 0. See journal/decisions/shards.md.
 */
public final class ShardedRegionServer implements Service {
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(100);

  private record Status(
      Optional<String> unreadyReason,
      Set<String> awaitedNodeNames,
      boolean hasUnreachableRegions,
      boolean isWarmingUp) {}

  private static final class Shard {
    final EventLoop loop;
    final RegionServer server;

    /** A copy for shard 0, which is at most {@link #STATUS_INTERVAL} old. */
    volatile Status publishedStatus =
        new Status(
            Optional.of("it is starting"),
            Set.of(),
            /* hasUnreachableRegions= */ false,
            /* isWarmingUp= */ false);

    Shard(
        ProcessContext context,
        ProcessBudgets processBudgets,
        RateLimiter rateLimiter,
        TableLabels tableLabels,
        HeartbeatResponder heartbeatResponder) {
      loop = context.environment().getEventLoop();
      server =
          new RegionServer(context, processBudgets, rateLimiter, tableLabels, heartbeatResponder);
    }

    Status getStatus() {
      return loop.isCurrentThread()
          ? new Status(
              server.findUnreadyReason(),
              Set.copyOf(server.getAwaitedNodeNames()),
              server.hasUnreachableRegions(),
              server.isWarmingUp())
          : publishedStatus;
    }
  }

  private final List<Shard> shards = new ArrayList<>();

  /** Takes one context per shard, in index order. Each has the settings of the whole process. */
  public ShardedRegionServer(List<ProcessContext> contexts) {
    var processBudgets = new ProcessBudgets();
    var rateLimiter = new RateLimiter();
    var tableLabels = new TableLabels();
    var heartbeatResponder = new HeartbeatResponder(contexts.getFirst());
    for (ProcessContext context : contexts) {
      shards.add(
          new Shard(
              context.withSettings(
                  ShardSettings.divideSettings(context.settings(), contexts.size())),
              processBudgets,
              rateLimiter,
              tableLabels,
              heartbeatResponder));
    }
  }

  @Override
  public CompletableFuture<Void> start() {
    for (Shard shard : shards.subList(1, shards.size())) {
      shard.loop.execute(
          () ->
              PeriodicTasks.repeatAtInterval(
                  shard.loop,
                  STATUS_INTERVAL,
                  () -> true,
                  () -> shard.publishedStatus = shard.getStatus()));
    }
    return invokeOnAllShards(RegionServer::start);
  }

  @Override
  public CompletableFuture<Void> stop() {
    return invokeOnAllShards(RegionServer::stop);
  }

  /** The balancer defers its moves to a new process while this is true. Thread-safe. */
  public void setRunningWarmup(boolean isRunningWarmup) {
    shards.forEach(shard -> shard.server.setRunningWarmup(isRunningWarmup));
  }

  /** Runs {@link RegionServer#warmUp} on the calling thread, which must not be an event loop. */
  public void warmUp() {
    shards.getFirst().server.warmUp(); // The shards share the compiled code.
  }

  /** See {@link RegionServer#setCertificateCheck}. Each shard calls the check on its own loop. */
  public void setCertificateCheck(BooleanSupplier hasValidCertificate) {
    shards.forEach(shard -> shard.server.setCertificateCheck(hasValidCertificate));
  }

  /** See {@link RegionServer#enforceRateLimits}. */
  public void enforceRateLimits(Supplier<ConfigurationRecord> recordSupplier) {
    shards.getFirst().server.enforceRateLimits(recordSupplier);
  }

  /** See {@link RegionServer#setPolicyRefresher}. */
  public void setPolicyRefresher(PolicyRefresher policyRefresher) {
    shards.forEach(shard -> shard.server.setPolicyRefresher(policyRefresher));
  }

  /** Gives the tasks of backup jobs their object storage. Call it before start. */
  public void setStorageProvider(StorageProvider storageProvider) {
    shards.forEach(shard -> shard.server.setStorageProvider(storageProvider));
  }

  /** Returns whether a shard has had a substantial request rate. May be called from any thread. */
  public boolean hasServedLoad() {
    return shards.stream().anyMatch(shard -> shard.server.hasServedLoad());
  }

  /** See {@link RegionServer#findTableName}. It may be called on the loop of any shard. */
  public @Nullable String findTableName(long tableId) {
    for (Shard shard : shards) {
      if (shard.loop.isCurrentThread()) {
        return shard.server.findTableName(tableId);
      }
    }
    throw new IllegalStateException(
        "thread " + Thread.currentThread().getName() + " is not the event loop of a shard");
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return shards.stream().flatMap(shard -> shard.getStatus().unreadyReason().stream()).findFirst();
  }

  @Override
  public boolean isWarmingUp() {
    return shards.stream().anyMatch(shard -> shard.getStatus().isWarmingUp());
  }

  @Override
  public List<String> getAwaitedNodeNames() {
    return shards.stream()
        .flatMap(shard -> shard.getStatus().awaitedNodeNames().stream())
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public boolean hasUnreachableRegions() {
    return shards.stream().anyMatch(shard -> shard.getStatus().hasUnreachableRegions());
  }

  @Override
  public void reportMetrics(MetricSink sink) {
    sink.addGauge("shards", "The event loops that host regions", shards.size());
  }

  /** Reports the metrics of one shard. Called on the loop of that shard. */
  public void reportShardMetrics(int shardIndex, MetricSink sink) {
    shards.get(shardIndex).server.reportMetrics(sink);
  }

  private CompletableFuture<Void> invokeOnAllShards(
      Function<RegionServer, CompletableFuture<Void>> action) {
    return Futures.awaitAll(
            shards.stream()
                .map(shard -> Futures.invokeOn(shard.loop, () -> action.apply(shard.server)))
                .toList())
        .whenCompleteAsync((_, _) -> {}, shards.getFirst().loop);
  }

  /**
   * Gives each shard, by its index, a transport to the sources of replicas. Call it before start.
   */
  public void setSourceTransports(IntFunction<Transport> transportFactory) {
    for (int index = 0; index < shards.size(); index++) {
      int shardIndex = index;
      shards.get(index).server.setSourceTransport(() -> transportFactory.apply(shardIndex));
    }
  }
}
