package io.regionstore.bench.controlplane;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import java.util.HexFormat;
import java.util.List;

/** Keys and file references with the fields and sizes of the fleet's. */
final class SyntheticRecords {
  private static final long FILE_BYTES = 600 << 20;
  private static final long TIME_MICROS = 1_800_000_000_000_000L;
  private static final FileReference FILE_TEMPLATE =
      FileReference.newBuilder()
          .setFileSizeBytes(FILE_BYTES)
          .setSizeEstimateBytes(FILE_BYTES)
          .addFamilyTimeRanges(
              FamilyTimeRange.newBuilder()
                  .setFamilyId(1)
                  .setMinTimestampMicros(TIME_MICROS)
                  .setMaxTimestampMicros(TIME_MICROS)
                  .setCellBytes(3 * FILE_BYTES))
          .setMaxOperationTimeNanos(TIME_MICROS)
          .setMaxRowBytes(500)
          .setFirstFlushMicros(TIME_MICROS)
          .setMergeCount(2)
          .setRowCount(4_000_000)
          .setMinKeyHash(-1)
          .build();

  private SyntheticRecords() {}

  /** Returns a key that sorts as the non-negative {@code position} does. */
  static ByteString createKey(long position) {
    return ByteString.copyFromUtf8(HexFormat.of().toHexDigits(position));
  }

  /**
   * Returns the key at {@code index} of {@code count} equal parts of the range of {@code record}.
   */
  static ByteString divideRange(RegionRecord record, int index, int count) {
    if (index == 0 || index == count) {
      return index == 0 ? record.getStartKey() : record.getEndKey();
    }
    long start = parseKey(record.getStartKey(), 0);
    return createKey(
        start + (parseKey(record.getEndKey(), Long.MAX_VALUE) - start) / count * index);
  }

  static FileReference createFile(long fileId, KeyRange range) {
    return FILE_TEMPLATE.toBuilder()
        .setFileId(fileId)
        .setLowerBound(range.start())
        .setUpperBound(range.end())
        .build();
  }

  static List<FileReference> narrowFiles(RegionRecord parent, ByteString start, ByteString end) {
    return parent.getFilesList().stream()
        .map(
            file ->
                file.toBuilder().setLowerBound(start).setUpperBound(end).setIsPartial(true).build())
        .toList();
  }

  static RegionReport createReport(long regionId, long rowCount) {
    return RegionReport.newBuilder()
        .setRegionId(regionId)
        .setState(RegionState.ONLINE)
        .setSizeBytes(10 * FILE_BYTES + 434 * rowCount)
        .setOperationCount(rowCount)
        .setRowCount(rowCount)
        .build();
  }

  private static long parseKey(ByteString key, long emptyKeyPosition) {
    return key.isEmpty() ? emptyKeyPosition : HexFormat.fromHexDigitsToLong(key.toStringUtf8());
  }
}
