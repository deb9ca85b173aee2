package io.regionstore.storage.file;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.FileReference;
import io.regionstore.runtime.compression.RecordCompressor;
import io.regionstore.storage.row.Canonicalizer;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.Slice;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one store file, in format version 2, or 3 if it has columnar or template blocks. It does
 * no I/O.
 *
 * <pre>
 * file             = rowPartition* deduplicationRecordPartition* summaryBlock footer
 * rowPartition     = dataBlock+ indexBlock keyFilterBlock seriesFilterBlock?
 * deduplicationRecordPartition = dataBlock+ indexBlock
 * dataBlock        = (skipBlock valueBlock)? entriesBlock
 * </pre>
 *
 * <p>A row entry maps a row key to its {@link Canonicalizer delta}, and a deduplication record
 * entry maps a {@link DeduplicationKeys deduplication key} to the result. See {@link BlockCodec},
 * {@link SortedBlock}, {@link ExternalValue}, {@link BloomFilter} and {@link FileSummary} for the
 * parts. Fixed-width integers are big-endian.
 */
public final class StoreFileWriter {
  private final FileFormat format;
  private final int seriesPrefixLength;
  private final FileBuffer buffer;
  private final long startOffset;
  private final SeriesIndex.Builder seriesIndex;
  private final FileStatistics statistics;
  private final SectionWriter rows;
  private final @Nullable ColumnarWriter columnarRows;
  private final SectionWriter deduplicationRecords;
  private @Nullable SortedBlock rowIndex;
  private long deduplicationOffset;

  /** Writes at the end of {@code buffer}. Stored offsets count from the physical file's start. */
  public StoreFileWriter(
      FileBuffer buffer,
      int blockBytes,
      int seriesPrefixLength,
      FileFormat format,
      RecordCompressor rowCompressor) {
    this.format = format;
    this.buffer = buffer;
    this.startOffset = buffer.getFileSizeBytes();
    this.seriesPrefixLength = seriesPrefixLength;
    seriesIndex = new SeriesIndex.Builder(seriesPrefixLength);
    statistics = new FileStatistics(seriesPrefixLength);
    var keyFilter = new BloomFilter.Builder(/* prefixLength= */ 0);
    rows =
        new SectionWriter(
            buffer,
            blockBytes,
            seriesPrefixLength > 0
                ? List.of(keyFilter, new BloomFilter.Builder(seriesPrefixLength))
                : List.of(keyFilter),
            rowCompressor,
            format.hasStatistics());
    columnarRows = format == FileFormat.COLUMNAR ? new ColumnarWriter(rows, blockBytes) : null;
    deduplicationRecords =
        new SectionWriter(
            buffer,
            blockBytes,
            List.of(),
            FileFormat.BASE.createCompressor(),
            /* hasStatistics= */ false);
  }

  public void addRow(Slice key, Slice delta) {
    if (seriesPrefixLength > 0 && key.getLength() >= seriesPrefixLength) {
      seriesIndex.addKey(key);
    } else {
      seriesIndex.addShortKey();
    }
    RowStatistics.Builder rowStatistics = statistics.addRow(key, delta);
    if (rows.isExternal(delta)) {
      flushColumnarRows();
      rows.addExternalEntry(key, delta, /* isRow= */ true);
    } else if (columnarRows != null) {
      columnarRows.addRow(key, delta);
    } else {
      rows.addRow(key, delta, rowStatistics);
    }
  }

  private void flushColumnarRows() {
    if (columnarRows != null) {
      columnarRows.flushRows();
    }
  }

  /** Returns whether the row index has reached {@link FileSummary#MAX_ROW_INDEX_BYTES}. */
  public boolean isSummaryFull() {
    return rows.getSummaryBytes() >= FileSummary.MAX_ROW_INDEX_BYTES;
  }

  /** Ends the row section. Deduplication records follow. */
  public void finishRows() {
    flushColumnarRows();
    rowIndex = rows.finishSection();
    deduplicationOffset = buffer.getFileSizeBytes();
  }

  public void addDeduplicationRecord(Slice deduplicationKey, Slice result) {
    statistics.addDeduplicationRecord(deduplicationKey, result);
    if (deduplicationRecords.isExternal(result)) {
      deduplicationRecords.addExternalEntry(deduplicationKey, result, /* isRow= */ false);
    } else {
      deduplicationRecords.addEntry(deduplicationKey, result);
    }
  }

  public void finishFile() {
    if (statistics.isEmpty()) {
      return;
    }
    SortedBlock deduplicationRecordIndex = deduplicationRecords.finishSection();
    buffer.writeSummaryAndFooter(
        startOffset,
        new FileSummary(
            deduplicationOffset,
            buffer.getFileSizeBytes(),
            seriesPrefixLength,
            rows.getEntriesPerBlock(),
            requireNonNull(rowIndex),
            deduplicationRecordIndex,
            seriesIndex.buildIndex(),
            format.hasStatistics() ? seriesIndex.buildList() : null,
            /* hasPartitionGroups= */ false));
  }

  /** Returns the finished file's reference, without its file id, or nothing if it is empty. */
  public Optional<FileReference> buildReference() {
    return statistics.isEmpty()
        ? Optional.empty()
        : Optional.of(
            statistics
                .buildReference(startOffset, buffer.getFileSizeBytes() - startOffset)
                .toBuilder()
                .setAllowsColumnarBlocks(columnarRows != null)
                .build());
  }
}
