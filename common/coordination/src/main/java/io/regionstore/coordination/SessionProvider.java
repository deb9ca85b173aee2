package io.regionstore.coordination;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one session, and replaces a failed one with one on the next member. Confined to the loop.
 */
final class SessionProvider {
  private static final int MIN_CONNECT_CHECKS = 5;
  private static final int MAX_CONNECT_CHECKS = 40;

  /**
   * A JVM's first handshake loads and interprets the TLS code, which takes longer than 5 checks.
   */
  private static final int FIRST_TLS_CONNECT_CHECKS = 30;

  private static final Duration RECONNECT_DELAY_STEP = Duration.ofMillis(10);
  private static final int MAX_RECONNECT_DELAY_STEPS = 20;

  /** Outlasts an election, during which the members that do respond reject sessions. */
  private static final Duration UNRESPONSIVE_MEMBER_SKIP_TIME = Duration.ofSeconds(2);

  private final Environment environment;
  private final List<Address> members;
  private final Duration checkInterval;
  private @Nullable ZooKeeperSession session;
  private int memberIndex;
  private int unresponsiveMemberIndex = -1;
  private long skipEndNanos;
  private int failedConnectCount;
  private int timeoutCount;
  private boolean hasEstablishedSession;

  SessionProvider(Environment environment, List<Address> members, Duration checkInterval) {
    this.checkInterval = checkInterval;
    this.environment = environment;
    this.members = List.copyOf(members);
  }

  /** Returns an established session, or fails with {@code UNAVAILABLE}. */
  CompletableFuture<ZooKeeperSession> awaitSession() {
    ZooKeeperSession current = session == null || session.isClosed() ? openSession() : session;
    return current.awaitEstablished().thenApply(_ -> current);
  }

  void close() {
    if (session != null) {
      session.close("the store is closed");
    }
  }

  private ZooKeeperSession openSession() {
    EventLoop loop = environment.getEventLoop();
    if (session == null) {
      memberIndex = environment.getRandom().nextInt(members.size());
    } else {
      advanceMemberIndex(session);
      if (session.isEstablished()) {
        hasEstablishedSession = true;
        failedConnectCount = 0;
        timeoutCount = 0;
      } else {
        failedConnectCount++;
        timeoutCount += session.hasTimedOut() ? 1 : 0;
      }
    }
    // Timeouts on as many sessions as there are members suggest a slow ensemble, not a dead member.
    int minConnectChecks =
        ZooKeeperTls.isEnabled() && !hasEstablishedSession
            ? FIRST_TLS_CONNECT_CHECKS
            : MIN_CONNECT_CHECKS;
    int maxConnectChecks =
        Math.min(minConnectChecks * (1 + timeoutCount / members.size()), MAX_CONNECT_CHECKS);
    session = new ZooKeeperSession(loop, members.get(memberIndex), checkInterval, maxConnectChecks);
    loop.schedule(
        RECONNECT_DELAY_STEP.multipliedBy(Math.min(failedConnectCount, MAX_RECONNECT_DELAY_STEPS)),
        session::open);
    return session;
  }

  /** Skips, for a while, the last member that did not even reject a new session. */
  private void advanceMemberIndex(ZooKeeperSession failedSession) {
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    if (failedSession.hasTimedOut() && !failedSession.isEstablished()) {
      unresponsiveMemberIndex = memberIndex;
      skipEndNanos = nowNanos + UNRESPONSIVE_MEMBER_SKIP_TIME.toNanos();
    }
    boolean skipsNext =
        (memberIndex + 1) % members.size() == unresponsiveMemberIndex
            && nowNanos - skipEndNanos < 0;
    memberIndex = (memberIndex + (skipsNext ? 2 : 1)) % members.size();
  }
}
