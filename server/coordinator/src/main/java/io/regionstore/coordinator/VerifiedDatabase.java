package io.regionstore.coordinator;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.jute.InputArchive;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.TxnLog.TxnIterator;

/**
 * ZooKeeper's database, which verifies its tree at every load and before it logs a proposal.
 *
 * <p>A member acknowledges only a proposal whose digest its own tree will have. So a leader with a
 * diverged tree commits nothing, not even the barrier of a read, and a log that mismatches at a
 * load shows a fault of that member's disk.
 */
class VerifiedDatabase extends ZKDatabase {
  /** In a larger tree, the 50,000 to 100,000 writes between two snapshots grow with its size. */
  private static final int ZNODES_PER_SNAPSHOT_INTERVAL = 400_000;

  private final DurableZooKeeperFiles files;
  private final long clusterId;

  /** The writes that were replayed or committed since the last snapshot. */
  private final AtomicInteger appliedWriteCount = new AtomicInteger();

  /** {@code clusterId} is the id that the data must have, or 0 if it is unknown. */
  VerifiedDatabase(DurableZooKeeperFiles files, long clusterId) {
    super(files);
    this.files = files;
    this.clusterId = clusterId;
  }

  SnapshotAwareTree getTree() {
    return (SnapshotAwareTree) getDataTree();
  }

  @Override
  public DataTree createDataTree() {
    // The superclass's constructor calls this before files is assigned.
    return new SnapshotAwareTree(mismatch -> files.recordFailure(mismatch));
  }

  /** ZooKeeper skips unreadable snapshots and parts of logs, and accepts most of the gaps. */
  @Override
  public long loadDataBase() throws IOException {
    resetTxnCount();
    files.runUnlessFailed(
        () -> {
          long zxid = super.loadDataBase();
          if (zxid < files.getDurableZxid()) {
            throw new IncompleteLogException(zxid, files.getDurableZxid());
          }
          if (getTree().getLastAppliedZxid() < 0) {
            expectLoggedDigest(zxid);
          }
          getTree().finishReplay();
          long loadedId = EnsembleIdentities.getClusterId(getTree());
          if (EnsembleIdentities.areDifferentClusters(loadedId, clusterId)) {
            throw new IOException(
                "the data has clusterId=%x, expected %x".formatted(loadedId, clusterId));
          }
        });
    return getDataTreeLastProcessedZxid();
  }

  /** A snapshot at the end of the log has the digest of its own tree, and the log the leader's. */
  private void expectLoggedDigest(long zxid) throws IOException {
    try (TxnIterator records = files.readTxnLog(zxid)) {
      if (records.getHeader() != null
          && records.getHeader().getZxid() == zxid
          && records.getDigest() != null) {
        getTree().expectDigest(records.getDigest().getTreeDigest());
      }
    }
  }

  /**
   * Runs when the member leaves a quorum. At an exception ZooKeeper reloads the tree, which is
   * needed if that has commits which the member never logged.
   */
  @Override
  public long fastForwardDataBase() throws IOException {
    try {
      files.runUnlessFailed(super::fastForwardDataBase);
    } catch (RuntimeException exception) {
      // An unchecked exception would abort ZooKeeper's shutdown.
      throw new IOException(exception);
    }
    if (files.getDurableZxid() < getTree().getLastAppliedZxid()) {
      throw new IncompleteLogException(files.getDurableZxid(), getTree().getLastAppliedZxid());
    }
    return getDataTreeLastProcessedZxid();
  }

  /** Precedes the snapshot for a follower with its digest. ZooKeeper sends it unverified. */
  @Override
  public void serializeSnapshot(OutputArchive output) throws IOException, InterruptedException {
    output.writeLong(getTree().verifyDigest(), "digest");
    super.serializeSnapshot(output);
  }

  @Override
  public void deserializeSnapshot(InputArchive input) throws IOException {
    long digest = input.readLong("digest");
    if (getDataTreeLastProcessedZxid() > 0 && digest != getTree().getTreeDigest()) {
      checkTreeReplacement();
    }
    super.deserializeSnapshot(input);
    getTree().expectDigest(digest);
  }

  /** Runs before a snapshot with another digest replaces this member's data. Throws to keep it. */
  void checkTreeReplacement() throws IOException {}

  @Override
  public boolean append(Request request) throws IOException {
    if (request.getHdr() != null) {
      files.runUnlessFailed(
          () ->
              getTree().verifyProposal(request.getHdr(), request.getTxn(), request.getTxnDigest()));
    }
    return super.append(request);
  }

  /**
   * Decides when a snapshot is due. ZooKeeper counts only the appends of this process, so the log
   * of a member that restarts before each snapshot would grow without bound.
   */
  @Override
  public int getTxnCount() {
    return Math.max(super.getTxnCount(), appliedWriteCount.get())
        / Math.max(1, getNodeCount() / ZNODES_PER_SNAPSHOT_INTERVAL);
  }

  @Override
  public void resetTxnCount() {
    super.resetTxnCount();
    appliedWriteCount.set(0);
  }

  /**
   * A gap in the log is harmless to a tree if later transactions overwrite its effect. A follower
   * must not catch up across it, so the cache of proposals restarts after each mismatch of a
   * replay.
   */
  @Override
  public void addCommittedProposal(Request request) {
    appliedWriteCount.addAndGet(DurableZooKeeperFiles.countWrites(request));
    if (!getTree().hasMismatch()) {
      super.addCommittedProposal(request);
      return;
    }
    logLock.writeLock().lock();
    try {
      committedLog.clear();
    } finally {
      logLock.writeLock().unlock();
    }
  }
}
