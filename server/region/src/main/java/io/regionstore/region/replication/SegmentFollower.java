package io.regionstore.region.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.client.ChangeStreamPage;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeCursors;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.Replicas;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.request.ReplicaAccess;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows the source in one key range of a region: it recovers its cursor, and then reads and
 * applies one page after another. After any failure it starts with the recovery again.
 *
 * <p>Recovery relies on the {@link ReplicaSegment} in the region's record to describe a range that
 * has applied its changes in order. So a division of the range, and the start of a new copy, are
 * committed before any further page is applied.
 */
final class SegmentFollower {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final HostContext host;
  private final EventLoop loop;
  private final Replicator replicator;
  private final RegionReplica region;
  private final ReplicaAccess replica;

  /** Changes only between pages, so it is always a valid checkpoint once the log is durable. */
  private ReplicaSegment segment;

  /** Present while the follower is caught up, and waits for its next poll. */
  private EventLoop.@Nullable ScheduledTask nextPoll;

  private long sourceRegionId;
  private boolean needsCommit;
  private String error = "";

  SegmentFollower(
      HostContext host,
      Replicator replicator,
      RegionReplica region,
      ReplicaSegment segment,
      boolean needsCommit) {
    this.host = host;
    this.loop = host.environment().getEventLoop();
    this.replicator = replicator;
    this.region = region;
    this.replica = region.access();
    this.segment = segment;
    this.needsCommit = needsCommit;
  }

  ReplicaSegment getSegment() {
    return segment;
  }

  /** Returns the cause of the last failure, or nothing if a page has been applied since. */
  String getError() {
    return error;
  }

  void startFollowing() {
    Optional<KeyRange> followedRange = ChangeCursors.findFollowedRange(segment.getCursor());
    if (followedRange.isEmpty()) {
      schedulePage(/* hasBacklog= */ true);
      return;
    }
    recoverCursor(
        ChangeCursor.newBuilder()
            .setStartKey(followedRange.get().start())
            .setEndKey(followedRange.get().end())
            .setNextChangeKey(ChangeKeys.createFirstKey(segment.getLocalPosition() + 1))
            .build());
  }

  /** Advances the cursor past the replicated changes that the replica's own stream shows. */
  private void recoverCursor(ChangeCursor localCursor) {
    Futures.handleOutcome(
        replica.readLocalChanges(localCursor),
        result -> {
          if (result.getIsExpired()) {
            restartCopy(segment.getCopyGeneration());
            schedulePage(/* hasBacklog= */ true);
            return;
          }
          ReplicaSegment.Builder recovered = segment.toBuilder();
          for (var changes = new PackedChanges(result.getChanges()); changes.advance(); ) {
            if (changes.getSourcePosition() != PackedChanges.NO_SOURCE_POSITION) {
              recovered
                  .getCursorBuilder()
                  .setNextChangeKey(
                      ChangeKeys.createKeyAfter(changes.getSourcePosition(), changes.copyKey()));
              recovered.setLocalPosition(changes.getPosition());
            }
          }
          segment = recovered.build();
          if (result.getIsCaughtUp()) {
            schedulePage(/* hasBacklog= */ true);
          } else {
            loop.schedule(
                result.getChanges().isEmpty() ? POLL_INTERVAL : Duration.ZERO,
                () -> recoverCursor(result.getCursor()));
          }
        },
        this::handleFailure);
  }

  /** Polls are due at multiples of the interval, so that those for one server share a request. */
  private void schedulePage(boolean hasBacklog) {
    if (hasBacklog) {
      loop.execute(
          () ->
              handlePageOutcome(
                  replicator.runWithBacklogPermit(() -> processPage(/* isSmall= */ false))));
      return;
    }
    absorbNeighbour();
    nextPoll =
        loop.schedule(
            POLL_INTERVAL.minusNanos(
                Math.floorMod(loop.getMonotonicNanos(), POLL_INTERVAL.toNanos())),
            () -> {
              nextPoll = null;
              handlePageOutcome(Futures.invoke(() -> processPage(/* isSmall= */ true)));
            });
  }

  private void handlePageOutcome(CompletableFuture<Boolean> hasBacklog) {
    Futures.handleOutcome(hasBacklog, this::schedulePage, this::handleFailure);
  }

  /**
   * Without this, merges on both sides would accumulate segments. It needs no commit, because a
   * range that applies its changes in order does so in each of its parts.
   */
  private void absorbNeighbour() {
    List<SegmentFollower> followers = region.followers();
    int ownIndex = followers.indexOf(this);
    for (int index : new int[] {ownIndex - 1, ownIndex + 1}) {
      if (index < 0 || index == followers.size()) {
        continue;
      }
      SegmentFollower other = followers.get(index);
      if (other.nextPoll != null
          && other.sourceRegionId == sourceRegionId
          && canJoin(segment, other.segment)) {
        other.nextPoll.cancel();
        followers.remove(index);
        segment =
            index < ownIndex
                ? joinSegments(other.segment, segment)
                : joinSegments(segment, other.segment);
        return;
      }
    }
  }

  private static boolean canJoin(ReplicaSegment first, ReplicaSegment second) {
    return !first.getCursor().hasCopyKey()
        && !second.getCursor().hasCopyKey()
        && first.getCopyGeneration() == second.getCopyGeneration()
        && first.getCursor().getNextChangeKey().equals(second.getCursor().getNextChangeKey());
  }

