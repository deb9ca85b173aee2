package io.regionstore.client;

import io.regionstore.protocol.BackupFile;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Reads one store file of a backup in order. Calls block, and throw {@code CORRUPTED} if the file
 * differs from its manifest's description.
 */
final class BackupFileReader implements Closeable {
  private final Path path;
  private final BackupFile file;
  private final InputStream input;
  private final CRC32C checksum = new CRC32C();
  private long remainingBytes;

  BackupFileReader(Path path, BackupFile file) throws IOException {
    checkSize(path, file);
    this.path = path;
    this.file = file;
    input = Files.newInputStream(path);
    remainingBytes = file.getSizeBytes();
  }

  static void checkSize(Path path, BackupFile file) throws IOException {
    if (Files.notExists(path)) {
      throw createError(path, "is missing");
    }
    long sizeBytes = Files.size(path);
    if (sizeBytes != file.getSizeBytes()) {
      throw createError(
          path,
          "is too %s: it has %d bytes, expected %d"
              .formatted(
                  sizeBytes < file.getSizeBytes() ? "short" : "long",
                  sizeBytes,
                  file.getSizeBytes()));
    }
  }

  boolean hasRemaining() {
    return remainingBytes > 0;
  }

  /** Verifies the whole file's checksum before it returns the last chunk. */
  byte[] readChunk(int maxLength) throws IOException {
    var content = new byte[(int) Math.min(maxLength, remainingBytes)];
    if (input.readNBytes(content, 0, content.length) < content.length) {
      throw createError(path, "was truncated during the read");
    }
    checksum.update(content);
    remainingBytes -= content.length;
    if (remainingBytes == 0 && (int) checksum.getValue() != file.getChecksum()) {
      throw createError(
          path,
          "is corrupt: its checksum is %08x, expected %08x"
              .formatted(checksum.getValue(), file.getChecksum()));
    }
    return content;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private static StoreException createError(Path path, String defect) {
    return new StoreException(ErrorCode.CORRUPTED, "backup file '" + path + "' " + defect);
  }
}
