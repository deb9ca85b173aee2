package io.regionstore.backup;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/** The copies that a storage has of some store files. Repeated uploads can leave several of one. */
final class CopyInventory {
  private final BackupStorage storage;
  private final Map<StoreFileId, List<StoredCopy>> copiesById = new HashMap<>();

  /** For the files without a copy, the key of the copy that a checksum record names. */
  private final Map<StoreFileId, String> missingKeysById = new HashMap<>();

  private CopyInventory(BackupStorage storage) {
    this.storage = storage;
  }

  /** Blocks. Its memory does not grow with the files outside {@code ids}. */
  static CopyInventory listCopies(BackupStorage storage, Set<StoreFileId> ids) throws IOException {
    var inventory = new CopyInventory(storage);
    var recordKeys = new ArrayList<String>();
    storage.listObjects(
        BackupKeys.FILE_PREFIX,
        object ->
            BackupKeys.parseFileKey(object.key())
                .filter(key -> ids.contains(key.fileId()))
                .ifPresent(
                    key -> {
                      if (key.isChecksumRecord()) {
                        recordKeys.add(object.key());
                      } else {
                        inventory
                            .copiesById
                            .computeIfAbsent(key.fileId(), unused -> new ArrayList<>(1))
                            .add(new StoredCopy(object, key.checksum(), null));
                      }
                    }));
    recordKeys.forEach(inventory::addChecksumRecord);
    return inventory;
  }

  List<StoredCopy> getCopies(StoreFileId id) {
    return copiesById.getOrDefault(id, List.of());
  }

  /**
   * Returns the most reliable copy. All jobs choose the same, so a restore reads a verified one.
   */
  Optional<StoredCopy> findCopy(StoreFileId id, long expectedSizeBytes) {
    return getCopies(id).stream()
        .max(
            Comparator.comparing(
                    (StoredCopy copy) -> copy.object().sizeBytes() == expectedSizeBytes)
                .thenComparing(StoredCopy::hasRecordedEntityTag)
                .thenComparing(copy -> copy.checksum().isPresent())
                .thenComparing(copy -> copy.object().key()));
  }

  /** Returns the copy of a manifest's file. Throws {@code CORRUPTED} unless one has its size. */
  StoredCopy getCopy(StoreFileId id, BackupFile file) {
    StoredCopy copy =
        findCopy(id, file.getSizeBytes()).orElseThrow(() -> createMissingCopyError(id, file));
    long sizeBytes = copy.object().sizeBytes();
    if (sizeBytes != file.getSizeBytes()) {
      throw BackupFileReader.createError(
          storage,
          copy.object().key(),
          "is too %s: it has %d bytes, expected %d"
              .formatted(
                  sizeBytes < file.getSizeBytes() ? "short" : "long",
                  sizeBytes,
                  file.getSizeBytes()));
    }
    return copy;
  }

  boolean hasFileWithoutChecksum() {
    return copiesById.keySet().stream().anyMatch(this::lacksChecksum);
  }

  /** Takes the checksums of {@code manifest} for the files of which no copy has one. */
  void addMissingChecksums(BackupManifest manifest) {
    for (BackupFile file : manifest.getFilesList()) {
      StoreFileId id = StoreFileId.of(manifest.getClusterId(), file);
      List<StoredCopy> copies = copiesById.get(id);
      if (copies != null && lacksChecksum(id)) {
        copies.replaceAll(
            copy -> new StoredCopy(copy.object(), OptionalInt.of(file.getChecksum()), null));
      }
    }
  }

  private boolean lacksChecksum(StoreFileId id) {
    return getCopies(id).stream().allMatch(copy -> copy.checksum().isEmpty());
  }

  /** Returns whether a file still has a copy, and other copies than in {@code earlier}. */
  boolean hasOtherCopiesThan(CopyInventory earlier) {
    return copiesById.keySet().stream().anyMatch(id -> !earlier.listKeys(id).equals(listKeys(id)));
  }

  private Set<String> listKeys(StoreFileId id) {
    return getCopies(id).stream().map(copy -> copy.object().key()).collect(Collectors.toSet());
  }

  private StoreException createMissingCopyError(StoreFileId id, BackupFile file) {
    String recordedKey = missingKeysById.get(id);
    return recordedKey != null
        ? BackupFileReader.createError(storage, recordedKey, "is missing")
        : BackupFileReader.createError(
            storage,
            BackupKeys.formatKeyWithChecksum(id, file.getChecksum()),
            "is missing, also with any other digits after the last '-'");
  }

  private void addChecksumRecord(String recordKey) {
    BackupKeys.ParsedKey record = BackupKeys.parseFileKey(recordKey).orElseThrow();
    List<StoredCopy> copies = copiesById.get(record.fileId());
    if (copies == null) {
      missingKeysById.put(record.fileId(), record.copyKey());
    } else {
      copies.replaceAll(
          copy ->
              copy.object().key().equals(record.copyKey()) && !copy.hasRecordedEntityTag()
                  ? new StoredCopy(copy.object(), record.checksum(), recordKey)
                  : copy);
    }
  }
}
