package io.regionstore.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import io.regionstore.coordination.ClusterIdCheck;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.coordination.StoreMessages.QuorumView;
import io.regionstore.coordination.StoreMessages.StoreIdentity;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.jute.Record;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.proto.CreateRequest;
import org.apache.zookeeper.proto.DeleteRequest;
import org.apache.zookeeper.proto.SetDataRequest;
import org.jspecify.annotations.Nullable;

/** The coordination store inside the leader of one epoch. Confined to the event loop. */
final class LeaderStore implements CoordinationStore, ReadBarrier.Quorum {
  static final RpcMethod<Empty, QuorumView> GET_QUORUM_VIEW =
      RpcMethod.ofProtobuf(
          416, "GetQuorumView", TrafficClass.CONTROL, Empty.parser(), QuorumView.parser());

  private static final Duration VIEW_TIMEOUT = Duration.ofMillis(200);
  private static final int MAX_PENDING_WRITES = 1 << 14;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  private static final byte[] EMPTY_VALUE = {};

  private final Environment environment;
  private final Transport transport;
  private final Ensemble ensemble;
  private final LeaderServer server;
  private final ReadBarrier barrier;

  /** A quorum compares the digest of this commit, which {@link SnapshotApproval} requires. */
  private @Nullable CompletableFuture<Void> firstCommit;

  private Optional<StoreIdentity> verifiedIdentity = Optional.empty();

  /** ZooKeeper completes the writes in order. */
  private CompletableFuture<?> lastWrite = Futures.completedVoid();

  private int pendingWriteCount;
  private boolean isDraining;

  LeaderStore(
      Environment environment, Transport transport, Ensemble ensemble, LeaderServer server) {
    this.environment = environment;
    this.ensemble = ensemble;
    this.server = server;
    barrier = new ReadBarrier(environment.getEventLoop(), this, ensemble.getQuorumPeerCount());
    this.transport = transport;
  }

  LeaderServer getServer() {
    return server;
  }

  boolean isDraining() {
    return isDraining;
  }

  /**
   * Rejects later writes, and waits briefly for the pending ones, so that no outcome is unknown.
   */
  CompletableFuture<Void> drainWrites() {
    isDraining = true;
    return Futures.awaitEnd(
        CompletableFuture.anyOf(
            lastWrite, Futures.sleep(environment.getEventLoop(), DRAIN_TIMEOUT)));
  }

  /** Must precede every request. See {@link ClusterIdCheck} and {@link DeploymentCheck}. */
  CompletableFuture<StoreIdentity> verifyIdentity(Optional<StoreIdentity> expectedIdentity) {
    if (verifiedIdentity.isPresent()
        && (expectedIdentity.isEmpty() || expectedIdentity.equals(verifiedIdentity))) {
      return completedFuture(verifiedIdentity.get());
    }
    if (firstCommit == null) {
      firstCommit = commitEmptyTransaction();
    }
    var deploymentCheck =
        new DeploymentCheck(this, environment.getRandom(), ensemble.formatMembers());
    StoreIdentity.Builder identity = StoreIdentity.newBuilder();
    return firstCommit
        .thenCompose(
            _ ->
                ClusterIdCheck.verifyStore(
                    this,
                    environment.getRandom(),
                    expectedIdentity.map(StoreIdentity::getClusterId)))
        .thenAccept(identity::setClusterId)
        .thenCompose(
            _ -> deploymentCheck.verifyStore(expectedIdentity.map(StoreIdentity::getDeploymentId)))
        .thenApply(
            deploymentId -> {
              verifiedIdentity = Optional.of(identity.setDeploymentId(deploymentId).build());
              return verifiedIdentity.get();
            });
  }

  /** Fails if this member has been deposed. */
  CompletableFuture<Void> confirmLeadership() {
    return barrier.awaitRound();
  }

  @Override
  public CompletableFuture<Optional<VersionedRecord>> read(String path) {
    return barrier.awaitRound().thenApply(_ -> findRecord(path));
  }

  @Override
  public CompletableFuture<List<Optional<VersionedRecord>>> readAll(List<String> paths) {
    return barrier.awaitRound().thenApply(_ -> paths.stream().map(this::findRecord).toList());
  }

