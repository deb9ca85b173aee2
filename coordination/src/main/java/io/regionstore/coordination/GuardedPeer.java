package io.regionstore.coordination;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import java.io.IOException;
import java.util.Optional;
import java.util.function.IntPredicate;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.jspecify.annotations.Nullable;

/** ZooKeeper's member, which accepts only an approved leader, and whose epochs are durable. */
final class GuardedPeer extends QuorumPeer {
  private static final long REJECTION_PAUSE_MILLIS = 20;

  private final DurableZooKeeperFiles files;
  private final ZKDatabase database;
  private final IntPredicate isApprovedLeader;

  /** The member's own thread calls {@code isApprovedLeader} with a member index. */
  GuardedPeer(DurableZooKeeperFiles files, IntPredicate isApprovedLeader) throws SaslException {
    this.files = files;
    this.isApprovedLeader = isApprovedLeader;
    database =
        new ZKDatabase(files) {
          @Override
          public DataTree createDataTree() {
            return new SnapshotAwareTree();
          }
        };
    setTxnFactory(files);
    setZKDatabase(database);
  }

  int getZnodeCount() {
    return database.getNodeCount();
  }

  /** Returns the end of this member's log, or nothing while its data is being loaded. */
  Optional<LogPosition> findLogPosition() {
    long zxid = database.getDataTreeLastProcessedZxid();
    if (!database.isInitialized()) {
      return Optional.empty();
    }
    // A member in a quorum acknowledges a transaction before it applies it.
    long loggedZxid = getZabState() == ZabState.ELECTION ? zxid : files.getLastAppendedZxid();
    try {
      return Optional.of(
          LogPosition.newBuilder()
              .setEpoch(getCurrentEpoch())
              .setZxid(Math.max(zxid, loggedZxid))
              .build());
    } catch (IOException exception) {
      return Optional.empty();
    }
  }

  /** ZooKeeper renames its epoch files, and does not sync their directory. */
  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    super.setCurrentEpoch(epoch);
    files.syncDirectory();
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    super.setAcceptedEpoch(epoch);
    files.syncDirectory();
  }

  @Override
  protected Election makeLEStrategy() {
    Election election = super.makeLEStrategy();
    return new Election() {
      @Override
      public @Nullable Vote lookForLeader() throws InterruptedException {
        Vote vote = election.lookForLeader();
        if (vote != null && !isApprovedLeader.test((int) vote.getId() - 1)) {
          setPeerState(ServerState.LOOKING);
          Thread.sleep(REJECTION_PAUSE_MILLIS);
        }
        return vote;
      }

      @Override
      public void shutdown() {
        election.shutdown();
      }
    };
  }

  /**
   * Reloads after an interrupted log truncation, which leaves memory ahead of disk
   * (ZOOKEEPER-5094).
   */
  @Override
  protected synchronized void setFollower(@Nullable Follower newFollower) {
    if (newFollower == null && getSyncMode() == SyncMode.TRUNC) {
      database.clear();
    }
    super.setFollower(newFollower);
  }
}