  private static ReplicaSegment joinSegments(ReplicaSegment lower, ReplicaSegment upper) {
    return lower.toBuilder()
        .setCursor(lower.getCursor().toBuilder().setEndKey(upper.getCursor().getEndKey()))
        .setLocalPosition(Math.max(lower.getLocalPosition(), upper.getLocalPosition()))
        .setMinRetentionVersion(
            Math.min(lower.getMinRetentionVersion(), upper.getMinRetentionVersion()))
        .setCompletePosition(Math.min(lower.getCompletePosition(), upper.getCompletePosition()))
        .setSynchronizedTimeMicros(
            Math.min(lower.getSynchronizedTimeMicros(), upper.getSynchronizedTimeMicros()))
        .build();
  }

  /** Completes with whether the next page should follow at once. */
  private CompletableFuture<Boolean> processPage(boolean isSmall) {
    ReplicaSource source = replica.requireSchema().getReplicaSource();
    if (segment.getCopyGeneration() != source.getCopyGeneration()) {
      restartCopy(source.getCopyGeneration());
      return completedFuture(true);
    }
    long requestTimeMicros = host.cluster().getClusterTimeMicros();
    return replicator
        .getClient(source)
        .readSourcePage(source, segment.getCursor(), isSmall)
        .thenCompose(
            page -> {
              if (page.result().getIsExpired()) {
                restartCopy(source.getCopyGeneration());
                return completedFuture(true);
              }
              page.findRemainder().ifPresent(this::divideSegment);
              return awaitCommit()
                  .thenCompose(_ -> awaitSchema(page.schema().getVersion()))
                  .thenCompose(_ -> applyPage(page, requestTimeMicros));
            });
  }

  private CompletableFuture<Boolean> applyPage(ChangeStreamPage page, long requestTimeMicros) {
    long tableId = replica.requireSchema().getTableId();
    ChangeResult result = page.result();
    long position = ChangeKeys.getWatermark(result.getCursor());
    // After a promotion, assigned timestamps must exceed those that the source has assigned.
    host.timestamps().advanceTo(tableId, Math.max(position, result.getHeadPosition()));
    return PageApplier.applyPage(replica, page)
        .thenApply(
            _ -> {
              ReplicaSegment.Builder next =
                  segment.toBuilder()
                      .setCursor(result.getCursor())
                      .setLocalPosition(host.timestamps().getLastTimestampMicros(tableId));
              if (result.getIsCaughtUp()) {
                next.setMinRetentionVersion(page.schema().getMessage().getRetiredRulesCount());
              }
              if (!result.getCursor().hasCopyKey()) {
                next.setCompletePosition(
                    Math.max(1, Math.max(segment.getCompletePosition(), position)));
                if (result.getIsCaughtUp() || position < result.getHeadPosition()) {
                  long backlogMicros = Math.max(0, result.getHeadPosition() - position);
                  next.setSynchronizedTimeMicros(
                      result.getIsCaughtUp()
                          ? requestTimeMicros
                          : Math.max(
                              segment.getSynchronizedTimeMicros(),
                              requestTimeMicros - backlogMicros));
                }
                if (segment.getCursor().hasCopyKey()) {
                  replicator.requestCheckpoint(
                      region); // The master then reports the end of the copy.
                }
              }
              segment = next.build();
              sourceRegionId = result.getRegionId();
              error = "";
              return page.hasBacklog();
            });
  }

  private void divideSegment(ChangeCursor remainder) {
    var upper =
        new SegmentFollower(
            host,
            replicator,
            region,
            segment.toBuilder().setCursor(remainder).build(),
            /* needsCommit= */ true);
    segment =
        Replicas.narrowSegment(
            segment, new KeyRange(segment.getCursor().getStartKey(), remainder.getStartKey()));
    needsCommit = true;
    region.followers().add(region.followers().indexOf(this) + 1, upper);
    upper.schedulePage(/* hasBacklog= */ true);
  }

  private void restartCopy(int copyGeneration) {
    segment =
        segment.toBuilder()
            .setCursor(Replicas.createCopyCursor(KeyRange.of(segment.getCursor())))
            .setCopyGeneration(copyGeneration)
            .build();
    needsCommit = true;
  }

  private CompletableFuture<Void> awaitCommit() {
    if (!needsCommit) {
      return Futures.completedVoid();
    }
    replica.requireSchema();
    replicator.requestCheckpoint(region);
    return replicator
        .awaitCheckpoint()
        .thenCompose(
            _ -> {
              needsCommit = !region.region().getRecord().getReplicaSegmentsList().contains(segment);
              return awaitCommit();
            });
  }

  /** The master adopts the source's schema within about a second. */
  private CompletableFuture<Void> awaitSchema(int sourceVersion) {
    return replica.requireSchema().getReplicaSource().getSchemaVersion() >= sourceVersion
        ? Futures.completedVoid()
        : Futures.sleep(loop, POLL_INTERVAL).thenCompose(_ -> awaitSchema(sourceVersion));
  }

  private void handleFailure(Throwable failure) {
    if (replica.isFollowing()) {
      error = Objects.toString(Futures.unwrap(failure).getMessage(), failure.toString());
      loop.schedule(RETRY_DELAY, this::startFollowing);
    }
  }
}
