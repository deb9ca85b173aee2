package io.regionstore.client.internal.write;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.client.internal.write.TableWriter.OutcomeListener;
import io.regionstore.client.internal.write.TableWriter.RowWrite;
import io.regionstore.runtime.ErrorCode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the mutations of each key in order, by starting one only after the one before it has been
 * acknowledged or found invalid. Sending them together would not do: a server may reject one and
 * apply the next. After an unknown outcome, a later mutation waits until every attempt has expired.
 */
final class RowSequencer implements OutcomeListener {
  /** Covers 0.1% of drift between the monotonic clocks during a minute, and rounded timeouts. */
  private static final long EXPIRY_MARGIN_NANOS = Duration.ofMillis(100).toNanos();

  private final TableWriter writer;
  private final OutcomeListener listener;
  private final Map<ByteBuffer, RowWrite> lastWritesByKey = new HashMap<>();

  /** When the attempts with an unknown outcome expire, in the order of their failures. */
  private final Map<ByteBuffer, Long> expiryNanosByKey = new LinkedHashMap<>();

  /** The successors that may start. The first stays here while it starts. */
  private final Queue<RowWrite> startableWrites = new ArrayDeque<>();

  private final boolean outlastsBacklog;
  private OptionalLong lastAcknowledgementNanos = OptionalLong.empty();

  /**
   * @param outlastsBacklog whether a row that expires in a backlog starts again, provided that a
   *     rate limit or an acknowledgement during its timeout shows that the table is merely slow
   */
  RowSequencer(TableWriter writer, OutcomeListener listener, boolean outlastsBacklog) {
    this.outlastsBacklog = outlastsBacklog;
    this.writer = writer;
    this.listener = listener;
  }

  void add(MutationSnapshot mutation, long index, CallerScope scope) {
    RowWrite write = writer.createWrite(mutation, index, this, scope);
    RowWrite predecessor = lastWritesByKey.put(ByteBuffer.wrap(write.key), write);
    if (predecessor == null) {
      write.notBeforeNanos = findExpiryNanos(write.key);
      write.start();
    } else {
      write.enqueueAfter(predecessor);
    }
  }

  /** Returns the time until no server starts an attempt of a write that has failed so far. */
  Duration computeTimeToLastExpiry() {
    long nowNanos = writer.getNowNanos();
    return Duration.ofNanos(
        expiryNanosByKey.values().stream()
            .mapToLong(expiryNanos -> expiryNanos - nowNanos)
            .reduce(0, Math::max));
  }

  @Override
  public void handleOutcome(RowWrite write, @Nullable RegionStoreException failure) {
    if (failure == null) {
      lastAcknowledgementNanos = OptionalLong.of(writer.getNowNanos());
    } else if (outlastsBacklog && write.hasExpiredInBacklog && isTableSlowSince(write.startNanos)) {
      RowWrite replacement = write.createReplacement();
      lastWritesByKey.replace(ByteBuffer.wrap(write.key), write, replacement);
      replacement.start();
      return;
    }
    RowWrite successor = write.successor;
    if (failure instanceof OutcomeUnknownException) {
      expiryNanosByKey.remove(ByteBuffer.wrap(write.key));
      expiryNanosByKey.put(
          ByteBuffer.wrap(write.key), write.attemptExpiryNanos + EXPIRY_MARGIN_NANOS);
    }
    // After any other failure, the write may arrive late or be repeated, behind its successors.
    boolean mayContinue = failure == null || failure.getCode() == ErrorCode.INVALID_ARGUMENT;
    if (successor == null || !mayContinue) {
      lastWritesByKey.remove(ByteBuffer.wrap(write.key));
    }
    listener.handleOutcome(write, failure);
    if (successor == null) {
      return;
    }
    if (mayContinue) {
      successor.notBeforeNanos = write.notBeforeNanos;
      startSuccessor(successor);
    } else {
      failSuccessors(successor, requireNonNull(failure));
    }
  }

  private boolean isTableSlowSince(long timeNanos) {
    return writer.wasRateLimitedSince(timeNanos)
        || (lastAcknowledgementNanos.isPresent()
            && lastAcknowledgementNanos.getAsLong() - timeNanos > 0);
  }

  private @Nullable Long findExpiryNanos(byte[] key) {
    if (expiryNanosByKey.isEmpty()) {
      return null;
    }
    long nowNanos = writer.getNowNanos();
    Iterator<Long> expiries = expiryNanosByKey.values().iterator();
    while (expiries.hasNext() && nowNanos - expiries.next() >= 0) {
      expiries.remove();
    }
    return expiryNanosByKey.get(ByteBuffer.wrap(key));
  }

  /** An invalid write can fail within its start, so recursion could overflow the stack. */
  private void startSuccessor(RowWrite successor) {
    startableWrites.add(successor);
    if (startableWrites.size() > 1) {
      return;
    }
    while (!startableWrites.isEmpty()) {
      startableWrites.element().start();
      startableWrites.remove();
    }
  }

  private void failSuccessors(RowWrite firstSuccessor, RegionStoreException cause) {
    String message = "an earlier mutation of the same row failed: " + cause.getMessage();
    // A missing table or right is as permanent for the successors.
    RegionStoreException failure =
        cause instanceof InvalidRequestException
            ? cause.copyWithMessage(message)
            : new RequestRefusedException(ErrorCode.UNAVAILABLE, message, cause);
    for (RowWrite write = firstSuccessor; write != null; write = write.successor) {
      listener.handleOutcome(write, failure);
    }
  }
}
