package io.regionstore.storage.file;

import io.regionstore.protocol.StoreFileFraming;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.compression.AdaptiveCompressor;
import io.regionstore.runtime.compression.AdaptiveCompressor.Payload;
import io.regionstore.runtime.compression.Codec;
import io.regionstore.runtime.compression.Compressor;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.cache.Cacheable;
import io.regionstore.storage.columnar.ColumnarBlock;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.CellIndex;
import io.regionstore.storage.row.Slice;
import java.util.concurrent.CompletableFuture;
import java.util.zip.DataFormatException;

/**
 * The stored form of a block. Blocks delimit themselves, so a compaction reads no index.
 *
 * <pre>
 * block = checksum:4 kind:1 payloadLength:4 contentLength:4 payload
 * </pre>
 *
 * <p>If bit 6 of {@code kind} is set, the payload is a {@link ColumnarBlock}. Any other payload
 * that is as long as the content is the content. A shorter one is in {@link Codec#ZSTD} if bit 7 is
 * set, in {@link Codec#TEMPLATE} if bit 5 is, and otherwise in {@link Codec#LZ4}. The checksum is
 * the CRC32C of the block's 8-byte file offset and all that follows the checksum.
 */
public final class BlockCodec {
  static final int HEADER_BYTES = StoreFileFraming.HEADER_BYTES;

  public static final byte DATA_KIND = 1;
  static final byte INDEX_KIND = 2;
  public static final byte FILTER_KIND = 3;
  static final byte SUMMARY_KIND = StoreFileFraming.SUMMARY_KIND;

  /** Holds one {@link ExternalValue}. */
  public static final byte VALUE_KIND = 5;

  /**
   * Precedes a value block and holds its 4-byte length, so that a compaction can skip it unread.
   */
  static final byte SKIP_KIND = 6;

  static final int SKIP_BLOCK_BYTES = HEADER_BYTES + Integer.BYTES;

  private static final int KIND_OFFSET = StoreFileFraming.KIND_OFFSET;
  private static final int PAYLOAD_LENGTH_OFFSET = StoreFileFraming.PAYLOAD_LENGTH_OFFSET;
  private static final int CONTENT_LENGTH_OFFSET = 9;

  private static final int ZSTD_FLAG = 0x80;
  private static final int COLUMNAR_FLAG = 0x40;
  private static final int TEMPLATE_FLAG = 0x20;

  private BlockCodec() {}

  public static int getMaxBlockLength(int contentLength) {
    return HEADER_BYTES + Codec.getMaxPayloadLength(contentLength);
  }

  /** Writes a block at {@code target[offset]}, and returns its length. */
  public static int encodeBlock(
      byte kind, byte[] content, int contentLength, long fileOffset, byte[] target, int offset) {
    return encodeBlock(
        kind, new AdaptiveCompressor(), content, contentLength, fileOffset, target, offset);
  }

  /** Writes one of a sequence of similar blocks, which share {@code compressor}. */
  static int encodeBlock(
      byte kind,
      Compressor compressor,
      byte[] content,
      int contentLength,
      long fileOffset,
      byte[] target,
      int offset) {
    Payload payload;
    if (kind == FILTER_KIND || kind == SKIP_KIND) {
      System.arraycopy(content, 0, target, offset + HEADER_BYTES, contentLength);
      payload = new Payload(Codec.NONE, contentLength);
    } else {
      payload = compressor.compress(content, 0, contentLength, target, offset + HEADER_BYTES);
    }
    int flaggedKind =
        switch (payload.codec()) {
          case NONE, LZ4 -> kind;
          case ZSTD -> kind | ZSTD_FLAG;
          case TEMPLATE -> kind | TEMPLATE_FLAG;
        };
    return writeHeader(flaggedKind, payload.length(), contentLength, fileOffset, target, offset);
  }

  /** Writes a data block whose {@code payload} is columnar, and returns its length. */
  static int encodeColumnarBlock(
      Slice payload, int contentLength, long fileOffset, byte[] target, int offset) {
    System.arraycopy(
        payload.getArray(),
        payload.getOffset(),
        target,
        offset + HEADER_BYTES,
        payload.getLength());
    return writeHeader(
        DATA_KIND | COLUMNAR_FLAG, payload.getLength(), contentLength, fileOffset, target, offset);
  }

