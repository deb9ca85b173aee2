package io.regionstore.faulttest;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.server.persistence.FileTxnLog;

/** Damages the ZooKeeper log of a stopped coordinator as a power loss can. */
final class CoordinatorLogs {
  private static final int FILE_HEADER_BYTES = 16;
  private static final long WRONG_CHECKSUM = 0x1234_5678;

  private CoordinatorLogs() {}

  /** Appends a record whose header and end marker reached the disk, but not its payload. */
  static void appendTornRecord(Path dataDirectory, int payloadBytes) throws IOException {
    File directory = dataDirectory.resolve("zookeeper/version-2").toFile();
    File[] logs = FileTxnLog.getLogFiles(directory.listFiles(), 0);
    if (logs.length == 0) {
      return;
    }
    File newestLog = logs[logs.length - 1];
    byte[] content = Files.readAllBytes(newestLog.toPath());
    int endOffset = content.length;
    while (endOffset > FILE_HEADER_BYTES && content[endOffset - 1] == 0) {
      endOffset--;
    }
    try (var log = new RandomAccessFile(newestLog, "rw")) {
      log.seek(endOffset);
      log.writeLong(WRONG_CHECKSUM);
      log.writeInt(payloadBytes);
      log.write(new byte[payloadBytes]);
      log.write('B');
    }
  }
}
