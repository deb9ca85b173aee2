package io.regionstore.fileservice.client;

import io.regionstore.fileservice.AppendRequest;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.ReplicaProgress;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a log segment's small appends only to its local replica, which forwards them to the other
 * two. That saves the writer two of three calls. See journal/decisions/forwarded-appends.md.
 *
 * <p>An append is kept until all replicas have acknowledged it. After a failure or a delay, the
 * kept appends are sent directly, and a replica that has them acknowledges them again. No append is
 * forwarded while a direct one is outstanding, so no replica sees a gap. Owned by the event loop.
 */
final class ForwardedAppends {
  /** A larger append amortizes its own calls. */
  private static final int MAX_APPEND_BYTES = 16 << 10;

  /** The longest stall that a slow or paused forwarder adds to an append. */
  static final Duration HEDGE_DELAY = Duration.ofMillis(30);

  /** How long appends are direct after {@link #HEDGE_DELAY} has passed. */
  private static final long SUSPENSION_NANOS = Duration.ofMillis(500).toNanos();

  /** The third replica is called directly once it is not known to have an append of this age. */
  private static final long MAX_UNCONFIRMED_NANOS = Duration.ofMillis(100).toNanos();

  private record KeptAppend(AppendRequest request, long endOffset, long sendNanos) {}

  private final EventLoop loop;
  private final List<ReplicaStream> replicas;
  private final Consumer<AppendRequest> directSender;
  private final Runnable progressListener;
  private final Queue<KeptAppend> keptAppends = new ArrayDeque<>();

  /** The end of the last append that was sent directly. */
  private long directEndOffset;

  private long suspensionEndNanos;
  private boolean isStopped;
  private boolean isResending;

  /**
   * @param replicas the forwarder, and then its peers
   * @param directSender sends an append to each replica that has not acknowledged it
   * @param progressListener runs after the acknowledged lengths of {@code replicas} have grown
   */
  ForwardedAppends(
      EventLoop loop,
      List<ReplicaStream> replicas,
      Consumer<AppendRequest> directSender,
      Runnable progressListener) {
    this.loop = loop;
    this.replicas = List.copyOf(replicas);
    this.directSender = directSender;
    this.progressListener = progressListener;
    suspensionEndNanos = loop.getMonotonicNanos();
  }

  /** Sends the segment's next append, through the forwarder if possible. */
  void sendAppend(AppendRequest request) {
    long nowNanos = loop.getMonotonicNanos();
    long endOffset = request.offset() + request.bytes().readableBytes();
    if (!canForward(request, nowNanos)) {
      resendDirectly();
      directEndOffset = endOffset;
      directSender.accept(request);
      return;
    }
    request.bytes().retain();
    keptAppends.add(new KeptAppend(request, endOffset, nowNanos));
    EventLoop.ScheduledTask hedgeTimer = loop.schedule(HEDGE_DELAY, this::suspendForwarding);
    ReplicaStream forwarder = replicas.getFirst();
    Futures.handleOutcome(
        forwarder
            .getServer()
            .call(
                FileMethods.FORWARD_APPEND,
                request.withIncarnation(forwarder.getIncarnation()),
                FileMethods.LOG_CALL_TIMEOUT),
        (progress, _) -> {
          hedgeTimer.cancel();
          handleResponse(progress);
        });
  }

  /** Bounds how long a quiet log's last append may lack its third replica. */
  void resendOverdueAppends() {
    if (hasOverdueAppend(loop.getMonotonicNanos())) {
      resendDirectly();
    }
  }

  /** Makes all outstanding and later appends of the segment direct. */
  void stopForwarding() {
    isStopped = true;
    resendDirectly();
  }

  private boolean canForward(AppendRequest request, long nowNanos) {
    return !isStopped
        && request.bytes().readableBytes() <= MAX_APPEND_BYTES
        && nowNanos - suspensionEndNanos >= 0
        && !hasOverdueAppend(nowNanos)
        && getFullyReplicatedLength() >= directEndOffset;
  }

  private boolean hasOverdueAppend(long nowNanos) {
    KeptAppend oldest = keptAppends.peek();
    return oldest != null && nowNanos - oldest.sendNanos() > MAX_UNCONFIRMED_NANOS;
  }

  /** The direct calls that follow a failure find out which replica has caused it. */
  private void handleResponse(@Nullable ReplicaProgress progress) {
    if (progress == null) {
      stopForwarding();
      return;
    }
    replicas.get(0).acknowledgeThrough(progress.ownLength());
    replicas.get(1).acknowledgeThrough(progress.firstPeerLength());
    replicas.get(2).acknowledgeThrough(progress.secondPeerLength());
    long replicatedLength = getFullyReplicatedLength();
    while (!keptAppends.isEmpty() && keptAppends.element().endOffset() <= replicatedLength) {
      keptAppends.remove().request().bytes().release();
    }
    progressListener.run();
  }

  private long getFullyReplicatedLength() {
    return Math.min(
        replicas.get(0).getDurableLength(),
        Math.min(replicas.get(1).getDurableLength(), replicas.get(2).getDurableLength()));
  }

  private void suspendForwarding() {
    suspensionEndNanos = loop.getMonotonicNanos() + SUSPENSION_NANOS;
    resendDirectly();
  }

  /** A call that fails synchronously reenters this method, which must not reorder the appends. */
  private void resendDirectly() {
    if (isResending) {
      return;
    }
    isResending = true;
    for (KeptAppend append = keptAppends.poll(); append != null; append = keptAppends.poll()) {
      directEndOffset = append.endOffset();
      directSender.accept(append.request());
      append.request().bytes().release();
    }
    isResending = false;
  }
}
