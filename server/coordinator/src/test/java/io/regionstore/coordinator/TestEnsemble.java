package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.DiskTasks.DiskTask;
import io.regionstore.coordination.ZooKeeperStore;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.DirectoryIdentity;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;

/** Real coordinators in this JVM, on free loopback ports, and one store that uses them. */
final class TestEnsemble implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int PORTS_PER_MEMBER = 4;

  private record Member(NettyRuntime runtime, Coordinator coordinator) {}

  private final Path directory;
  private final List<Address> addresses;
  private final Map<Integer, Member> membersByIndex = new HashMap<>();
  private final Map<Integer, DiskHook> diskHooksByIndex = new ConcurrentHashMap<>();
  private final NettyRuntime clientRuntime = NettyRuntime.create("client", 1, 1);
  private ZooKeeperStore store;
  private Settings settings;
  private volatile Optional<String> masterHost = Optional.empty();
  private boolean isPinningEnabled = true;

  TestEnsemble(Path directory, int memberCount) {
    this.directory = directory;
    int basePort = LocalPorts.reservePorts(memberCount * PORTS_PER_MEMBER);
    addresses =
        IntStream.range(0, memberCount)
            .mapToObj(index -> new Address("127.0.0.1", basePort + index * PORTS_PER_MEMBER))
            .collect(Collectors.toCollection(ArrayList::new));
    settings = new Settings(Map.of("coordinators", new Ensemble(addresses, 0).formatMembers()));
    store = createStore(addresses);
  }

  List<Address> getAddresses() {
    return addresses;
  }

  Environment getClientEnvironment() {
    return clientRuntime.getEnvironment();
  }

  Transport getClientTransport() {
    return clientRuntime.getTransport();
  }

  Path getDirectory(int index) {
    return directory.resolve(getName(index));
  }

  /** Applies to the members that start afterwards. */
  void setSetting(Setting<?> setting, String text) {
    settings = settings.withValue(setting, text);
  }

  /** Applies to the members that start afterwards. */
  void setPinningEnabled(boolean isEnabled) {
    isPinningEnabled = isEnabled;
  }

  /** Applies to the members that start afterwards. */
  void assignNewAddress(int index) {
    assignAddress(index, new Address("127.0.0.1", LocalPorts.reservePorts(PORTS_PER_MEMBER)));
  }

  /** Appends new addresses, or removes the last. Applies to the members that start afterwards. */
  void setMemberCount(int memberCount) {
    while (addresses.size() < memberCount) {
      addresses.add(new Address("127.0.0.1", LocalPorts.reservePorts(PORTS_PER_MEMBER)));
    }
    addresses.subList(memberCount, addresses.size()).clear();
    setSetting(CoordinatorSettings.COORDINATORS, new Ensemble(addresses, 0).formatMembers());
  }

  void assignAddress(int index, Address address) {
    addresses.set(index, address);
    setSetting(CoordinatorSettings.COORDINATORS, new Ensemble(addresses, 0).formatMembers());
  }

  /** The new store has the current addresses, and expects no cluster id. */
  void replaceClient() {
    store.close();
    store = createStore(addresses);
  }

  /** No call is sent until {@link #replaceClient}. */
  void closeClient() {
    store.close();
  }

  void startMembers(int... indexes) {
    createMembers(Coordinator::start, indexes);
  }

  /** As {@link #startMembers}, but does not wait for the end of a start. */
  void beginMemberStarts(int... indexes) {
    createMembers(
        coordinator -> {
          var _ = coordinator.start();
          return Futures.completedVoid();
        },
        indexes);
  }

  private void createMembers(
      Function<Coordinator, CompletableFuture<Void>> startAction, int... indexes) {
    for (int index : indexes) {
      NettyRuntime runtime = NettyRuntime.create(getName(index), 1, 2);
      Environment environment = runtime.getEnvironment();
      var coordinator =
          new Coordinator(
              getName(index),
              settings,
              addresses.get(index),
              getDirectory(index),
              environment,
              runtime.getTransport(),
              operation ->
                  diskHooksByIndex
                      .getOrDefault(index, DiskHook.NONE)
                      .interceptOperation(operation));
      coordinator.setMasterHostSupplier(() -> masterHost);
      if (!isPinningEnabled) {
        coordinator.disablePinning();
      }
      membersByIndex.put(index, new Member(runtime, coordinator));
      runtime.listen(new Ensemble(addresses, index).getTransportAddress(index));
      runOnLoop(environment, () -> startAction.apply(coordinator));
    }
  }

  /**
   * Runs {@code action} while the member votes without its guard, as it does right after a pause.
   */
  void runUnguardedMember(int index, Runnable action) throws IOException {
    try (NettyRuntime runtime = NettyRuntime.create(getName(index), 1, 1)) {
      EmbeddedZooKeeper zooKeeper = createZooKeeper(index, getDirectory(index));
      new StoreService(runtime.getEnvironment(), runtime.getTransport(), zooKeeper).serveMethods();
      runtime.listen(zooKeeper.getEnsemble().getTransportAddress(index));
      runZooKeeper(zooKeeper, getDirectory(index), action);
    } finally {
      waitUntilPortsAreFree(index);
    }
  }

  /** As {@link #runUnguardedMember}, on the copy that {@link #saveDisk} has made. */
  void runSavedMember(int index, Runnable action) throws IOException {
    runZooKeeper(
        createZooKeeper(index, getSavedDirectory(index)), getSavedDirectory(index), action);
  }

  /** Runs {@code action} while {@code handler} responds to the stopped member's exchanges. */
  void runStatusResponder(
      int index, Function<MemberStatus, CompletableFuture<MemberStatus>> handler, Runnable action) {
    runResponder(index, PeerExchange.EXCHANGE_STATUS, handler, action);
  }

  /** Runs {@code action} while {@code handler} serves {@code method} for the stopped member. */
  <Q, R> void runResponder(
      int index,
      RpcMethod<Q, R> method,
      Function<Q, CompletableFuture<R>> handler,
      Runnable action) {
    try (NettyRuntime runtime = NettyRuntime.create(getName(index), 1, 1)) {
      runtime.getTransport().serve(method, handler);
      runtime.listen(new Ensemble(addresses, index).getTransportAddress(index));
      action.run();
    }
    waitUntilPortsAreFree(index);
  }

  /** Applies {@code update} to the file of a stopped member. */
  void updateDiskEpochFile(int index, Function<DiskEpochFile, CompletableFuture<Void>> update)
      throws IOException {
    DiskEpochFile file =
        DiskEpochFile.open(
            getClientEnvironment(),
            getDirectory(index),
            new Ensemble(addresses, index),
            getName(index),
            createMonitor(getDirectory(index)),
            () -> 0L,
            /* isDataExpendable= */ false);
    runOnLoop(getClientEnvironment(), () -> update.apply(file));
  }

  private static DiskMonitor createMonitor(Path dataDirectory) throws IOException {
    return new DiskMonitor(DirectoryIdentity.readIdentity(dataDirectory), DiskHook.NONE, TIMEOUT);
  }

  private EmbeddedZooKeeper createZooKeeper(int index, Path dataDirectory) throws IOException {
    return new EmbeddedZooKeeper(
        settings, new Ensemble(addresses, index), dataDirectory, createMonitor(dataDirectory));
  }

  /** As {@link #runUnguardedMember}, with {@code snapshotCheckFactory} in place of its approval. */
  void runMemberWithSnapshotChecks(
      int index, Supplier<DiskTask> snapshotCheckFactory, Runnable action) throws IOException {
    runZooKeeper(
        createZooKeeper(index, getDirectory(index)),
        getDirectory(index),
        snapshotCheckFactory,
        action);
  }

  private static void runZooKeeper(EmbeddedZooKeeper zooKeeper, Path dataDirectory, Runnable action)
      throws IOException {
    runZooKeeper(zooKeeper, dataDirectory, () -> () -> {}, action);
  }

  private static void runZooKeeper(
      EmbeddedZooKeeper zooKeeper,
      Path dataDirectory,
      Supplier<DiskTask> snapshotCheckFactory,
      Runnable action)
      throws IOException {
    DiskEpochRecord record = readDiskEpochs(dataDirectory);
    assertThat(
            zooKeeper.start(
                record,
                new IncarnationFence(() -> record),
                _ -> true,
                _ -> false,
                snapshotCheckFactory))
        .isTrue();
    try {
      action.run();
    } finally {
      zooKeeper.stop();
    }
  }

  void stopMembers(int... indexes) {
    for (int index : indexes) {
      Member member = membersByIndex.remove(index);
      runOnLoop(member.runtime().getEnvironment(), member.coordinator()::stop);
      member.runtime().close();
      waitUntilPortsAreFree(index);
    }
  }

  void setMasterHost(String host) {
    masterHost = Optional.of(host);
  }

  void setDiskHook(int index, DiskHook hook) {
    diskHooksByIndex.put(index, hook);
  }

  /** Returns the tree in the memory of a running member. */
  SnapshotAwareTree getTree(int index) {
    return getPeer(index).getTree();
  }

  GuardedPeer getPeer(int index) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(GuardedPeer.class::isInstance)
        .map(GuardedPeer.class::cast)
        .filter(GuardedPeer::isRunning)
        .filter(peer -> peer.getFiles().getSnapDir().toPath().startsWith(getDirectory(index)))
        .findAny()
        .orElseThrow();
  }

  void waitUntilUnready(int index, String expectedText) {
    Member member = membersByIndex.get(index);
    Supplier<CompletableFuture<String>> query =
        () ->
            CompletableFuture.completedFuture(member.coordinator().findUnreadyReason().orElse(""));
    await()
        .atMost(TIMEOUT)
        .until(() -> runOnLoop(member.runtime().getEnvironment(), query).contains(expectedText));
  }

  /** Removes from a stopped member's record the fields that release 0.2.0 did not store. */
  void downgradeDiskEpochs(int index) throws IOException {
    updateDiskEpochs(
        index, record -> record.clearIdentity().clearSyncedZxid().clearHasVerifiedCommit());
  }

  /** Rewrites the record of a stopped member. */
  void updateDiskEpochs(int index, UnaryOperator<DiskEpochRecord.Builder> change)
      throws IOException {
    DiskEpochRecord record = change.apply(readDiskEpochs(index).toBuilder()).build();
    Files.write(getDiskEpochPath(index), DiskEpochFile.encodeRecord(record));
  }

  boolean hasRetiredData(int index) {
    return Files.exists(getDirectory(index).resolve("zookeeper.old"));
  }

  void waitUntilDataIsRetired(int index) {
    await().atMost(TIMEOUT).until(() -> hasRetiredData(index));
  }

  void wipeDisk(int index) throws IOException {
    PathUtils.deleteDirectory(getDirectory(index));
  }

  void saveDisk(int index) throws IOException {
    PathUtils.copyDirectory(getDirectory(index), getSavedDirectory(index));
  }

  void restoreDisk(int index) throws IOException {
    wipeDisk(index);
    Files.move(getSavedDirectory(index), getDirectory(index));
  }

  /** Rolls the disk back without a trace in its disk epochs. */
  void restoreZooKeeperData(int index) throws IOException {
    byte[] currentDiskEpochs = Files.readAllBytes(getDiskEpochPath(index));
    restoreDisk(index);
    Files.write(getDiskEpochPath(index), currentDiskEpochs);
  }

  /** Runs {@code action} while the member's ZooKeeper works, but it can store no disk epoch. */
  void runWithFailingDiskEpochWrites(int index, Runnable action) throws IOException {
    Path temporaryPath = getDirectory(index).resolve(DiskEpochFile.FILE_NAME + ".tmp");
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(() -> Files.createDirectories(temporaryPath.resolve("entry")));
    action.run();
    Files.delete(temporaryPath.resolve("entry"));
  }

  DiskEpochRecord readDiskEpochs(int index) throws IOException {
    return readDiskEpochs(getDirectory(index));
  }

  private static DiskEpochRecord readDiskEpochs(Path dataDirectory) throws IOException {
    return DiskEpochFile.readRecord(
            dataDirectory.resolve(DiskEpochFile.FILE_NAME), /* isDataExpendable= */ false)
        .orElseThrow();
  }

  void waitUntilStored(int index, Predicate<DiskEpochRecord> condition) {
    await().atMost(TIMEOUT).until(() -> readDiskEpochs(index), condition);
  }

  void waitUntilQuorumIsPinned() {
    membersByIndex.keySet().forEach(index -> waitUntilStored(index, DiskEpochRecord::hasPin));
  }

  void waitUntilAwaiting(int index, String... expectedNames) {
    Member member = membersByIndex.get(index);
    Supplier<CompletableFuture<List<String>>> query =
        () -> CompletableFuture.completedFuture(member.coordinator().getAwaitedNodeNames());
    await()
        .atMost(TIMEOUT)
        .until(
            () -> runOnLoop(member.runtime().getEnvironment(), query),
            List.of(expectedNames)::equals);
  }

  /** Reads that member's own tree, once it has applied what its leader had committed. */
  boolean hasRecord(int index, String path) {
    try (ZooKeeperStore memberStore = createStore(List.of(addresses.get(index)))) {
      callUntilDefinite(_ -> memberStore.read(path));
    }
    return await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .ignoreException(NoSuchElementException.class)
            .until(
                () -> getTree(index),
                tree ->
                    isServing(index)
                        && tree.getTreeDigest() == getTree(findLeader()).getTreeDigest())
            .getNode(path)
        != null;
  }

  <T> T callAdmin(Function<CoordinatorAdmin, CompletableFuture<T>> operation) {
    var admin = new CoordinatorAdmin(clientRuntime.getTransport(), addresses);
    return runOnLoop(getClientEnvironment(), () -> operation.apply(admin));
  }

  /** Returns whether ZooKeeper reports the member as a leader or follower. */
  boolean isServing(int index) {
    return queryStatus(index).contains("Mode: ");
  }

  /** Returns the id of the leader's last transaction. */
  long getLeaderZxid() {
    return Long.decode(queryStatus(findLeader()).replaceAll("(?s).*Zxid: (\\w+).*", "$1"));
  }

  int findLeader() {
    return await()
        .atMost(TIMEOUT)
        .until(
            () ->
                membersByIndex.keySet().stream()
                    .filter(index -> queryStatus(index).contains("Mode: leader"))
                    .findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  void waitUntilAllServe() {
    await().atMost(TIMEOUT).until(() -> membersByIndex.keySet().stream().allMatch(this::isServing));
  }

  <T> T call(Function<CoordinationStore, CompletableFuture<T>> operation) {
    return runOnLoop(getClientEnvironment(), () -> operation.apply(store));
  }

  /** Repeats an idempotent {@code operation} until it has a definite result. */
  <T> T callUntilDefinite(Function<CoordinationStore, CompletableFuture<T>> operation) {
    return call(
        _ ->
            Futures.retry(
                getClientEnvironment(), Futures::isTransient, () -> operation.apply(store)));
  }

  @Override
  public void close() {
    store.close();
    stopMembers(membersByIndex.keySet().stream().mapToInt(Integer::intValue).toArray());
    clientRuntime.close();
  }

  private void waitUntilPortsAreFree(int index) {
    int port = addresses.get(index).port();
    await()
        .atMost(TIMEOUT)
        .until(() -> LocalPorts.findBindError(port, port + PORTS_PER_MEMBER).isEmpty());
  }

  private static String getName(int index) {
    return "member-" + index;
  }

  private Path getSavedDirectory(int index) {
    return directory.resolve("saved-" + index);
  }

  private Path getDiskEpochPath(int index) {
    return getDirectory(index).resolve(DiskEpochFile.FILE_NAME);
  }

  ZooKeeperStore createStore(List<Address> memberAddresses) {
    List<Address> members = List.copyOf(memberAddresses);
    // With this timeout, a slow fsync on the test machine makes no outcome unknown.
    return new ZooKeeperStore(
        getClientEnvironment(), getClientTransport(), () -> members, Duration.ofSeconds(20));
  }

  private String queryStatus(int index) {
    try (var socket = new Socket(addresses.get(index).host(), addresses.get(index).port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write("srvr".getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    } catch (IOException exception) {
      return exception.toString();
    }
  }

  private static <T> T runOnLoop(Environment environment, Supplier<CompletableFuture<T>> action) {
    return Futures.invokeOn(environment.getEventLoop(), action)
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .join();
  }
}
