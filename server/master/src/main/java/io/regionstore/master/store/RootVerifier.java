package io.regionstore.master.store;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.log.LogService;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the root record with the logs and files before a term builds on it. Under a lost or old
 * root, every later file would count as an orphan. A mismatch is {@code UNAVAILABLE}, because
 * another master's write after the read of the root causes one too.
 */
final class RootVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(RootVerifier.class);

  private final LogService logService;
  private final FileService fileService;
  private boolean hasLoggedMismatch;

  RootVerifier(LogService logService, FileService fileService) {
    this.logService = logService;
    this.fileService = fileService;
  }

  /** Fails if a region server's log or a store file exists, neither of which precedes the root. */
  CompletableFuture<Void> verifyClusterIsNew() {
    return logService
        .listLogIds()
        .thenAcceptBoth(
            fileService.listFiles(),
            (logIds, files) -> {
              if (logIds.stream().anyMatch(logId -> logId < MasterTerm.INCARNATION_ID_BASE)
                  || files.stream().anyMatch(file -> file.kind() == FileKind.STORE_FILE)) {
                throw reportMismatch("is absent, but the cluster has logs or store files");
              }
            });
  }

  /** Fails if the fenced log of the owner of {@code record} has dropped entries that it needs. */
  CompletableFuture<Void> verifyRecordIsCurrent(RegionRecord record) {
    if (!RecordTransitions.isOpenedByOwner(record)) {
      return Futures.completedVoid();
    }
    // Every entry of a master's log belongs to the metadata region.
    RedoPoint redo = record.getRedoPointsList().getLast();
    return logService
        .readTruncatedLsn(redo.getLogId())
        .thenAccept(
            truncatedLsn -> {
              if (truncatedLsn > redo.getFromLsn()) {
                throw reportMismatch(
                    "is old: it needs logId=%d after fromLsn=%d, but that log has truncatedLsn=%d"
                        .formatted(redo.getLogId(), redo.getFromLsn(), truncatedLsn));
              }
            });
  }

  private StoreException reportMismatch(String finding) {
    String message = RootStorage.PATH + " " + finding;
    if (!hasLoggedMismatch) {
      hasLoggedMismatch = true;
      LOGGER.warn("the activation waits for a current root record: {}", message);
    }
    return new StoreException(ErrorCode.UNAVAILABLE, message);
  }
}
