package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;

/**
 * Commits the independent writes that wait at a leader as one ZooKeeper transaction. One group is
 * in progress at a time, so groups grow with the load. Confined to the event loop.
 *
 * <p>One failed part aborts a transaction. So a write whose condition is false in the leader's tree
 * is left out, and fails once its group has committed, which shows that the tree was current. If a
 * transaction aborts nevertheless, each of its writes is repeated alone.
 */
final class GroupCommitter {
  private static final int MAX_PENDING_WRITES = 1 << 14;

  /** The size of a transaction with several writes. ZooKeeper keeps 500 transactions in memory. */
  private static final int MAX_GROUP_BYTES = 64 << 10;

  /** An upper bound on the bytes of a write besides its path and value. */
  private static final int WRITE_OVERHEAD_BYTES = 64;

  /** The only part of a transaction without writes. */
  private static final Op EMPTY_OPERATION = Op.check("/", CoordinationStore.ANY_VERSION);

  private record Write(
      Op operation, int expectedVersion, int sizeBytes, CompletableFuture<Code> result) {
    /** Returns whether both update one path at one version, so that at most one can succeed. */
    boolean competesWith(Write other) {
      return operation.getType() == OpCode.setData
          && other.operation.getType() == OpCode.setData
          && expectedVersion != CoordinationStore.ANY_VERSION
          && expectedVersion == other.expectedVersion;
    }
  }

  private final Executor loop;
  private final Supplier<DataTree> treeSupplier;
  private final Function<List<Op>, CompletableFuture<Code>> committer;
  private final Deque<Write> waitingWrites = new ArrayDeque<>();
  private CompletableFuture<Void> currentGroup = Futures.completedVoid();
  private boolean isScheduled;
  private boolean isClosed;

  /** {@code committer} commits one transaction, and completes on {@code loop}. */
  GroupCommitter(
      Executor loop,
      Supplier<DataTree> treeSupplier,
      Function<List<Op>, CompletableFuture<Code>> committer) {
    this.loop = loop;
    this.treeSupplier = treeSupplier;
    this.committer = committer;
  }

  /** {@code expectedVersion} is that of {@code operation}, which does not expose it. */
  CompletableFuture<Code> submitWrite(Op operation, int expectedVersion, int valueBytes) {
    if (isClosed) {
      return failAfterClose();
    }
    if (waitingWrites.size() >= MAX_PENDING_WRITES) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE, "it has " + waitingWrites.size() + " pending writes");
    }
    // A character takes at most three bytes.
    int sizeBytes = WRITE_OVERHEAD_BYTES + 3 * operation.getPath().length() + valueBytes;
    var write = new Write(operation, expectedVersion, sizeBytes, new CompletableFuture<>());
    waitingWrites.add(write);
    scheduleGroup();
    return write.result;
  }

  /** Completes after the commit of a transaction that starts no earlier than this call. */
  CompletableFuture<Void> awaitCommit() {
    return submitWrite(EMPTY_OPERATION, CoordinationStore.ANY_VERSION, 0).thenRun(() -> {});
  }

  /** Rejects the waiting and all later writes. Completes when the others have ended. */
  CompletableFuture<Void> close() {
    isClosed = true;
    while (!waitingWrites.isEmpty()) {
      Futures.forward(failAfterClose(), waitingWrites.remove().result);
    }
    return currentGroup;
  }

  private static CompletableFuture<Code> failAfterClose() {
    return Futures.fail(ErrorCode.UNAVAILABLE, "it is handing over its leadership");
  }

  private void scheduleGroup() {
    if (!isScheduled && !waitingWrites.isEmpty()) {
      isScheduled = true;
      // The writes of one turn of the loop share a group.
      loop.execute(
          () -> {
            currentGroup = Futures.awaitEnd(commitGroup());
            Futures.handleOutcome(
                currentGroup,
                (_, _) -> {
                  isScheduled = false;
                  scheduleGroup();
                });
          });
    }
  }

  private CompletableFuture<Void> commitGroup() {
    if (waitingWrites.isEmpty()) {
      return Futures.completedVoid();
    }
    DataTree tree = treeSupplier.get();
    var commit = new CompletableFuture<Code>();
    // No quorum compares the digest of an aborted transaction.
    CompletableFuture<Code> successfulCommit =
        commit.thenCompose(
            code ->
                code == Code.OK
                    ? CompletableFuture.completedFuture(code)
                    : committer.apply(List.of(EMPTY_OPERATION)));
    var members = new ArrayList<Write>();
    var deferredWrites = new ArrayList<Write>();
    var membersByPath = new HashMap<String, Write>();
    int sizeBytes = 0;
    while (!waitingWrites.isEmpty()
        && (members.isEmpty()
            || sizeBytes + waitingWrites.element().sizeBytes <= MAX_GROUP_BYTES)) {
      Write write = waitingWrites.remove();
      Code predictedCode = predictCode(tree, write);
      Write earlier = membersByPath.get(write.operation.getPath());
      if (predictedCode != Code.OK || write.operation.getType() == OpCode.check) {
        Futures.forward(successfulCommit.thenApply(_ -> predictedCode), write.result);
      } else if (earlier == null) {
        membersByPath.put(write.operation.getPath(), write);
        members.add(write);
        sizeBytes += write.sizeBytes;
      } else if (write.competesWith(earlier)) {
        Futures.forward(
            earlier.result.thenApply(code -> code == Code.OK ? Code.BADVERSION : code),
            write.result);
      } else {
        deferredWrites.add(write);
      }
    }
    deferredWrites.reversed().forEach(waitingWrites::addFirst);
    for (Write write : members) {
      Futures.forward(
          commit.thenCompose(
              code ->
                  code == Code.OK || members.size() == 1
                      ? CompletableFuture.completedFuture(code)
                      : committer.apply(List.of(write.operation))),
          write.result);
    }
    Futures.forward(
        committer.apply(
            members.isEmpty()
                ? List.of(EMPTY_OPERATION)
                : members.stream().map(Write::operation).toList()),
        commit);
    return Futures.awaitEnd(successfulCommit)
        .thenCompose(_ -> Futures.awaitAll(members.stream().map(Write::result).toList()));
  }

  private static Code predictCode(DataTree tree, Write write) {
    String path = write.operation.getPath();
    DataNode node = tree.getNode(path);
    if (write.operation.getType() == OpCode.create) {
      if (node != null) {
        return Code.NODEEXISTS;
      }
      return tree.getNode(path.substring(0, path.lastIndexOf('/'))) == null ? Code.NONODE : Code.OK;
    }
    if (node == null) {
      return Code.NONODE;
    }
    synchronized (node) {
      return write.expectedVersion == CoordinationStore.ANY_VERSION
              || write.expectedVersion == node.stat.getVersion()
          ? Code.OK
          : Code.BADVERSION;
    }
  }
}
