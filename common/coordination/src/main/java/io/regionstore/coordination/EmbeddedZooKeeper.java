package io.regionstore.coordination;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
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
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.server.DataTree;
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
          entry("zookeeper.preAllocSize", "8192"), // KiB
          entry("zookeeper.cnxTimeout", "1000"),
          // A member discards the votes that arrive before it has noticed the loss of the leader.
          entry("zookeeper.fastleader.minNotificationInterval", "20"),
          entry("zookeeper.fastleader.maxNotificationInterval", "400"),
          entry("zookeeper.leader.maxTimeToWaitForEpoch", "1000"),
          // Closing a TLS socket to an unresponsive peer blocks for the read timeout, before any
          // election.
          entry("zookeeper.learner.closeSocketAsync", "true"),
          entry("zookeeper.leader.closeSocketAsync", "true"),
          entry("zookeeper.nio.numSelectorThreads", "1"),
          entry("zookeeper.nio.numWorkerThreads", "2"),
          entry("zookeeper.commitProcessor.numWorkerThreads", "2"));

  private static final Logger LOGGER = LoggerFactory.getLogger(EmbeddedZooKeeper.class);
  private static final int TICK_MILLIS = 100;
  private static final int FAST_LEADER_ELECTION = 3;
  private static final int MAX_SESSION_TIMEOUT_MILLIS = 60_000;
  private static final int UNLIMITED_CONNECTIONS = 0;
  private static final int LISTEN_BACKLOG = 1024;
  private static final int RETAINED_SNAPSHOT_COUNT = 5;

  private final Ensemble ensemble;
  private final Path directory;
  private final int failureTicks;
  private final int joinTicks;
  private volatile @Nullable GuardedPeer peer;

  EmbeddedZooKeeper(Settings settings, Ensemble ensemble, Path dataDirectory) {
    this.ensemble = ensemble;
    this.directory = dataDirectory.resolve("zookeeper");
    this.failureTicks = convertToTicks(settings.get(CoordinatorSettings.FAILURE_TIMEOUT));
    this.joinTicks = convertToTicks(settings.get(CoordinatorSettings.JOIN_TIMEOUT));
    SYSTEM_PROPERTIES.forEach(System::setProperty);
    ZooKeeperLogging.applyDefaultLevel();
    // ZooKeeper exits after a failed snapshot, from a thread that a shutdown hook would wait for.
    ServiceUtils.setSystemExitProcedure(Runtime.getRuntime()::halt);
  }

  /** Returns whether this member leads or follows in an established quorum. */
  boolean isServing() {
    QuorumPeer currentPeer = peer;
    return currentPeer != null && currentPeer.getZabState() == QuorumPeer.ZabState.BROADCAST;
  }

  /** Returns whether the member's main thread has ended although it was not stopped. */
  boolean hasCrashed() {
    QuorumPeer currentPeer = peer;
    return currentPeer != null && !currentPeer.isAlive();
  }

  Optional<LogPosition> findLogPosition() {
    return Optional.ofNullable(peer).flatMap(GuardedPeer::findLogPosition);
  }

  /** See {@link GuardedPeer#findProposedPosition}. */
  Optional<LogPosition> findProposedPosition() {
    return Optional.ofNullable(peer).flatMap(GuardedPeer::findProposedPosition);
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
            ensemble.members().get(index),
            ensemble.getQuorumAddress(index),
            ensemble.getElectionAddress(index))) {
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
    FileTxnSnapLog files = openFiles();
    try {
      if (files.findNValidSnapshots(1).isEmpty()) {
        files.save(new DataTree(), new ConcurrentHashMap<>(), /* syncSnap= */ true);
      }
      DurableFiles.syncDirectory(directory);
    } finally {
      files.close();
    }
  }

  /**
   * Renames the data to {@code zookeeper.old}, so that the member cannot vote until it has joined.
   */
  synchronized void retireData() throws IOException {
    Path oldDirectory = directory.resolveSibling("zookeeper.old");
    if (Files.exists(directory)) {
      if (Files.exists(oldDirectory)) {
        PathUtils.deleteDirectory(oldDirectory);
      }
      Files.move(directory, oldDirectory);
    }
    DurableFiles.syncDirectory(requireNonNull(directory.toAbsolutePath().getParent()));
  }

  /** Starts the member. Returns false if its data cannot be loaded. */
  synchronized boolean start(IntPredicate isApprovedLeader, IntPredicate isExcluded)
      throws IOException {
    GuardedPeer newPeer = createPeer(isApprovedLeader, isExcluded);
    try {
      newPeer.start();
      peer = newPeer;
      return true;
    } catch (RuntimeException exception) {
      LOGGER.error("Cannot load the ZooKeeper data in {}", directory, exception);
      newPeer.shutdown();
      return false;
    }
  }

  synchronized void stop() {
    QuorumPeer currentPeer = peer;
    peer = null;
    if (currentPeer != null) {
      currentPeer.shutdown();
    }
  }

  /** Deletes old snapshots, and the transaction logs that only they need. */
  synchronized void purgeSnapshots() throws IOException {
    PurgeTxnLog.purge(directory.toFile(), directory.toFile(), RETAINED_SNAPSHOT_COUNT);
  }

  private GuardedPeer createPeer(IntPredicate isApprovedLeader, IntPredicate isExcluded)
      throws IOException {
    var serversById = new HashMap<Long, QuorumServer>();
    for (int index = 0; index < ensemble.getMemberCount(); index++) {
      long serverId = index + 1L;
      serversById.put(
          serverId,
          new QuorumServer(
              serverId,
              resolveAddress(ensemble.getQuorumAddress(index)),
              resolveAddress(ensemble.getElectionAddress(index))));
    }
    var newPeer = new GuardedPeer(openFiles(), isApprovedLeader, isExcluded);
    newPeer.setMyid(ensemble.ownIndex() + 1L);
    newPeer.setQuorumVerifier(new QuorumMaj(serversById), /* writeToDisk= */ false);
    newPeer.initConfigInZKDatabase();
    newPeer.setElectionType(FAST_LEADER_ELECTION);
    newPeer.setTickTime(TICK_MILLIS);
    newPeer.setSyncLimit(failureTicks);
    newPeer.setInitLimit(joinTicks);
    newPeer.setConnectToLearnerMasterLimit(failureTicks);
    newPeer.setMaxSessionTimeout(MAX_SESSION_TIMEOUT_MILLIS);
    newPeer.setSslQuorum(ZooKeeperTls.isEnabled());
    // QuorumPeer enables this by default, unlike a standalone server. Its reachability check races
    // with a closing connection, and the exception ends the thread that sends election votes.
    newPeer.setMultiAddressEnabled(false);
    ServerCnxnFactory clientPort = ServerCnxnFactory.createFactory();
    clientPort.configure(
        resolveAddress(ensemble.members().get(ensemble.ownIndex())),
        UNLIMITED_CONNECTIONS,
        LISTEN_BACKLOG,
        ZooKeeperTls.isEnabled());
    newPeer.setCnxnFactory(clientPort);
    return newPeer;
  }

  private DurableZooKeeperFiles openFiles() throws IOException {
    return new DurableZooKeeperFiles(directory.toFile());
  }

  private static InetSocketAddress resolveAddress(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  private static int convertToTicks(Duration duration) {
    return Math.clamp(duration.toMillis() / TICK_MILLIS, 2, Integer.MAX_VALUE / TICK_MILLIS);
  }
}
