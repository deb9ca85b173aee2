package io.regionstore.master.membership;

import io.regionstore.runtime.MetricSink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares each server's latencies with the cluster's median, and updates its weight. */
public final class SlowServerDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowServerDetector.class);

  /** Demotions at most double the load of the other servers. */
  private static final double MAX_LOST_WEIGHT_SHARE = 0.5;

  // In a large cluster they take the larger of this share, and the weight of this many hosts.
  private static final double LARGE_CLUSTER_LOST_WEIGHT_SHARE = 0.1;
  private static final double MAX_LOST_HOST_COUNT = 2;

  /** Slow episodes are common once this share of the other hosts, or one, has had one recently. */
  private static final double COMMON_EPISODE_HOST_SHARE = 0.02;

  private static final int EPISODE_RETENTION_SAMPLE_COUNT = 60;

  /** For each host with a recent slow episode, the index of the last such sample. */
  private final Map<String, Long> episodeIndexesByHost = new HashMap<>();

  private final ServerMonitor monitor;
  private long sampleIndex;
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
    long hostCount = servers.stream().map(server -> server.address.host()).distinct().count();
    double maxLostShare =
        Math.clamp(
            MAX_LOST_HOST_COUNT / (double) hostCount,
            LARGE_CLUSTER_LOST_WEIGHT_SHARE,
            MAX_LOST_WEIGHT_SHARE);
    sampleIndex++;
    episodeIndexesByHost
        .values()
        .removeIf(index -> sampleIndex - index > EPISODE_RETENTION_SAMPLE_COUNT);
    double maxDecrease =
        maxLostShare * servers.size()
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
      server.weight.setRequiresSustainedSlowness(areEpisodesCommon(server, hostCount));
      server.weight.update(
          sample,
          median,
          server.getStatus().getIsWarmingUp(),
          isTransient,
          Math.max(0, maxDecrease));
      if (server.weight.hasSlowEpisode()) {
        episodeIndexesByHost.put(server.address.host(), sampleIndex);
      }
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

  /** Where slowness moves from host to host, an eviction costs more than the episode would. */
  private boolean areEpisodesCommon(ServerSession server, long hostCount) {
    int otherHostCount =
        episodeIndexesByHost.size()
            - (episodeIndexesByHost.containsKey(server.address.host()) ? 1 : 0);
    return otherHostCount >= Math.max(1, COMMON_EPISODE_HOST_SHARE * (double) hostCount);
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
