package io.regionstore.log;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's view of a {@link SharedLog}. It passes the entries and barriers of each turn to the
 * loop of the physical log in one task. Owned by the shard's loop.
 *
 * <pre>
 * physicalEntry = logId:8 lsn:8 entry
 * </pre>
 */
final class ShardLog implements WriteAheadLog {
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  /** What the physical log's loop reports after each truncation. */
  record Status(long truncationLsn, long retainedBytes, Duration stallDuration) {}

  private static final class Turn {
    final List<byte[]> entries = new ArrayList<>();
    final CompletableFuture<Void> durableFuture = new CompletableFuture<>();
    @Nullable CompletableFuture<Void> barrier;
    long lastLsn;
    long sizeBytes;
    long startNanos;
  }

  private final SharedLog shared;
  private final WriteAheadLog physical;
  private final EventLoop loop;
  private final long logId;
  private final Deque<Turn> pendingTurns = new ArrayDeque<>();
  private final CompletableFuture<Void> fencedFuture = new CompletableFuture<>();
  private @Nullable Turn openTurn;
  private long lastLsn;
  private long durableLsn;
  private long pendingBytes;
  private long maxRetainedBytes = Integer.MAX_VALUE;
  private volatile Status status = new Status(0, 0, Duration.ZERO);

  ShardLog(SharedLog shared, WriteAheadLog physical, EventLoop loop, long logId) {
    this.shared = shared;
    this.physical = physical;
    this.loop = loop;
    this.logId = logId;
  }

  /** Returns a consumer of physical entries that passes on those of one shard. */
  static LogService.EntryConsumer filterEntries(
      long logId, long fromLsn, LogService.EntryConsumer consumer) {
    return new LogService.EntryConsumer() {
      @Override
      public void accept(long physicalLsn, byte[] bytes, int offset, int length) {
        ByteBuffer header = ByteBuffer.wrap(bytes, offset, length);
        long entryLogId = header.getLong();
        long lsn = header.getLong();
        if (entryLogId == logId && lsn > fromLsn) {
          consumer.accept(lsn, bytes, offset + HEADER_BYTES, length - HEADER_BYTES);
        }
      }

      @Override
      public CompletableFuture<Void> awaitCapacity() {
        return consumer.awaitCapacity();
      }
    };
  }

  WriteAheadLog getPhysicalLog() {
    return physical;
  }

  void publishStatus(Status status) {
    this.status = status;
  }

  void markFenced() {
    fencedFuture.complete(null);
  }

  @Override
  public long getLogId() {
    return logId;
  }

  @Override
  public long append(byte[] bytes, int offset, int length) {
    Turn turn = getOpenTurn();
    if (turn.entries.isEmpty()) {
      turn.startNanos = loop.getMonotonicNanos();
      pendingTurns.add(turn);
    }
    turn.lastLsn = ++lastLsn;
    turn.entries.add(
        ByteBuffer.allocate(HEADER_BYTES + length)
            .putLong(logId)
            .putLong(lastLsn)
            .put(bytes, offset, length)
            .array());
    turn.sizeBytes += length;
    pendingBytes += length;
    return lastLsn;
  }

  @Override
  public <T> CompletableFuture<T> runWithDictionary(
      byte[] bytes, int length, Supplier<CompletableFuture<T>> action) {
    return action.get();
  }

  @Override
  public long getLastLsn() {
    return lastLsn;
  }

  @Override
  public CompletableFuture<Void> awaitDurable(long lsn) {
    if (lsn <= durableLsn && !fencedFuture.isDone()) {
      return Futures.completedVoid();
    }
    for (Turn turn : pendingTurns) {
      if (lsn <= turn.lastLsn) {
        return turn.durableFuture;
      }
    }
    return CompletableFuture.failedFuture(new LogFencedException(logId));
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    Turn turn = getOpenTurn();
    if (turn.barrier == null) {
      turn.barrier = new CompletableFuture<>();
    }
    return turn.barrier;
  }

  @Override
  public void truncateThrough(long lsn) {
    long maxBytes = maxRetainedBytes;
    shared.getLoop().execute(() -> shared.truncateShard(this, lsn, maxBytes));
  }

  @Override
  public long findTruncationLsn(long maxBytes) {
    maxRetainedBytes = maxBytes;
    return status.truncationLsn;
  }

  @Override
  public long getRetainedBytes() {
    return status.retainedBytes;
  }

  @Override
  public long getPendingBytes() {
    return pendingBytes;
  }

  @Override
  public Duration getStallDuration() {
    return status.stallDuration;
  }

  @Override
  public long getAppendDelayNanos() {
    return pendingTurns.isEmpty()
        ? 0
        : loop.getMonotonicNanos() - pendingTurns.getFirst().startNanos;
  }

  @Override
  public CompletableFuture<Void> awaitFenced() {
    return fencedFuture;
  }

  @Override
  public void abort() {
    shared.getLoop().execute(physical::abort);
  }

  private Turn getOpenTurn() {
    if (openTurn == null) {
      var turn = new Turn();
      openTurn = turn;
      loop.execute(
          () -> {
            openTurn = null;
            shared.getLoop().execute(() -> submitTurn(turn));
          });
    }
    return openTurn;
  }

  /** Runs on the physical log's loop. */
  private void submitTurn(Turn turn) {
    if (!turn.entries.isEmpty()) {
      relayOutcome(
          shared.appendEntries(this, turn.entries, turn.lastLsn),
          () -> markDurable(turn),
          turn.durableFuture);
    }
    if (turn.barrier != null) {
      relayOutcome(physical.awaitReadBarrier(), () -> {}, turn.barrier);
    }
  }

  private void markDurable(Turn turn) {
    durableLsn = Math.max(durableLsn, turn.lastLsn);
    pendingBytes -= turn.sizeBytes;
    pendingTurns.remove(turn);
  }

  private void relayOutcome(
      CompletableFuture<Void> source, Runnable successHandler, CompletableFuture<Void> target) {
    Futures.handleOutcome(
        source,
        _ ->
            loop.execute(
                () -> {
                  successHandler.run();
                  target.complete(null);
                }),
        failure -> loop.execute(() -> target.completeExceptionally(failure)));
  }
}
