package io.regionstore.coordination;

import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data tree that reports a digest mismatch only if it has diverged from the leader's.
 *
 * <p>A leader keeps applying transactions while it sends a snapshot, and the follower then replays
 * them. Until the last of them, the follower's tree is ahead of each transaction's digest. A
 * snapshot file says where that ends, but one that is sent does not, so ZooKeeper reports a
 * mismatch. Here the comparison starts at the first match. One thread at a time applies
 * transactions.
 */
final class SnapshotAwareTree extends DataTree {
  /** More than a leader commits during {@link CoordinatorSettings#JOIN_TIMEOUT}. */
  static final int MAX_REPLAYED_COUNT = 100_000;

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotAwareTree.class);

  private int replayedCount;
  private boolean hasMatched;

  @Override
  public boolean compareDigest(TxnHeader header, Record transaction, TxnDigest digest) {
    if (!hasMatched && digest != null) {
      hasMatched = digest.getTreeDigest() == getTreeDigest();
      if (!hasMatched && replayedCount++ < MAX_REPLAYED_COUNT) {
        return true;
      }
      if (hasMatched && replayedCount > 0) {
        LOGGER.info(
            "The digest matches after {} transactions that the snapshot already had",
            replayedCount);
      }
    }
    return super.compareDigest(header, transaction, digest);
  }
}
