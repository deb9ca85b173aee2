package io.regionstore.client.internal.write;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.client.BulkWriter;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.RowFailure;
import io.regionstore.client.RowMutation;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.BlockingCaller;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.client.internal.write.TableWriter.RowWrite;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands mutations from any thread to the event loop, one task for as many as have accumulated. It
 * needs no timer: the busier the loop, the larger the requests.
 */
public final class BufferedBulkWriter implements BulkWriter {
  /** A flush that waits for {@code remainingCount} rows with an index below {@code endIndex}. */
  private static final class Flush {
    final long endIndex;
    final CompletableFuture<Void> result;
    long remainingCount;

    Flush(long endIndex, long remainingCount, CompletableFuture<Void> result) {
      this.endIndex = endIndex;
      this.remainingCount = remainingCount;
      this.result = result;
    }
  }

  private final ClientContext context;
  private final BlockingCaller caller;
  private final CallerScope writerScope;
  private final long maxBufferedBytes;
  private final @Nullable Consumer<RowFailure> failureListener;

  // Guarded by lock.
  private final Object lock = new Object();
  private List<MutationSnapshot> incomingMutations = new ArrayList<>();
  private @Nullable CompletableFuture<Void> capacitySignal;
  private long bufferedBytes;
  private boolean isClosed;

  // Confined to the event loop.
  private final RowSequencer sequencer;
  private final Deque<Flush> flushes = new ArrayDeque<>();
  private AtomicBoolean cancellation = new AtomicBoolean();
  private CallerScope scope;
  private long startedCount;
  private long finishedCount;

  // Written on the event loop, and read by a flush after the loop has stopped. Guarded by lock.
  private @Nullable RowFailure unreportedFailure;
  private long unreportedFailureCount;

  public BufferedBulkWriter(
      ClientContext context,
      TableWriter writer,
      BlockingCaller caller,
      CallerScope writerScope,
      long maxBufferedBytes,
      @Nullable Consumer<RowFailure> failureListener) {
    Arguments.checkRange("maxBufferedBytes", maxBufferedBytes, 1, Long.MAX_VALUE);
    this.context = context;
    this.caller = caller;
    this.writerScope = writerScope;
    this.scope = writerScope.withCancellation(cancellation::get);
    this.maxBufferedBytes = maxBufferedBytes;
    this.failureListener = failureListener;
    this.sequencer = new RowSequencer(writer, this::handleOutcome, /* outlastsBacklog= */ true);
  }

  @Override
  public void add(RowMutation mutation) {
    caller.checkMayBlock();
    while (!tryAdd(mutation)) {
      caller.awaitRead(this::awaitCapacity);
    }
  }

  @Override
  public boolean tryAdd(RowMutation mutation) {
    MutationSnapshot snapshot = mutation.takeSnapshot();
    synchronized (lock) {
      if (isClosed) {
        throw new RequestRefusedException("the bulk writer is closed");
      }
      if (bufferedBytes >= maxBufferedBytes) {
        return false;
      }
      if (context.isClosed()
          || (incomingMutations.isEmpty() && !tryScheduleStart(incomingMutations))) {
        throw new RequestRefusedException(ClientContext.CLOSED_MESSAGE);
      }
      incomingMutations.add(snapshot);
      bufferedBytes += snapshot.estimateHeapBytes();
      return true;
    }
  }

  @Override
  public CompletableFuture<Void> awaitCapacity() {
    synchronized (lock) {
      if (bufferedBytes < maxBufferedBytes) {
        return Futures.completedVoid();
      }
      if (capacitySignal == null) {
        capacitySignal = new CompletableFuture<>();
      }
      return capacitySignal.copy();
    }
  }

  @Override
  public CompletableFuture<Void> flushAsync() {
    return scheduleFlush(/* cancelsRows= */ false);
  }

  /**
   * As {@link #flushAsync}, but first ends the retries of the mutations that were added before this
   * call. Those that are not acknowledged fail. It succeeds only once their attempts with an
   * unknown outcome have expired, so that none applies afterwards.
   */
  @SuppressWarnings("UndefinedEquals") // The futures are compared by identity.
  public CompletableFuture<Void> cancelAndFlush() {
    var result = new CompletableFuture<Void>();
    context.timedResults.add(result);
    Futures.handleOutcome(result, (unused, failure) -> context.timedResults.remove(result));
    Futures.forward(
        scheduleFlush(/* cancelsRows= */ true)
            .thenComposeAsync(
                unused -> Futures.sleep(context.loop, sequencer.computeTimeToLastExpiry()),
                context.loop),
        result);
    return result;
  }

