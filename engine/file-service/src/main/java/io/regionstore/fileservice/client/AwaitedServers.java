package io.regionstore.fileservice.client;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The absent file servers, or disks that count as lost, that the seals of one process, or the reads
 * and first log of a master, wait for. Owned by the event loop.
 */
final class AwaitedServers {
  private static final Logger LOGGER = LoggerFactory.getLogger(AwaitedServers.class);
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);

  /** A shorter wait is normal while a cluster starts. */
  private static final Duration WARNING_DELAY = Duration.ofSeconds(5);

  /** A wait outlasts its last attempt by this long, so that it spans the caller's retries. */
  private static final Duration WAIT_EXPIRY = Duration.ofSeconds(10);

  /** The key of the wait for a file that has no id yet. File ids are positive. */
  static final long NEW_FILE_ID = 0;

  /** The key of the wait of a {@link ClusterRestartCheck}. */
  static final long CATALOG_ID = -1;

  private record Wait(
      Set<String> serverNames, boolean isForEarlierDisks, long startNanos, long lastAttemptNanos) {}

  private final EventLoop loop;
  private final Map<Long, Wait> waitsByFileId = new HashMap<>();
  private final Map<String, Long> lastWarningNanosByServerName = new HashMap<>();

  AwaitedServers(EventLoop loop) {
    this.loop = loop;
  }

  /** Records that an attempt to use {@code fileId} lacked the responses of {@code serverNames}. */
  void recordWait(long fileId, Set<String> serverNames) {
    recordWait(fileId, serverNames, /* isForEarlierDisks= */ false);
  }

  /** Records that the disks of {@code serverNames} that hold {@code fileId} count as lost. */
  void recordWaitForEarlierDisks(long fileId, Set<String> serverNames) {
    recordWait(fileId, serverNames, /* isForEarlierDisks= */ true);
  }

  private void recordWait(long fileId, Set<String> serverNames, boolean isForEarlierDisks) {
    long nowNanos = loop.getMonotonicNanos();
    Wait previous = waitsByFileId.get(fileId);
    long startNanos = previous == null ? nowNanos : previous.startNanos();
    waitsByFileId.put(fileId, new Wait(serverNames, isForEarlierDisks, startNanos, nowNanos));
    if (nowNanos - startNanos < WARNING_DELAY.toNanos()) {
      return;
    }
    for (String name : serverNames) {
      Long lastWarningNanos = lastWarningNanosByServerName.get(name);
      if (lastWarningNanos == null || nowNanos - lastWarningNanos >= WARNING_INTERVAL.toNanos()) {
        lastWarningNanosByServerName.put(name, nowNanos);
        if (isForEarlierDisks) {
          LOGGER.warn(
              "waiting for an earlier disk of file server {}, which holds fileId={}. Restart it on that disk",
              name,
              fileId);
          continue;
        }
        LOGGER.warn(
            "waiting for file server {}, which {}. Start it, or follow its /health/ready if it runs."
                + " Only if its disk is lost, start it with an empty data"
                + " directory, or run `regionstore node declare-lost {} --yes`",
            name,
            describeNeed(fileId),
            name);
      }
    }
  }

  private static String describeNeed(long fileId) {
    if (fileId == CATALOG_ID) {
      return "may have newer data than the coordinators";
    }
    return fileId == NEW_FILE_ID
        ? "may be needed for the quorum of a new log"
        : "may have the only copy of acknowledged writes to fileId=" + fileId;
  }

  /**
   * Records a wait for those of {@code servers} that are not operational. One that is declared lost
   * is named only if no other is absent.
   */
  void recordWaitForAbsentServers(long fileId, Collection<RemoteServer> servers) {
    List<RemoteServer> absentServers = servers.stream().filter(it -> !it.isOperational()).toList();
    boolean areAllLost = absentServers.stream().allMatch(RemoteServer::isDeclaredLost);
    recordWait(
        fileId,
        absentServers.stream()
            .filter(server -> areAllLost || !server.isDeclaredLost())
            .map(RemoteServer::getName)
            .collect(Collectors.toCollection(TreeSet::new)));
  }

  void endWait(long fileId) {
    waitsByFileId.remove(fileId);
  }

  /** Returns the names of the awaited absent servers, sorted. */
  Set<String> getServerNames() {
    return collectServerNames(/* isForEarlierDisks= */ false);
  }

  /** Returns the names of the servers whose earlier disks are awaited, sorted. */
  Set<String> getDiskServerNames() {
    return collectServerNames(/* isForEarlierDisks= */ true);
  }

  private Set<String> collectServerNames(boolean isForEarlierDisks) {
    long nowNanos = loop.getMonotonicNanos();
    waitsByFileId.values().removeIf(it -> nowNanos - it.lastAttemptNanos() > WAIT_EXPIRY.toNanos());
    var names = new TreeSet<String>();
    waitsByFileId.values().stream()
        .filter(wait -> wait.isForEarlierDisks() == isForEarlierDisks)
        .forEach(wait -> names.addAll(wait.serverNames()));
    return names;
  }
}
