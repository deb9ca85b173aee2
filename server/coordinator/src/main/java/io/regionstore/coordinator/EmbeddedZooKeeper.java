package io.regionstore.coordinator;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.CoordinatorMessages.TreeState;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.DiskTasks.DiskTask;
import io.regionstore.coordination.ReleaseAuthentication;
import io.regionstore.coordination.ZooKeeperLogging;
import io.regionstore.coordination.ZooKeeperTls;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One ZooKeeper member in this process, and its data in the directory {@code zookeeper}.
 *
 * <p>Without a snapshot, the member starts at zxid -1: it takes no part in an election, and joins a
 * leader that the others have elected. The synchronized methods and {@link #checkPorts} block.
 */
final class EmbeddedZooKeeper {
  /** ZooKeeper reads these options only from system properties. */
  private static final Map<String, String> SYSTEM_PROPERTIES =
      Map.ofEntries(
          entry("zookeeper.db.autocreate", "false"),
          entry("zookeeper.forceSync", "yes"),
          // A leader's log files can have gaps, so no follower catches up from them
          // (ZOOKEEPER-2846).
          entry("zookeeper.snapshotSizeFactor", "-1"),
          entry("zookeeper.admin.enableServer", "false"),
          entry("zookeeper.preAllocSize", "1024"), // KiB
          entry("zookeeper.cnxTimeout", "1000"),
          // A member discards the votes that arrive before it has noticed the loss of the leader.
          entry("zookeeper.fastleader.minNotificationInterval", "20"),
          // Each vote restarts the receiver's final wait of 200 ms, so this must exceed that.
          entry("zookeeper.fastleader.maxNotificationInterval", "400"),
          entry("zookeeper.leader.maxTimeToWaitForEpoch", "200"),
          // A follower makes five attempts, of which the first can precede the leader's bind.
          entry("zookeeper.leaderConnectDelayDuringRetryMs", "25"),
          // Closing a TLS socket to an unresponsive peer blocks for the read timeout, before any
          // election.
          entry("zookeeper.learner.closeSocketAsync", "true"),
          entry("zookeeper.leader.closeSocketAsync", "true"),
          entry("zookeeper.nio.numSelectorThreads", "1"),
          entry("zookeeper.nio.numWorkerThreads", "2"),
          entry("zookeeper.commitProcessor.numWorkerThreads", "2"));

  private static final Logger LOGGER = LoggerFactory.getLogger(EmbeddedZooKeeper.class);
  private static final String VERSION_DIRECTORY_NAME =
      FileTxnSnapLog.version + FileTxnSnapLog.VERSION;
  private static final int TICK_MILLIS = 100;
  private static final int FAST_LEADER_ELECTION = 3;
  private static final int MAX_SESSION_TIMEOUT_MILLIS = 60_000;
  private static final int UNLIMITED_CONNECTIONS = 0;
  private static final int LISTEN_BACKLOG = 1024;
  private static final int RETAINED_SNAPSHOT_COUNT = 5;

  /** ZooKeeper's purge accepts no lower value. */
  private static final int MIN_RETAINED_SNAPSHOT_COUNT = 3;

  private final Ensemble ensemble;
  private final Ensemble listenEnsemble;
  private final Path directory;
  private final int failureTicks;
  private final int joinTicks;
  private final DiskMonitor monitor;
  private volatile @Nullable GuardedPeer peer;
  private volatile Runnable servingListener = () -> {};

  /**
   * What was durable at the last stop. A restart in this process that reaches it has lost nothing.
   */
  private volatile long durableZxid = -1;

  EmbeddedZooKeeper(Settings settings, Ensemble ensemble, Path dataDirectory, DiskMonitor monitor) {
    this.monitor = monitor;
    this.ensemble = ensemble;
    this.listenEnsemble = ensemble.withOwnListenAddress(settings);
    this.directory = dataDirectory.resolve("zookeeper");
    this.failureTicks = convertToTicks(settings.get(CoordinatorSettings.FAILURE_TIMEOUT));
    this.joinTicks = convertToTicks(settings.get(CoordinatorSettings.JOIN_TIMEOUT));
    SYSTEM_PROPERTIES.forEach(System::setProperty);
    ZooKeeperLogging.applyDefaultLevel();
    ReleaseAuthentication.requireAnnouncement();
    // ZooKeeper exits after a protocol error, from a thread that a shutdown hook would wait for.
    ServiceUtils.setSystemExitProcedure(Runtime.getRuntime()::halt);
  }

  Ensemble getEnsemble() {
    return ensemble;
  }

  /** Precedes the start. See {@link GuardedPeer#setServingListener}. */
  void setServingListener(Runnable listener) {
    servingListener = listener;
  }

  /** Returns whether this member leads or follows in an established quorum. */
  boolean isServing() {
    return findServingPeer().isPresent();
  }

  /** Returns whether the member has failed, or its main thread has ended without a stop. */
  boolean hasCrashed() {
    QuorumPeer currentPeer = peer;
    return currentPeer != null && (!currentPeer.isAlive() || findFailure().isPresent());
  }

  /** Returns whether the running or last stopped member has stored no snapshot or transaction. */
  boolean lacksDurableData() {
    GuardedPeer currentPeer = peer;
    return (currentPeer == null ? durableZxid : currentPeer.getFiles().getDurableZxid()) < 0;
  }

  /** Returns false if the member is stopped. See {@link SnapshotAwareTree#hasVerifiedCommit}. */
  boolean hasVerifiedCommit() {
    GuardedPeer currentPeer = peer;
    return currentPeer != null && currentPeer.getTree().hasVerifiedCommit();
  }

  Optional<Exception> findFailure() {
    return Optional.ofNullable(peer).flatMap(member -> member.getFiles().findFailure());
  }

  /** Makes a running member leave its quorum, without waiting for its disk. */
  void abortMember(String reason) {
    findWorkingPeer().ifPresent(member -> member.getFiles().recordFailure(new IOException(reason)));
  }

  DivergenceMarker getDivergenceMarker() {
    return new DivergenceMarker(directory.resolve("diverged"), monitor);
  }

  UnconfirmedDataCopy getUnconfirmedDataCopy() {
    return new UnconfirmedDataCopy(directory, monitor);
  }

  /** Returns -1 if the member is stopped. */
  long getAcceptedEpoch() {
    return findWorkingPeer().map(GuardedPeer::findAcceptedEpoch).orElse(-1L);
  }

  /** Sets the fields of {@code record} that describe the data. Most need a quorum. */
  void describeData(DiskEpochRecord.Builder record) {
    record.setHasVerifiedCommit(record.getHasVerifiedCommit() || hasVerifiedCommit());
    GuardedPeer member = findServingPeer().orElse(null);
    if (member == null) {
      return;
    }
    SnapshotAwareTree tree = member.getTree();
    long syncedZxid = Math.min(tree.getLastCommittedZxid(), member.getFiles().getDurableZxid());
    if (syncedZxid > 0) {
      record.setSyncedZxid(syncedZxid);
    }
    long clusterId = EnsembleIdentities.getClusterId(tree);
    if (clusterId != 0) {
      record.getIdentityBuilder().setClusterId(clusterId);
    }
  }

  /** See {@link EnsembleIdentities#readClusterId}. */
  synchronized long readClusterId() throws IOException {
    return EnsembleIdentities.readClusterId(directory);
  }

  Optional<LogPosition> findLogPosition() {
    return findWorkingPeer().flatMap(GuardedPeer::findLogPosition);
  }

  /** See {@link Coordinator#findLocalValue}. */
  Optional<byte[]> findLocalValue(String path) {
    return findServingPeer().map(member -> member.getTree().getNode(path)).map(DataNode::getData);
  }

  /** Returns nothing unless this member serves. */
  Optional<TreeState> findTreeState() {
    return findServingPeer().map(member -> member.getTree().describeState());
  }

  /** Returns nothing unless this member serves. */
  Optional<Integer> findLeaderIndex() {
    return findServingPeer().map(GuardedPeer::getLeaderIndex).filter(index -> index >= 0);
  }

  /** See {@link GuardedPeer#findProposedPosition}. */
  Optional<LogPosition> findProposedPosition() {
    return findWorkingPeer().flatMap(GuardedPeer::findProposedPosition);
  }

  /** Returns the number of znodes in this member's memory, or 0 if it is stopped. */
  int getZnodeCount() {
    GuardedPeer currentPeer = peer;
    return currentPeer == null ? 0 : currentPeer.getZnodeCount();
  }

  /** Fails now for a port that ZooKeeper would bind only later, such as when it first leads. */
  void checkPorts() {
    int index = ensemble.ownIndex();
    for (Address address :
        List.of(
            listenEnsemble.members().get(index),
            listenEnsemble.getQuorumAddress(index),
            listenEnsemble.getElectionAddress(index))) {
      try (var socket = new ServerSocket()) {
        socket.setReuseAddress(true);
        socket.bind(resolveAddress(address));
      } catch (IOException exception) {
        throw new StoreException(
            ErrorCode.UNAVAILABLE, "cannot listen on " + address + ": " + exception.getMessage());
      }
    }
  }

  /**
   * Lets a new member vote, by writing an empty snapshot unless it has one. ZooKeeper's own {@code
   * initialize} file is deleted before that snapshot is durable, so a crash could undo it.
   */
  synchronized void initializeData() throws IOException {
    DurableZooKeeperFiles files = openFiles();
    try {
      if (files.findNValidSnapshots(1).isEmpty()) {
        files.save(
            new SnapshotAwareTree(files::recordFailure),
            new ConcurrentHashMap<>(),
            /* syncSnap= */ true);
      }
      DurableFiles.syncDirectory(directory);
    } finally {
      files.close();
    }
  }

  /**
   * Renames the data to {@code zookeeper.old}, so that the member cannot vote until it has joined.
   * Throws if it is of another cluster than {@code expectedClusterId}, which may have no other
   * copy.
   */
  synchronized void retireData(long expectedClusterId) throws IOException {
    monitor.checkDirectory();
    long dataClusterId = readClusterId();
    if (EnsembleIdentities.areDifferentClusters(dataClusterId, expectedClusterId)) {
      throw new IOException(
          ("%s has clusterId=%x, but the file %s beside it has clusterId=%x. Stop this coordinator,"
                  + " and move whichever of the two is of the wrong cluster out of its directory")
              .formatted(directory, dataClusterId, DiskEpochFile.FILE_NAME, expectedClusterId));
    }
    // The read of the data may have been slow.
    monitor.checkDirectory();
    Path oldDirectory = directory.resolveSibling("zookeeper.old");
    if (new ZooKeeperDirectory(directory.resolve(VERSION_DIRECTORY_NAME)).lacksDataFiles()) {
      // The remains of an interrupted copy must not replace the data that was retired before it.
      PathUtils.deleteDirectory(directory);
    } else if (Files.exists(directory)) {
      if (Files.exists(oldDirectory)) {
        PathUtils.deleteDirectory(oldDirectory);
      }
      Files.move(directory, oldDirectory);
    }
    durableZxid = -1;
    DurableFiles.syncDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
  }

  /**
   * Starts the member. Returns false if its data cannot be loaded, or contradicts {@code record}.
   */
  synchronized boolean start(
      DiskEpochRecord record,
      IncarnationFence fence,
      IntPredicate isApprovedLeader,
      IntPredicate isExcluded,
      Supplier<DiskTask> snapshotCheckFactory)
      throws IOException {
    DurableZooKeeperFiles files = openFiles();
    try {
      files.recoverLog(Math.max(record.getSyncedZxid(), durableZxid));
    } catch (IncompleteLogException exception) {
      LOGGER.error("The ZooKeeper log in {} is corrupt: {}", directory, exception.getMessage());
      return false;
    }
    files.raiseDurableZxid(durableZxid);
    var newPeer =
        new GuardedPeer(
            files,
            record.getIdentity().getClusterId(),
            ensemble,
            fence,
            isApprovedLeader,
            isExcluded,
            snapshotCheckFactory);
    configurePeer(newPeer);
    try {
      newPeer.start();
      files.addFailureListener(failure -> handleFailure(newPeer, failure));
      peer = newPeer;
      return true;
    } catch (RuntimeException exception) {
      LOGGER.error("Cannot load the ZooKeeper data in {}", directory, exception);
      newPeer.shutdown();
      return false;
    }
  }

  synchronized void stop() {
    GuardedPeer currentPeer = peer;
    peer = null;
    if (currentPeer != null) {
      currentPeer.shutdown();
      durableZxid = currentPeer.getFiles().getDurableZxid();
    }
  }

  /** Deletes old snapshots, and the transaction logs that only they need. */
  void purgeSnapshots() throws IOException {
    retainSnapshots(RETAINED_SNAPSHOT_COUNT);
  }

  /** As {@link #purgeSnapshots}, for a disk that may be full. */
  void purgeSnapshotsAfterFailure() throws IOException {
    retainSnapshots(MIN_RETAINED_SNAPSHOT_COUNT);
  }

  private synchronized void retainSnapshots(int snapshotCount) throws IOException {
    monitor.checkDirectory();
    // A purge would create the directory, which retireData would then move over the retired data.
    if (Files.exists(directory)) {
      PurgeTxnLog.purge(directory.toFile(), directory.toFile(), snapshotCount);
    }
  }

  private Optional<GuardedPeer> findWorkingPeer() {
    return Optional.ofNullable(peer).filter(member -> member.getFiles().findFailure().isEmpty());
  }

  Optional<GuardedPeer> findServingPeer() {
    return findWorkingPeer()
        .filter(member -> member.getZabState() == QuorumPeer.ZabState.BROADCAST);
  }

  private void handleFailure(GuardedPeer member, Exception failure) {
    LOGGER.error("This coordinator leaves its quorum, and closes {}", directory, failure);
    // The shutdown joins the thread that has failed, and blocks for as long as the disk does.
    Thread.ofPlatform().daemon().name("zookeeper-shutdown").start(member::shutdown);
  }

  private void configurePeer(GuardedPeer newPeer) throws IOException {
    var serversById = new HashMap<Long, QuorumServer>();
    for (int index = 0; index < ensemble.getMemberCount(); index++) {
      long serverId = ensemble.getServerId(index);
      serversById.put(
          serverId,
          new QuorumServer(
              serverId,
              resolveAddress(ensemble.getQuorumAddress(index)),
              resolveAddress(ensemble.getElectionAddress(index))));
    }
    newPeer.setListenAddresses(
        resolveAddress(listenEnsemble.getQuorumAddress(ensemble.ownIndex())),
        resolveAddress(listenEnsemble.getElectionAddress(ensemble.ownIndex())));
    newPeer.setServingListener(servingListener);
    newPeer.setMyid(ensemble.getServerId(ensemble.ownIndex()));
    newPeer.setQuorumVerifier(new QuorumMaj(serversById), /* writeToDisk= */ false);
    newPeer.initConfigInZKDatabase();
    newPeer.setElectionType(FAST_LEADER_ELECTION);
    newPeer.setTickTime(TICK_MILLIS);
    newPeer.setSyncLimit(failureTicks);
    newPeer.setMinJoinTicks(joinTicks);
    newPeer.setConnectToLearnerMasterLimit(failureTicks);
    newPeer.setMaxSessionTimeout(MAX_SESSION_TIMEOUT_MILLIS);
    newPeer.setSslQuorum(ZooKeeperTls.isEnabled());
    // QuorumPeer enables this by default, unlike a standalone server. Its reachability check races
    // with a closing connection, and the exception ends the thread that sends election votes.
    newPeer.setMultiAddressEnabled(false);
    ServerCnxnFactory clientPort = ServerCnxnFactory.createFactory();
    clientPort.configure(
        resolveAddress(listenEnsemble.members().get(ensemble.ownIndex())),
        UNLIMITED_CONNECTIONS,
        LISTEN_BACKLOG,
        ZooKeeperTls.isEnabled());
    newPeer.setCnxnFactory(clientPort);
  }

  private DurableZooKeeperFiles openFiles() throws IOException {
    monitor.checkDirectory();
    return new DurableZooKeeperFiles(directory.toFile(), monitor);
  }

  private static InetSocketAddress resolveAddress(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  private static int convertToTicks(Duration duration) {
    return Math.clamp(duration.toMillis() / TICK_MILLIS, 2, Integer.MAX_VALUE / TICK_MILLIS);
  }
}
