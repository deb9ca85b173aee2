package io.regionstore.fileservice.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Extent;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.ReplicaFile;
import io.regionstore.fileservice.journal.Journal;
import io.regionstore.fileservice.journal.JournalEntry;
import io.regionstore.fileservice.journal.JournalIndex;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replica of a log segment. Appends go to the {@link Journal}. Relocation moves the oldest of
 * them to the <i>prefix</i>, a {@link FileReplica} that most segments never need.
 *
 * <p>A file has one writer, so an offset has the same byte wherever it is stored. The prefix and
 * the entries may therefore overlap after a crash. A gap between them is damage.
 */
final class JournalReplica extends Replica {
  /**
   * Short entries are relocated once they add up to this, which bounds a replay's scattered reads.
   */
  private static final int MAX_FRAGMENTED_BYTES = 64 * Page.MAX_PAYLOAD_BYTES;

  private final EventLoop loop;
  private final Journal journal;
  private final JournalIndex index;
  private final Supplier<CompletableFuture<FileReplica>> prefixFactory;

  /** Serializes the loading, the extension and the removal of the prefix. */
  private final TaskLimiter prefixQueue = new TaskLimiter(1);

  private @Nullable FileReplica prefix;
  private long prefixLength;
  private long length;

  /** False until the lengths of a replica of an earlier incarnation are known. */
  private boolean isLoaded;

  private boolean isDamaged;
  private boolean isRetired;
  private boolean isDefragmenting;

  /** Completes after all earlier appends, because the journal completes them in order. */
  private CompletableFuture<Void> lastAppend = Futures.completedVoid();

  /**
   * @param isNew whether the replica is empty and accepts a writer
   * @param prefix the disk file that an earlier incarnation left
   * @param prefixFactory creates an empty, durable disk file
   */
  JournalReplica(
      EventLoop loop,
      Journal journal,
      long fileId,
      boolean isNew,
      @Nullable FileReplica prefix,
      Supplier<CompletableFuture<FileReplica>> prefixFactory) {
    super(fileId, /* isWritable= */ isNew, /* isLogSegment= */ isNew);
    this.loop = loop;
    this.journal = journal;
    this.index = journal.getIndex();
    this.prefix = prefix;
    this.prefixFactory = prefixFactory;
    this.isLoaded = isNew;
  }

  @Override
  CompletableFuture<Void> commitAppend(long offset, ByteBuffer bytes) {
    lastAppend = appendToJournal(offset, bytes).thenRun(this::checkWritable);
    return lastAppend;
  }

  @Override
  CompletableFuture<Void> appendCopy(Priority priority, long offset, byte[] bytes) {
    checkNotRetired();
    if (isDamaged || offset != length) {
      return failedFuture(createOffsetMismatch(offset, length));
    }
    lastAppend = appendToJournal(offset, ByteBuffer.wrap(bytes));
    return lastAppend;
  }

  @Override
  CompletableFuture<Void> finish() {
    return Futures.awaitEnd(lastAppend).thenRun(this::fence);
  }

  @Override
  CompletableFuture<Extent> loadExtent(Priority priority) {
    return (isLoaded ? Futures.completedVoid() : prefixQueue.submit(() -> loadPrefix(priority)))
        .thenApply(_ -> new Extent(length, 0, isDamaged));
  }

  @Override
  CompletableFuture<Extent> loadExtentAfterWrites(Priority priority) {
    return Futures.awaitEnd(lastAppend).thenCompose(_ -> loadExtent(priority));
  }

  /** Only a replay uses cached entries, so that the scrubber verifies the disk. */
  @Override
  CompletableFuture<byte[]> readVerified(
      Priority priority, Extent extent, long offset, int byteCount) {
    checkNotRetired();
    long endOffset = offset + byteCount;
    if (offset >= prefixLength) {
      return readJournal(priority, priority == Priority.REPLAY_READ, offset, endOffset);
    }
    CompletableFuture<byte[]> head =
        requireNonNull(prefix)
            .read(priority, offset, (int) (Math.min(prefixLength, endOffset) - offset));
    return endOffset <= prefixLength
        ? head
        : head.thenCombine(
            readJournal(priority, priority == Priority.REPLAY_READ, prefixLength, endOffset),
            (first, second) -> ByteBuffer.allocate(byteCount).put(first).put(second).array());
  }

  @Override
  boolean recordDamage() {
    boolean wasIntact = !isDamaged;
    isDamaged = true;
    return wasIntact;
  }

  @Override
  CompletableFuture<Optional<FileReplica>> retire() {
    fence();
    isRetired = true;
    return Futures.awaitEnd(lastAppend)
        .thenCompose(
            _ ->
                prefixQueue.submit(
                    () -> {
                      if (length > 0 || !isLoaded) {
                        Futures.logFailure(
                            journal.deleteEntries(getFileId()),
                            "recording the deletion of fileId=" + getFileId());
                      }
                      return prefix == null ? completedFuture(Optional.empty()) : prefix.retire();
                    }));
  }

