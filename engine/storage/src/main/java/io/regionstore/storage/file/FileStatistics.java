package io.regionstore.storage.file;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.SeriesBounds;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.Retention;
import io.regionstore.storage.row.RetentionVersions;
import io.regionstore.storage.row.Slice;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects, while a file is written, what its {@link FileReference} says about the content. */
public final class FileStatistics {
  /** Keeps region records small. */
  private static final int MAX_SUFFIX_BYTES = 64;

  /** A time range below the age limit divided by this expires almost at once. */
  private static final int SHORT_RANGE_DIVISOR = 64;

  private final int seriesPrefixLength;
  private final FileReference.Builder reference = FileReference.newBuilder();
  private final Map<Integer, TimestampSampler> samplersByFamilyId = new TreeMap<>();
  private final Extremes rowKeys = new Extremes();
  private final Extremes suffixes = new Extremes();
  private final MutationCursor mutation = new MutationCursor();
  private final RowStatistics.Builder lastRow = new RowStatistics.Builder();
  private final Slice suffix = new Slice();
  private int minRetentionVersion = Integer.MAX_VALUE;
  private int maxRowBytes;
  private long rowCount;
  private long tombstoneCount;
  private long minKeyHash = Long.MAX_VALUE;
  private @Nullable TimestampSampler lastSampler;

  FileStatistics(int seriesPrefixLength) {
    this.seriesPrefixLength = seriesPrefixLength;
  }

  /**
   * Adds a row, and returns its statistics until the next call. Rows arrive in key order, before
   * all deduplication records.
   */
  RowStatistics.Builder addRow(Slice key, Slice delta) {
    lastRow.clear();
    rowKeys.addHighestValue(key);
    rowCount++;
    minKeyHash =
        Math.min(minKeyHash, BloomFilter.hashKey(key.getArray(), key.getOffset(), key.getLength()));
    maxRowBytes = Math.max(maxRowBytes, delta.getLength());
    minRetentionVersion = Math.min(minRetentionVersion, RetentionVersions.getEarliest(delta));
    if (seriesPrefixLength > 0 && key.getLength() >= seriesPrefixLength) {
      suffix.set(
          key.getArray(),
          key.getOffset() + seriesPrefixLength,
          key.getLength() - seriesPrefixLength);
      suffixes.addValue(suffix);
    }
    mutation.reset(delta.getArray(), delta.getOffset(), delta.getLength());
    boolean hasCell = false;
    while (mutation.advance()) {
      if (lastRow.addMutation(mutation)) {
        getSampler(mutation.getFamilyId())
            .addCell(mutation.getTimestampMicros(), mutation.getLength());
        hasCell = true;
      } else {
        reference.setHasDeletes(true);
      }
    }
    tombstoneCount += hasCell ? 0 : 1;
    // The delta may be large, and the job may run for long.
    mutation.reset(Bytes.EMPTY, 0, 0);
    lastRow.finishRow(hasCell);
    return lastRow;
  }

  /** Adds a deduplication record. Deduplication records arrive by ascending operation time. */
  void addDeduplicationRecord(Slice deduplicationKey, Slice result) {
    reference.setHasResultCells(
        reference.getHasResultCells() || DeduplicationKeys.hasResultCells(result));
    rowKeys.addValue(DeduplicationKeys.getRowKey(deduplicationKey));
    reference.setMaxOperationTimeNanos(DeduplicationKeys.getOperationTimeNanos(deduplicationKey));
  }

  boolean isEmpty() {
    return rowKeys.isEmpty();
  }

  /** Returns a reference with the narrowest bounds that hold every row and deduplication record. */
  FileReference buildReference(long startOffset, long fileSizeBytes) {
    reference
        .setMinRetentionVersion(minRetentionVersion)
        .setMaxRowBytes(maxRowBytes)
        .setRowCount(rowCount)
        .setTombstoneCount(tombstoneCount)
        .setMinKeyHash(minKeyHash)
        .setStartOffset(startOffset)
        .setFileSizeBytes(fileSizeBytes)
        .setSizeEstimateBytes(fileSizeBytes)
        .setLowerBound(rowKeys.min.toByteString())
        .setUpperBound(
            ByteString.copyFrom(
                Bytes.createSuccessor(rowKeys.max.getArray(), 0, rowKeys.max.getLength())));
    samplersByFamilyId
        .values()
        .forEach(sampler -> reference.addFamilyTimeRanges(sampler.buildRange()));
    if (!suffixes.isEmpty()
        && Math.max(suffixes.min.getLength(), suffixes.max.getLength()) <= MAX_SUFFIX_BYTES) {
      reference.setSeriesBounds(
          SeriesBounds.newBuilder()
              .setPrefixLength(seriesPrefixLength)
              .setMinSuffix(suffixes.min.toByteString())
              .setMaxSuffix(suffixes.max.toByteString()));
    }
    return reference.build();
  }

  /** Adds what only the job knows, and removes the quantiles that no plan needs. */
  public static FileReference completeReference(
      FileReference file, FileHistory history, Retention retention) {
    FileReference.Builder result =
        file.toBuilder()
            .setFirstFlushMicros(history.firstMicros())
            .setMergeCount(history.mergeCount())
            .setFlushSpanMicros(history.getSpanMicros());
    for (FamilyTimeRange.Builder range : result.getFamilyTimeRangesBuilderList()) {
      if (range.getMaxTimestampMicros() - range.getMinTimestampMicros()
          < retention.getMaxAgeMicros(range.getFamilyId()) / SHORT_RANGE_DIVISOR) {
        range.clearQuantilesMicros();
      }
    }
    return result.build();
  }

  private TimestampSampler getSampler(int familyId) {
    if (lastSampler == null || lastSampler.getFamilyId() != familyId) {
      lastSampler = samplersByFamilyId.computeIfAbsent(familyId, TimestampSampler::new);
    }
    return lastSampler;
  }

  /** The lowest and highest of the byte strings that were added. */
  private static final class Extremes {
    final ByteWriter min = new ByteWriter(0);
    final ByteWriter max = new ByteWriter(0);
    private boolean isEmpty = true;

    boolean isEmpty() {
      return isEmpty;
    }

    void addValue(Slice value) {
      if (isEmpty || value.compareTo(min.getArray(), 0, min.getLength()) < 0) {
        replaceContent(min, value);
      }
      if (value.compareTo(max.getArray(), 0, max.getLength()) > 0) {
        replaceContent(max, value);
      }
      isEmpty = false;
    }

    void addHighestValue(Slice value) {
      if (isEmpty) {
        replaceContent(min, value);
      }
      replaceContent(max, value);
      isEmpty = false;
    }

    private static void replaceContent(ByteWriter target, Slice value) {
      target.truncate(0);
      target.writeBytes(value.getArray(), value.getOffset(), value.getLength());
    }
  }
}