  @Override
  public CompletableFuture<List<String>> listChildren(String path) {
    return barrier.awaitRound().thenApply(_ -> listNames(path));
  }

  @Override
  public CompletableFuture<Boolean> create(String path, byte[] value) {
    var request =
        new CreateRequest(path, value, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT.toFlag());
    return submitWrite(OpCode.create, request)
        .thenCompose(
            code ->
                code == Code.NONODE
                    ? create(path.substring(0, path.lastIndexOf('/')), EMPTY_VALUE)
                        .thenCompose(_ -> create(path, value))
                    : completedFuture(isApplied(path, code)));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String path, int expectedVersion, byte[] value) {
    return submitWrite(OpCode.setData, new SetDataRequest(path, value, expectedVersion))
        .thenApply(code -> isApplied(path, code));
  }

  @Override
  public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
    return submitWrite(OpCode.delete, new DeleteRequest(path, expectedVersion))
        .thenApply(code -> isApplied(path, code));
  }

  private Optional<VersionedRecord> findRecord(String path) {
    if (path.equals(DeploymentCheck.MEMBERS_PATH)) {
      return Optional.of(new VersionedRecord(ensemble.formatMembers().getBytes(UTF_8), 0));
    }
    try {
      var stat = new Stat();
      byte[] value = server.getPeer().getTree().getData(path, stat, /* watcher= */ null);
      return Optional.of(
          new VersionedRecord(Objects.requireNonNullElse(value, EMPTY_VALUE), stat.getVersion()));
    } catch (NoNodeException exception) {
      return Optional.empty();
    } finally {
      checkEpochIsOpen();
    }
  }

  private List<String> listNames(String path) {
    try {
      return server
          .getPeer()
          .getTree()
          .getChildren(path, /* stat= */ null, /* watcher= */ null)
          .stream()
          .sorted()
          .toList();
    } catch (NoNodeException exception) {
      return List.of();
    } finally {
      checkEpochIsOpen();
    }
  }

  /**
   * Follows each read. After the epoch, ZooKeeper applies uncommitted writes or clears the tree.
   */
  private void checkEpochIsOpen() {
    if (!server.isRunning() || server.getPeer().getFiles().findFailure().isPresent()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "it no longer leads");
    }
  }

  @Override
  public Optional<QuorumView> findOwnView() {
    return server.getPeer().findQuorumView().filter(view -> view.getEpoch() == server.getEpoch());
  }

  @Override
  public List<Integer> listFollowerIndexes() {
    return server.getPeer().listFollowerIndexes();
  }

  @Override
  public CompletableFuture<QuorumView> fetchView(int followerIndex) {
    return transport.call(
        ensemble.getTransportAddress(followerIndex),
        GET_QUORUM_VIEW,
        Empty.getDefaultInstance(),
        VIEW_TIMEOUT);
  }

  @Override
  public CompletableFuture<Void> commitEmptyTransaction() {
    return submitWrite(OpCode.multi, new MultiOperationRecord(List.of(Op.check("/", ANY_VERSION))))
        .thenRun(() -> {});
  }

  private CompletableFuture<Code> submitWrite(int operationCode, Record operation) {
    if (isDraining) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "it is handing over its leadership");
    }
    if (pendingWriteCount >= MAX_PENDING_WRITES) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "it has " + pendingWriteCount + " pending writes");
    }
    pendingWriteCount++;
    CompletableFuture<Code> result =
        server
            .submitWrite(operationCode, operation)
            .whenCompleteAsync((_, _) -> pendingWriteCount--, environment.getEventLoop());
    lastWrite = result;
    return result;
  }

  private static boolean isApplied(String path, Code code) {
    return switch (code) {
      case OK -> true;
      case NONODE, NODEEXISTS, BADVERSION -> false;
      case NOTEMPTY -> throw createInvalidPathFailure(path, "the record has children");
      case BADARGUMENTS -> throw createInvalidPathFailure(path, "ZooKeeper reserves it");
      default -> throw new StoreException(ErrorCode.OUTCOME_UNKNOWN, "ZooKeeper reported " + code);
    };
  }

  private static StoreException createInvalidPathFailure(String path, String reason) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT, "cannot use path '" + path + "': " + reason);
  }
}
