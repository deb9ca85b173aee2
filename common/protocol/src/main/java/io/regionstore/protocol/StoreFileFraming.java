package io.regionstore.protocol;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The part of the store file format that verifies a file without decoding it: block headers, block
 * checksums and the footer. The storage engine shares it with clients that copy a backup.
 */
public final class StoreFileFraming {
  public static final int HEADER_BYTES = 13;
  public static final int KIND_OFFSET = 4;
  public static final int PAYLOAD_LENGTH_OFFSET = 5;

  /** The bits of a block's kind byte that are no encoding flags. */
  public static final int KIND_MASK = 0x1f;

  /** The kind of a file's last block. */
  public static final byte SUMMARY_KIND = 4;

  public static final int FOOTER_BYTES = 16;
  public static final int FORMAT_VERSION = 3;

  /** Version 1 differs from 2 only in that it has no zstd blocks. */
  public static final int MIN_FORMAT_VERSION = 1;

  /** "RGNSTORE" in ASCII. */
  public static final long MAGIC = 0x52474e53544f5245L;

  private StoreFileFraming() {}

  public static boolean isKnownVersion(int version) {
    return version >= MIN_FORMAT_VERSION && version <= FORMAT_VERSION;
  }

  /**
   * Returns the checksum of the first {@code length} bytes of a block, which the caller extends.
   */
  public static CRC32C startChecksum(byte[] array, int offset, int length, long fileOffset) {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(fileOffset).array());
    checksum.update(array, offset + KIND_OFFSET, length - KIND_OFFSET);
    return checksum;
  }

  /** Returns whether {@code footer} can follow a summary block of {@code summaryLength} bytes. */
  static boolean isValidFooter(byte[] footer, long summaryLength) {
    ByteBuffer fields = ByteBuffer.wrap(footer);
    return fields.getInt() == summaryLength
        && isKnownVersion(fields.getInt())
        && fields.getLong() == MAGIC;
  }
}
