package io.regionstore.client;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.BackupFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * Writes one store file to a backup directory. Calls block. The file gets its final name only once
 * it is complete and synced, so a later backup can reuse it even if this one writes no manifest.
 */
final class BackupFileWriter implements Closeable {
  static final String TEMPORARY_SUFFIX = ".tmp";

  /** Larger bursts of writeback delay a log on the same disk. See journal/backup.md. */
  private static final int MAX_UNSYNCED_BYTES = 1 << 20;

  private final BackupDirectory directory;
  private final long clusterId;
  private final BackupFile file;
  private final Path temporaryPath;
  private final FileChannel channel;
  private final CRC32C checksum = new CRC32C();
  private int unsyncedBytes;

  /** {@code file} has no checksum yet. */
  BackupFileWriter(BackupDirectory directory, long clusterId, BackupFile file) throws IOException {
    this.directory = directory;
    this.clusterId = clusterId;
    this.file = file;
    Path path = directory.getFilePath(clusterId, file);
    temporaryPath = path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
    channel =
        FileChannel.open(temporaryPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  void appendChunk(ByteString content) throws IOException {
    checksum.update(content.asReadOnlyByteBuffer());
    for (ByteBuffer buffer = content.asReadOnlyByteBuffer(); buffer.hasRemaining(); ) {
      unsyncedBytes += channel.write(buffer);
    }
    if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
      channel.force(false);
      unsyncedBytes = 0;
    }
  }

  /** Returns the file with its checksum. Its name is durable after a sync of the directory. */
  BackupFile finishFile() throws IOException {
    channel.force(false);
    BackupFile finishedFile = file.toBuilder().setChecksum((int) checksum.getValue()).build();
    Files.move(
        temporaryPath,
        directory.getFilePath(clusterId, finishedFile),
        StandardCopyOption.ATOMIC_MOVE);
    return finishedFile;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
