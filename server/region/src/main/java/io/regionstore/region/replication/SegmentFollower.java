package io.regionstore.region.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeCursors;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.ReplicaClock;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.SchemaProgress;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.request.OversizedRowException;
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
 * committed before any further page is read.
 *
 * <p>The segment claims only what a {@link HeadCertificate} proves, and waits at a {@link
 * SchemaBarrier} for the other segments.
 */
final class SegmentFollower {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final HostContext host;
  private final EventLoop loop;
  private final Replicator replicator;
  private final RegionReplica region;
  private final ReplicaAccess replica;
  private final SegmentReader reader;

  /** Changes only between pages, so it is always a valid checkpoint once the log is durable. */
  private ReplicaSegment segment;

  /** Present while the follower is caught up, and waits for its next poll. */
  private EventLoop.@Nullable ScheduledTask nextPoll;

  /** The oldest certificate whose head the segment has yet to reach. */
  private Optional<HeadCertificate> pendingCertificate = Optional.empty();

  /** The row to copy once the cursor has been recovered. */
  private @Nullable ByteString oversizedKey;

  private long sourceRegionId;
  private boolean needsCommit;
  private boolean hasFailed;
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
    this.reader = new SegmentReader(host, replicator, replica);
    this.segment = Replicas.decodeCopyGeneration(segment);
    this.needsCommit = needsCommit;
  }

  /** Returns the segment as the region's record stores it. */
  ReplicaSegment getSegment() {
    return Replicas.encodeCopyGeneration(segment);
  }

  /** Returns the cause of a repeated failure, or nothing if a page has been applied since. */
  String getError() {
    return error;
  }

  void clearError() {
    hasFailed = false;
    error = "";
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
          () -> handlePageOutcome(Futures.invoke(() -> processPage(/* isSmall= */ false))));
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
        pendingCertificate = Optional.empty();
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
        && Replicas.isCertified(first) == Replicas.isCertified(second)
        && first.getSchemaProgress().equals(second.getSchemaProgress())
        && first.getCursor().getNextChangeKey().equals(second.getCursor().getNextChangeKey());
  }

  private static ReplicaSegment joinSegments(ReplicaSegment lower, ReplicaSegment upper) {
    long timeMicros =
        Math.min(lower.getSynchronizedTimeMicros(), upper.getSynchronizedTimeMicros());
    long uptimeMicros =
        Math.min(
            ReplicaClock.computeSynchronizedUptimeMicros(lower),
            ReplicaClock.computeSynchronizedUptimeMicros(upper));
    long completePosition = Math.min(lower.getCompletePosition(), upper.getCompletePosition());
    ReplicaSegment.Builder joined = lower.toBuilder().clearCertifiedPosition();
    if (Replicas.isCertified(lower)) {
      joined.setCertifiedPosition(completePosition);
    }
    return joined
        .setCursor(lower.getCursor().toBuilder().setEndKey(upper.getCursor().getEndKey()))
        .setLocalPosition(Math.max(lower.getLocalPosition(), upper.getLocalPosition()))
        .setMinRetentionVersion(
            Math.min(lower.getMinRetentionVersion(), upper.getMinRetentionVersion()))
        .setCompletePosition(completePosition)
        .setSynchronizedTimeMicros(timeMicros)
        .setUptimeOffsetMicros(timeMicros - uptimeMicros)
        .build();
  }

  /** Completes with whether the next page should follow at once. */
  private CompletableFuture<Boolean> processPage(boolean isSmall) {
    TableSchema schema = replica.requireSchema();
    int copyGeneration = schema.getReplicaSource().getCopyGeneration();
    if (segment.getCopyGeneration() != copyGeneration) {
      repeatCopy(copyGeneration);
      return completedFuture(true);
    }
    if (oversizedKey != null) {
      copyRow(oversizedKey);
      oversizedKey = null;
      return completedFuture(true);
    }
    if (Replicas.isAheadOfSchema(segment.getSchemaProgress(), schema)) {
      return Futures.sleep(loop, POLL_INTERVAL).thenApply(_ -> true);
    }
    return awaitCommit()
        .thenCompose(_ -> reader.readPage(segment.getCursor(), isSmall, this::handlePage));
  }

  /** It discards a page that would have to wait, because the page's memory is shared. */
  private CompletableFuture<Boolean> handlePage(ChangeStreamPage page, ReplicaClock requestTime) {
    TableSchema schema = replica.requireSchema();
    if (!hasAdoptedHistory(schema.getReplicaSource(), page.schema().getMessage())) {
      return completedFuture(false);
    }
    if (page.result().getIsExpired() || omitsUncopiedKeys(page)) {
      restartCopy(segment.getCopyGeneration());
      return completedFuture(true);
    }
    Optional<ChangeCursor> remainder = page.findRemainder();
    if (remainder.isPresent()) {
      divideSegment(remainder.get());
      return completedFuture(true);
    }
    Optional<SchemaBarrier> barrier = SchemaBarrier.findInPage(page, schema);
    ChangeStreamPage applied = barrier.map(SchemaBarrier::prefix).orElse(page);
    if (SkippedFamilies.isSchemaOutdated(page.schema().getMessage(), schema)) {
      return completedFuture(false);
    }
    if (SkippedFamilies.hasCellOfSkippedFamily(applied.result(), schema)) {
      restartCopy(segment.getCopyGeneration());
      return completedFuture(true);
    }
    ChangeResult result = applied.result();
    // After a promotion, assigned timestamps must exceed those that the source has assigned.
    host.timestamps()
        .advanceTo(
            schema.getTableId(),
            Math.max(ChangeKeys.getWatermark(result.getCursor()), result.getHeadPosition()));
    return PageApplier.applyPage(replica, applied)
        .thenApply(
            _ -> {
              recordPage(applied, barrier, requestTime, schema);
              return barrier.isPresent() || page.hasBacklog();
            });
  }

  /** A source of release 0.4.0, whose pages lack {@code may_interleave}, ignores the request. */
  private static boolean omitsUncopiedKeys(ChangeStreamPage page) {
    return page.queryCursor().hasCopyKey()
        && page.queryCursor().getFollowsUncopiedKeys()
        && !page.result().hasMayInterleave();
  }

  /** The master records a restart of the source before any row has a change from after it. */
  private static boolean hasAdoptedHistory(ReplicaSource source, TableSchema sourceSchema) {
    Replicas.checkHistory(source, sourceSchema);
    return source.getHistory().getRestartCount() == sourceSchema.getRestartCount()
        || source.getSchemaVersion() >= sourceSchema.getVersion();
  }

  private void recordPage(
      ChangeStreamPage page,
      Optional<SchemaBarrier> barrier,
      ReplicaClock requestTime,
      TableSchema schema) {
    ChangeResult result = page.result();
    ReplicaSegment.Builder next =
        segment.toBuilder()
            .setCursor(result.getCursor())
            .setLocalPosition(host.timestamps().getLastTimestampMicros(schema.getTableId()));
    Optional<HeadCertificate> certificate = HeadCertificate.findInPage(page, requestTime);
    certificate
        .filter(newest -> newest.isReachedBy(next))
        .or(() -> pendingCertificate.filter(oldest -> oldest.isReachedBy(next)))
        .ifPresent(reached -> recordCertificate(next, reached, schema));
    pendingCertificate =
        pendingCertificate
            .filter(oldest -> !oldest.isReachedBy(next))
            .or(() -> certificate.filter(newest -> !newest.isReachedBy(next)));
    barrier.ifPresent(reached -> advanceSchemaProgress(next, reached.requirement()));
    if (page.schema().getMessage().hasReplicaSource() && !result.hasOriginProgress()) {
      next.clearCompletePosition().clearCertifiedPosition();
    } else if (next.getCompletePosition() == 0
        || barrier.filter(SchemaBarrier::skipsEarlierWrites).isPresent()
        || (result.hasOriginProgress() && result.getOriginProgress().getCompletePosition() == 0)) {
      next.clearCompletePosition().setCertifiedPosition(0);
    }
    // The master waits for these, to adopt a schema or to report the end of a copy.
    int adoptedVersion = schema.getReplicaSource().getSchemaVersion();
    if ((page.schema().getVersion() > adoptedVersion
            && !next.getSchemaProgress().equals(segment.getSchemaProgress()))
        || (segment.getCursor().hasCopyKey() && !next.getCursor().hasCopyKey())
        || (schema.getReplicaSource().getIsChained()
            && Replicas.isCertified(segment) != Replicas.isCertified(next))
        || (segment.getCompletePosition() == 0) != (next.getCompletePosition() == 0)) {
      replicator.requestCheckpoint(region);
    }
    segment = next.build();
    sourceRegionId = result.getRegionId();
    clearError();
  }

  private static void recordCertificate(
      ReplicaSegment.Builder next, HeadCertificate certificate, TableSchema schema) {
    advanceSchemaProgress(next, certificate.schema());
    certificate
        .origin()
        .ifPresent(
            origin -> {
              next.setMinRetentionVersion(origin.getMinRetentionVersion());
              if (certificate.schema().getSchemaVersion()
                  <= schema.getReplicaSource().getSchemaVersion()) {
                certificate.recordCompleteness(next, origin);
              }
            });
  }

  private static void advanceSchemaProgress(ReplicaSegment.Builder next, SchemaProgress reached) {
    SchemaProgress.Builder progress = next.getSchemaProgressBuilder();
    progress
        .setSchemaVersion(Math.max(progress.getSchemaVersion(), reached.getSchemaVersion()))
        .setRetentionVersion(
            Math.max(progress.getRetentionVersion(), reached.getRetentionVersion()))
        .setFamilyId(Math.max(progress.getFamilyId(), reached.getFamilyId()));
  }

  /**
   * Gives the row a segment of its own, which replaces it with the source's current state. Only the
   * source knows which cells it has erased. The other rows keep their changes.
   */
  private void copyRow(ByteString key) {
    ByteString nextKey = key.concat(ByteString.copyFrom(new byte[1]));
    KeyRange range = KeyRange.of(segment.getCursor());
    if (range.contains(nextKey)) {
      divideSegment(
          ChangeCursors.narrowCursor(segment.getCursor(), new KeyRange(nextKey, range.end())));
    }
    if (key.equals(range.start())) {
      restartCopy(segment.getCopyGeneration());
    } else {
      divideSegment(Replicas.createCopyCursor(new KeyRange(key, nextKey)));
    }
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

  /**
   * Copies every row again. A range that has all changes before its cursor keeps applying them to
   * all of its rows, so that those which wait for the copy reach each later rule too.
   */
  private void repeatCopy(int copyGeneration) {
    ChangeCursor cursor = segment.getCursor();
    if (cursor.hasCopyKey() && !cursor.getFollowsUncopiedKeys()) {
      restartCopy(copyGeneration);
    } else {
      startCopy(
          cursor.toBuilder().setCopyKey(cursor.getStartKey()).setFollowsUncopiedKeys(true).build(),
          copyGeneration);
    }
  }

  /** Skips to the source's newest change. A row stays as it is until the copy reaches it. */
  private void restartCopy(int copyGeneration) {
    startCopy(Replicas.createCopyCursor(KeyRange.of(segment.getCursor())), copyGeneration);
  }

  private void startCopy(ChangeCursor cursor, int copyGeneration) {
    segment = segment.toBuilder().setCursor(cursor).setCopyGeneration(copyGeneration).build();
    pendingCertificate = Optional.empty();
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
              needsCommit =
                  !region.region().getRecord().getReplicaSegmentsList().contains(getSegment());
              return awaitCommit();
            });
  }

  private void handleFailure(Throwable failure) {
    if (Futures.unwrap(failure) instanceof OversizedRowException oversized) {
      oversizedKey = oversized.getKey();
      startFollowing();
    } else if (replica.isFollowing()) {
      // A single timeout can mean a slow link.
      if (hasFailed) {
        error = Objects.toString(Futures.unwrap(failure).getMessage(), failure.toString());
      }
      hasFailed = true;
      loop.schedule(RETRY_DELAY, this::startFollowing);
    }
  }
}
