package io.regionstore.backup;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupObject;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a store file, as a listing shows it.
 *
 * @param checksum from its key, its checksum record or, without either, a later manifest
 * @param recordKey the key of its checksum record, if it has one
 */
record StoredCopy(
    BackupStorage.StoredObject object, OptionalInt checksum, @Nullable String recordKey) {
  /** Returns whether the storage's own checksum is still the one in the checksum record. */
  boolean hasRecordedEntityTag() {
    return recordKey != null && recordKey.equals(formatRecordKey(checksum.orElseThrow()));
  }

  Stream<String> streamRecordKey() {
    return Optional.ofNullable(recordKey).stream();
  }

  String formatRecordKey(int verifiedChecksum) {
    return BackupKeys.formatChecksumRecordKey(object.key(), verifiedChecksum, object.entityTag());
  }

  /** Returns whether this copy has another checksum than a manifest states for {@code file}. */
  boolean isReplacementOf(BackupFile file) {
    return checksum.orElse(file.getChecksum()) != file.getChecksum();
  }

  BackupObject toBackupObject(BackupFile file) {
    BackupObject.Builder result = BackupObject.newBuilder().setKey(object.key()).setFile(file);
    if (isReplacementOf(file)) {
      result.setReplacementChecksum(checksum.orElseThrow());
    }
    return result.build();
  }
}
