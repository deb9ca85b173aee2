package io.regionstore.coordination;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one session. While it is stalled or has failed, <b>candidate</b> sessions on the other
 * members race to replace it. Opening a session is a write, so the winner's member is in a working
 * quorum, and no call waits for the timeout of a dead one. Confined to the event loop.
 */
public final class SessionProvider {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionProvider.class);
  private static final int MIN_CONNECT_CHECKS = 5;
  private static final int MAX_CONNECT_CHECKS = 40;

  /**
   * A JVM's first handshake loads and interprets the TLS code, which takes longer than 5 checks.
   */
  private static final int FIRST_TLS_CONNECT_CHECKS = 30;

  private static final Duration RECONNECT_DELAY_STEP = Duration.ofMillis(10);
  private static final int MAX_RECONNECT_DELAY_STEPS = 20;

  /** A search fails after this many rounds of failed candidates, which outlast an election. */
  private static final int ROUNDS_PER_SEARCH = 5;

  /** After a candidate has proved needless, so that a slow ensemble gets few extra sessions. */
  private static final Duration HEDGE_PAUSE = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final RandomGenerator random;
  private final Supplier<List<Address>> memberSupplier;
  private final Duration checkInterval;
  private final ClusterIdCheck clusterIdCheck;
  private final Map<Integer, ZooKeeperSession> candidatesByMemberIndex = new HashMap<>();
  private List<Address> members;
  private @Nullable ZooKeeperSession session;

  /** The next session, while a call waits for it. */
  private @Nullable CompletableFuture<ZooKeeperSession> search;

  private int sessionMemberIndex;
  private int lastMemberIndex = -1;
  private long hedgePauseEndNanos;
  private boolean isOldMemberLogged;

  // Both count the candidates since the last one that was established.
  private int failureCount;
  private int timeoutCount;

  public SessionProvider(
      Environment environment, Supplier<List<Address>> memberSupplier, Duration checkInterval) {
    this.loop = environment.getEventLoop();
    this.random = environment.getRandom();
    this.memberSupplier = memberSupplier;
    this.members = memberSupplier.get();
    this.checkInterval = checkInterval;
    this.clusterIdCheck = new ClusterIdCheck(random);
    hedgePauseEndNanos = loop.getMonotonicNanos();
  }

  /** Returns an established session, or fails with {@code UNAVAILABLE}. */
  public CompletableFuture<ZooKeeperSession> awaitSession() {
    if (session != null && !session.isClosed()) {
      return completedFuture(session);
    }
    if (search == null) {
      search = new CompletableFuture<>();
      openCandidate();
    }
    return search;
  }

  public void close() {
    failSearch(new StoreException(ErrorCode.UNAVAILABLE, "the coordination store is closed"));
    if (session != null) {
      session.close("the store is closed");
    }
    closeCandidates();
  }

  private boolean needsReplacement() {
    return (session == null || session.isClosed()) ? search != null : session.isStalled();
  }

  private void openCandidateIfNeeded() {
    if (needsReplacement()
        && (search != null || loop.getMonotonicNanos() - hedgePauseEndNanos >= 0)) {
      openCandidate();
    }
  }

  /** Opens a candidate on the next member that has no session, if there is one. */
  private void openCandidate() {
    members = memberSupplier.get();
    if (lastMemberIndex < 0) {
      lastMemberIndex = random.nextInt(members.size());
    }
    IntStream.rangeClosed(1, members.size())
        .map(offset -> (lastMemberIndex + offset) % members.size())
        .filter(index -> !candidatesByMemberIndex.containsKey(index))
        .filter(index -> session == null || session.isClosed() || index != sessionMemberIndex)
        .findFirst()
        .ifPresent(this::openCandidateOn);
  }

  private void openCandidateOn(int memberIndex) {
    // Timeouts on as many sessions as there are members suggest a slow ensemble, not a dead member.
    int minConnectChecks =
        ZooKeeperTls.isEnabled() && session == null ? FIRST_TLS_CONNECT_CHECKS : MIN_CONNECT_CHECKS;
    int maxConnectChecks =
        Math.min(minConnectChecks * (1 + timeoutCount / members.size()), MAX_CONNECT_CHECKS);
    var candidate =
        new ZooKeeperSession(
            loop,
            members.get(memberIndex),
            checkInterval,
            maxConnectChecks,
            clusterIdCheck,
            this::openCandidateIfNeeded);
    lastMemberIndex = memberIndex;
    candidatesByMemberIndex.put(memberIndex, candidate);
    int delayStepCount = Math.min(failureCount / members.size(), MAX_RECONNECT_DELAY_STEPS);
    loop.schedule(RECONNECT_DELAY_STEP.multipliedBy(delayStepCount), candidate::open);
    Futures.handleOutcome(
        candidate.awaitEstablished(),
        _ -> handleEstablished(memberIndex, candidate),
        failure -> handleFailure(memberIndex, candidate, failure));
  }

  private void handleEstablished(int memberIndex, ZooKeeperSession candidate) {
    candidatesByMemberIndex.remove(memberIndex);
    closeCandidates();
    failureCount = 0;
    timeoutCount = 0;
    ZooKeeperSession previousSession = session;
    if (previousSession != null && !previousSession.isClosed() && !previousSession.isStalled()) {
      hedgePauseEndNanos = loop.getMonotonicNanos() + HEDGE_PAUSE.toNanos();
      candidate.markReplaced();
      return;
    }
    session = candidate;
    sessionMemberIndex = memberIndex;
    if (previousSession != null) {
      previousSession.markReplaced();
    }
    takeSearch().ifPresent(pending -> pending.complete(candidate));
  }

  private void handleFailure(int memberIndex, ZooKeeperSession candidate, Throwable failure) {
    if (candidatesByMemberIndex.remove(memberIndex, candidate)) {
      logOldMemberOnce(String.valueOf(failure.getMessage()));
      timeoutCount += candidate.hasTimedOut() ? 1 : 0;
      if (++failureCount >= ROUNDS_PER_SEARCH * members.size()) {
        failSearch(failure);
      }
      openCandidateIfNeeded();
    }
  }

  private void logOldMemberOnce(String message) {
    if (!isOldMemberLogged && message.endsWith(ReleaseAuthentication.OLD_MEMBER_MESSAGE)) {
      isOldMemberLogged = true;
      LOGGER.error("Cannot use {}", message);
    }
  }

  private void failSearch(Throwable failure) {
    takeSearch().ifPresent(pending -> pending.completeExceptionally(failure));
  }

  private Optional<CompletableFuture<ZooKeeperSession>> takeSearch() {
    Optional<CompletableFuture<ZooKeeperSession>> pending = Optional.ofNullable(search);
    search = null;
    return pending;
  }

  private void closeCandidates() {
    List<ZooKeeperSession> candidates = List.copyOf(candidatesByMemberIndex.values());
    candidatesByMemberIndex.clear();
    candidates.forEach(candidate -> candidate.close("the candidate is not needed"));
  }
}
