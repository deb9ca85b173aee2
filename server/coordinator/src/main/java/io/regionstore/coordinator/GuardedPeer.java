package io.regionstore.coordinator;

import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.DiskTasks.DiskTask;
import io.regionstore.coordination.StoreMessages.QuorumView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.Follower;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.Vote;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/** ZooKeeper's member, which accepts only an approved leader, and whose epochs are durable. */
final class GuardedPeer extends QuorumPeer {
  private static final long REJECTION_PAUSE_MILLIS = 20;

  /** How long a leader that has resigned leaves the election to the others. */
  private static final long ABSTENTION_MILLIS = 200;

  /** The leader's pings wait for no disk, so their timeout is this part of the failure timeout. */
  private static final int PING_TIMEOUT_DIVISOR = 5;

  private static final int MIN_PING_TIMEOUT_TICKS = 2;

  /** A quorum gets the whole failure timeout at first, so that overload causes no election loop. */
  private static final Duration MIN_STABLE_TIME = Duration.ofSeconds(3);

  /** A follower takes about 5 µs per znode to receive and store a snapshot. */
  private static final Duration JOIN_TIME_PER_ZNODE = Duration.ofNanos(20_000);

  private final DurableZooKeeperFiles files;
  private volatile int minJoinTicks;
  private final Ensemble ensemble;
  private final IncarnationFence fence;
  private final VerifiedDatabase database;
  private final IntPredicate isApprovedLeader;
  private final IntPredicate isExcluded;
  private final Supplier<DiskTask> snapshotCheckFactory;
  private volatile DiskTask snapshotCheck;
  private final Object shutdownLock = new Object();
  private final QuorumPortListener quorumPortListener = new QuorumPortListener();
  private boolean isShutDown;
  private volatile @Nullable InetSocketAddress quorumListenAddress;
  private volatile @Nullable InetSocketAddress electionListenAddress;

  /** True from the time in a quorum until the end of the first election after it. */
  private volatile boolean isFailover;

  /** The epoch of this member's quorum. It is -1 before the member accepts another epoch. */
  private volatile long servingEpoch = -1;

  /** The values that this object has stored, or -1. ZooKeeper caches those that it has read. */
  private volatile long storedCurrentEpoch = -1;

  private volatile long storedAcceptedEpoch = -1;
  private volatile long servingStartNanos;
  private volatile boolean hasResigned;
  private volatile Runnable servingListener = () -> {};
  private volatile @Nullable LeaderServer leaderServer;

  /**
   * ZooKeeper's threads call both predicates with a member index. This member neither leads nor
   * follows a member with {@code isExcluded}. {@code snapshotCheckFactory} supplies {@link
   * VerifiedDatabase#checkTreeReplacement} before each connection to a leader.
   */
  GuardedPeer(
      DurableZooKeeperFiles files,
      long clusterId,
      Ensemble ensemble,
      IncarnationFence fence,
      IntPredicate isApprovedLeader,
      IntPredicate isExcluded,
      Supplier<DiskTask> snapshotCheckFactory)
      throws SaslException {
    this.files = files;
    this.ensemble = ensemble;
    this.fence = fence;
    this.isApprovedLeader = isApprovedLeader.and(isExcluded.negate());
    this.isExcluded = isExcluded;
    this.snapshotCheckFactory = snapshotCheckFactory;
    this.snapshotCheck = snapshotCheckFactory.get();
    database =
        new VerifiedDatabase(files, clusterId) {
          @Override
          public long loadDataBase() throws IOException {
            long zxid = super.loadDataBase();
            completeSynchronization(ZxidUtils.getEpochFromZxid(zxid));
            return zxid;
          }

          @Override
          void checkTreeReplacement() throws IOException {
            snapshotCheck.run();
          }

          @Override
          public boolean truncateLog(long zxid) throws IOException {
            checkTruncation(getDataTreeLastProcessedZxid());
            return super.truncateLog(zxid);
          }
        };
    setTxnFactory(files);
    setZKDatabase(database);
    fence.installHeaderWriter(this);
  }

  /** Sets the addresses to bind. The quorum verifier has the advertised ones. */
  void setListenAddresses(InetSocketAddress quorumAddress, InetSocketAddress electionAddress) {
    quorumListenAddress = quorumAddress;
    electionListenAddress = electionAddress;
  }

  /** A leader binds the result, and sends it to no peer. */
  @Override
  public MultipleAddresses getQuorumAddress() {
    InetSocketAddress address = quorumListenAddress;
    return address == null ? super.getQuorumAddress() : new MultipleAddresses(address);
  }

  /** Makes a follower listen on its quorum port until the result runs. */
  Runnable openQuorumPort() {
    quorumPortListener.acquirePort(getQuorumAddress().getOne());
    return quorumPortListener::releasePort;
  }

