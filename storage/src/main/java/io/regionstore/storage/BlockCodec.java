package io.regionstore.storage;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Lz4Blocks;
import io.regionstore.runtime.StoreException;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The stored form of a block. Blocks delimit themselves, so a compaction reads no index.
 *
 * <pre>
 * block = checksum:4 kind:1 payloadLength:4 contentLength:4 payload
 * </pre>
 *
 * <p>The payload is the content in LZ4 block format if it is shorter, and otherwise the content.
 * The checksum is the CRC32C of the block's 8-byte file offset and all that follows the checksum.
 */
final class BlockCodec {
  static final int HEADER_BYTES = 13;

  static final byte DATA_KIND = 1;
  static final byte INDEX_KIND = 2;
  static final byte FILTER_KIND = 3;
  static final byte SUMMARY_KIND = 4;

  /** Holds one {@link ExternalValue}. */
  static final byte VALUE_KIND = 5;

  /**
   * Precedes a value block and holds its 4-byte length, so that a compaction can skip it unread.
   */
  static final byte SKIP_KIND = 6;

  static final int SKIP_BLOCK_BYTES = HEADER_BYTES + Integer.BYTES;

  private static final int KIND_OFFSET = 4;
  private static final int PAYLOAD_LENGTH_OFFSET = 5;
  private static final int CONTENT_LENGTH_OFFSET = 9;

  /** A quarter faster than 1, for blocks that are 1 to 2% larger. */
  private static final int LZ4_ACCELERATION = 2;

  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private BlockCodec() {}

  static int getMaxBlockLength(int contentLength) {
    return HEADER_BYTES + Lz4Blocks.getMaxCompressedLength(contentLength);
  }

  /** Writes a block at {@code target[offset]}, and returns its length. */
  static int encodeBlock(
      byte kind, byte[] content, int contentLength, long fileOffset, byte[] target, int offset) {
    int payloadOffset = offset + HEADER_BYTES;
    int payloadLength =
        kind == FILTER_KIND || kind == SKIP_KIND
            ? contentLength
            : Lz4Blocks.compress(
                content, 0, contentLength, target, payloadOffset, LZ4_ACCELERATION);
    if (payloadLength >= contentLength) {
      payloadLength = contentLength;
      System.arraycopy(content, 0, target, payloadOffset, contentLength);
    }
    target[offset + KIND_OFFSET] = kind;
    Bytes.setInt(target, offset + PAYLOAD_LENGTH_OFFSET, payloadLength);
    Bytes.setInt(target, offset + CONTENT_LENGTH_OFFSET, contentLength);
    int length = HEADER_BYTES + payloadLength;
    Bytes.setInt(target, offset, computeChecksum(target, offset, length, fileOffset));
    return length;
  }

  /** Returns the length that the header at {@code offset} states. It is not yet verified. */
  static long getBlockLength(byte[] array, int offset) {
    return HEADER_BYTES
        + Integer.toUnsignedLong(Bytes.getInt(array, offset + PAYLOAD_LENGTH_OFFSET));
  }

  static byte getKind(byte[] array, int offset) {
    return array[offset + KIND_OFFSET];
  }

  /** Returns the content length of the block at {@code offset}, or throws {@code CORRUPTED}. */
  static int verifyBlock(byte[] array, int offset, long fileId, BlockHandle handle) {
    if (handle.length() < HEADER_BYTES
        || handle.length() > array.length - offset
        || getBlockLength(array, offset) != handle.length()
        || Bytes.getInt(array, offset)
            != computeChecksum(array, offset, handle.length(), handle.offset())) {
      throw createCorruptionException(fileId, "the checksum or length of " + handle + " is wrong");
    }
    return Bytes.getInt(array, offset + CONTENT_LENGTH_OFFSET);
  }

  /** Writes the content of a verified block to the start of {@code target}. */
  static void extractContent(byte[] array, int offset, long fileId, byte[] target) {
    int payloadLength = Bytes.getInt(array, offset + PAYLOAD_LENGTH_OFFSET);
    int contentLength = Bytes.getInt(array, offset + CONTENT_LENGTH_OFFSET);
    if (payloadLength == contentLength) {
      System.arraycopy(array, offset + HEADER_BYTES, target, 0, contentLength);
      return;
    }
    try {
      int actualLength =
          DECOMPRESSOR.decompress(
              array, offset + HEADER_BYTES, payloadLength, target, 0, contentLength);
      if (actualLength != contentLength) {
        throw createCorruptionException(
            fileId, "a block has %d bytes, expected %d".formatted(actualLength, contentLength));
      }
    } catch (LZ4Exception exception) {
      throw createCorruptionException(
          fileId, "a block does not decompress: " + exception.getMessage());
    }
  }

  /** Decodes the verified block at {@code offset}. */
  static Cacheable decodeBlock(byte[] array, int offset, long fileId) {
    byte[] content = new byte[Bytes.getInt(array, offset + CONTENT_LENGTH_OFFSET)];
    extractContent(array, offset, fileId, content);
    byte kind = getKind(array, offset);
    return switch (kind) {
      case DATA_KIND, INDEX_KIND -> SortedBlock.decode(content);
      case FILTER_KIND -> new BloomFilter(content);
      case VALUE_KIND -> new ExternalValue.Content(Slice.wrap(content), new CellIndex());
      case SUMMARY_KIND -> FileSummary.decode(content);
      default -> throw createCorruptionException(fileId, "a block has unknown kind " + kind);
    };
  }

  static StoreException createCorruptionException(long fileId, String problem) {
    return new StoreException(
        ErrorCode.CORRUPTED,
        "store file %s is corrupted: %s".formatted(Long.toUnsignedString(fileId), problem));
  }

  private static int computeChecksum(byte[] array, int offset, int length, long fileOffset) {
    byte[] offsetBytes = new byte[Long.BYTES];
    Bytes.setLong(offsetBytes, 0, fileOffset);
    var checksum = new CRC32C();
    checksum.update(offsetBytes);
    checksum.update(array, offset + KIND_OFFSET, length - KIND_OFFSET);
    return (int) checksum.getValue();
  }
}
