package io.regionstore.fileservice.disk;

import io.regionstore.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of a page, the unit in which a file server writes and verifies its disk.
 *
 * <pre>
 * offset  bytes  field (big-endian)
 *      0      4  CRC32C of the other 4,092 bytes
 *      4      1  format version, 1
 *      5      1  reserved, 0
 *      6      2  payloadLength
 *      8      8  fileId
 *     16      4  index of this page in its file
 *     20      4  syncedPageCount
 *     24      8  offset
 *     32  4,064  payload, padded with zeros
 * </pre>
 *
 * <p>The id and the index make a misdirected page, or one left in a recycled file, invalid.
 *
 * @param syncedPageCount how many pages of the file had been synced when this one was written
 * @param offset where the payload lies in the content of the file
 */
public record Page(long fileId, int index, int syncedPageCount, long offset, int payloadLength) {
  public static final int BYTES = Disk.BLOCK_BYTES;
  public static final int HEADER_BYTES = 32;
  public static final int MAX_PAYLOAD_BYTES = BYTES - HEADER_BYTES;

  private static final byte FORMAT_VERSION = 1;
  private static final byte[] PADDING = new byte[MAX_PAYLOAD_BYTES];

  long getEndOffset() {
    return offset + payloadLength;
  }

  /** Completes the page at {@code position} of {@code buffer}, whose payload is already there. */
  public void encode(ByteBuffer buffer, int position) {
    buffer
        .put(position + 4, FORMAT_VERSION)
        .put(position + 5, (byte) 0)
        .putShort(position + 6, (short) payloadLength)
        .putLong(position + 8, fileId)
        .putInt(position + 16, index)
        .putInt(position + 20, syncedPageCount)
        .putLong(position + 24, offset)
        .put(position + HEADER_BYTES + payloadLength, PADDING, 0, PADDING.length - payloadLength)
        .putInt(position, computeChecksum(buffer, position));
  }

  /** Returns the header at {@code position}, or null unless the expected page is there, intact. */
  public static @Nullable Page decode(ByteBuffer buffer, int position, long fileId, int index)
      throws IOException {
    if (buffer.limit() - position < BYTES
        || buffer.getLong(position + 8) != fileId
        || buffer.getInt(position + 16) != index
        || buffer.getInt(position) != computeChecksum(buffer, position)) {
      return null;
    }
    int payloadLength = Short.toUnsignedInt(buffer.getShort(position + 6));
    if (buffer.get(position + 4) != FORMAT_VERSION || payloadLength > MAX_PAYLOAD_BYTES) {
      throw new IOException(
          "unsupported page with formatVersion=%d and payloadLength=%d in fileId=%d"
              .formatted(buffer.get(position + 4), payloadLength, fileId));
    }
    return new Page(
        fileId, index, buffer.getInt(position + 20), buffer.getLong(position + 24), payloadLength);
  }

  private static int computeChecksum(ByteBuffer buffer, int position) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(position + Integer.BYTES, BYTES - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