  /** The listener binds the result. Other threads send it to peers, which connect back to it. */
  @Override
  public MultipleAddresses getElectionAddress() {
    InetSocketAddress address = electionListenAddress;
    return address != null && Thread.currentThread() instanceof QuorumCnxManager.Listener
        ? new MultipleAddresses(address)
        : super.getElectionAddress();
  }

  /** Sets the time that a follower has to join, to which a leader adds for its snapshot. */
  void setMinJoinTicks(int tickCount) {
    minJoinTicks = tickCount;
    setInitLimit(tickCount);
  }

  /** Gives the followers of a leader the time to copy its present tree. */
  void applyJoinTimeout(boolean isLeader) {
    long copyMillis = isLeader ? JOIN_TIME_PER_ZNODE.multipliedBy(getZnodeCount()).toMillis() : 0;
    // The setter logs each call.
    initLimit =
        Math.clamp(minJoinTicks + copyMillis / getTickTime(), 0, Integer.MAX_VALUE / getTickTime());
  }

  int getZnodeCount() {
    return database.getNodeCount();
  }

  DurableZooKeeperFiles getFiles() {
    return files;
  }

  SnapshotAwareTree getTree() {
    return database.getTree();
  }

  /** Returns the index of the member that this one votes for, or -1. */
  int getLeaderIndex() {
    Vote vote = getCurrentVote();
    return vote == null ? -1 : ensemble.findMemberIndex(vote.getId());
  }

  /** ZooKeeper's thread runs {@code listener} whenever this member has entered a quorum. */
  void setServingListener(Runnable listener) {
    servingListener = listener;
  }

  /** Returns nothing unless this member leads. */
  Optional<LeaderServer> findLeaderServer() {
    return Optional.ofNullable(leaderServer).filter(LeaderServer::isRunning);
  }

  /** Returns nothing unless this member is in a quorum. */
  Optional<QuorumView> findQuorumView() {
    long epoch = servingEpoch;
    Vote vote = getCurrentVote();
    return epoch < 0 || vote == null
        ? Optional.empty()
        : Optional.of(
            QuorumView.newBuilder()
                .setEpoch(epoch)
                .setLeaderServerId(vote.getId())
                .setTreeDigest(getTree().getTreeDigest())
                .build());
  }

  /** Returns the members that receive this member's proposals. */
  List<Integer> listFollowerIndexes() {
    return Stream.ofNullable(leader)
        .flatMap(currentLeader -> currentLeader.getForwardingFollowers().stream())
        .map(handler -> ensemble.findMemberIndex(getServerId(handler)))
        .distinct()
        .toList();
  }

  /** Ends the epoch of {@code server}, unless it has ended. Does not block. */
  void resignLeadership(LeaderServer server) {
    Leader currentLeader = leader;
    if (currentLeader != null && server.isRunning()) {
      hasResigned = true;
      // A follower would rejoin a member that still reports itself as the leader.
      setPeerState(ServerState.LOOKING);
      server.closeEpoch();
      currentLeader.getLearners().forEach(LearnerHandler::shutdown);
    }
  }

  /** Makes a follower in a stable quorum leave a silent leader before the failure timeout. */
  void applyPingTimeout() {
    Socket socket = Optional.ofNullable(follower).map(Follower::getSocket).orElse(null);
    if (socket == null
        || servingEpoch < 0
        || System.nanoTime() - servingStartNanos < MIN_STABLE_TIME.toNanos()) {
      return;
    }
    try {
      socket.setSoTimeout(
          getTickTime() * Math.max(MIN_PING_TIMEOUT_TICKS, getSyncLimit() / PING_TIMEOUT_DIVISOR));
    } catch (SocketException _) {
      // The connection to the leader has ended.
    }
  }

  private static long getServerId(LearnerHandler handler) {
    return (Long) requireNonNull(handler.getLearnerHandlerInfo().get("sid"));
  }

  /** Returns the highest epoch that this member has accepted, or -1. */
  long findAcceptedEpoch() {
    try {
      // ZooKeeper would read the epoch of a member without data from the disk, at every call.
      return database.getDataTreeLastProcessedZxid() < 0 ? -1 : getAcceptedEpoch();
    } catch (IOException exception) {
      return -1;
    }
  }

  /**
   * A follower stores its leader's transactions before that leader's epoch. After a crash between
   * the two, ZooKeeper would reject the data, although it has all that preceded {@code
   * loggedEpoch}.
   */
  private void completeSynchronization(long loggedEpoch) throws IOException {
    if (loggedEpoch > 0 && getCurrentEpoch() < loggedEpoch && loggedEpoch <= getAcceptedEpoch()) {
      setCurrentEpoch(loggedEpoch);
    }
  }

