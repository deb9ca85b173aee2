package io.regionstore.storage.file;

import static io.regionstore.protocol.StoreFileFraming.FORMAT_VERSION;
import static io.regionstore.protocol.StoreFileFraming.MAGIC;
import static io.regionstore.protocol.StoreFileFraming.MIN_FORMAT_VERSION;
import static io.regionstore.protocol.StoreFileFraming.isKnownVersion;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.StoreFileFraming;
import io.regionstore.storage.cache.Cacheable;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The root of a store file, from which all its blocks are found.
 *
 * <pre>
 * summary = deduplicationOffset:8 summaryOffset:8 seriesPrefixLength rowsPerBlock rowIndex deduplicationRecordIndex
 *           (seriesIndex seriesList?)?
 * footer  = summaryBlockLength:4 formatVersion:4 magic:8
 * </pre>
 *
 * <p>The two numbers are varints. The first two indexes are each a varint length and the content of
 * a {@link SortedBlock} with one entry per partition.
 *
 * @param deduplicationOffset where the row section ends and the deduplication record section starts
 * @param seriesPrefixLength the length of the keys in the series filters, or 0 if there are none
 * @param rowsPerBlock the mean, at least 1, from which a scan derives how far to read ahead
 * @param hasPartitionGroups whether the indexes list {@link PartitionGroups}, which are never
 *     stored
 */
public record FileSummary(
    long deduplicationOffset,
    long summaryOffset,
    int seriesPrefixLength,
    int rowsPerBlock,
    SortedBlock rowIndex,
    SortedBlock deduplicationRecordIndex,
    @Nullable SeriesIndex seriesIndex,
    @Nullable SeriesList seriesList,
    boolean hasPartitionGroups)
    implements Cacheable {
  /**
   * A job ends a file at this size of {@code rowIndex}. Files of 0.2.0 and earlier can exceed it.
   */
  public static final int MAX_ROW_INDEX_BYTES = 4 << 20;

  static final int FOOTER_BYTES = StoreFileFraming.FOOTER_BYTES;

  // The handles in the value of a partition's entry. Only row partitions have filters.
  public static final int INDEX_HANDLE = 0;
  static final int KEY_FILTER_HANDLE = 1;
  static final int SERIES_FILTER_HANDLE = 2;

  /** The version of a file without columnar or template blocks, which release 0.3.0 can read. */
  private static final int ROW_FORMAT_VERSION = 2;

  static FileSummary decode(byte[] content) {
    var reader = new ByteReader();
    reader.reset(content, 0, content.length);
    boolean isOversized = content.length > PartitionGroups.MAX_UNGROUPED_SUMMARY_BYTES;
    long deduplicationOffset = reader.readLong();
    long summaryOffset = reader.readLong();
    int seriesPrefixLength = reader.readVarint();
    return new FileSummary(
        deduplicationOffset,
        summaryOffset,
        seriesPrefixLength,
        reader.readVarint(),
        readIndex(reader, isOversized),
        readIndex(reader, isOversized),
        reader.hasRemaining() ? SeriesIndex.decode(reader) : null,
        reader.hasRemaining() ? SeriesList.decode(reader, seriesPrefixLength) : null,
        isOversized);
  }

  byte[] encode() {
    var output = new ByteWriter(64);
    output.writeLong(deduplicationOffset);
    output.writeLong(summaryOffset);
    output.writeVarint(seriesPrefixLength);
    output.writeVarint(rowsPerBlock);
    output.writeField(rowIndex.getContent());
    output.writeField(deduplicationRecordIndex.getContent());
    if (seriesIndex != null) {
      seriesIndex.encode(output);
    }
    if (seriesList != null) {
      output.writeField(seriesList.prefixes());
    }
    return output.toByteArray();
  }

  static byte[] encodeFooter(BlockHandle summaryHandle, boolean needsVersion3) {
    return ByteBuffer.allocate(FOOTER_BYTES)
        .putInt(summaryHandle.length())
        .putInt(needsVersion3 ? FORMAT_VERSION : ROW_FORMAT_VERSION)
        .putLong(MAGIC)
        .array();
  }

  /** Returns the summary's handle from the last bytes of a file, or throws {@code CORRUPTED}. */
  public static BlockHandle decodeFooter(byte[] tail, FileReference file) {
    if (tail.length < FOOTER_BYTES || Bytes.getLong(tail, tail.length - Long.BYTES) != MAGIC) {
      throw BlockCodec.createCorruptionException(file.getFileId(), "the footer is missing");
    }
    int length = Bytes.getInt(tail, tail.length - FOOTER_BYTES);
    int version = Bytes.getInt(tail, tail.length - FOOTER_BYTES + Integer.BYTES);
    if (!isKnownVersion(version)) {
      throw BlockCodec.createCorruptionException(
          file.getFileId(),
          "its format version is %d, expected %d to %d"
              .formatted(version, MIN_FORMAT_VERSION, FORMAT_VERSION));
    }
    long offset = file.getStartOffset() + file.getFileSizeBytes() - FOOTER_BYTES - length;
    if (length < BlockCodec.HEADER_BYTES || offset < file.getStartOffset()) {
      throw BlockCodec.createCorruptionException(
          file.getFileId(), "the summary length is " + length);
    }
    return new BlockHandle(offset, length);
  }

  @Override
  public long getSizeBytes() {
    return rowIndex.getSizeBytes()
        + deduplicationRecordIndex.getSizeBytes()
        + (seriesIndex == null ? 0 : seriesIndex.slots().length)
        + (seriesList == null ? 0 : seriesList.prefixes().length);
  }

  private static SortedBlock readIndex(ByteReader reader, boolean isOversized) {
    var content = new Slice();
    content.readField(reader);
    return isOversized
        ? PartitionGroups.groupPartitions(content)
        : SortedBlock.decode(content.toByteArray());
  }
}
