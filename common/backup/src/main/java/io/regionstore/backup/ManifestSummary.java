package io.regionstore.backup;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.protocol.BackupSummary;
import io.regionstore.protocol.RegionRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * A verified manifest without its region records.
 *
 * @param batchChecksums identify the batches of a {@link ManifestReader}, for a second pass
 */
record ManifestSummary(
    BackupStorage.StoredObject object,
    BackupManifest content,
    int regionCount,
    long regionRecordBytes,
    List<Long> batchChecksums) {

  /** Returns the manifests by number. Blocks. */
  static NavigableMap<Integer, BackupStorage.StoredObject> listManifests(BackupStorage storage)
      throws IOException {
    var manifests = new TreeMap<Integer, BackupStorage.StoredObject>();
    storage.listObjects(
        BackupKeys.MANIFEST_PREFIX,
        object ->
            BackupKeys.parseManifestNumber(object.key())
                .ifPresent(number -> manifests.put(number, object)));
    return manifests;
  }

  /** Blocks. */
  static ManifestSummary readManifest(
      BackupStorage storage, BackupStorage.StoredObject object, int maxFileCount)
      throws IOException {
    try (var reader = new ManifestReader(storage, object, maxFileCount)) {
      int regionCount = 0;
      long recordBytes = 0;
      var batchChecksums = new ArrayList<Long>();
      for (List<RegionRecord> batch = reader.readRegionBatch();
          !batch.isEmpty();
          batch = reader.readRegionBatch()) {
        regionCount += batch.size();
        recordBytes += batch.stream().mapToLong(RegionRecord::getSerializedSize).sum();
        batchChecksums.add(computeBatchChecksum(batch));
      }
      return new ManifestSummary(
          object, reader.getContent(), regionCount, recordBytes, batchChecksums);
    }
  }

  static long computeBatchChecksum(List<RegionRecord> batch) {
    var checksum = new CRC32C();
    batch.forEach(region -> checksum.update(region.toByteArray()));
    return checksum.getValue();
  }

  int getNumber() {
    return BackupKeys.parseManifestNumber(object.key()).orElseThrow();
  }

  BackupSummary.Builder describeBackup() {
    return describeBackup(getNumber(), content, regionCount, content.getFilesList());
  }

  static BackupSummary.Builder describeBackup(
      int number, BackupManifest header, int regionCount, Collection<BackupFile> files) {
    return BackupSummary.newBuilder()
        .setNumber(number)
        .setTableName(header.getSchema().getName())
        .setCreationTimeMicros(header.getCreationTimeMicros())
        .setRegionCount(regionCount)
        .setFileCount(files.size())
        .setSizeBytes(sumSizes(files));
  }

  static long sumSizes(Collection<BackupFile> files) {
    return files.stream().mapToLong(BackupFile::getSizeBytes).sum();
  }
}
