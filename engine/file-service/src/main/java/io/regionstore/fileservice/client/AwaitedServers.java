package io.regionstore.fileservice.client;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The absent file servers that the seals of one process wait for. Owned by the event loop. */
final class AwaitedServers {
  private static final Logger LOGGER = LoggerFactory.getLogger(AwaitedServers.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

  /** A shorter wait is normal while a cluster starts. */
  private static final Duration WARNING_DELAY = Duration.ofSeconds(5);

  /** A wait outlasts its last attempt by this long, so that it spans the caller's retries. */
  private static final Duration WAIT_EXPIRY = Duration.ofSeconds(10);

  private record Wait(Set<String> serverNames, long startNanos, long lastAttemptNanos) {}

  /** When a seal first waited for a server whose last published disk epoch is {@code diskEpoch}. */
  private record Absence(long diskEpoch, long startNanos) {}

  private final EventLoop loop;
  private final Map<String, Absence> absencesByServerName = new HashMap<>();
  private final Map<Long, Wait> waitsByFileId = new HashMap<>();
  private final Map<String, Long> lastWarningNanosByServerName = new HashMap<>();

  AwaitedServers(EventLoop loop) {
    this.loop = loop;
  }

  /** Records that an attempt to seal {@code fileId} lacked the responses of {@code serverNames}. */
  void recordWait(long fileId, Set<String> serverNames) {
    long nowNanos = loop.getMonotonicNanos();
    Wait previous = waitsByFileId.get(fileId);
    long startNanos = previous == null ? nowNanos : previous.startNanos();
    waitsByFileId.put(fileId, new Wait(serverNames, startNanos, nowNanos));
    if (nowNanos - startNanos < WARNING_DELAY.toNanos()) {
      return;
    }
    for (String name : serverNames) {
      Long lastWarningNanos = lastWarningNanosByServerName.get(name);
      if (lastWarningNanos == null || nowNanos - lastWarningNanos >= WARNING_INTERVAL.toNanos()) {
        lastWarningNanosByServerName.put(name, nowNanos);
        LOGGER.warn(
            "waiting for file server {}, which may have the only copy of acknowledged writes to"
                + " fileId={}. Start it. If its disk is lost, start it with an empty data"
                + " directory, or run `regionstore node declare-lost {} --yes`",
            name,
            fileId,
            name);
      }
    }
  }

  /**
   * Returns the time since the first call with this {@code serverName} and {@code diskEpoch}. All
   * files share it, so that the timeouts of successive seals do not add up.
   */
  Duration measureAbsence(String serverName, long diskEpoch) {
    long nowNanos = loop.getMonotonicNanos();
    Absence absence = absencesByServerName.get(serverName);
    if (absence == null || absence.diskEpoch() != diskEpoch) {
      absence = new Absence(diskEpoch, nowNanos);
      absencesByServerName.put(serverName, absence);
    }
    return Duration.ofNanos(nowNanos - absence.startNanos());
  }

  void endWait(long fileId) {
    waitsByFileId.remove(fileId);
  }

  /** Returns the names of the awaited servers, sorted. */
  Set<String> getServerNames() {
    long nowNanos = loop.getMonotonicNanos();
    waitsByFileId.values().removeIf(it -> nowNanos - it.lastAttemptNanos() > WAIT_EXPIRY.toNanos());
    var names = new TreeSet<String>();
    waitsByFileId.values().forEach(wait -> names.addAll(wait.serverNames()));
    return names;
  }
}
