package io.regionstore.master.recovery;

import static java.util.Objects.requireNonNull;

import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Chooses the servers that replay a dead server's log. The emptiest servers are often those of one
 * machine that has just started, and that machine must not replay all logs of another.
 */
final class TakeoverPlacement {
  /** After this long without a takeover, the earlier replays are taken to have ended. */
  private static final Duration REPLAY_DURATION = Duration.ofSeconds(5);

  /** Each new owner reads the dead server's whole log, so few servers share its regions. */
  private static final int MAX_FAN_OUT = 4;

  /** The replays that one host is taken to have cores and network bandwidth for. */
  private static final int PARALLEL_REPLAYS_PER_HOST = 2;

  /** The file servers and the network carry a whole log for each replay. */
  private static final int PARALLEL_REPLAYS_PER_CLUSTER = 48;

  private final MetadataState state;
  private final Map<String, Integer> replayCountsByHost = new HashMap<>();
  private long lastTakeoverNanos;

  TakeoverPlacement(MetadataState state) {
    this.state = state;
  }

  /**
   * Returns how many of {@code servers} share each of {@code logCount} logs. Once the servers or
   * their hosts are all busy, a wider fan-out only multiplies the bytes that they read.
   */
  static int chooseFanOut(List<ServerSession> servers, int logCount) {
    long hostCount = servers.stream().map(server -> server.address.host()).distinct().count();
    long parallelReplayCount =
        Math.min(
            servers.size(),
            Math.clamp(
                PARALLEL_REPLAYS_PER_HOST * hostCount, MAX_FAN_OUT, PARALLEL_REPLAYS_PER_CLUSTER));
    return Math.clamp(Math.ceilDiv(parallelReplayCount, logCount), 1, MAX_FAN_OUT);
  }

  /**
   * Returns {@code count} of {@code servers}: the emptiest ones on the hosts with the fewest recent
   * replays per server.
   */
  List<Long> chooseServerIds(List<ServerSession> servers, int count, long nowNanos) {
    if (nowNanos - lastTakeoverNanos > REPLAY_DURATION.toNanos()) {
      replayCountsByHost.clear();
    }
    lastTakeoverNanos = nowNanos;
    Map<String, Long> serverCountsByHost =
        servers.stream()
            .collect(Collectors.groupingBy(server -> server.address.host(), Collectors.counting()));
    Comparator<ServerSession> preference =
        Comparator.<ServerSession>comparingDouble(
                server ->
                    (double) replayCountsByHost.getOrDefault(server.address.host(), 0)
                        / requireNonNull(serverCountsByHost.get(server.address.host())))
            .thenComparingInt(server -> state.getOwnedRegions(server.getId()).size());
    var candidates = new ArrayList<>(servers);
    var serverIds = new ArrayList<Long>();
    while (serverIds.size() < count) {
      ServerSession chosen = Collections.min(candidates, preference);
      candidates.remove(chosen);
      replayCountsByHost.merge(chosen.address.host(), 1, Integer::sum);
      serverIds.add(chosen.getId());
    }
    return serverIds;
  }
}
