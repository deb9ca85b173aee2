package io.regionstore.master.membership;

import io.regionstore.runtime.MetricSink;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares each server's latencies with the cluster's median, and updates its weight. */
public final class SlowServerDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowServerDetector.class);

  /** Demotions at most double the load of the other servers. */
  private static final double MAX_LOST_WEIGHT_SHARE = 0.5;

  private final ServerMonitor monitor;
  private LatencySample median = LatencySample.EMPTY;
  private long demotionCount;

  public SlowServerDetector(ServerMonitor monitor) {
    this.monitor = monitor;
  }

  /** Must be called once per second. */
  public void updateWeights(Set<Long> movingServerIds) {
    List<ServerSession> servers = monitor.listJoinedServers();
    median =
        LatencySample.computeMedian(
            servers.stream().map(server -> server.latency.takeSample()).toList());
    double maxDecrease =
        MAX_LOST_WEIGHT_SHARE * servers.size()
            - servers.stream().mapToDouble(server -> server.weight.getLostWeight()).sum();
    ReplayPeriod replayPeriod = monitor.getReplayPeriod();
    for (ServerSession server : servers) {
      double previousWeight = server.weight.getValue();
      LatencySample sample = server.latency.getLastSample();
      boolean hasGrace = server.latency.isInGracePeriod() || replayPeriod.isActive();
      boolean isTransient =
          movingServerIds.contains(server.getId())
              || replayPeriod.isBalancingSuspended()
              || (hasGrace && sample.isOutlier(median));
      server.weight.update(
          sample,
          median,
          server.getStatus().getIsWarmingUp(),
          isTransient,
          Math.max(0, maxDecrease));
      if (server.weight.getValue() < previousWeight) {
        maxDecrease -= previousWeight - server.weight.getValue();
        demotionCount++;
        LOGGER.info(
            "{} with serverId={} is slow, and gets weight={}: {}, while the median is {}",
            server.record.getName(),
            server.getId(),
            server.weight.getValue(),
            sample,
            median);
      }
    }
  }

  /** Returns whether {@code server} has a stall that its load would not cause on a new owner. */
  public boolean isStalledByPauses(ServerSession server) {
    return server.latency.isStalled() && !server.latency.getLastSample().hasHighCpuShare(median);
  }

  public void reportMetrics(MetricSink sink) {
    List<ServerSession> servers = monitor.listJoinedServers();
    sink.addGauge(
        "balancer.slow.shards",
        "Shards that are giving up load, or have none, because they are slow",
        (double) servers.stream().filter(server -> server.weight.isSlow()).count());
    sink.addGauge(
        "balancer.limited.shards",
        "Slow, recovering and new shards, which get less than a full share of the load",
        (double) servers.stream().filter(server -> server.weight.getValue() < 1).count());
    sink.addCounter(
        "balancer.demotions", "Reductions of a slow shard's weight", (double) demotionCount);
  }
}
