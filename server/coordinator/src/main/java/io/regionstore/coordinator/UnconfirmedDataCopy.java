package io.regionstore.coordinator;

import io.regionstore.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member's data in {@code zookeeper.unconfirmed} before a snapshot that no majority has
 * confirmed replaces it. That data may be the last that has not diverged, so only an operator
 * deletes the copy.
 */
record UnconfirmedDataCopy(Path zooKeeperDirectory, DiskMonitor monitor) {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnconfirmedDataCopy.class);

  /** Blocks, and nothing may write to the data. An existing copy is the earlier one, and stays. */
  void createCopy() throws IOException {
    Path copy = zooKeeperDirectory.resolveSibling("zookeeper.unconfirmed");
    Path temporaryCopy = zooKeeperDirectory.resolveSibling("zookeeper.unconfirmed.tmp");
    monitor.checkDirectory();
    if (Files.notExists(copy)) {
      if (Files.exists(temporaryCopy)) {
        PathUtils.deleteDirectory(temporaryCopy);
      }
      copyDurably(temporaryCopy);
      monitor.checkDirectory();
      Files.move(temporaryCopy, copy, StandardCopyOption.ATOMIC_MOVE);
    }
    DurableFiles.createDirectories(copy);
    LOGGER.warn(
        "Taking the leader's records, which no other coordinator can confirm. This coordinator's"
            + " earlier records stay in {}",
        copy);
  }

  /** Deletes a partial copy, which may have filled the disk. */
  private void copyDurably(Path target) throws IOException {
    try {
      PathUtils.copyDirectory(zooKeeperDirectory, target);
      try (Stream<Path> paths = Files.walk(target)) {
        for (Path path : paths.toList()) {
          if (Files.isDirectory(path)) {
            DurableFiles.syncDirectory(path);
          } else {
            ZooKeeperDirectory.syncFile(path);
          }
        }
      }
    } catch (IOException exception) {
      PathUtils.deleteDirectory(target);
      throw exception;
    }
  }
}
