package io.regionstore.master.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.region.commit.MetadataCommitter;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serial transactions on a {@link MetadataState}, with group commit.
 *
 * <p>A transaction changes the state at once, so the next one is validated against it without
 * waiting. The state is therefore ahead of the storage, and nothing outside the process may learn
 * of it except through the futures and listeners of this class, which wait until it is durable.
 */
public final class MetadataStore implements MetadataCommitter {
  private static final int MAX_QUEUED_CHANGES = 100_000;

  /** A batch takes no further transaction above this size, so that it fits one write request. */
  private static final long MAX_BATCH_BYTES = 1 << 20;

  /**
   * A write has a fixed cost on the event loop, and a large cluster always has a commit waiting. So
   * writes of maintenance start a millisecond apart for each this many servers.
   */
  private static final int SERVERS_PER_INTERVAL_MILLISECOND = 250;

  private static final int MAX_INTERVAL_MILLIS = 8;

  private final MasterTerm term;
  private final MetadataState state;
  private final MetadataStorage storage;
  private final List<Consumer<List<RowChange>>> listeners = new ArrayList<>();
  private final Deque<Batch> queuedBatches = new ArrayDeque<>();

  /** The start of each write and read barrier in progress, oldest first. */
  private final SequencedMap<Long, Long> startNanosByOperationId = new LinkedHashMap<>();

  private Consumer<MetadataEdit> editExtender = _ -> {};
  private long lastOperationId;
  private int queuedChangeCount;
  private boolean isWithinWriteInterval;
  private @Nullable Batch writingBatch;

  public MetadataStore(MasterTerm term, MetadataState state, MetadataStorage storage) {
    this.term = term;
    this.state = state;
    this.storage = storage;
  }

  public MasterTerm getTerm() {
    return term;
  }

  /** Returns the state, which includes changes that are not durable yet. */
  public MetadataState getState() {
    return state;
  }

  /**
   * Passes durable changes to {@code listener}, in order and before their transactions complete.
   */
  public void addListener(Consumer<List<RowChange>> listener) {
    listeners.add(listener);
  }

  /** Lets {@code editExtender} add small rows to each edit that changes a row. */
  public void setEditExtender(Consumer<MetadataEdit> editExtender) {
    this.editExtender = editExtender;
  }

