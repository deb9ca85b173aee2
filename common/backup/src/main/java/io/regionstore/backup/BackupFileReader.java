package io.regionstore.backup;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupObject;
import io.regionstore.protocol.StoreFileScanner;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;

/**
 * Reads one store file of a backup in order. Calls block, and throw {@code CORRUPTED} if the file
 * differs from its description.
 *
 * <p>A manifest of release 0.4.0 can have the checksum of a copy that fails its block checksums. A
 * store file never changes, so a later copy that passes those, and its own checksum, replaces it.
 */
final class BackupFileReader implements Closeable {
  private final BackupStorage storage;
  private final String key;
  private final BackupFile file;
  private final InputStream input;
  private final CRC32C checksum = new CRC32C();
  private final BackupObject object;
  private final boolean requiresIntactBlocks;
  private final StoreFileScanner scanner;
  private long remainingBytes;

  BackupFileReader(BackupStorage storage, BackupObject object, boolean requiresIntactBlocks)
      throws IOException {
    this.storage = storage;
    this.object = object;
    this.requiresIntactBlocks = requiresIntactBlocks;
    scanner = new StoreFileScanner(object.getFile().getStartOffset());
    key = object.getKey();
    file = object.getFile();
    remainingBytes = file.getSizeBytes();
    try {
      input = storage.openObject(key);
    } catch (NoSuchFileException absent) {
      throw createError(storage, key, "is missing");
    }
  }

  static StoreException createError(BackupStorage storage, String key, String defect) {
    return new StoreException(
        ErrorCode.CORRUPTED, "backup file '" + storage.describeObject(key) + "' " + defect);
  }

  boolean hasRemaining() {
    return remainingBytes > 0;
  }

  /** Verifies the whole file's checksum before it returns the last chunk. */
  byte[] readChunk(int maxLength) throws IOException {
    var content = new byte[(int) Math.min(maxLength, remainingBytes)];
    if (input.readNBytes(content, 0, content.length) < content.length) {
      throw createError(storage, key, "was truncated during the read");
    }
    checksum.update(content);
    scanner.addBytes(ByteBuffer.wrap(content));
    remainingBytes -= content.length;
    if (remainingBytes == 0) {
      verifyFile();
    }
    return content;
  }

  private void verifyFile() {
    boolean hasIntactBlocks = scanner.getState() == StoreFileScanner.State.COMPLETE;
    boolean isReplacement =
        hasIntactBlocks
            && object.hasReplacementChecksum()
            && (int) checksum.getValue() == object.getReplacementChecksum();
    if ((int) checksum.getValue() != file.getChecksum() && !isReplacement) {
      throw createError(
          storage,
          key,
          "is corrupt: its checksum is %08x, expected %08x"
              .formatted(checksum.getValue(), file.getChecksum()));
    }
    if (requiresIntactBlocks && !hasIntactBlocks) {
      throw createError(
          storage,
          key,
          "fails its block checksums, so a restored table could not read all of its rows: 'backup create' replaces it if the table still has the file");
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
