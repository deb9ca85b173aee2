package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.StoreMessages.QuorumView;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A leader with four followers. */
class ReadBarrierTest implements ReadBarrier.Quorum {
  private static final QuorumView OWN_VIEW =
      QuorumView.newBuilder().setLeaderServerId(1).setEpoch(2).setTreeDigest(3).build();

  private final List<Integer> followerIndexes = new ArrayList<>(List.of(1, 2, 3, 4));
  private final List<CompletableFuture<QuorumView>> calls = new ArrayList<>();
  private final List<CompletableFuture<Void>> commits = new ArrayList<>();
  private final List<Runnable> loopTasks = new ArrayList<>();
  private final ReadBarrier barrier = new ReadBarrier(loopTasks::add, this, 2);

  @Test
  void completesWithMajorityAndWithoutTransaction() {
    CompletableFuture<Void> round = requestRound();
    calls.get(0).complete(OWN_VIEW);
    assertThat(round).isNotDone();

    calls.get(3).complete(OWN_VIEW);

    assertThat(round).isCompleted();
    assertThat(commits).isEmpty();
  }

  @Test
  void usesNoRoundThatStartedBeforeRead() {
    var _ = requestRound();
    CompletableFuture<Void> laterRound = requestRound();

    List.copyOf(calls).forEach(call -> call.complete(OWN_VIEW));
    assertThat(laterRound).isNotDone();

    List.copyOf(calls).forEach(call -> call.complete(OWN_VIEW));
    assertThat(laterRound).isCompleted();
  }

  @ParameterizedTest
  @MethodSource("listOtherViews")
  void requiresTransactionOfDeposedOrDivergedLeader(QuorumView view) {
    CompletableFuture<Void> round = requestRound();

    calls.getFirst().complete(OWN_VIEW);
    calls.forEach(call -> call.complete(view));

    assertThat(round).isNotDone();
    assertThat(commits).hasSize(1);
    commits
        .getFirst()
        .completeExceptionally(new StoreException(ErrorCode.OUTCOME_UNKNOWN, "no quorum"));
    assertThat(round).isCompletedExceptionally();
  }

  @Test
  void countsNoDisconnectedFollower() {
    CompletableFuture<Void> round = requestRound();

    followerIndexes.retainAll(List.of(1));
    calls.forEach(call -> call.complete(OWN_VIEW));

    assertThat(round).isNotDone();
    commits.getFirst().complete(null);
    assertThat(round).isCompleted();
  }

  private CompletableFuture<Void> requestRound() {
    CompletableFuture<Void> round = barrier.awaitRound();
    loopTasks.removeLast().run();
    return round;
  }

  static List<QuorumView> listOtherViews() {
    return List.of(
        OWN_VIEW.toBuilder().setLeaderServerId(9).build(),
        OWN_VIEW.toBuilder().setEpoch(9).build(),
        OWN_VIEW.toBuilder().setTreeDigest(9).build());
  }

  @Override
  public Optional<QuorumView> findOwnView() {
    return Optional.of(OWN_VIEW);
  }

  @Override
  public List<Integer> listFollowerIndexes() {
    return followerIndexes;
  }

  @Override
  public CompletableFuture<QuorumView> fetchView(int followerIndex) {
    calls.add(new CompletableFuture<>());
    return calls.getLast();
  }

  @Override
  public CompletableFuture<Void> commitEmptyTransaction() {
    commits.add(new CompletableFuture<>());
    return commits.getLast();
  }
}
