package io.regionstore.backup;

import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.BackupManifest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Writes a manifest: {@code magic:8 version:4 BackupManifest crc32c:4}. Calls block. Concatenated
 * protobuf messages parse as their merge, so no process holds the whole message.
 */
final class ManifestWriter implements Closeable {
  /** "RGBACKUP" in ASCII. */
  static final long MAGIC = 0x52474241434b5550L;

  /** The level of release 0.4.0, which restores any manifest of version 1 without a check. */
  static final int MAX_UNCHECKED_LEVEL = 4;

  static final int UNCHECKED_FORMAT_VERSION = 1;

  /** The same layout, for higher levels. Only programs that check the level accept it. */
  static final int FORMAT_VERSION = 2;

  static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  /** Above the metadata of any snapshot. */
  private static final long MAX_SIZE_BYTES = 64L << 30;

  private final BackupStorage.ObjectWriter output;
  private final CRC32C checksum = new CRC32C();
  private boolean hasHeader;

  ManifestWriter(BackupStorage storage, int number) throws IOException {
    output = storage.createObject(BackupKeys.formatManifestKey(number), MAX_SIZE_BYTES);
  }

  /** The first part has the feature level. */
  void appendPart(BackupManifest part) throws IOException {
    if (!hasHeader) {
      hasHeader = true;
      int version =
          part.getFeatureLevel() > MAX_UNCHECKED_LEVEL ? FORMAT_VERSION : UNCHECKED_FORMAT_VERSION;
      appendBytes(ByteBuffer.allocate(HEADER_BYTES).putLong(MAGIC).putInt(version).array());
    }
    appendBytes(part.toByteArray());
  }

  /** Fails if a manifest has the same number, or another job has taken {@code lock}. */
  void commitManifest(BackupStorage.Lock lock) throws IOException {
    appendBytes(ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
    output.commitIfAbsent(lock);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void appendBytes(byte[] bytes) throws IOException {
    checksum.update(bytes);
    output.appendBytes(UnsafeByteOperations.unsafeWrap(bytes));
  }
}
