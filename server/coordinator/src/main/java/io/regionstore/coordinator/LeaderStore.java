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
import java.util.function.Supplier;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** The coordination store inside the leader of one epoch. Confined to the event loop. */
final class LeaderStore implements CoordinationStore, ReadBarrier.Quorum {
  static final RpcMethod<Empty, QuorumView> GET_QUORUM_VIEW =
      RpcMethod.ofProtobuf(
          416, "GetQuorumView", TrafficClass.CONTROL, Empty.parser(), QuorumView.parser());

  private static final Duration VIEW_TIMEOUT = Duration.ofMillis(200);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  private static final byte[] EMPTY_VALUE = {};

  private final Environment environment;
  private final Transport transport;
  private final Ensemble ensemble;
  private final LeaderServer server;
  private final ReadBarrier barrier;
  private final GroupCommitter committer;

  /** A quorum compares the digest of this commit, which {@link SnapshotApproval} requires. */
  private @Nullable CompletableFuture<Void> firstCommit;

  private Optional<StoreIdentity> verifiedIdentity = Optional.empty();

  private boolean isDraining;

  LeaderStore(
      Environment environment, Transport transport, Ensemble ensemble, LeaderServer server) {
    this.environment = environment;
    this.ensemble = ensemble;
    this.server = server;
    barrier = new ReadBarrier(environment.getEventLoop(), this, ensemble.getQuorumPeerCount());
    committer =
        new GroupCommitter(
            environment.getEventLoop(), server.getPeer()::getTree, this::commitTransaction);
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
            committer.close(), Futures.sleep(environment.getEventLoop(), DRAIN_TIMEOUT)));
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

  /** Runs {@code reader}, which may call {@link #findRecord} and {@link #listNames}. */
  <T> CompletableFuture<T> readTree(Supplier<T> reader) {
    return barrier.awaitRound().thenApply(_ -> reader.get());
  }

  @Override
  public CompletableFuture<Optional<VersionedRecord>> read(String path) {
    return readTree(() -> findRecord(path));
  }

  @Override
  public CompletableFuture<List<String>> listChildren(String path) {
    return readTree(() -> listNames(path));
  }

  @Override
  public CompletableFuture<Boolean> create(String path, byte[] value) {
    return committer
        .submitWrite(
            Op.create(path, value, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT),
            ANY_VERSION,
            value.length)
        .thenCompose(
            code ->
                code == Code.NONODE
                    ? create(path.substring(0, path.lastIndexOf('/')), EMPTY_VALUE)
                        .thenCompose(_ -> create(path, value))
                    : completedFuture(isApplied(path, code)));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(String path, int expectedVersion, byte[] value) {
    return committer
        .submitWrite(Op.setData(path, value, expectedVersion), expectedVersion, value.length)
        .thenApply(code -> isApplied(path, code));
  }

  @Override
  public CompletableFuture<Boolean> delete(String path, int expectedVersion) {
    return committer
        .submitWrite(Op.delete(path, expectedVersion), expectedVersion, 0)
        .thenApply(code -> isApplied(path, code));
  }

  Optional<VersionedRecord> findRecord(String path) {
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

  List<String> listNames(String path) {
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
    return committer.awaitCommit();
  }

  private CompletableFuture<Code> commitTransaction(List<Op> operations) {
    Op first = operations.getFirst();
    // ZooKeeper accepts a check only as a part.
    CompletableFuture<Code> result =
        operations.size() == 1 && first.getType() != OpCode.check
            ? server.submitWrite(first.getType(), first.toRequestRecord())
            : server.submitWrite(OpCode.multi, new MultiOperationRecord(operations));
    return result.whenCompleteAsync((_, _) -> {}, environment.getEventLoop());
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