  private CompletableFuture<Void> scheduleFlush(boolean cancelsRows) {
    var result = new CompletableFuture<Void>();
    synchronized (lock) {
      // Later mutations go to a task that runs after this one, so the flush does not wait for them.
      incomingMutations = new ArrayList<>();
      if (context.tryExecute(() -> startFlush(result, cancelsRows))) {
        return result;
      }
      if (bufferedBytes > 0) {
        // A loop that is stopping rejects new tasks before it has run its last ones.
        return failedFuture(
            Failures.createFailure(
                /* mayHaveTakenEffect= */ true,
                ErrorCode.UNAVAILABLE,
                ClientContext.CLOSED_MESSAGE));
      }
    }
    completeFlush(result);
    return result;
  }

  @Override
  public void flush() {
    caller.awaitWrite(this::flushAsync);
  }

  @Override
  public void close() {
    synchronized (lock) {
      isClosed = true;
    }
    flush();
  }

  private boolean tryScheduleStart(List<MutationSnapshot> mutations) {
    return context.tryExecute(() -> startMutations(mutations));
  }

  private void startMutations(List<MutationSnapshot> mutations) {
    synchronized (lock) {
      // Ends additions to mutations. If this replaces a newer list, that one has its own task.
      incomingMutations = new ArrayList<>();
    }
    mutations.forEach(mutation -> sequencer.add(mutation, startedCount++, scope));
  }

  private void startFlush(CompletableFuture<Void> result, boolean cancelsRows) {
    if (cancelsRows) {
      cancellation.set(true);
      cancellation = new AtomicBoolean();
      scope = writerScope.withCancellation(cancellation::get);
    }
    flushes.add(new Flush(startedCount, startedCount - finishedCount, result));
    completeFinishedFlushes();
  }

  private void handleOutcome(RowWrite write, @Nullable RegionStoreException failure) {
    finishedCount++;
    if (failure != null) {
      recordFailure(new RowFailure(write.index, write.key.clone(), failure));
    }
    releaseBytes(write.mutation.estimateHeapBytes());
    for (Flush flush : flushes) {
      if (write.index < flush.endIndex) {
        flush.remainingCount--;
      }
    }
    completeFinishedFlushes();
  }

  private void recordFailure(RowFailure failure) {
    if (failureListener == null || !tryNotifyListener(failureListener, failure)) {
      synchronized (lock) {
        unreportedFailureCount++;
        unreportedFailure =
            unreportedFailure == null ? failure : unreportedFailure.selectMoreSevere(failure);
      }
    }
  }

  /** Returns false if {@code listener} throws, so that the next flush reports the row instead. */
  private static boolean tryNotifyListener(Consumer<RowFailure> listener, RowFailure failure) {
    try {
      listener.accept(failure);
      return true;
    } catch (Throwable listenerFailure) {
      return false;
    }
  }

  private void releaseBytes(long sizeBytes) {
    CompletableFuture<Void> signal;
    synchronized (lock) {
      bufferedBytes -= sizeBytes;
      if (bufferedBytes >= maxBufferedBytes || capacitySignal == null) {
        return;
      }
      signal = capacitySignal;
      capacitySignal = null;
    }
    Futures.forward(Futures.completedVoid(), signal);
  }

  private void completeFinishedFlushes() {
    while (!flushes.isEmpty() && flushes.element().remainingCount == 0) {
      completeFlush(flushes.remove().result);
    }
  }

  /**
   * A {@code result} that its caller has already completed leaves the failures to the next flush.
   */
  private void completeFlush(CompletableFuture<Void> result) {
    RegionStoreException summary;
    synchronized (lock) {
      summary =
          unreportedFailure == null ? null : unreportedFailure.summarize(unreportedFailureCount);
    }
    if (summary == null) {
      Futures.forward(Futures.completedVoid(), result);
    } else if (result.completeExceptionally(summary)) {
      synchronized (lock) {
        unreportedFailure = null;
        unreportedFailureCount = 0;
      }
    }
  }
}
