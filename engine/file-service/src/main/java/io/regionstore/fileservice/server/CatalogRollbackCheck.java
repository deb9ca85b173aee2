package io.regionstore.fileservice.server;

import io.regionstore.fileservice.catalog.CatalogVersions;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.DiskIdentity;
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
 * proves that the coordinators have lost writes, however long they have run since. A lower one of
 * the {@link CatalogVersions} proves it for the writes since the last disk epoch.
 */
final class CatalogRollbackCheck {
  /** The coordinators are older than this server's disk. */
  static final class RollbackException extends StoreException {
    private static final long serialVersionUID = 1;

    RollbackException(String message) {
      super(ErrorCode.UNAVAILABLE, message);
    }
  }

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

  /**
   * Throws {@link RollbackException} if {@code history} or {@code catalogVersion} precedes any of
   * {@code identities}, which must date from before the read of both.
   */
  void checkHistory(DiskHistory history, int catalogVersion, DiskIdentity... identities) {
    for (DiskIdentity identity : identities) {
      DiskRecord published = identity.getPublishedDisk();
      // A start on another disk raises the server's epoch, but not that of the disk it replaces.
      long recordedEpoch =
          history
              .findDisk(disk -> disk.getDiskId() == published.getDiskId())
              .orElseGet(history::getPublishedDisk)
              .getDiskEpoch();
      if (recordedEpoch < published.getDiskEpoch()) {
        throw reportRollback(
            FileRecords.describeRollback(serverName, recordedEpoch, published.getDiskEpoch()));
      }
      if (CatalogVersions.isOlder(catalogVersion, identity.getCatalogVersion())) {
        throw reportRollback(
            FileRecords.describeVersionRollback(
                serverName, catalogVersion, identity.getCatalogVersion()));
      }
    }
    failureReason = null;
  }

  private StoreException reportRollback(String description) {
    String reason =
        ("%s. Do not erase this disk. Start the coordinators on their current directories, or restore all directories from one copy."
                + " To discard the writes that these coordinators lack, create the file '%s' in this data directory. Then restart every process")
            .formatted(description, OVERRIDE_FILE_NAME);
    if (failureReason == null) {
      LOGGER.error("{}", reason);
    }
    failureReason = reason;
    return new RollbackException(reason);
  }
}
