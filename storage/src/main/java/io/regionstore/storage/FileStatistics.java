package io.regionstore.storage;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.SeriesBounds;
import java.util.Map;
import java.util.TreeMap;

/** Collects, while a file is written, what its {@link FileReference} says about the content. */
final class FileStatistics {
  /** Keeps region records small. */
  private static final int MAX_SUFFIX_BYTES = 64;

  private final int seriesPrefixLength;
  private final FileReference.Builder reference = FileReference.newBuilder();
  private final Map<Integer, FamilyTimeRange.Builder> timeRanges = new TreeMap<>();
  private final Extremes rowKeys = new Extremes();
  private final Extremes suffixes = new Extremes();
  private final MutationCursor mutation = new MutationCursor();
  private final Slice suffix = new Slice();
  private int minGeneration = Integer.MAX_VALUE;
  private int maxRowBytes;

  FileStatistics(int seriesPrefixLength) {
    this.seriesPrefixLength = seriesPrefixLength;
  }

  void addRow(Slice key, Slice delta) {
    rowKeys.addValue(key);
    maxRowBytes = Math.max(maxRowBytes, delta.getLength());
    minGeneration = Math.min(minGeneration, Generations.getEarliest(delta));
    if (seriesPrefixLength > 0 && key.getLength() >= seriesPrefixLength) {
      suffix.set(
          key.getArray(),
          key.getOffset() + seriesPrefixLength,
          key.getLength() - seriesPrefixLength);
      suffixes.addValue(suffix);
    }
    mutation.reset(delta.getArray(), delta.getOffset(), delta.getLength());
    while (mutation.advance()) {
      if (mutation.getType() == MutationType.SET_CELL) {
        addTimestamp(mutation.getFamilyId(), mutation.getTimestampMicros());
      } else {
        reference.setHasDeletes(true);
      }
    }
    // The delta may be large, and the job may run for long.
    mutation.reset(Bytes.EMPTY, 0, 0);
  }

  /** Adds a receipt. Receipts arrive by ascending operation time. */
  void addReceipt(Slice receiptKey) {
    rowKeys.addValue(ReceiptKeys.getRowKey(receiptKey));
    reference.setMaxOperationTimeNanos(ReceiptKeys.getOperationTimeNanos(receiptKey));
  }

  boolean isEmpty() {
    return rowKeys.isEmpty();
  }

  /** Returns a reference with the narrowest bounds that hold every row and receipt. */
  FileReference buildReference(long startOffset, long fileSizeBytes) {
    reference
        .setMinGeneration(minGeneration)
        .setMaxRowBytes(maxRowBytes)
        .setStartOffset(startOffset)
        .setFileSizeBytes(fileSizeBytes)
        .setSizeEstimateBytes(fileSizeBytes)
        .setLowerBound(rowKeys.min.toByteString())
        .setUpperBound(
            ByteString.copyFrom(
                Bytes.createSuccessor(rowKeys.max.getArray(), 0, rowKeys.max.getLength())));
    timeRanges.values().forEach(reference::addFamilyTimeRanges);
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

  private void addTimestamp(int familyId, long timestampMicros) {
    FamilyTimeRange.Builder range =
        timeRanges.computeIfAbsent(
            familyId,
            id ->
                FamilyTimeRange.newBuilder().setFamilyId(id).setMinTimestampMicros(Long.MAX_VALUE));
    range.setMinTimestampMicros(Math.min(range.getMinTimestampMicros(), timestampMicros));
    range.setMaxTimestampMicros(Math.max(range.getMaxTimestampMicros(), timestampMicros));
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

    private static void replaceContent(ByteWriter target, Slice value) {
      target.truncate(0);
      target.writeBytes(value.getArray(), value.getOffset(), value.getLength());
    }
  }
}
