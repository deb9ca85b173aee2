package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorMessages.TreeState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.jute.OutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * A data tree that fails when it has diverged from the leader's. ZooKeeper only logs that.
 *
 * <p>Each transaction carries the digest of the leader's tree after it. A snapshot is written while
 * transactions are applied, so a tree that replays them over it is ahead of their digests until the
 * last one. Only that one must match, at {@link #finishReplay}. Every later transaction must.
 */
final class SnapshotAwareTree extends DataTree {
  private final DigestPredictor predictor = new DigestPredictor(this);
  private final Consumer<IOException> mismatchListener;
  private boolean isReplaying = true;
  private boolean hasComparedDigest;
  private boolean hasMismatch;
  private long lastAppliedZxid = -1;

  /** The digest after the last transaction or the replay. Nothing else may change the tree. */
  private long expectedDigest;

  private volatile long lastVerifiedZxid;
  private volatile long lastCommittedZxid;
  private volatile boolean hasVerifiedCommit;
  private volatile boolean isDiscarded;

  /** {@code mismatchListener} runs before each unchecked exception for a mismatch. */
  SnapshotAwareTree(Consumer<IOException> mismatchListener) {
    this.mismatchListener = mismatchListener;
  }

  /** Returns -1 before the first transaction. Unlike {@code lastProcessedZxid}, it is never set. */
  synchronized long getLastAppliedZxid() {
    return lastAppliedZxid;
  }

  /** Returns the last transaction that was applied at a leader's commit, or 0. */
  long getLastCommittedZxid() {
    return lastCommittedZxid;
  }

  /** Returns whether this tree has matched the digest of a leader's commit. */
  boolean hasVerifiedCommit() {
    return hasVerifiedCommit;
  }

  /** Takes no lock, because a thread that holds it may be blocked on the disk. */
  TreeState describeState() {
    return TreeState.newBuilder()
        .setDigest(getTreeDigest())
        .setVerifiedZxid(lastVerifiedZxid)
        .build();
  }

  /** Returns whether the last digest that was compared differs. */
  synchronized boolean hasMismatch() {
    return hasMismatch;
  }

  /** Returns whether the database has replaced this tree. */
  boolean isDiscarded() {
    return isDiscarded;
  }

  /** Verifies the result of a replay over a loaded or received snapshot. Idempotent. */
  synchronized void finishReplay() throws DigestMismatchException {
    // ZooKeeper clears a snapshot's digest when the replay reaches the snapshot's last transaction.
    if (hasMismatch || (!hasComparedDigest && getDigestFromLoadedSnapshot() != null)) {
      throw new DigestMismatchException(lastProcessedZxid);
    }
    if (isReplaying) {
      expectedDigest = getTreeDigest();
      isReplaying = false;
    }
    verifyDigest();
  }

  /** Returns the digest of the last transaction. Reports a mismatch and throws at another one. */
  synchronized long verifyDigest() {
    if (hasMismatch || (!isReplaying && getTreeDigest() != expectedDigest)) {
      throw reportMismatch(new DigestMismatchException(lastProcessedZxid));
    }
    return getTreeDigest();
  }

  /** Makes {@link #finishReplay} require {@code digest}, unless a transaction follows. */
  synchronized void expectDigest(long digest) {
    hasMismatch = digest != getTreeDigest();
  }

  /** Verifies a proposal before it is logged. Takes every proposal, in order. */
  synchronized void verifyProposal(
      TxnHeader header, @Nullable Record proposal, @Nullable TxnDigest digest)
      throws DivergenceException {
    verifyDigest();
    // A member applies a commit without waiting for its own log.
    if (header.getZxid() > lastAppliedZxid) {
      OptionalLong predicted = predictor.predictDigest(header, proposal, lastAppliedZxid);
      if (digest != null
          && predicted.isPresent()
          && predicted.getAsLong() != digest.getTreeDigest()) {
        throw new DivergenceException(header.getZxid());
      }
    }
  }

  @Override
  public synchronized ProcessTxnResult processTxn(
      TxnHeader header, Record transaction, @Nullable TxnDigest digest) {
    if (!isReplaying) {
      verifyDigest();
    }
    ProcessTxnResult result = super.processTxn(header, transaction, digest);
    lastCommittedZxid = header.getZxid();
    if (lastVerifiedZxid == lastCommittedZxid) {
      hasVerifiedCommit = true;
    }
    return result;
  }

  /** The exception prevents the response. The transaction of a failed request has no digest. */
  @Override
  public synchronized boolean compareDigest(
      TxnHeader header, Record transaction, @Nullable TxnDigest digest) {
    lastAppliedZxid = header.getZxid();
    if (digest != null) {
      hasComparedDigest = true;
      hasMismatch = digest.getTreeDigest() != getTreeDigest();
      if (!hasMismatch) {
        lastVerifiedZxid = header.getZxid();
      }
    }
    if (hasMismatch && !isReplaying) {
      throw reportMismatch(new DigestMismatchException(header.getZxid()));
    }
    expectedDigest = getTreeDigest();
    return true;
  }

  /**
   * The tree's digest is updated incrementally, so it misses a znode that faulty memory has
   * changed. Every reader would reject the snapshot, and this member would keep sending it.
   */
  @Override
  public void serializeNodeData(OutputArchive output, String path, DataNode copy)
      throws IOException {
    DataNode node = getNode(path);
    if (node != null && !matchesCachedDigest(path, node)) {
      throw reportMismatch(new DigestMismatchException(lastProcessedZxid));
    }
    super.serializeNodeData(output, path, copy);
  }

  /** ZooKeeper changes a znode and its cached digest under the znode's lock. */
  private static boolean matchesCachedDigest(String path, DataNode node) {
    synchronized (node) {
      return !node.isDigestCached()
          || node.getDigest()
              == DigestPredictor.computeDigest(path, new DataNode(node.getData(), 0L, node.stat));
    }
  }

  private UncheckedIOException reportMismatch(IOException mismatch) {
    mismatchListener.accept(mismatch);
    return new UncheckedIOException(mismatch);
  }

  /** ZooKeeper calls this if the digest at the end of a snapshot file differs. */
  @Override
  public synchronized void reportDigestMismatch(long zxid) {
    hasMismatch = true;
  }

  @Override
  public void shutdownWatcher() {
    isDiscarded = true;
    super.shutdownWatcher();
  }
}