  private static int writeHeader(
      int flaggedKind,
      int payloadLength,
      int contentLength,
      long fileOffset,
      byte[] target,
      int offset) {
    target[offset + KIND_OFFSET] = (byte) flaggedKind;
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

  public static byte getKind(byte[] array, int offset) {
    return (byte) (array[offset + KIND_OFFSET] & StoreFileFraming.KIND_MASK);
  }

  /** Returns whether the block at {@code offset} has an encoding that release 0.3.0 lacks. */
  static boolean needsVersion3(byte[] array, int offset) {
    return (array[offset + KIND_OFFSET] & (COLUMNAR_FLAG | TEMPLATE_FLAG)) != 0;
  }

  private static boolean isColumnar(byte[] array, int offset) {
    return (array[offset + KIND_OFFSET] & COLUMNAR_FLAG) != 0;
  }

  private static ColumnarRows parseColumnarRows(
      byte[] array, int offset, long fileId, ArrayScope arrays) {
    var payload = new Slice();
    payload.set(array, offset + HEADER_BYTES, Bytes.getInt(array, offset + PAYLOAD_LENGTH_OFFSET));
    return ColumnarRows.parsePayload(fileId, payload, getContentLength(array, offset), arrays);
  }

  /** Returns the stored block at {@code handle}, from a copy of the file in which it is valid. */
  public static CompletableFuture<byte[]> readVerifiedBlock(
      FileAccess fileAccess, long fileId, BlockHandle handle) {
    return fileAccess.readAndDecode(
        fileId,
        handle.offset(),
        handle.length(),
        block -> {
          verifyBlock(block, 0, fileId, handle);
          return block;
        });
  }

  /** Returns the content length of the block at {@code offset}, or throws {@code CORRUPTED}. */
  public static int verifyBlock(byte[] array, int offset, long fileId, BlockHandle handle) {
    if (handle.length() < HEADER_BYTES
        || handle.length() > array.length - offset
        || getBlockLength(array, offset) != handle.length()
        || Bytes.getInt(array, offset)
            != computeChecksum(array, offset, handle.length(), handle.offset())) {
      throw createCorruptionException(fileId, "the checksum or length of " + handle + " is wrong");
    }
    return getContentLength(array, offset);
  }

  /**
   * Writes the content of a verified block to the start of {@code target}. A data block needs
   * {@link ColumnarBlock#PADDING_BYTES} after it.
   */
  static void extractContent(byte[] array, int offset, long fileId, byte[] target) {
    if (isColumnar(array, offset)) {
      parseColumnarRows(array, offset, fileId, ArrayScope.UNPOOLED).writeContent(target);
      return;
    }
    int payloadLength = Bytes.getInt(array, offset + PAYLOAD_LENGTH_OFFSET);
    int contentLength = getContentLength(array, offset);
    Codec codec =
        switch (array[offset + KIND_OFFSET] & (ZSTD_FLAG | TEMPLATE_FLAG)) {
          case ZSTD_FLAG -> Codec.ZSTD;
          case TEMPLATE_FLAG -> Codec.TEMPLATE;
          default -> payloadLength == contentLength ? Codec.NONE : Codec.LZ4;
        };
    try {
      codec.decompress(array, offset + HEADER_BYTES, payloadLength, target, contentLength);
    } catch (DataFormatException exception) {
      throw createCorruptionException(fileId, "a block " + exception.getMessage());
    }
  }

  /** Returns the content length of the verified block at {@code offset}. */
  public static int getContentLength(byte[] array, int offset) {
    return Bytes.getInt(array, offset + CONTENT_LENGTH_OFFSET);
  }

  /** Decodes a verified data block into an array of {@code arrays}, so it must not be cached. */
  public static SortedBlock decodeDataBlock(
      byte[] array, int offset, long fileId, ArrayScope arrays) {
    if (isColumnar(array, offset)) {
      return parseColumnarRows(array, offset, fileId, arrays).decodeKeys(arrays);
    }
    int length = getContentLength(array, offset);
    byte[] content = arrays.acquireArray(length);
    extractContent(array, offset, fileId, content);
    return SortedBlock.decode(content, length);
  }

  /** Decodes and inspects all rows of a verified data block, on any thread. */
  public static SortedBlock decodeAllRows(byte[] array, int offset, long fileId) {
    SortedBlock block = decodeDataBlock(array, offset, fileId, ArrayScope.UNPOOLED);
    SortedBlock rows = block.isColumnar() ? block.copyBlock() : block;
    rows.describeRows();
    return rows;
  }

  /** Decodes the verified block at {@code offset}. */
  public static Cacheable decodeBlock(byte[] array, int offset, long fileId) {
    byte kind = getKind(array, offset);
    if (kind == DATA_KIND) {
      return decodeDataBlock(array, offset, fileId, ArrayScope.UNPOOLED);
    }
    byte[] content = new byte[getContentLength(array, offset)];
    extractContent(array, offset, fileId, content);
    return switch (kind) {
      case INDEX_KIND -> SortedBlock.decode(content);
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
    return (int) StoreFileFraming.startChecksum(array, offset, length, fileOffset).getValue();
  }
}
