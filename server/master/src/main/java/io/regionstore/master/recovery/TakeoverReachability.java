package io.regionstore.master.recovery;

import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.SealedFileCache;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.log.FencedLog;
import io.regionstore.log.LogService;
import io.regionstore.master.membership.FileReachability;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.RegionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps the regions of one takeover from servers that a partition separates from their logs or
 * files. It uses only cached records, so a file without one counts as readable.
 */
final class TakeoverReachability {
  private final ServerMonitor monitor;
  private final LogService logService;
  private final SealedFileCache fileCache;
  private final List<ServerSession> targets;
  private final Map<Long, List<Long>> segmentIdsByLogId = new HashMap<>();
  private int redirectedCount;

  TakeoverReachability(ServerMonitor monitor, LogService logService, SealedFileCache fileCache) {
    this.monitor = monitor;
    this.logService = logService;
    this.fileCache = fileCache;
    targets = monitor.listTakeoverTargets();
  }

  /** Returns {@code preferredId}, unless only other servers can read all of {@code region}. */
  long chooseOwnerId(RegionRecord region, long preferredId) {
    ServerSession preferred = monitor.findSession(preferredId);
    if (preferred == null
        || preferred.getUnreachableFileServerNames().size() < FileRecords.WRITE_QUORUM) {
      return preferredId;
    }
    List<FileRecord> files = listRequiredFiles(region);
    Predicate<ServerSession> readsAllFiles =
        server ->
            files.stream()
                .allMatch(
                    it -> FileReachability.isReadable(it, server.getUnreachableFileServerNames()));
    if (readsAllFiles.test(preferred)) {
      return preferredId;
    }
    List<ServerSession> readers = targets.stream().filter(readsAllFiles).toList();
    return readers.isEmpty()
        ? preferredId
        : readers.get(redirectedCount++ % readers.size()).getId();
  }

  private List<FileRecord> listRequiredFiles(RegionRecord region) {
    return Stream.concat(
            region.getRedoPointsList().stream()
                .map(it -> segmentIdsByLogId.computeIfAbsent(it.getLogId(), this::listSegmentIds))
                .flatMap(List::stream),
            FileReferences.listAllFiles(region).stream().map(FileReference::getFileId))
        .flatMap(fileId -> fileCache.findCachedFile(fileId).stream())
        .filter(file -> file.getSealedLength() > 0)
        .toList();
  }

  private List<Long> listSegmentIds(long logId) {
    return logService
        .exportFencedLog(logId)
        .map(it -> StoredMessages.parse(FencedLog.parser(), it.toByteArray(), "a fenced log"))
        .map(log -> log.getRecord().getSegmentIdsList())
        .orElse(List.of());
  }
}
