package io.regionstore.coordinator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/**
 * An upper bound on ZooKeeper's file {@code currentEpoch}, which has no checksum. A member with a
 * value that is too high would win an election with an old log. A value that is too low acts as a
 * rollback, which {@link LeaderApproval} covers. Calls block.
 */
record CurrentEpochBound(Path directory) {
  /** Each epoch is written to this file before {@code currentEpoch}. */
  static final String FILE_NAME = "currentEpoch.max";

  /** A directory of release 0.2.0 or earlier has no bound until its first election. */
  void checkEpoch() throws IncompleteLogException {
    Path boundFile = directory.resolve(FILE_NAME);
    Path epochFile = directory.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
    if (Files.exists(boundFile) && readEpoch(epochFile) > readEpoch(boundFile)) {
      throw new IncompleteLogException(
          epochFile, new IOException("its value exceeds that of " + FILE_NAME));
    }
  }

  private static long readEpoch(Path file) throws IncompleteLogException {
    try {
      return Long.parseLong(Files.readString(file));
    } catch (IOException | NumberFormatException exception) {
      throw new IncompleteLogException(file, exception);
    }
  }
}
