package io.regionstore.protocol;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Verifies the block checksums and the footer of one store file, from its bytes in order. */
public final class StoreFileScanner {
  public enum State {
    HEADER,
    PAYLOAD,
    FOOTER,
    COMPLETE,
    CORRUPTED
  }

  private final ByteBuffer header = ByteBuffer.allocate(StoreFileFraming.HEADER_BYTES);
  private final ByteBuffer footer = ByteBuffer.allocate(StoreFileFraming.FOOTER_BYTES);
  private State state = State.HEADER;
  private CRC32C checksum = new CRC32C();
  private long blockOffset;
  private long remainingPayloadBytes;

  /** {@code startOffset} is the store file's offset in its physical file. */
  public StoreFileScanner(long startOffset) {
    this.blockOffset = startOffset;
  }

  public State getState() {
    return state;
  }

  /** Consumes {@code input} up to the end of the store file, or up to a defect. */
  public void addBytes(ByteBuffer input) {
    while (input.hasRemaining() && state != State.COMPLETE && state != State.CORRUPTED) {
      state =
          switch (state) {
            case HEADER -> fillBuffer(header, input) ? startBlock() : State.HEADER;
            case PAYLOAD -> addPayload(input);
            case FOOTER -> fillBuffer(footer, input) ? finishFooter() : State.FOOTER;
            case COMPLETE, CORRUPTED -> state;
          };
    }
  }

  /** Returns whether {@code target} is full. It then keeps its bytes until the next call. */
  private static boolean fillBuffer(ByteBuffer target, ByteBuffer input) {
    if (!target.hasRemaining()) {
      target.clear();
    }
    target.put(takeBytes(input, target.remaining()));
    return !target.hasRemaining();
  }

  private static ByteBuffer takeBytes(ByteBuffer input, long maxLength) {
    ByteBuffer bytes = input.slice(input.position(), (int) Math.min(input.remaining(), maxLength));
    input.position(input.position() + bytes.remaining());
    return bytes;
  }

  private long getBlockLength() {
    return StoreFileFraming.HEADER_BYTES
        + Integer.toUnsignedLong(header.getInt(StoreFileFraming.PAYLOAD_LENGTH_OFFSET));
  }

  private State startBlock() {
    checksum =
        StoreFileFraming.startChecksum(
            header.array(), 0, StoreFileFraming.HEADER_BYTES, blockOffset);
    remainingPayloadBytes = getBlockLength() - StoreFileFraming.HEADER_BYTES;
    return State.PAYLOAD;
  }

  private State addPayload(ByteBuffer input) {
    ByteBuffer payload = takeBytes(input, remainingPayloadBytes);
    remainingPayloadBytes -= payload.remaining();
    checksum.update(payload);
    if (remainingPayloadBytes > 0) {
      return State.PAYLOAD;
    }
    if ((int) checksum.getValue() != header.getInt(0)) {
      return State.CORRUPTED;
    }
    blockOffset += getBlockLength();
    return (header.get(StoreFileFraming.KIND_OFFSET) & StoreFileFraming.KIND_MASK)
            == StoreFileFraming.SUMMARY_KIND
        ? State.FOOTER
        : State.HEADER;
  }

  private State finishFooter() {
    return StoreFileFraming.isValidFooter(footer.array(), getBlockLength())
        ? State.COMPLETE
        : State.CORRUPTED;
  }
}
