package io.regionstore.client.internal.routing;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The servers whose last call failed without being handled. Such a server gets one operation at a
 * time, as a probe. A whole backlog would otherwise be encoded and sent after every lookup, which
 * saturates the client, and a server that is starting.
 */
final class UnreachableServers {
  /** A probe without an outcome ends the outage after this long. */
  private static final long EXPIRY_NANOS = Duration.ofSeconds(1).toNanos();

  private static final class Outage {
    final String cause;
    final long lastFailureNanos;
    @Nullable Operation probe;

    Outage(String cause, long lastFailureNanos) {
      this.cause = cause;
      this.lastFailureNanos = lastFailureNanos;
    }
  }

  private final EventLoop loop;
  private final Map<Address, Outage> outagesByServer = new HashMap<>();

  UnreachableServers(EventLoop loop) {
    this.loop = loop;
  }

  void recordFailure(Address server, String cause) {
    outagesByServer.put(server, new Outage(cause, loop.getMonotonicNanos()));
  }

  void recordResponse(Address server) {
    if (!outagesByServer.isEmpty()) {
      outagesByServer.remove(server);
    }
  }

  /** Returns whether {@code operation} may be sent to {@code server} now. */
  boolean tryAdmit(Operation operation, Address server) {
    Outage outage = outagesByServer.isEmpty() ? null : outagesByServer.get(server);
    if (outage == null) {
      return true;
    }
    operation.retryCause = outage.cause;
    if (outage.probe == null) {
      outage.probe = operation;
    }
    return operation.equals(outage.probe);
  }

  /** Admits the next probe if the finished {@code operation} was one, such as an expired one. */
  void releaseProbe(Operation operation) {
    if (outagesByServer.isEmpty()) {
      return;
    }
    for (Outage outage : outagesByServer.values()) {
      if (operation.equals(outage.probe)) {
        outage.probe = null;
      }
    }
  }

  void removeExpiredOutages() {
    long nowNanos = loop.getMonotonicNanos();
    outagesByServer.values().removeIf(outage -> nowNanos - outage.lastFailureNanos > EXPIRY_NANOS);
  }
}
