package io.regionstore.fileservice.server;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.DiskRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects coordinators that have returned to an older state. A file server stores each disk epoch
 * again after its publication, and no other process raises that epoch. So a record with a lower one
 * proves that the coordinators have lost writes, however long they have run since.
 */
final class CatalogRollbackCheck {
  /** An operator creates this file in the data directory to skip the check at one start. */
  static final String OVERRIDE_FILE_NAME = "accept-older-coordinators";

  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogRollbackCheck.class);

  private final String serverName;
  private @Nullable String failureReason;

  CatalogRollbackCheck(String serverName) {
    this.serverName = serverName;
  }

  /** Returns the reason for which the last check failed. */
  Optional<String> findFailureReason() {
    return Optional.ofNullable(failureReason);
  }

  /** Throws {@code UNAVAILABLE} if {@code history} precedes any of {@code publishedDisks}. */
  void checkHistory(DiskHistory history, DiskRecord... publishedDisks) {
    for (DiskRecord published : publishedDisks) {
      // A start on another disk raises the server's epoch, but not that of the disk it replaces.
      long recordedEpoch =
          history
              .findDisk(disk -> disk.getDiskId() == published.getDiskId())
              .orElseGet(history::getPublishedDisk)
              .getDiskEpoch();
      if (recordedEpoch < published.getDiskEpoch()) {
        throw reportRollback(recordedEpoch, published.getDiskEpoch());
      }
    }
    failureReason = null;
  }

  private StoreException reportRollback(long recordedEpoch, long publishedEpoch) {
    String reason =
        ("%s. Do not erase this disk. Start the coordinators on their current directories, or restore all directories from one copy."
                + " To discard the later writes, create the file '%s' in this data directory. Then restart every process")
            .formatted(
                FileRecords.describeRollback(serverName, recordedEpoch, publishedEpoch),
                OVERRIDE_FILE_NAME);
    if (failureReason == null) {
      LOGGER.error("{}", reason);
    }
    failureReason = reason;
    return new StoreException(ErrorCode.UNAVAILABLE, reason);
  }
}
