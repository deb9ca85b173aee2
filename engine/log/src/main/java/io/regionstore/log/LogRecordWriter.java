package io.regionstore.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.log.LogRecordStore.Open;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** The writer's access to its own log record. Calls fail with {@code FENCED} once it is fenced. */
final class LogRecordWriter {
  private final LogRecordStore records;
  private final long logId;
  private int version;

  LogRecordWriter(LogRecordStore records, long logId) {
    this.records = records;
    this.logId = logId;
  }

  /**
   * Replaces the record. Calls must not overlap. Success raises the version past that of every
   * earlier attempt, so one whose outcome was unknown cannot take effect afterwards.
   */
  CompletableFuture<Void> writeRecord(LogRecord logRecord) {
    return records
        .replaceRecord(logId, version, logRecord)
        .thenCompose(
            isReplaced -> {
              if (isReplaced) {
                version++;
                return Futures.completedVoid();
              }
              // Only this writer changes an open record, so an earlier attempt took effect.
              return readOpenVersion()
                  .thenCompose(
                      presentVersion -> {
                        version = presentVersion;
                        return writeRecord(logRecord);
                      });
            });
  }

  CompletableFuture<Integer> readOpenVersion() {
    return records
        .readState(logId)
        .thenCompose(
            state ->
                state instanceof Open open
                    ? completedFuture(open.version())
                    : failedFuture(new LogFencedException(logId)));
  }
}
