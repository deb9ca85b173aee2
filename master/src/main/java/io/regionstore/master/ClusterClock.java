package io.regionstore.master;

import io.regionstore.runtime.Environment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The median of the wall clocks of the hosts that run a region server or this master. A host has
 * one vote, because its processes share a clock. Of two middle clocks it takes the earlier, because
 * a clock that is ahead would expire cells permanently.
 */
final class ClusterClock {
  /** The clocks that outvote one wrong clock. */
  private static final int MIN_VOTER_COUNT = 3;

  /** A process's wall clock minus this process's monotonic clock. */
  private record Sample(String host, long offsetMicros) {}

  private final Environment environment;
  private final String ownHost;
  private final Map<Long, Sample> samplesByServerId = new HashMap<>();
  private Map<String, List<Long>> offsetsByHost = Map.of();
  private long medianOffsetMicros;

  ClusterClock(Environment environment, String ownHost) {
    this.environment = environment;
    this.ownHost = ownHost;
    updateMedian();
  }

  long getTimeMicros() {
    return getMonotonicMicros() + medianOffsetMicros;
  }

  /**
   * Returns whether the median can be used before the servers on {@code pendingHosts} have
   * answered: either it outvotes one wrong clock already, or they would add no other clock.
   */
  boolean isConfirmed(Stream<String> pendingHosts) {
    boolean hasEnoughProcesses = samplesByServerId.size() + 1 >= MIN_VOTER_COUNT;
    return offsetsByHost.size() >= MIN_VOTER_COUNT
        || pendingHosts.allMatch(host -> hasEnoughProcesses && offsetsByHost.containsKey(host));
  }

  /** Records a clock that a server read during a round trip that has just ended. */
  void recordSample(ServerSession server, long wallClockMicros, long roundTripNanos) {
    long readMicros = getMonotonicMicros() - roundTripNanos / 2_000;
    var sample = new Sample(server.address.host(), wallClockMicros - readMicros);
    if (samplesByServerId.put(server.getId(), sample) == null) {
      updateMedian();
    }
  }

  void removeServer(long serverId) {
    samplesByServerId.remove(serverId);
  }

  void updateMedian() {
    var ownSample = new Sample(ownHost, environment.getWallClockMicros() - getMonotonicMicros());
    offsetsByHost =
        Stream.concat(Stream.of(ownSample), samplesByServerId.values().stream())
            .collect(
                Collectors.groupingBy(
                    Sample::host, Collectors.mapping(Sample::offsetMicros, Collectors.toList())));
    medianOffsetMicros =
        selectMedian(offsetsByHost.values().stream().map(ClusterClock::selectMedian).toList());
  }

  private static long selectMedian(Collection<Long> values) {
    return values.stream().sorted().toList().get((values.size() - 1) / 2);
  }

  private long getMonotonicMicros() {
    return environment.getEventLoop().getMonotonicNanos() / 1_000;
  }
}
