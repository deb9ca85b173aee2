package io.regionstore.log;

import io.regionstore.runtime.Futures;
import io.regionstore.runtime.TaskLimiter;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one {@link EntryDictionary} at a time, and each fragment after the one before it is
 * durable. So another entry waits for one fragment at most. Owned by the event loop.
 */
final class DictionaryWriter {
  static final int FRAGMENT_BYTES = 768 << 10;

  /** A dictionary of which the segment with {@code segmentId} has acknowledged every fragment. */
  record StoredDictionary(EntryDictionary dictionary, long segmentId) {}

  private final BatchQueue batches;
  private final Runnable sendScheduler;
  private final TaskLimiter limiter = new TaskLimiter(1);

  private long segmentExtensionBytes;
  private @Nullable StoredDictionary unusedDictionary;

  DictionaryWriter(BatchQueue batches, Runnable sendScheduler) {
    this.batches = batches;
    this.sendScheduler = sendScheduler;
  }

  <T> CompletableFuture<T> runWithDictionary(
      EntryDictionary dictionary, Supplier<CompletableFuture<T>> action) {
    return limiter.submit(
        () ->
            Futures.awaitEnd(writeFragments(dictionary, 0, 0))
                .thenCompose(_ -> action.get())
                .whenComplete((_, _) -> discardDictionary()));
  }

  /** Returns by how much to postpone a roll, which would waste the dictionary in progress. */
  long getSegmentExtensionBytes() {
    return segmentExtensionBytes;
  }

  /** Adds an entry to the batches, as a delta if it resembles the dictionary. Returns its LSN. */
  long addEntry(byte[] bytes, int offset, int length) {
    StoredDictionary stored = unusedDictionary;
    if (stored != null && length > stored.dictionary().getLength() / 2) {
      ByteBuffer delta = stored.dictionary().encodeDelta(bytes, offset, length);
      if (delta != null) {
        unusedDictionary = null;
        return batches.addDelta(delta, stored);
      }
    }
    return batches.addEntry(bytes, offset, length);
  }

  /** Gives up after a roll, since each segment is decoded by itself. */
  private CompletableFuture<Void> writeFragments(
      EntryDictionary dictionary, int startOffset, long previousSegmentId) {
    int endOffset = Math.min(dictionary.getLength(), startOffset + FRAGMENT_BYTES);
    CompletableFuture<Long> durability =
        batches.addFragment(dictionary.encodeFragment(startOffset, endOffset));
    sendScheduler.run();
    return durability.thenCompose(
        segmentId -> {
          if (startOffset > 0 && segmentId != previousSegmentId) {
            discardDictionary();
            return Futures.completedVoid();
          }
          // The second half is for the entries between the fragments.
          segmentExtensionBytes = 2L * dictionary.getLength();
          if (endOffset < dictionary.getLength()) {
            return writeFragments(dictionary, endOffset, segmentId);
          }
          unusedDictionary = new StoredDictionary(dictionary, segmentId);
          return Futures.completedVoid();
        });
  }

  private void discardDictionary() {
    segmentExtensionBytes = 0;
    unusedDictionary = null;
  }
}
