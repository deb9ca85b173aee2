package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.server.DataTree;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A deposed leader's tree can be stale, so only a commit confirms a condition's result. */
class GroupCommitterTest {
  private static final int CURRENT_VERSION = 0;
  private static final int OTHER_VERSION = 1;

  private record Transaction(List<String> paths, CompletableFuture<Code> result) {}

  private final DataTree tree = new DataTree();
  private final Queue<Runnable> loopTasks = new ArrayDeque<>();
  private final List<Transaction> transactions = new ArrayList<>();
  private final GroupCommitter committer =
      new GroupCommitter(loopTasks::add, () -> tree, this::startTransaction);

  @BeforeEach
  void createRecords() throws KeeperException {
    for (String path : List.of("/a", "/b")) {
      tree.createNode(path, new byte[0], Ids.OPEN_ACL_UNSAFE, 0, -1, 1, 0);
    }
  }

  @Test
  void rejectsNoWriteBeforeItsGroupCommits() {
    CompletableFuture<Code> update = submitUpdate("/a", OTHER_VERSION);
    runLoopTasks();
    assertThat(update).isNotDone();

    transactions.getFirst().result.complete(Code.OK);

    assertThat(update).isCompletedWithValue(Code.BADVERSION);
  }

  @Test
  void rejectsNoWriteAfterLossOfQuorum() {
    List<CompletableFuture<Code>> updates =
        List.of(
            submitUpdate("/a", CURRENT_VERSION),
            submitUpdate("/a", CURRENT_VERSION),
            submitUpdate("/b", OTHER_VERSION));
    runLoopTasks();

    transactions
        .getFirst()
        .result
        .completeExceptionally(new StoreException(ErrorCode.OUTCOME_UNKNOWN, "no quorum"));

    assertThat(updates)
        .map(update -> StoreException.getCode(update.exceptionNow()))
        .containsOnly(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void repeatsEachWriteOfAbortedTransactionAlone() {
    CompletableFuture<Code> firstUpdate = submitUpdate("/a", CURRENT_VERSION);
    CompletableFuture<Code> secondUpdate = submitUpdate("/b", CURRENT_VERSION);
    CompletableFuture<Code> rejectedUpdate = submitUpdate("/b", OTHER_VERSION);
    runLoopTasks();

    completeTransaction(List.of("/a", "/b"), Code.BADVERSION);
    completeTransaction(List.of("/a"), Code.BADVERSION);
    completeTransaction(List.of("/b"), Code.OK);

    assertThat(firstUpdate).isCompletedWithValue(Code.BADVERSION);
    assertThat(secondUpdate).isCompletedWithValue(Code.OK);
    assertThat(rejectedUpdate).isNotDone();
    completeTransaction(List.of("/"), Code.OK);
    assertThat(rejectedUpdate).isCompletedWithValue(Code.BADVERSION);
  }

  private CompletableFuture<Code> submitUpdate(String path, int expectedVersion) {
    return committer.submitWrite(
        Op.setData(path, new byte[0], expectedVersion), expectedVersion, /* valueBytes= */ 0);
  }

  private CompletableFuture<Code> startTransaction(List<Op> operations) {
    var result = new CompletableFuture<Code>();
    transactions.add(new Transaction(operations.stream().map(Op::getPath).toList(), result));
    return result;
  }

  private void completeTransaction(List<String> paths, Code code) {
    transactions.stream()
        .filter(transaction -> transaction.paths.equals(paths))
        .findFirst()
        .orElseThrow()
        .result
        .complete(code);
  }

  private void runLoopTasks() {
    while (!loopTasks.isEmpty()) {
      loopTasks.remove().run();
    }
  }
}
