package io.regionstore.coordination;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import java.io.IOException;
import java.util.Optional;
import java.util.function.IntPredicate;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/** ZooKeeper's member, which accepts only an approved leader, and whose epochs are durable. */
final class GuardedPeer extends QuorumPeer {
  private static final long REJECTION_PAUSE_MILLIS = 20;

  private final DurableZooKeeperFiles files;
  private final ZKDatabase database;
  private final IntPredicate isApprovedLeader;
  private final IntPredicate isExcluded;

  /** True from the time in a quorum until the end of the first election after it. */
  private volatile boolean isFailover;

  /**
   * ZooKeeper's threads call both predicates with a member index. This member neither leads nor
   * follows a member with {@code isExcluded}.
   */
  GuardedPeer(DurableZooKeeperFiles files, IntPredicate isApprovedLeader, IntPredicate isExcluded)
      throws SaslException {
    this.files = files;
    this.isApprovedLeader = isApprovedLeader.and(isExcluded.negate());
    this.isExcluded = isExcluded;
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

  /**
   * Returns the last transaction that this member has logged or proposed, or nothing unless it is
   * in a quorum in which it neither leads nor follows an excluded member.
   */
  Optional<LogPosition> findProposedPosition() {
    if (getZabState() != ZabState.BROADCAST || isConnectedToExcludedMember()) {
      return Optional.empty();
    }
    return Optional.ofNullable(getActiveServer())
        .flatMap(server -> findLogPosition().map(end -> extendPosition(end, server.getZxid())));
  }

  private boolean isConnectedToExcludedMember() {
    Leader currentLeader = leader;
    return isExcludedServer(getCurrentVote().getId())
        || (currentLeader != null
            && currentLeader.getLearners().stream()
                .map(learner -> learner.getLearnerHandlerInfo().get("sid"))
                .anyMatch(value -> value instanceof Long serverId && isExcludedServer(serverId)));
  }

  private boolean isExcludedServer(long serverId) {
    return isExcluded.test((int) serverId - 1);
  }

  /** The zxid with which an epoch begins is in no log, so the epoch alone represents it. */
  private static LogPosition extendPosition(LogPosition position, long proposedZxid) {
    long zxid = Math.max(position.getZxid(), proposedZxid);
    return position.toBuilder().setZxid(ZxidUtils.getCounterFromZxid(zxid) == 0 ? 0 : zxid).build();
  }

  /** A leader calls {@code getEpochToPropose} for each follower, before it sends it anything. */
  @Override
  protected Leader makeLeader(FileTxnSnapLog log) throws IOException, X509Exception {
    return new Leader(this, new LeaderZooKeeperServer(log, this, database)) {
      @Override
      public long getEpochToPropose(long serverId, long lastAcceptedEpoch)
          throws InterruptedException, IOException {
        if (isExcludedServer(serverId)) {
          throw new IOException("coordinator " + serverId + " is excluded from the quorum");
        }
        return super.getEpochToPropose(serverId, lastAcceptedEpoch);
      }
    };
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
  public void setZabState(ZabState state) {
    if (state == ZabState.BROADCAST) {
      isFailover = true;
    }
    super.setZabState(state);
  }

  @Override
  protected Election createElectionAlgorithm(int electionType) {
    Election election = super.createElectionAlgorithm(electionType);
    VoteQueue.installQueue(election, () -> isFailover);
    return election;
  }

  @Override
  protected Election makeLEStrategy() {
    Election election = super.makeLEStrategy();
    return new Election() {
      @Override
      public @Nullable Vote lookForLeader() throws InterruptedException {
        Vote vote = election.lookForLeader();
        isFailover = false;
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
