package io.regionstore.log;

import io.regionstore.fileservice.ContentScanner;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Verifies the batch checksums of a segment in constant memory. Its last batch may be incomplete.
 */
public final class SegmentScanner implements ContentScanner {
  private final ByteBuffer headerBytes = ByteBuffer.allocate(BatchHeader.SIZE_BYTES);
  private final CRC32C payloadChecksum = new CRC32C();

  /** Null until the present batch's header is complete. */
  private @Nullable BatchHeader header;

  private int remainingPayloadBytes;
  private boolean isValid = true;

  @Override
  public void addBytes(byte[] bytes) {
    for (int offset = 0; offset < bytes.length && isValid; ) {
      offset += header == null ? addHeaderBytes(bytes, offset) : addPayload(header, bytes, offset);
    }
  }

  @Override
  public boolean isValid() {
    return isValid;
  }

  /** Returns the number of bytes taken. */
  private int addHeaderBytes(byte[] bytes, int offset) {
    int length = Math.min(headerBytes.remaining(), bytes.length - offset);
    headerBytes.put(bytes, offset, length);
    if (!headerBytes.hasRemaining()) {
      try {
        header = BatchHeader.decode(headerBytes.array(), 0);
        remainingPayloadBytes = header.payloadBytes();
      } catch (StoreException _) {
        isValid = false;
      }
    }
    return length;
  }

  /** Returns the number of bytes taken. */
  private int addPayload(BatchHeader batch, byte[] bytes, int offset) {
    int length = Math.min(remainingPayloadBytes, bytes.length - offset);
    payloadChecksum.update(bytes, offset, length);
    remainingPayloadBytes -= length;
    if (remainingPayloadBytes == 0) {
      isValid = (int) payloadChecksum.getValue() == batch.payloadChecksum();
      payloadChecksum.reset();
      headerBytes.clear();
      header = null;
    }
    return length;
  }
}