  /**
   * Runs {@code transaction} now and applies its edit, unless it throws or the edit is too large.
   * Its result or exception is released once the edit is durable or, without one, after a read
   * barrier.
   */
  public <T> CompletableFuture<T> transact(Function<MetadataEdit, T> transaction) {
    if (!term.isActive()) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "the master has resigned");
    }
    var edit = new MetadataEdit();
    CompletableFuture<T> result =
        Futures.invoke(
            () -> {
              T value = transaction.apply(edit);
              edit.checkSize();
              return completedFuture(value);
            });
    if (result.isCompletedExceptionally() || edit.getRowsByKey().isEmpty()) {
      return probe().thenCompose(_ -> result);
    }
    editExtender.accept(edit);
    enqueueChanges(state.applyEdit(edit));
    CompletableFuture<Void> durable = awaitDurable();
    writeNextBatch();
    return durable.thenCompose(_ -> result);
  }

  /** As {@link #transact}, with no result. */
  public CompletableFuture<Void> update(Consumer<MetadataEdit> transaction) {
    return transact(
            edit -> {
              transaction.accept(edit);
              return edit;
            })
        .thenAccept(edit -> {});
  }

  /** Evaluates {@code query} now, and releases its result or exception after a read barrier. */
  public <T> CompletableFuture<T> read(Supplier<T> query) {
    return transact(edit -> query.get());
  }

  /** Completes once the present state is durable. */
  public CompletableFuture<Void> awaitDurable() {
    Batch lastBatch = queuedBatches.isEmpty() ? writingBatch : queuedBatches.getLast();
    return term.bind(lastBatch == null ? Futures.completedVoid() : lastBatch.durable);
  }

  /** Returns the present rows once they are durable, and before any later change is written. */
  public CompletableFuture<Collection<MetadataRow>> captureRows() {
    Collection<MetadataRow> rows = state.getRows();
    if (!queuedBatches.isEmpty()) {
      queuedBatches.getLast().isClosed = true;
    }
    return awaitDurable().thenApply(_ -> rows);
  }

  @Override
  public CompletableFuture<CommitResponse> commit(CommitRequest request) {
    return commit(request, Optional.empty());
  }

  /**
   * As {@link #commit(CommitRequest)}, but {@code restriction} rejects it unless it is a repeat.
   */
  public CompletableFuture<CommitResponse> commit(
      CommitRequest request, Optional<GrowthRestriction> restriction) {
    if (queuedChangeCount > MAX_QUEUED_CHANGES) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE, queuedChangeCount + " metadata changes await the log");
    }
    return transact(edit -> CommitRules.decideCommit(state, request, restriction, edit));
  }

  /** Completes once the present state is durable and is known to be the newest. */
  @Override
  public CompletableFuture<Void> probe() {
    return CompletableFuture.allOf(awaitDurable(), confirmTerm());
  }

  /** Completes once it is known that no later master had written when this call began. */
  public CompletableFuture<Void> confirmTerm() {
    return trackOperation(term.require(storage.awaitReadBarrier(), "a read barrier"));
  }

  /** Returns the age of the oldest write or read barrier in progress, or zero. */
  public Duration getStallDuration() {
    return startNanosByOperationId.isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(
            term.getNowNanos() - startNanosByOperationId.sequencedValues().getFirst());
  }

  /** As {@link #getStallDuration}, but a write's age includes its time in the queue. */
  public Duration getCommitDelay() {
    long writeNanos = writingBatch == null ? 0 : term.getNowNanos() - writingBatch.enqueueNanos;
    return Duration.ofNanos(Math.max(writeNanos, getStallDuration().toNanos()));
  }

  private CompletableFuture<Void> trackOperation(CompletableFuture<Void> operation) {
    long operationId = ++lastOperationId;
    startNanosByOperationId.put(operationId, term.getNowNanos());
    return operation.whenComplete((_, _) -> startNanosByOperationId.remove(operationId));
  }

  private void enqueueChanges(List<RowChange> changes) {
    if (queuedBatches.isEmpty() || queuedBatches.getLast().isClosed) {
      queuedBatches.addLast(new Batch(term.getNowNanos()));
    }
    Batch batch = queuedBatches.getLast();
    batch.changes.addAll(changes);
    for (RowChange change : changes) {
      batch.isUrgent |= !change.isMaintenance();
      batch.sizeBytes += change.key().length() + change.newRow().getSerializedSize();
    }
    batch.isClosed = batch.sizeBytes > MAX_BATCH_BYTES;
    queuedChangeCount += changes.size();
  }

  private void writeNextBatch() {
    if (writingBatch != null
        || queuedBatches.isEmpty()
        || (isWithinWriteInterval
            && !queuedBatches.getFirst().isClosed
            && !queuedBatches.getFirst().isUrgent)) {
      return;
    }
    startWriteInterval();
    Batch batch = queuedBatches.removeFirst();
    writingBatch = batch;
    queuedChangeCount -= batch.changes.size();
    CompletableFuture<Void> written =
        trackOperation(term.bind(Futures.invoke(() -> storage.writeChanges(batch.changes))))
            .thenRun(
                () -> {
                  // Commit point: every later master loads these changes.
                  listeners.forEach(listener -> listener.accept(batch.changes));
                  batch.durable.complete(null);
                  writingBatch = null;
                  writeNextBatch();
                });
    term.runInBackground(term.require(written, "a metadata write"), "metadata write");
  }

  private void startWriteInterval() {
    int intervalMillis =
        Math.min(state.getServers().size() / SERVERS_PER_INTERVAL_MILLISECOND, MAX_INTERVAL_MILLIS);
    if (intervalMillis > 0 && !isWithinWriteInterval) {
      isWithinWriteInterval = true;
      term.schedule(
          Duration.ofMillis(intervalMillis),
          () -> {
            isWithinWriteInterval = false;
            writeNextBatch();
          });
    }
  }

  private static final class Batch {
    final List<RowChange> changes = new ArrayList<>();
    final CompletableFuture<Void> durable = new CompletableFuture<>();
    final long enqueueNanos;
    long sizeBytes;

    /** Whether the next transaction starts another batch. */
    boolean isClosed;

    /** Whether an offline range or a request may wait for it. */
    boolean isUrgent;

    Batch(long enqueueNanos) {
      this.enqueueNanos = enqueueNanos;
    }
  }
}
