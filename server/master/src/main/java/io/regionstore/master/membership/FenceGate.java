package io.regionstore.master.membership;

import io.regionstore.master.term.MasterTerm;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Applies a verdict only while a region server responds to this master. Otherwise the fault may be
 * this master's own, and the fence would stop regions that have no other owner to go to. The server
 * then keeps its incarnation, and counts as unreachable until it responds.
 */
final class FenceGate {
  /** When a partition heals, the other servers get this long to follow the first that responds. */
  private static final Duration RECONNECTION_TIME = Duration.ofSeconds(3);

  private final MasterTerm term;
  private final ServerRegistry registry;
  private final FailureDetector detector;
  private final ServerDiscovery discovery;
  private long lastIsolationNanos;
  private int waitingChangeCount;

  FenceGate(
      MasterTerm term,
      ServerRegistry registry,
      FailureDetector detector,
      ServerDiscovery discovery) {
    this.term = term;
    this.registry = registry;
    this.detector = detector;
    this.discovery = discovery;
    lastIsolationNanos = term.getNowNanos() - RECONNECTION_TIME.toNanos();
  }

  /** A verdict that is not applied recurs for as long as its reason lasts. */
  void applyVerdict(HealthPolicy.Verdict verdict) {
    ServerSession server = verdict.server();
    if (server.isDead()) {
      return;
    }
    // A server that has a symptom and responds shows by itself that this master is connected.
    if (!detector.hasResponsivePeer()) {
      lastIsolationNanos = term.getNowNanos();
    }
    if ((waitingChangeCount > 0 && discovery.isStopped(server.getProcessAddress()))
        || term.getNowNanos() - lastIsolationNanos >= RECONNECTION_TIME.toNanos()) {
      registry.declareDead(server, verdict.reason());
    } else {
      registry.markUnreachable(server, verdict.reason());
    }
  }

  /**
   * Until {@code change} ends, which needs each server's reply or fence, applies the verdicts on
   * all servers that send the coordinators no heartbeats either.
   */
  <T> CompletableFuture<T> openDuring(CompletableFuture<T> change) {
    waitingChangeCount++;
    return change.whenComplete((_, _) -> waitingChangeCount--);
  }
}
