package io.regionstore.storage.file;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import io.regionstore.runtime.compression.Codec;
import io.regionstore.storage.columnar.ColumnarBlock;
import io.regionstore.storage.columnar.ColumnarEncoder;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects rows, and passes them to a {@link SectionWriter} as one columnar block if that saves an
 * eighth of their stored size, and otherwise one by one.
 *
 * <p>A <em>probe</em> measures the row format's size. It is repeated at intervals, and whenever the
 * columnar size changes. After a rejection, a growing number of rows bypasses the encoder. Every
 * columnar block is decoded and compared with its rows before it is written.
 */
final class ColumnarWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ColumnarWriter.class);

  private static final double MIN_SAVING = 1.0 / 8;

  /** Fewer rows do not repay a directory. */
  private static final int MIN_ROW_COUNT = 4;

  /** A read decodes all keys of a block, and the differences that precede its row. */
  private static final int MAX_ROW_COUNT = 128;

  /** A columnar block has at most the content of this many blocks in the row format. */
  private static final int MAX_BLOCK_FACTOR = 6;

  private static final int MAX_CONTENT_BYTES = 256 << 10;

  // In columnar blocks.
  private static final int MAX_PROBE_INTERVAL = 64;
  private static final int PROBE_INTERVAL_GROWTH = 4;

  private final SectionWriter section;
  private final int rowBlockBytes;
  private final int maxContentBytes;
  private final ColumnarEncoder encoder = new ColumnarEncoder();
  private final ByteWriter rows = new ByteWriter(0);
  private final ByteWriter payload = new ByteWriter(0);
  private final ByteWriter scratchBuffer = new ByteWriter(0);
  private int rowCount;
  private int targetContentBytes;

  // Stored bytes per content byte at the last probe.
  private double rowRatio;
  private double columnarRatio;

  private int blocksUntilProbe;
  private int rejectionInterval;
  private int bypassedRowCount;

  ColumnarWriter(SectionWriter section, int rowBlockBytes) {
    this.section = section;
    this.rowBlockBytes = Math.min(rowBlockBytes, MAX_CONTENT_BYTES);
    maxContentBytes = Math.min(MAX_BLOCK_FACTOR * this.rowBlockBytes, MAX_CONTENT_BYTES);
    targetContentBytes = maxContentBytes;
  }

  void addRow(Slice key, Slice delta) {
    if (bypassedRowCount > 0) {
      bypassedRowCount--;
      section.addEntry(key, delta);
      return;
    }
    key.writeField(rows);
    delta.writeField(rows);
    if (++rowCount == MAX_ROW_COUNT
        || rows.getLength() >= Math.max(targetContentBytes, section.getFullDataBlockBytes(key))) {
      flushRows();
    }
  }

  /** Passes the collected rows to the section. */
  void flushRows() {
    if (rowCount >= MIN_ROW_COUNT && tryEncodeRows()) {
      section.addColumnarBlock(payload, rows);
    } else {
      var key = new Slice();
      var delta = new Slice();
      for (int offset = 0; offset < rows.getLength(); offset = delta.getEndOffset()) {
        key.readField(rows.getArray(), offset);
        delta.readField(rows.getArray(), key.getEndOffset());
        section.addEntry(key, delta);
      }
    }
    rows.truncate(0);
    rowCount = 0;
  }

  private boolean tryEncodeRows() {
    try {
      if (blocksUntilProbe == 0) {
        encoder.resetModel();
      }
      if (encoder.encodeBlock(rows, payload) && hasMinSaving()) {
        verifyPayload();
        rejectionInterval = 0;
        // A read must not decompress more than it would in the row format.
        targetContentBytes =
            Math.clamp(
                (long) rows.getLength() * rowBlockBytes / encoder.getDirectoryLength(),
                rowBlockBytes,
                maxContentBytes);
        return true;
      }
    } catch (RuntimeException defect) {
      LOGGER.error(
          "The columnar codec failed, so rowCount={} rows keep the row format", rowCount, defect);
    }
    blocksUntilProbe = 0;
    bypassedRowCount = rejectionInterval * rowCount;
    rejectionInterval =
        Math.clamp(
            (long) PROBE_INTERVAL_GROWTH * rejectionInterval,
            PROBE_INTERVAL_GROWTH,
            MAX_PROBE_INTERVAL * PROBE_INTERVAL_GROWTH);
    return false;
  }

  private boolean hasMinSaving() {
    double ratio = (double) payload.getLength() / rows.getLength();
    if (blocksUntilProbe == 0 || Math.abs(ratio - columnarRatio) > MIN_SAVING * columnarRatio) {
      columnarRatio = ratio;
      rowRatio = measureRowRatio();
    }
    blocksUntilProbe = (blocksUntilProbe == 0 ? MAX_PROBE_INTERVAL : blocksUntilProbe) - 1;
    return ratio <= (1 - MIN_SAVING) * rowRatio;
  }

  /** Compresses the content of one block in the row format, from the middle of the rows. */
  private double measureRowRatio() {
    int meanRowBytes = rows.getLength() / rowCount;
    int length =
        Math.min(rows.getLength(), Math.ceilDiv(rowBlockBytes, meanRowBytes) * meanRowBytes);
    scratchBuffer.reserve(Codec.getMaxPayloadLength(length));
    AdaptiveCompressor.Payload compressed =
        new AdaptiveCompressor()
            .compress(
                rows.getArray(),
                (rows.getLength() - length) / 2,
                length,
                scratchBuffer.getArray(),
                0);
    return (double) compressed.length() / length;
  }

  private void verifyPayload() {
    int length = rows.getLength();
    scratchBuffer.reserve(length + ColumnarBlock.PADDING_BYTES);
    ColumnarRows.parsePayload(/* fileId= */ 0, Slice.wrap(payload), length, ArrayScope.UNPOOLED)
        .writeContent(scratchBuffer.getArray());
    int mismatchOffset =
        Arrays.mismatch(rows.getArray(), 0, length, scratchBuffer.getArray(), 0, length);
    if (mismatchOffset >= 0) {
      throw new IllegalStateException("the decoded rows differ at offset=" + mismatchOffset);
    }
  }
}
