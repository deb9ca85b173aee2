package io.regionstore.fileservice.client;

import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.wire.FileRecord;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records of the files that a listing of the catalog has named, in two arrays per bucket. Unlike a
 * hash table, it takes 12 bytes per file and never rehashes, which for millions of files would
 * block an event loop. One thread uses it at a time.
 */
public final class FileTable {
  private static final long[] NO_FILE_IDS = {};
  private static final FileRecord[] NO_RECORDS = {};

  private final long[][] fileIdsByBucket = new long[Catalog.BUCKET_COUNT][];
  private final @Nullable FileRecord[][] recordsByBucket = new FileRecord[Catalog.BUCKET_COUNT][];
  private int fileCount;

  FileTable() {
    Arrays.fill(fileIdsByBucket, NO_FILE_IDS);
    Arrays.fill(recordsByBucket, NO_RECORDS);
  }

  /** Returns the number of files that have a record. */
  public int getFileCount() {
    return fileCount;
  }

  public @Nullable FileRecord findFile(long fileId) {
    int bucketIndex = Catalog.getBucketIndex(fileId);
    int index = Arrays.binarySearch(fileIdsByBucket[bucketIndex], fileId);
    return index < 0 ? null : recordsByBucket[bucketIndex][index];
  }

  public boolean containsFile(long fileId) {
    return findFile(fileId) != null;
  }

  /** Sets or removes a record. Returns false and does nothing unless the listing has named it. */
  public boolean replaceFile(long fileId, @Nullable FileRecord file) {
    int bucketIndex = Catalog.getBucketIndex(fileId);
    int index = Arrays.binarySearch(fileIdsByBucket[bucketIndex], fileId);
    if (index >= 0) {
      fileCount += (file == null ? 0 : 1) - (recordsByBucket[bucketIndex][index] == null ? 0 : 1);
      recordsByBucket[bucketIndex][index] = file;
    }
    return index >= 0;
  }

  /** Returns the files that have a record, by bucket and then by id. */
  public Stream<Map.Entry<Long, FileRecord>> streamFiles() {
    return IntStream.range(0, Catalog.BUCKET_COUNT)
        .boxed()
        .mapMulti(
            (bucketIndex, consumer) -> {
              long[] fileIds = fileIdsByBucket[bucketIndex];
              for (int index = 0; index < fileIds.length; index++) {
                FileRecord file = recordsByBucket[bucketIndex][index];
                if (file != null) {
                  consumer.accept(Map.entry(fileIds[index], file));
                }
              }
            });
  }

  /**
   * Makes the ascending {@code fileIds} the files of a bucket. Those that {@code source}, which may
   * be this table, has a record of get that record. Returns the ids of the others.
   */
  long[] replaceBucket(int bucketIndex, long[] fileIds, FileTable source) {
    long[] sourceIds = source.fileIdsByBucket[bucketIndex];
    @Nullable FileRecord[] records = new FileRecord[fileIds.length];
    var missingIds = new long[fileIds.length];
    int missingCount = 0;
    int sourceIndex = 0;
    for (int index = 0; index < fileIds.length; index++) {
      while (sourceIndex < sourceIds.length && sourceIds[sourceIndex] < fileIds[index]) {
        sourceIndex++;
      }
      if (sourceIndex < sourceIds.length && sourceIds[sourceIndex] == fileIds[index]) {
        records[index] = source.recordsByBucket[bucketIndex][sourceIndex];
      }
      if (records[index] == null) {
        missingIds[missingCount++] = fileIds[index];
      }
    }
    for (FileRecord replaced : recordsByBucket[bucketIndex]) {
      fileCount -= replaced == null ? 0 : 1;
    }
    fileCount += fileIds.length - missingCount;
    fileIdsByBucket[bucketIndex] = fileIds;
    recordsByBucket[bucketIndex] = records;
    return Arrays.copyOf(missingIds, missingCount);
  }
}
