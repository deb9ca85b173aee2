package io.regionstore.coordinator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.regionstore.coordination.DiskTasks.DiskTask;
import io.regionstore.coordinator.DiskHook.Operation;
import io.regionstore.runtime.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.txn.MultiTxn;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * ZooKeeper's snapshots and transaction log, with the syncs that it omits: of most snapshots, and
 * of the directory that names a new file.
 *
 * <p>After the first failure every operation fails, because the tree may then differ from the
 * files. ZooKeeper would rejoin with that tree, and append behind a partial record. Where ZooKeeper
 * would end the process at an {@code IOException}, the exception is unchecked.
 */
final class DurableZooKeeperFiles extends FileTxnSnapLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(DurableZooKeeperFiles.class);
  private static final String TEMPORARY_SNAPSHOT_NAME = "new-snapshot.tmp";
  private static final Duration LOG_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration SNAPSHOT_SYNC_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_LOG_POLL_COUNT = 400;

  /** ZooKeeper reads the newest log file from its start before each election. */
  static final int RECORDS_PER_LOG_FILE = 4096;

  private final ZooKeeperDirectory directory;
  private final DiskMonitor monitor;
  private final CompletableFuture<Exception> firstFailure = new CompletableFuture<>();
  private final AtomicLong durableZxid = new AtomicLong(-1);

  /** Acquired before {@link #logLock}. */
  private final Object snapshotLock = new Object();

  private final Object logLock = new Object();
  private volatile long lastAppendedZxid = -1;
  private volatile boolean isClosed;

  /** Whether the next append starts a log file, and whether one has since the last commit. */
  private boolean isLogClosed = true;

  private boolean hasUnsyncedLogName;
  private int logFileRecordCount;
  private volatile boolean hasUnsyncedRecord;

  DurableZooKeeperFiles(File directory, DiskMonitor monitor) throws IOException {
    super(directory, directory);
    this.directory = new ZooKeeperDirectory(getSnapDir().toPath());
    this.monitor = monitor;
  }

  /** Returns the number of parts of a transaction, which determines the time of its replay. */
  static int countWrites(Request request) {
    return request.getTxn() instanceof MultiTxn multi ? multi.getTxns().size() : 1;
  }

  /** Returns the last transaction that this process has logged and not truncated, or -1. */
  long getLastAppendedZxid() {
    return lastAppendedZxid;
  }

  /** Returns the zxid that a load must reach, also after a power loss, or -1. */
  long getDurableZxid() {
    return durableZxid.get();
  }

  void raiseDurableZxid(long zxid) {
    durableZxid.accumulateAndGet(zxid, Math::max);
  }

  /** Precedes the first load. See {@link ZooKeeperDirectory#recoverLog}. */
  void recoverLog(long syncedZxid) throws IOException {
    new CurrentEpochBound(directory.path()).checkEpoch();
    raiseDurableZxid(directory.recoverLog(syncedZxid));
    raiseDurableZxid(directory.findNewestSnapshotZxid());
  }

  Optional<Exception> findFailure() {
    return firstFailure.isDone() ? Optional.of(firstFailure.join()) : Optional.empty();
  }

  void recordFailure(Exception failure) {
    firstFailure.complete(failure);
  }

  /** {@code listener} runs once, on the thread that fails, or now if one has failed. */
  @SuppressWarnings("FutureReturnValueIgnored") // firstFailure never completes exceptionally.
  void addFailureListener(Consumer<Exception> listener) {
    firstFailure.thenAccept(listener);
  }

  /** Runs {@code task} unless an operation has failed, and records its failure. */
  void runUnlessFailed(DiskTask task) throws IOException {
    if (isClosed || firstFailure.isDone()) {
      throw new IOException(directory.path() + " is closed", findFailure().orElse(null));
    }
    try {
      monitor.checkDirectory();
      task.run();
    } catch (IOException | RuntimeException exception) {
      recordFailure(exception);
      throw exception;
    }
  }

  /**
   * Replaces ZooKeeper's own write, which syncs no directory, and overwrites or deletes the file of
   * a disk that is mounted meanwhile.
   */
  void writeEpochFile(String name, long epoch) throws IOException {
    byte[] content = Long.toString(epoch).getBytes(US_ASCII);
    runLogOperation(
        Operation.WRITE,
        () ->
            DurableFiles.replaceFile(
                directory.path().resolve(name), content, monitor::checkDirectory));
  }

  /** After a log truncation, a snapshot is the only copy of some transactions. */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap) {
    synchronized (snapshotLock) {
      long zxid = tree.lastProcessedZxid;
      try {
        runUnlessFailed(() -> writeSnapshot((SnapshotAwareTree) tree, sessions, zxid));
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      return getSnapshotPath(zxid).toFile();
    }
  }

  /** Waits for a running snapshot, which must not include the uncommitted end of the log. */
  @Override
  public long fastForwardFromEdits(
      DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
    synchronized (snapshotLock) {
      if (hasUnsyncedRecord) {
        commit();
      }
      return super.fastForwardFromEdits(tree, sessions, listener);
    }
  }

  @Override
  public boolean append(Request request) throws IOException {
    if (request.getHdr() == null) {
      return false;
    }
    runLogOperation(
        Operation.WRITE,
        () -> {
          super.append(request);
          lastAppendedZxid = request.getHdr().getZxid();
          hasUnsyncedRecord = true;
          hasUnsyncedLogName |= isLogClosed;
          isLogClosed = false;
          logFileRecordCount += countWrites(request);
        });
    return true;
  }

  @Override
  public void commit() throws IOException {
    synchronized (logLock) {
      if (logFileRecordCount >= RECORDS_PER_LOG_FILE) {
        rollLog();
      } else {
        runLogOperation(Operation.SYNC, this::syncLog);
      }
    }
  }

  /** Syncs the old file first, so that only the newest one can have a torn tail. */
  @Override
  public void rollLog() throws IOException {
    runLogOperation(
        Operation.SYNC,
        () -> {
          syncLog();
          super.rollLog();
          isLogClosed = true;
          logFileRecordCount = 0;
        });
  }

  /**
   * Replaces ZooKeeper's truncation, which keeps newer snapshots, syncs nothing, and keeps one
   * record too many if the log lacks {@code zxid}.
   */
  @Override
  public boolean truncateLog(long zxid) {
    synchronized (snapshotLock) {
      try {
        runLogOperation(
            Operation.WRITE,
            () -> {
              rollLog();
              durableZxid.set(directory.verifyTruncation(zxid));
              lastAppendedZxid = -1;
              directory.truncateAfter(zxid);
            });
        return true;
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  /** Waits for running operations, so that no thread of a stopped member writes afterwards. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    synchronized (snapshotLock) {
      synchronized (logLock) {
        super.close();
      }
    }
  }

  private void runLogOperation(Operation operation, DiskTask task) throws IOException {
    synchronized (logLock) {
      runUnlessFailed(() -> monitor.runOperation(operation, task));
    }
  }

  private void syncLog() throws IOException {
    if (hasUnsyncedRecord) {
      super.commit();
      hasUnsyncedRecord = false;
    }
    if (hasUnsyncedLogName) {
      DurableFiles.syncDirectory(directory.path());
      hasUnsyncedLogName = false;
    }
    raiseDurableZxid(lastAppendedZxid);
  }

  /** ZooKeeper's own atomic write also renames a file whose write has failed. */
  private void writeSnapshot(SnapshotAwareTree tree, Map<Long, Integer> sessions, long zxid)
      throws IOException {
    if (tree.isDiscarded()) {
      return;
    }
    // A follower saves a received snapshot after it has replayed all that the leader had applied.
    tree.finishReplay();
    Path temporaryFile = directory.path().resolve(TEMPORARY_SNAPSHOT_NAME);
    try {
      serializeSnapshot(tree, sessions, temporaryFile);
      monitor.runOperation(Operation.WRITE, () -> ZooKeeperDirectory.syncFile(temporaryFile));
      // The file has parts of the transactions up to endZxid, which only the log can complete.
      long endZxid = tree.getLastAppliedZxid();
      if (endZxid > zxid && !waitUntilDurable(endZxid)) {
        LOGGER.warn("Skipping a snapshot: the log lacks zxid=0x{}", Long.toHexString(endZxid));
        return;
      }
      monitor.checkDirectory();
      Files.move(temporaryFile, getSnapshotPath(zxid), ATOMIC_MOVE);
      DurableFiles.syncDirectory(directory.path());
      raiseDurableZxid(zxid);
    } finally {
      monitor.checkDirectory();
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** One sync of a large file at the end would delay the log's syncs on the same disk. */
  private void serializeSnapshot(DataTree tree, Map<Long, Integer> sessions, Path file)
      throws IOException {
    Files.write(file, new byte[0]);
    long intervalMillis = SNAPSHOT_SYNC_INTERVAL.toMillis();
    var syncFailure = new AtomicReference<@Nullable IOException>();
    try (var syncer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          syncer.scheduleWithFixedDelay(
              () -> {
                try {
                  ZooKeeperDirectory.syncFile(file);
                } catch (IOException exception) {
                  syncFailure.set(exception);
                }
              },
              intervalMillis,
              intervalMillis,
              TimeUnit.MILLISECONDS);
      new FileSnap(getSnapDir()).serialize(tree, sessions, file.toFile(), /* fsync= */ false);
    }
    // The kernel reports a failed write to only one sync.
    IOException failure = syncFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  private boolean waitUntilDurable(long zxid) {
    for (int count = 0; count < MAX_LOG_POLL_COUNT && getDurableZxid() < zxid; count++) {
      LockSupport.parkNanos(LOG_POLL_INTERVAL.toNanos());
    }
    return getDurableZxid() >= zxid;
  }

  private Path getSnapshotPath(long zxid) {
    return directory.path().resolve(Util.makeSnapshotName(zxid));
  }
}
