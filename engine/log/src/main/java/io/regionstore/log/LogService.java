package io.regionstore.log;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.FileService;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Creates, fences, replays and deletes logs. All calls are idempotent except {@link #createLog}.
 */
public interface LogService {
  /**
   * Creates the log of the incarnation {@code logId}, and waits for as long as the coordination
   * store or the file service is unavailable. Fails with {@code FENCED} if that log was fenced
   * first, even if it has been deleted since.
   */
  CompletableFuture<WriteAheadLog> createLog(long logId);

  /**
   * Fences a log, even one that has not been created, and seals its segments. Afterwards its writer
   * can acknowledge nothing and pass no read barrier.
   */
  CompletableFuture<Void> fenceLog(long logId);

  /** Returns the records of a log and of its segments, if this process has fenced it recently. */
  Optional<ByteString> exportFencedLog(long logId);

  /**
   * Takes a result of {@link #exportFencedLog} from any process. The next replay of that log then
   * makes no call to the coordination store.
   */
  void importFencedLog(ByteString fencedLog);

  /**
   * Passes each retained entry after {@code fromLsn} of a fenced log to {@code consumer}, once and
   * in order. The calls run on the recovery executor, one at a time. Fails if the log is absent,
   * never had a writer or is not fenced, and never takes an error for the end of the log.
   */
  CompletableFuture<Void> replayLog(long logId, long fromLsn, EntryConsumer consumer);

  /**
   * As {@link #replayLog}, for the entries after {@code position}, and reads little else. Fails
   * with {@code CORRUPTED} if the sealed log ends before {@code position}.
   */
  CompletableFuture<Void> replayTail(long logId, LogPosition position, EntryConsumer consumer);

  /** Deletes a fenced log and its segments. */
  CompletableFuture<Void> deleteLog(long logId);

  /**
   * Deletes those of {@code files} that are segments of a fenced or deleted log which does not list
   * them. A writer leaves such a file when it stops between creating and listing a segment, or
   * between dropping and deleting one. The master calls this periodically with the result of {@link
   * FileService#listFiles}. It is safe at any time, also for a deposed master.
   */
  CompletableFuture<Void> deleteUnlistedSegments(List<FileService.FileSummary> files);

  /** Returns the ids of all logs. */
  CompletableFuture<List<Long>> listLogIds();

  /** Returns the file ids of the segments that each log's record lists, by log id. */
  CompletableFuture<Map<Long, List<Long>>> listSegmentIds();

  /** Returns the LSN through which a fenced log has dropped its entries. */
  CompletableFuture<Long> readTruncatedLsn(long logId);

  /** Receives log entries. The bytes are valid only during the call. */
  interface EntryConsumer {
    void accept(long lsn, byte[] bytes, int offset, int length);

    /**
     * Called before each group commit's entries. The replay pauses until the result completes, and
     * fails if it fails.
     */
    default CompletableFuture<Void> awaitCapacity() {
      return Futures.completedVoid();
    }

    /**
     * Called before the replay allocates {@code sizeBytes} for a batch, a dictionary or an entry,
     * even one that it then skips. The replay fails if this throws.
     */
    default void reserveMemory(int sizeBytes) {}
  }
}
