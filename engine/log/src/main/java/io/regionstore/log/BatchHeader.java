package io.regionstore.log;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.compression.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The header of a batch. A segment file is a sequence of batches with consecutive LSNs, of which
 * the last may be incomplete. All integers are big-endian.
 *
 * <pre>
 * batch  = header (record+ | recordBytes:int32 compressedRecords)
 * header = format:int32 payloadBytes:int32 firstLsn:int64 payloadChecksum:int32 checksum:int32
 * record = tag:int32? length:int32 byte[length]
 * </pre>
 *
 * A record without a tag is an entry. The tags are negative, and mark a fragment of an {@link
 * EntryDictionary}, which has no LSN, or an entry that is stored as its delta. {@code format} is
 * "RSL" and a byte: 1 for plain entries, 2 for {@link Codec#LZ4}, 3 for {@link Codec#ZSTD}, or 4
 * for {@link Codec#TEMPLATE}. {@code payloadChecksum} is the CRC32C of the stored bytes after the
 * header. {@code checksum} is that of the 20 bytes before it, so that a damaged length cannot make
 * a batch look incomplete.
 */
record BatchHeader(int payloadBytes, long firstLsn, int payloadChecksum, Codec codec) {
  static final int SIZE_BYTES = 24;

  /** Exceeds the largest entry, of 144 MiB, plus a full batch before it. */
  static final int MAX_PAYLOAD_BYTES = 160 << 20;

  static final int FRAGMENT_TAG = -1;
  static final int DELTA_TAG = -2;

  private static final int PLAIN_FORMAT = 0x52534C01;

  /** The codecs of the consecutive formats that start at {@link #PLAIN_FORMAT}. */
  private static final List<Codec> CODECS =
      List.of(Codec.NONE, Codec.LZ4, Codec.ZSTD, Codec.TEMPLATE);

  private static final int CHECKED_BYTES = 20;

  /** Decodes the header at {@code offset}, or throws {@code CORRUPTED}. */
  static BatchHeader decode(byte[] bytes, int offset) {
    ByteBuffer input = ByteBuffer.wrap(bytes, offset, SIZE_BYTES);
    int format = input.getInt();
    int payloadBytes = input.getInt();
    long firstLsn = input.getLong();
    int payloadChecksum = input.getInt();
    if (input.getInt() != computeChecksum(bytes, offset, CHECKED_BYTES)) {
      throw new StoreException(ErrorCode.CORRUPTED, "a log batch header fails its checksum");
    }
    if (format < PLAIN_FORMAT
        || format >= PLAIN_FORMAT + CODECS.size()
        || payloadBytes < 0
        || payloadBytes > MAX_PAYLOAD_BYTES) {
      throw new StoreException(
          ErrorCode.CORRUPTED,
          "unsupported log batch with format=%08x payloadBytes=%d".formatted(format, payloadBytes));
    }
    return new BatchHeader(
        payloadBytes, firstLsn, payloadChecksum, CODECS.get(format - PLAIN_FORMAT));
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Writes the header of the batch in the first {@code sizeBytes} of {@code bytes}. */
  static void writeHeader(byte[] bytes, int sizeBytes, long firstLsn, Codec codec) {
    int payloadBytes = sizeBytes - SIZE_BYTES;
    ByteBuffer.wrap(bytes)
        .putInt(PLAIN_FORMAT + CODECS.indexOf(codec))
        .putInt(payloadBytes)
        .putLong(firstLsn)
        .putInt(computeChecksum(bytes, SIZE_BYTES, payloadBytes))
        .putInt(computeChecksum(bytes, 0, CHECKED_BYTES));
  }

  int getBatchBytes() {
    return SIZE_BYTES + payloadBytes;
  }
}
