package io.regionstore.log;

import io.regionstore.fileservice.FileService;
import java.util.LinkedHashMap;
import java.util.Optional;

/** The records of recently fenced logs, which never change. Owned by the event loop. */
final class FencedLogCache {
  /** A restart of the cluster fences every server's log before it replays any. */
  private static final int MAX_LOG_COUNT = 4096;

  private final FileService fileService;
  private final LinkedHashMap<Long, FencedLog> logsById = new LinkedHashMap<>();

  FencedLogCache(FileService fileService) {
    this.fileService = fileService;
  }

  /** Adds a fenced log whose segments this process has just sealed. */
  void addSealedLog(long logId, LogRecord logRecord) {
    FencedLog.Builder log = FencedLog.newBuilder().setLogId(logId).setRecord(logRecord);
    for (long fileId : logRecord.getSegmentIdsList()) {
      fileService
          .exportSealedRecord(fileId)
          .ifPresent(record -> log.putSegmentRecords(fileId, record));
    }
    addLog(log.build());
  }

  void addLog(FencedLog log) {
    logsById.put(log.getLogId(), log);
    if (logsById.size() > MAX_LOG_COUNT) {
      logsById.pollFirstEntry();
    }
  }

  Optional<FencedLog> findLog(long logId) {
    return Optional.ofNullable(logsById.get(logId));
  }

  /** Removes the log, so that the retry of a failed replay finds out whether it was deleted. */
  Optional<FencedLog> takeLog(long logId) {
    return Optional.ofNullable(logsById.remove(logId));
  }
}
