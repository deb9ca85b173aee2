package io.regionstore.coordinator;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.apache.zookeeper.server.persistence.FileSnap.SNAPSHOT_FILE_PREFIX;
import static org.apache.zookeeper.server.persistence.FileTxnLog.LOG_FILE_PREFIX;

import io.regionstore.runtime.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.zookeeper.common.AtomicFileOutputStream;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recovers and truncates ZooKeeper's snapshots and logs in {@code path}, while nothing appends. */
record ZooKeeperDirectory(Path path) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ZooKeeperDirectory.class);

  /** {@code zxid} is from the name: a log's first record, or the start of a snapshot. */
  private record DataFile(Path path, long zxid) {}

  /**
   * Removes a torn tail from the log, and makes durable all that a load will read.
   *
   * @param syncedZxid a transaction that was durable. Damage before it is corruption, and throws
   * @return the zxid of the last record, or -1
   */
  long recoverLog(long syncedZxid) throws IOException {
    long lastZxid = -1;
    for (DataFile log : listNewestFirst(LOG_FILE_PREFIX)) {
      if (lastZxid < 0) {
        lastZxid = recoverTail(log, syncedZxid);
      } else {
        syncFile(log.path());
      }
    }
    DurableFiles.syncDirectory(path);
    DurableFiles.createDirectories(path);
    return lastZxid;
  }

  /** Returns the zxid in the name of the newest snapshot, or -1. */
  long findNewestSnapshotZxid() throws IOException {
    return findNewestZxid(listNewestFirst(SNAPSHOT_FILE_PREFIX).stream());
  }

  /** Returns whether a listing succeeds, and has neither a snapshot nor a log. */
  boolean lacksDataFiles() {
    try {
      return listNewestFirst(SNAPSHOT_FILE_PREFIX).isEmpty()
          && listNewestFirst(LOG_FILE_PREFIX).isEmpty();
    } catch (IOException exception) {
      return false;
    }
  }

  /**
   * Returns the zxid that a load has after {@link #truncateAfter}. Throws if the files that would
   * remain cannot produce the tree at {@code zxid}, as when only a newer snapshot contains it.
   */
  long verifyTruncation(long zxid) throws IOException {
    long snapshotZxid =
        findNewestZxid(
            listNewestFirst(SNAPSHOT_FILE_PREFIX).stream()
                .filter(snapshot -> !hasTransactionsAfter(snapshot, zxid)));
    long lastZxid = snapshotZxid;
    for (DataFile log : listNewestFirst(LOG_FILE_PREFIX)) {
      if (log.zxid() <= zxid) {
        lastZxid = Math.max(lastZxid, LogPrefix.scanFile(log.path(), zxid).lastZxid());
        break;
      }
    }
    if (snapshotZxid < 0 || (lastZxid < zxid && !isEpochStart(zxid))) {
      throw new IncompleteLogException(snapshotZxid < 0 ? 0 : lastZxid, zxid);
    }
    return lastZxid;
  }

  /**
   * Removes every transaction after {@code zxid}. An elected leader writes a snapshot of its whole
   * log before it has a quorum, so snapshots can have such transactions too. The newest files go
   * first, so that a crash leaves no gap.
   */
  void truncateAfter(long zxid) throws IOException {
    for (DataFile snapshot : listNewestFirst(SNAPSHOT_FILE_PREFIX)) {
      if (hasTransactionsAfter(snapshot, zxid)) {
        deleteFile(snapshot.path());
      }
    }
    for (DataFile log : listNewestFirst(LOG_FILE_PREFIX)) {
      LogPrefix prefix = LogPrefix.scanFile(log.path(), zxid);
      retainPrefix(prefix, prefix.byteCount());
      if (log.zxid() <= zxid) {
        return;
      }
    }
  }

  static void syncFile(Path file) throws IOException {
    try (var channel = FileChannel.open(file, WRITE)) {
      channel.force(false);
    }
  }

  private long recoverTail(DataFile log, long syncedZxid) throws IOException {
    LogPrefix prefix = LogPrefix.scanFile(log.path(), Long.MAX_VALUE);
    if (prefix.hasTrailingData()) {
      long intactZxid =
          Math.max(Math.max(prefix.lastZxid(), log.zxid() - 1), findNewestSnapshotZxid());
      if (intactZxid < syncedZxid) {
        throw new IncompleteLogException(intactZxid, syncedZxid);
      }
      LOGGER.warn("Removing a torn write from {} at offset {}", log.path(), prefix.byteCount());
    }
    retainPrefix(prefix, LogPrefix.scanFile(log.path(), syncedZxid).byteCount());
    return prefix.lastZxid();
  }

  /**
   * Writes the bytes from {@code unsyncedOffset} again: after a failed fsync, Linux can keep a page
   * in its cache as clean although the disk lacks it.
   */
  private void retainPrefix(LogPrefix prefix, long unsyncedOffset) throws IOException {
    if (prefix.byteCount() == 0) {
      deleteFile(prefix.file());
      return;
    }
    try (var channel = FileChannel.open(prefix.file(), WRITE);
        InputStream input = Files.newInputStream(prefix.file())) {
      channel.truncate(prefix.byteCount()).position(unsyncedOffset);
      input.skipNBytes(unsyncedOffset);
      IOUtils.copyLarge(input, Channels.newOutputStream(channel));
      channel.force(true);
    }
  }

  private void deleteFile(Path file) throws IOException {
    Files.delete(file);
    DurableFiles.syncDirectory(path);
  }

  /** Throws if the listing fails, whereas ZooKeeper takes that for an empty directory. */
  private List<DataFile> listNewestFirst(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> new DataFile(file, Util.getZxidFromName(file.toFile().getName(), prefix)))
          .filter(file -> file.zxid() >= 0)
          .sorted(Comparator.comparingLong(DataFile::zxid).reversed())
          .toList();
    } catch (UncheckedIOException exception) {
      throw new IncompleteLogException(path, exception);
    }
  }

  private static long findNewestZxid(Stream<DataFile> snapshots) {
    return snapshots
        .filter(file -> !file.path().toString().endsWith(AtomicFileOutputStream.TMP_EXTENSION))
        .mapToLong(DataFile::zxid)
        .max()
        .orElse(-1);
  }

  /** A tree gets the zxid of an epoch's start only after a quorum has committed its content. */
  private static boolean hasTransactionsAfter(DataFile snapshot, long zxid) {
    return snapshot.zxid() > zxid && !isEpochStart(snapshot.zxid());
  }

  /** No transaction has such a zxid. */
  private static boolean isEpochStart(long zxid) {
    return ZxidUtils.getCounterFromZxid(zxid) == 0;
  }
}
