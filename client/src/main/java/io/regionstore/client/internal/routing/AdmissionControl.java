package io.regionstore.client.internal.routing;

import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.rpc.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rejects a table's new operations during an overload, before they are encoded.
 *
 * <p>A batch is rejected as a whole if one of its servers is saturated, since its other rows would
 * take capacity from batches that can succeed. A read at a congested server shares the outcome of
 * the latest write, so that the same fraction of both is admitted. See
 * journal/decisions/overload.md.
 */
public final class AdmissionControl {
  private final TableRouter router;
  private final Map<Address, RequestRefusedException> rejectionsByServer = new HashMap<>();

  private boolean wasLastWriteRejected;
  private long lastRejectionNanos;

  AdmissionControl(TableRouter router) {
    this.router = router;
  }

  /** Returns why none of {@code mutations} may start, or null if all may. */
  public @Nullable RequestRefusedException checkWrite(
      List<MutationSnapshot> mutations, CallerScope scope) {
    Address server = router.calls.hasQueuedCalls() ? findSaturatedServer(mutations, scope) : null;
    wasLastWriteRejected = server != null;
    if (server == null) {
      return null;
    }
    lastRejectionNanos = router.context.loop.getMonotonicNanos();
    return getRejection(server);
  }

  /** Returns why {@code read} may not be sent, or null if it may. */
  @Nullable RequestRefusedException checkRead(Operation read) {
    // A rejection of a scan's later page would waste the work on the earlier ones.
    if (!wasLastWriteRejected || read.isBoundToTable()) {
      return null;
    }
    long targetLatencyNanos =
        RetryTiming.getTargetLatencyNanos(read.deadlineNanos - read.startNanos);
    Address server = router.locator.findOwner(read);
    return server != null
            && read.startNanos - lastRejectionNanos < targetLatencyNanos
            && router.calls.testWriteQueues(server, SendQueue::isCongested)
        ? getRejection(server)
        : null;
  }

  private @Nullable Address findSaturatedServer(
      List<MutationSnapshot> mutations, CallerScope scope) {
    long nowNanos = router.context.loop.getMonotonicNanos();
    long timeoutNanos = router.getDeadlineNanos(nowNanos, scope) - nowNanos;
    for (MutationSnapshot mutation : mutations) {
      Address server = router.locator.findOwner(mutation.key());
      if (server != null
          && router.calls.testWriteQueues(server, queue -> queue.isSaturated(timeoutNanos))) {
        return server;
      }
    }
    return null;
  }

  /** Rejections share an exception, since its stack trace would cost as much as sending a read. */
  private RequestRefusedException getRejection(Address server) {
    return rejectionsByServer.computeIfAbsent(
        server,
        unused ->
            new RequestRefusedException(
                "the operation on table '%s' cannot complete within its timeout: %s is overloaded"
                    .formatted(router.tableName, server)));
  }
}
