package io.regionstore.coordinator;

import io.regionstore.coordination.StoreMessages.QuorumView;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Shows, without a disk write, that a leader's tree has every write that has been acknowledged.
 *
 * <p>A <b>round</b> asks the followers for their {@link QuorumView}. If a quorum has the leader's,
 * then no later epoch had begun at the start of the round, and the leader's tree has not diverged.
 * Otherwise, as when a commit is in transit, the round commits an empty transaction, which shows
 * the same. One round runs at a time. Confined to the event loop.
 */
final class ReadBarrier {
  /** The leader and its followers. */
  interface Quorum {
    /** Returns nothing after the leader's epoch. */
    Optional<QuorumView> findOwnView();

    List<Integer> listFollowerIndexes();

    CompletableFuture<QuorumView> fetchView(int followerIndex);

    CompletableFuture<Void> commitEmptyTransaction();
  }

  private final Executor loop;
  private final Quorum quorum;
  private final int requiredMatchCount;
  private @Nullable CompletableFuture<Void> nextRound;
  private boolean isRoundRunning;

  /** {@code requiredMatchCount} followers form a majority with the leader. */
  ReadBarrier(Executor loop, Quorum quorum, int requiredMatchCount) {
    this.loop = loop;
    this.quorum = quorum;
    this.requiredMatchCount = requiredMatchCount;
  }

  /** Completes after a round that starts no earlier than this call. */
  CompletableFuture<Void> awaitRound() {
    if (nextRound == null) {
      nextRound = new CompletableFuture<>();
      // The reads of one turn of the loop share a round.
      loop.execute(this::startNextRound);
    }
    return nextRound;
  }

  private void startNextRound() {
    CompletableFuture<Void> result = nextRound;
    if (isRoundRunning || result == null) {
      return;
    }
    nextRound = null;
    isRoundRunning = true;
    new Round(result).callFollowers();
    Futures.handleOutcome(
        result,
        (_, _) -> {
          isRoundRunning = false;
          startNextRound();
        });
  }

  private final class Round {
    private final CompletableFuture<Void> result;
    private final Optional<QuorumView> initialView = quorum.findOwnView();
    private int matchCount;
    private boolean isCommitting;

    Round(CompletableFuture<Void> result) {
      this.result = result;
    }

    void callFollowers() {
      Futures.handleOutcome(
          Futures.awaitAll(quorum.listFollowerIndexes().stream().map(this::callFollower).toList()),
          (_, _) -> {
            if (!result.isDone()) {
              commitEmptyTransaction();
            }
          });
    }

    private CompletableFuture<Void> callFollower(int index) {
      return quorum.fetchView(index).thenAccept(view -> compareView(index, Optional.of(view)));
    }

    private void compareView(int index, Optional<QuorumView> view) {
      if (!view.equals(initialView) && !view.equals(quorum.findOwnView())) {
        // Also after a quorum has matched: the transaction makes a corrupt follower reload its
        // tree.
        commitEmptyTransaction();
      } else if (quorum.listFollowerIndexes().contains(index)
          && ++matchCount == requiredMatchCount) {
        result.complete(null);
      }
    }

    private void commitEmptyTransaction() {
      if (!isCommitting) {
        isCommitting = true;
        Futures.forward(quorum.commitEmptyTransaction(), result);
      }
    }
  }
}
