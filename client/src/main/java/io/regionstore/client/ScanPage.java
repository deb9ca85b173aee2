package io.regionstore.client;

import io.regionstore.protocol.ByteText;
import java.util.List;

/**
 * One page of a scan.
 *
 * @param rows in scan order. A selective filter may leave none, although the scan goes on
 * @param resumeKey the inclusive start of the keys that remain, or their exclusive end in a reverse
 *     scan. Empty if the scan has ended
 */
public record ScanPage(List<Row> rows, byte[] resumeKey) {
  public boolean isLast() {
    return resumeKey.length == 0;
  }

  /** Returns the heap that the rows retain, including the buffers of their responses. */
  public long estimateHeapBytes() {
    long sizeBytes = resumeKey.length;
    Row previous = null;
    for (Row row : rows) {
      sizeBytes += row.estimateHeapBytes(previous);
      previous = row;
    }
    return sizeBytes;
  }

  @Override
  public String toString() {
    return "ScanPage[rows=%s, resumeKey=%s]".formatted(rows, ByteText.format(resumeKey));
  }
}
