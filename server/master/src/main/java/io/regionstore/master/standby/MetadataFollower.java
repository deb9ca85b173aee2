package io.regionstore.master.standby;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.master.membership.MapPublisher;
import io.regionstore.master.store.FollowPage;
import io.regionstore.master.store.FollowRequest;
import io.regionstore.master.store.FollowResponse;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataEntries;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a standby's {@link MetadataReplica} current from the active master's {@link MetadataFeed}.
 * Only the speed of a takeover depends on it.
 */
public final class MetadataFollower {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataFollower.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private sealed interface Copy {}

  /** Has only some rows. */
  private record Incomplete(MetadataState state) implements Copy {}

  private record Complete(MetadataReplica replica, boolean hasCaughtUp) implements Copy {}

  private final ProcessContext context;
  private final EventLoop loop;
  private Copy copy = createEmptyCopy();
  private @Nullable Subscription subscription;
  private long followedTerm;

  public MetadataFollower(ProcessContext context) {
    this.context = context;
    loop = context.environment().getEventLoop();
  }

  /** Follows {@code leader}. The present copy stays until that master sends its first rows. */
  public void follow(MasterRecord leader) {
    if (subscription == null || !subscription.leader.equals(leader)) {
      followedTerm = 0;
      subscription = new Subscription(leader);
      subscription.poll();
    }
  }

  /**
   * Returns the last term that has responded, which is newer than the followed record after a
   * restart.
   */
  public long getFollowedTerm() {
    return followedTerm;
  }

  /**
   * Returns false until the backlog of the first copy is applied, which the log may have dropped.
   */
  public boolean hasReplica() {
    return copy instanceof Complete complete && complete.hasCaughtUp;
  }

  /** Returns the present rows, if the copy is complete. */
  public Optional<MetadataState> findState() {
    return copy instanceof Complete(var replica, _)
        ? Optional.of(replica.getState())
        : Optional.empty();
  }

  /** Stops following, and gives the caller the copy if it is complete. */
  public Optional<MetadataReplica> takeReplica() {
    Copy lastCopy = copy;
    stop();
    return lastCopy instanceof Complete(var replica, _) ? Optional.of(replica) : Optional.empty();
  }

  public void stop() {
    followedTerm = 0;
    subscription = null;
    copy = createEmptyCopy();
  }

  private static Copy createEmptyCopy() {
    return new Incomplete(new MetadataState(/* minServerId= */ 1));
  }

  private static MetadataEdit decodePage(FollowPage page) {
    var entries = new RowEntryCursor();
    entries.reset(page.getRowEntries().toByteArray(), 0, page.getRowEntries().size());
    return MetadataEntries.decodeEdit(entries);
  }

  /** The calls to one leader, one at a time. It changes the copy only while it is current. */
  private final class Subscription {
    private final MasterRecord leader;
    private final FollowRequest.Builder request =
        FollowRequest.newBuilder().setStandbyName(context.name());

    Subscription(MasterRecord leader) {
      this.leader = leader;
    }

    void poll() {
      if (isCurrent()) {
        Futures.handleOutcome(
            context
                .transport()
                .call(
                    Address.parse(leader.getAddress()),
                    MetadataFeed.FOLLOW_METADATA,
                    request.build(),
                    CALL_TIMEOUT)
                .thenCompose(
                    response -> applyResponse(response).thenApply(_ -> response.getHasMore())),
            hasMore -> loop.schedule(hasMore ? Duration.ZERO : POLL_INTERVAL, this::poll),
            this::handleFailure);
      }
    }

    private void handleFailure(Throwable failure) {
      if (!Futures.isTransient(failure)) {
        Futures.logFailure(failedFuture(failure), "following the metadata of " + leader.getName());
        request.clearPosition();
      }
      loop.schedule(POLL_INTERVAL, this::poll);
    }

    private CompletableFuture<Void> applyResponse(FollowResponse response) {
      if (isCurrent() && !request.hasPosition()) {
        followedTerm = response.getNextPosition().getLogId() - MasterTerm.INCARNATION_ID_BASE;
        copy = createEmptyCopy();
      }
      request.setPosition(response.getNextPosition());
      return AsyncLoops.forEach(loop, response.getPagesList(), 1, this::applyPage)
          .whenComplete(
              (_, failure) -> {
                if (failure != null && isCurrent()) {
                  copy = createEmptyCopy(); // The page may be half applied.
                  request.clearPosition();
                } else if (isCurrent()
                    && !response.getHasMore()
                    && copy instanceof Complete(var replica, _)) {
                  copy = new Complete(replica, /* hasCaughtUp= */ true);
                }
              });
    }

    private CompletableFuture<?> applyPage(FollowPage page) {
      if (!isCurrent()) {
        return Futures.completedVoid();
      }
      switch (copy) {
        case Complete(var replica, _) -> replica.applyEntry(decodePage(page), page.getLsn());
        case Incomplete(var state) -> {
          decodePage(page).getRowsByKey().values().forEach(state::loadRow);
          if (page.hasLsn()) {
            return completeCopy(state, page.getLsn());
          }
        }
      }
      return Futures.completedVoid();
    }

    /** A background thread owns {@code state} while it builds the cluster map. */
    private CompletableFuture<Void> completeCopy(MetadataState state, long lsn) {
      return Futures.computeInBackground(
              context.environment(), () -> new MapPublisher(context, state))
          .thenAccept(
              publisher -> {
                if (isCurrent()) {
                  copy =
                      new Complete(
                          new MetadataReplica(publisher, request.getPosition().getLogId(), lsn),
                          /* hasCaughtUp= */ false);
                  LOGGER.info(
                      "{} has copied {} regions, and follows term {}",
                      context.name(),
                      state.getRegionCount(),
                      followedTerm);
                }
              });
    }

    private boolean isCurrent() {
      return subscription == this;
    }
  }
}
