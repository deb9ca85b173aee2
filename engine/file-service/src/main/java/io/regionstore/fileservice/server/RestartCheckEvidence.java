package io.regionstore.fileservice.server;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;

/**
 * Whether this server can attest that a client has passed the {@code ClusterRestartCheck} on the
 * present coordinators. They may have been restored while the server was paused or partitioned, so
 * the evidence expires after a period without any contact. Owned by the event loop.
 */
final class RestartCheckEvidence {
  /** Twice the interval of the disk epochs, each of which is a contact. */
  private static final Duration MAX_ISOLATION_PERIOD = Duration.ofSeconds(4);

  private final EventLoop loop;
  private long lastContactNanos;
  private boolean isPresent;

  RestartCheckEvidence(EventLoop loop) {
    this.loop = loop;
    this.lastContactNanos = loop.getMonotonicNanos();
  }

  /** Precedes the handling of each call, and follows each published disk epoch. */
  void recordContact() {
    long nowNanos = loop.getMonotonicNanos();
    isPresent &= nowNanos - lastContactNanos <= MAX_ISOLATION_PERIOD.toNanos();
    lastContactNanos = nowNanos;
  }

  /** Clients send catalog versions only after the check. */
  void recordCatalogVersion() {
    isPresent = true;
  }

  boolean isPresent() {
    return isPresent;
  }
}