  /**
   * A leader truncates a follower that reconnects to its last commit, but still counts the
   * follower's acknowledgements of later proposals. The follower joins once those are committed.
   */
  private void checkTruncation(long lastZxid) throws IOException {
    if (ZxidUtils.getEpochFromZxid(lastZxid) == getAcceptedEpoch()) {
      throw new IOException("the leader may still commit zxid=0x%x".formatted(lastZxid));
    }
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
                .anyMatch(handler -> isExcludedServer(getServerId(handler))));
  }

  private boolean isExcludedServer(long serverId) {
    return isExcluded.test(ensemble.findMemberIndex(serverId));
  }

  /** The zxid with which an epoch begins is in no log, so the epoch alone represents it. */
  private static LogPosition extendPosition(LogPosition position, long proposedZxid) {
    long zxid = Math.max(position.getZxid(), proposedZxid);
    return position.toBuilder().setZxid(ZxidUtils.getCounterFromZxid(zxid) == 0 ? 0 : zxid).build();
  }

  /** A leader calls {@code getEpochToPropose} for each follower, before it sends it anything. */
  @Override
  protected Leader makeLeader(FileTxnSnapLog log) throws IOException, X509Exception {
    var server = new LeaderServer(this, database);
    leaderServer = server;
    return new Leader(this, server) {
      // The handler's thread calls this before its first read, and ends at an exception.
      @Override
      public void addLearnerHandler(LearnerHandler handler) {
        super.addLearnerHandler(handler);
        try {
          fence.admitFollower(
              handler,
              handler.getSocket(),
              () -> !handler.synced() || !getLearners().contains(handler));
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }

      // The digest of a corrupt tree's proposal would make the followers count as diverged.
      @Override
      public Proposal propose(Request request) throws XidRolloverException {
        getTree().verifyDigest();
        return super.propose(request);
      }

      @Override
      public long getEpochToPropose(long serverId, long lastAcceptedEpoch)
          throws InterruptedException, IOException {
        int index = ensemble.findMemberIndex(serverId);
        if (index < 0) {
          // ZooKeeper would let it follow without a vote, and serve clients.
          throw new IOException(
              "serverId=%d is of no address in coordinators=%s"
                  .formatted(serverId, ensemble.formatMembers()));
        }
        if (isExcludedServer(serverId)) {
          throw new IOException("coordinator " + (index + 1) + " is excluded from the quorum");
        }
        return super.getEpochToPropose(serverId, lastAcceptedEpoch);
      }
    };
  }

  /**
   * Ends the election first, because the rest can block on the disk, and followers keep joining a
   * member that reports itself as leader. A second caller waits for the first.
   */
  @Override
  public void shutdown() {
    synchronized (shutdownLock) {
      if (!isShutDown) {
        quorumPortListener.setFollowing(false);
        Optional.ofNullable(getElectionAlg()).ifPresent(Election::shutdown);
        super.shutdown();
        isShutDown = true;
      }
    }
  }

  /** Every leader and follower calls this before it serves, so none does after a failure. */
  @Override
  public void setCurrentEpoch(long epoch) throws IOException {
    files.writeEpochFile(CurrentEpochBound.FILE_NAME, epoch);
    files.writeEpochFile(CURRENT_EPOCH_FILENAME, epoch);
    storedCurrentEpoch = epoch;
  }

  @Override
  public long getCurrentEpoch() throws IOException {
    return storedCurrentEpoch < 0 ? super.getCurrentEpoch() : storedCurrentEpoch;
  }

  @Override
  public void setAcceptedEpoch(long epoch) throws IOException {
    files.writeEpochFile(ACCEPTED_EPOCH_FILENAME, epoch);
    storedAcceptedEpoch = epoch;
  }

  @Override
  public long getAcceptedEpoch() throws IOException {
    return storedAcceptedEpoch < 0 ? super.getAcceptedEpoch() : storedAcceptedEpoch;
  }

  @Override
  public void setZabState(ZabState state) {
    if (state != ZabState.BROADCAST) {
      servingEpoch = -1;
      super.setZabState(state);
      return;
    }
    isFailover = true;
    servingStartNanos = System.nanoTime();
    servingEpoch = findAcceptedEpoch();
    super.setZabState(state);
    servingListener.run();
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
        if (hasResigned) {
          hasResigned = false;
          Thread.sleep(ABSTENTION_MILLIS);
        }
        Vote vote = election.lookForLeader();
        isFailover = false;
        if (vote != null && !isApprovedLeader.test(ensemble.findMemberIndex(vote.getId()))) {
          setPeerState(ServerState.LOOKING);
          Thread.sleep(REJECTION_PAUSE_MILLIS);
        }
        applyJoinTimeout(vote != null && vote.getId() == getMyId());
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
    quorumPortListener.setFollowing(newFollower != null);
    fence.removeConnection(this);
    snapshotCheck = snapshotCheckFactory.get();
    if (newFollower == null && getSyncMode() == SyncMode.TRUNC) {
      database.clear();
    }
    super.setFollower(newFollower);
  }
}
