package io.regionstore.backup;

import io.regionstore.protocol.BackupFile;

/** Identifies the immutable content of a store file among all clusters. */
record StoreFileId(long clusterId, long fileId, long startOffset) {
  static StoreFileId of(long clusterId, BackupFile file) {
    return new StoreFileId(clusterId, file.getFileId(), file.getStartOffset());
  }
}
