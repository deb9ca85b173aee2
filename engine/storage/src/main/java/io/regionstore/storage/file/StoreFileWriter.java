package io.regionstore.storage.file;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.FileReference;
import io.regionstore.storage.row.Canonicalizer;
import io.regionstore.storage.row.Generations;
import io.regionstore.storage.row.ReceiptKeys;
import io.regionstore.storage.row.Slice;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one store file, in format version 2. It does no I/O.
 *
 * <pre>
 * file             = rowPartition* receiptPartition* summaryBlock footer
 * rowPartition     = dataBlock+ indexBlock keyFilterBlock seriesFilterBlock?
 * receiptPartition = dataBlock+ indexBlock
 * dataBlock        = (skipBlock valueBlock)? entriesBlock
 * </pre>
 *
 * <p>A row entry maps a row key to its {@link Canonicalizer delta}, and a receipt entry maps a
 * {@link ReceiptKeys receipt key} to the result. See {@link BlockCodec}, {@link SortedBlock},
 * {@link ExternalValue}, {@link BloomFilter} and {@link FileSummary} for the parts. Fixed-width
 * integers are big-endian.
 */
public final class StoreFileWriter {
  private final int seriesPrefixLength;
  private final FileBuffer buffer;
  private final long startOffset;
  private final BloomFilter.Builder keyFilter = new BloomFilter.Builder();
  private final BloomFilter.Builder seriesFilter = new BloomFilter.Builder();
  private final SeriesIndex.Builder seriesIndex;
  private final FileStatistics statistics;
  private final SectionWriter rows;
  private final SectionWriter receipts;
  private @Nullable SortedBlock rowIndex;
  private long receiptsOffset;

  /** Writes at the end of {@code buffer}. Stored offsets count from the physical file's start. */
  public StoreFileWriter(FileBuffer buffer, int blockBytes, int seriesPrefixLength) {
    this.buffer = buffer;
    this.startOffset = buffer.getFileSizeBytes();
    this.seriesPrefixLength = seriesPrefixLength;
    seriesIndex = new SeriesIndex.Builder(seriesPrefixLength);
    statistics = new FileStatistics(seriesPrefixLength);
    rows =
        new SectionWriter(
            buffer,
            blockBytes,
            seriesPrefixLength > 0 ? List.of(keyFilter, seriesFilter) : List.of(keyFilter));
    receipts = new SectionWriter(buffer, blockBytes, List.of());
  }

  public void addRow(Slice key, Slice delta) {
    keyFilter.addKey(key, key.getLength());
    if (seriesPrefixLength > 0 && key.getLength() >= seriesPrefixLength) {
      seriesFilter.addKey(key, seriesPrefixLength);
      seriesIndex.addKey(key);
    }
    statistics.addRow(key, delta);
    if (rows.isExternal(delta)) {
      rows.addExternalEntry(key, delta, Generations.hasRowDelete(delta));
    } else {
      rows.addEntry(key, delta);
    }
  }

  /** Ends the row section. Receipts follow. */
  public void finishRows() {
    rowIndex = rows.finishSection();
    receiptsOffset = buffer.getFileSizeBytes();
  }

  public void addReceipt(Slice receiptKey, Slice result) {
    statistics.addReceipt(receiptKey);
    if (receipts.isExternal(result)) {
      receipts.addExternalEntry(receiptKey, result, /* hasRowDelete= */ false);
    } else {
      receipts.addEntry(receiptKey, result);
    }
  }

  public void finishFile() {
    if (statistics.isEmpty()) {
      return;
    }
    SortedBlock receiptIndex = receipts.finishSection();
    buffer.writeSummaryAndFooter(
        startOffset,
        new FileSummary(
            receiptsOffset,
            buffer.getFileSizeBytes(),
            seriesPrefixLength,
            rows.getEntriesPerBlock(),
            requireNonNull(rowIndex),
            receiptIndex,
            seriesIndex.buildIndex()));
  }

  /** Returns the finished file's reference, without its file id, or nothing if it is empty. */
  public Optional<FileReference> buildReference() {
    return statistics.isEmpty()
        ? Optional.empty()
        : Optional.of(
            statistics.buildReference(startOffset, buffer.getFileSizeBytes() - startOffset));
  }
}