  /** Moves at least the bytes before {@code endOffset} from the journal to the prefix. */
  CompletableFuture<Void> relocateThrough(long endOffset) {
    return loadExtent(Priority.BULK_READ)
        .thenCompose(
            _ ->
                prefixQueue.submit(
                    () ->
                        AsyncLoops.repeatWhile(
                            loop,
                            () -> !isRetired && prefixLength < endOffset,
                            () -> relocateChunk(endOffset))));
  }

  private CompletableFuture<Void> appendToJournal(long offset, ByteBuffer bytes) {
    if (!bytes.hasRemaining()) {
      return lastAppend;
    }
    long endOffset = offset + bytes.remaining();
    return journal
        .append(getFileId(), offset, bytes)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                stopWriter();
              } else {
                length = endOffset;
                defragmentIfNeeded();
              }
            });
  }

  private void defragmentIfNeeded() {
    if (!isDefragmenting
        && index.getFragmentedBytes(getFileId()) > 0
        && length - prefixLength >= MAX_FRAGMENTED_BYTES) {
      // After a failure the flag stays set, which leaves this replica to the JournalCleaner.
      isDefragmenting = true;
      Futures.logFailure(
          relocateThrough(length - (length - prefixLength) % Page.MAX_PAYLOAD_BYTES)
              .thenRun(() -> isDefragmenting = false),
          "defragmenting fileId=" + getFileId());
    }
  }

  private CompletableFuture<Void> loadPrefix(Priority priority) {
    if (isLoaded) {
      return Futures.completedVoid();
    }
    checkNotRetired();
    return (prefix == null ? completedFuture(Extent.EMPTY) : prefix.loadExtent(priority))
        .thenAccept(
            extent -> {
              length = Math.max(extent.length(), index.getEndOffset(getFileId()));
              advancePrefix(extent.length());
              long journalBytes =
                  JournalIndex.sumLengths(index.findEntries(getFileId(), prefixLength, length));
              isDamaged = extent.isDamaged() || prefixLength + journalBytes < length;
              isLoaded = true;
            });
  }

  private CompletableFuture<byte[]> readJournal(
      Priority priority, boolean usesCache, long offset, long endOffset) {
    List<JournalEntry> entries = index.findEntries(getFileId(), offset, endOffset);
    if (JournalIndex.sumLengths(entries) < endOffset - offset) {
      return Futures.fail(
          ErrorCode.CORRUPTED,
          "the journal lacks bytes of fileId=%d between offset=%d and endOffset=%d"
              .formatted(getFileId(), offset, endOffset));
    }
    byte[] content = new byte[(int) (endOffset - offset)];
    return journal
        .readEntries(priority, usesCache, entries, content, offset)
        .thenApply(_ -> content);
  }

  private CompletableFuture<Void> relocateChunk(long minEndOffset) {
    FileReplica target = prefix;
    if (target == null) {
      return prefixFactory.get().thenAccept(created -> prefix = created);
    }
    boolean wasDamaged = isDamaged;
    long endOffset = wasDamaged ? findNextEntryBoundary() : chooseChunkEnd(minEndOffset);
    return readJournal(Priority.BULK_READ, /* usesCache= */ true, prefixLength, endOffset)
        .whenComplete((_, failure) -> checkForDamage(failure))
        // Commit point. Before it, the journal has the bytes. After it, their file may be released.
        .thenCompose(bytes -> target.appendRelocated(bytes).thenRun(() -> advancePrefix(endOffset)))
        .exceptionallyCompose(
            failure -> {
              if (StoreException.getCode(failure) != ErrorCode.CORRUPTED) {
                return failedFuture(failure);
              }
              // The next attempts move one entry each, so that only the corrupt ones become holes.
              return wasDamaged
                  ? target.appendHole(endOffset).thenRun(() -> advancePrefix(endOffset))
                  : Futures.completedVoid();
            });
  }

  /** Prefers whole pages, in which a read finds an offset without a search. */
  private long chooseChunkEnd(long minEndOffset) {
    long endOffset = Math.min(length, prefixLength + FileMethods.CHUNK_BYTES);
    long alignedEndOffset = endOffset - (endOffset - prefixLength) % Page.MAX_PAYLOAD_BYTES;
    return alignedEndOffset >= minEndOffset ? alignedEndOffset : endOffset;
  }

  /** Returns the end of the entry, or of the gap, that follows the prefix. */
  private long findNextEntryBoundary() {
    JournalEntry entry = index.findEntries(getFileId(), prefixLength, length).getFirst();
    return entry.offset() > prefixLength ? entry.offset() : entry.getEndOffset();
  }

  private void advancePrefix(long newLength) {
    prefixLength = newLength;
    index.removeEntriesBefore(getFileId(), newLength);
  }

  private void checkNotRetired() {
    if (isRetired) {
      throw ReplicaFile.createRemovedError(getFileId());
    }
  }
}
