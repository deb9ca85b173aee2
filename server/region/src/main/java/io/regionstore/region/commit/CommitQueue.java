package io.regionstore.region.commit;

import io.regionstore.fileservice.FileService;
import io.regionstore.metadata.RecordDeltas;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.AppliedRetention;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.GrowthRestrictions;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a host's record transitions, one at a time, so that each starts from the result of the
 * one before. A commit whose outcome is unknown is repeated until the outcome is definite.
 */
public final class CommitQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitQueue.class);
  private static final Duration LOST_REGION_TIMEOUT = Duration.ofSeconds(2);

  /**
   * Bounds the new records of a commit. Each then fits a metadata row of 32 MiB, and a split's
   * daughters fit a write of 64 MiB together with the row of their parent.
   */
  static final long MAX_COMMIT_BYTES = 30 << 20;

  /** The most that a new redo point, owner, epoch, version and commit id add to a record. */
  private static final long MAX_OWNERSHIP_CHANGE_BYTES = 64;

  /** The definite result of a commit. */
  public sealed interface Outcome {}

  /**
   * The metadata holds {@code records}, in the order of the replacements. If the commit spans
   * tables, the regions of a table that was dropped meanwhile are closed.
   */
  public record Committed(List<RegionRecord> records) implements Outcome {}

  /**
   * The master raised an epoch or dropped one of the tables first, so no attempt can succeed any
   * more. The regions that are still owned have their current records, with unchanged content.
   */
  public record Superseded() implements Outcome {}

  /** This host has been declared dead or the table was dropped. The regions are now lost. */
  public record Lost() implements Outcome {}

  private final HostContext host;
  private final MetadataCommitter committer;
  private final FileService fileService;
  private final TaskLimiter executor;

  public CommitQueue(HostContext host, MetadataCommitter committer, FileService fileService) {
    this.host = host;
    this.committer = committer;
    this.fileService = fileService;
    this.executor = new TaskLimiter(1, host.environment().getEventLoop());
  }

  /** Runs {@code task} when no other task of this queue is running. */
  public <T> CompletableFuture<T> runExclusively(Supplier<CompletableFuture<T>> task) {
    return executor.submit(task);
  }

  /**
   * Succeeds if the metadata can be changed now. The committer's probe needs no disk space, so this
   * one also fails once only the master's reserve is left, which any commit could exhaust.
   */
  public CompletableFuture<Void> probe() {
    return fileService.lacksRegionLogSpace()
        ? CompletableFuture.failedFuture(createFullDiskError())
        : committer.probeForTransition();
  }

  public static StoreException createFullDiskError() {
    return new StoreException(
        ErrorCode.UNAVAILABLE,
        "the file servers' disks are too full for a split, merge, move, range delete or load");
  }

  /** Omits the space check of {@link #probe}: a takeover would commit more than the drain does. */
  public CompletableFuture<Void> probeForDrain() {
    return committer.probe();
  }

  /**
   * Replaces the records of {@code regions}. The caller runs exclusively, or has the regions to
   * itself. The future fails, with {@code UNAVAILABLE} and no effect, only if the replacements
   * exceed {@link #MAX_COMMIT_BYTES}, or under a {@link GrowthRestriction}. The claim, move or
   * rollback of a single region never does.
   */
  public CompletableFuture<Outcome> commit(List<Region> regions, List<RegionRecord> replacements) {
    return commitJobOutput(regions, replacements, Optional.empty());
  }

  /**
   * As {@link #commit}, but fails with {@code UNAVAILABLE}, and changes nothing, if the rules of
   * {@code retention} were retired before its time.
   */
  CompletableFuture<Outcome> commitJobOutput(
      List<Region> regions, List<RegionRecord> replacements, Optional<AppliedRetention> retention) {
    if (isTooLarge(regions, replacements)) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE,
          "the commit of %d regions, such as %s, has %d bytes of records, and the limit is %d"
              .formatted(
                  regions.size(),
                  regions.getFirst(),
                  sumRecordBytes(replacements),
                  MAX_COMMIT_BYTES));
    }
    CommitRequest.Builder builder = startRequest();
    retention.ifPresent(builder::setAppliedRetention);
    return commit(
        builder, regions, replacements, current -> resolveConflict(regions, replacements, current));
  }

  /**
   * As {@link #commit}, but any conflict, or an excessive size, is {@link Superseded} and leaves
   * the regions as they are.
   */
  public CompletableFuture<Outcome> tryCommit(
      List<Region> regions, List<RegionRecord> replacements) {
    return isTooLarge(regions, replacements)
        ? CompletableFuture.completedFuture(new Superseded())
        : commit(startRequest(), regions, replacements, _ -> new Superseded());
  }

  /**
   * Applies {@code transition} to as many of {@code regions} as fit one commit. A conflict changes
   * nothing. The caller runs exclusively.
   */
  public CompletableFuture<Void> updateFirstBatch(
      List<Region> regions, UnaryOperator<RegionRecord> transition) {
    if (regions.isEmpty() || !host.isRunning()) {
      return Futures.completedVoid();
    }
    List<Region> batch =
        CommitBatches.partitionByRecordBytes(host, regions, region -> region).getFirst();
    return commit(batch, batch.stream().map(Region::getRecord).map(transition).toList())
        .thenAccept(
            outcome -> {
              if (outcome instanceof Committed(var records)) {
                Region.setRecords(batch, records);
              }
            });
  }

  private static boolean isTooLarge(List<Region> regions, List<RegionRecord> replacements) {
    long firstRecordBytes = regions.getFirst().getRecord().getSerializedSize();
    return sumRecordBytes(replacements)
        > Math.max(MAX_COMMIT_BYTES, firstRecordBytes + MAX_OWNERSHIP_CHANGE_BYTES);
  }

  private static long sumRecordBytes(List<RegionRecord> records) {
    return records.stream().mapToLong(RegionRecord::getSerializedSize).sum();
  }

  private CompletableFuture<Outcome> commit(
      CommitRequest.Builder builder,
      List<Region> regions,
      List<RegionRecord> replacements,
      Function<List<RegionRecord>, Outcome> conflictResolver) {
    for (Region region : regions) {
      builder
          .addExpectedBuilder()
          .setRegionId(region.getId())
          .setVersion(region.getRecord().getVersion());
    }
    for (RegionRecord replacement : replacements) {
      builder.addReplacements(replacement.toBuilder().setCommitId(builder.getCommitId()));
    }
    CommitRequest request =
        builder.setIsOpening(regions.stream().allMatch(Region::isOpening)).build();
    CommitRequest delta =
        RecordDeltas.omitKeptFiles(request, regions.stream().map(Region::getRecord).toList());
    return host.retryWhileRunning(() -> committer.commit(delta))
        .handle(
            (response, failure) -> {
              host.scheduleChecks();
              if (failure != null) {
                // An attempt may still succeed. Only the recovery of this host decides that.
                host.log().abort();
                return loseRegions(regions, Futures.unwrap(failure).toString());
              }
              if (regions.stream().noneMatch(Region::isOwned)) {
                return loseRegions(regions, "they were closed during the commit");
              }
              if (response.getIsRetentionOutdated()) {
                throw new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "the compaction of " + regions + " applied a retired retention rule");
              }
              if (response.getIsCommitted()) {
                return new Committed(request.getReplacementsList());
              }
              Outcome outcome = conflictResolver.apply(response.getCurrentRecordsList());
              if (outcome instanceof Superseded
                  && response.getGrowthRestriction() != GrowthRestriction.NO_RESTRICTION) {
                throw GrowthRestrictions.createError(response.getGrowthRestriction());
              }
              return outcome;
            });
  }

  /** Lets the master collect files of this host that no later commit will name. */
  public void abandonFiles(List<Long> fileIds) {
    if (!fileIds.isEmpty() && host.isRunning()) {
      CommitRequest request = startRequest().addAllAbandonedFileIds(fileIds).build();
      Futures.logFailure(
          host.retryWhileRunning(() -> committer.commit(request)), "Abandoning files " + fileIds);
    }
  }

  private CommitRequest.Builder startRequest() {
    return CommitRequest.newBuilder()
        .setCommitId(host.environment().getRandom().nextLong(1, Long.MAX_VALUE))
        .setCommitterId(host.getServerId());
  }

  /**
   * While this host is alive, the only change that the master makes to its records is a rollback,
   * or their removal with their table.
   */
  private Outcome resolveConflict(
      List<Region> regions, List<RegionRecord> replacements, List<RegionRecord> currentRecords) {
    List<RegionRecord> expected = regions.stream().map(Region::getRecord).toList();
    Optional<List<RegionRecord>> unchanged = findSameContent(expected, currentRecords);
    if (unchanged.isPresent() && haveNewerVersion(unchanged.get(), expected)) {
      Region.setRecords(regions, unchanged.get());
      return new Superseded();
    }
    if (!currentRecords.isEmpty()
        && currentRecords.size() < regions.size()
        && findSameContent(currentRecords, expected).isPresent()) {
      loseDroppedRegions(regions, currentRecords);
      return new Superseded();
    }
    // An earlier attempt may have succeeded before a rollback overwrote its commit id.
    Optional<List<RegionRecord>> applied = findSameContent(replacements, currentRecords);
    return applied.isPresent() && haveNewerVersion(applied.get(), expected)
        ? new Committed(applied.get())
        : loseRegions(regions, "the metadata rejected the commit");
  }

  /** Installs {@code currentRecords}, and marks the regions without one as lost. */
  private void loseDroppedRegions(List<Region> regions, List<RegionRecord> currentRecords) {
    Map<Long, RegionRecord> recordsById = indexById(currentRecords);
    var droppedRegions = new ArrayList<Region>();
    for (Region region : regions) {
      RegionRecord record = recordsById.get(region.getId());
      if (record == null) {
        droppedRegions.add(region);
      } else {
        region.setRecord(record);
      }
    }
    loseRegions(droppedRegions, "their table was dropped");
  }

  private static Map<Long, RegionRecord> indexById(List<RegionRecord> records) {
    return records.stream().collect(Collectors.toMap(RegionRecord::getRegionId, record -> record));
  }

  private static Optional<List<RegionRecord>> findSameContent(
      List<RegionRecord> records, List<RegionRecord> candidates) {
    Map<Long, RegionRecord> candidatesById = indexById(candidates);
    var matches = new ArrayList<RegionRecord>();
    for (RegionRecord record : records) {
      RegionRecord candidate = candidatesById.get(record.getRegionId());
      if (candidate != null && RecordTransitions.hasSameContent(record, candidate)) {
        matches.add(candidate);
      }
    }
    return matches.size() == records.size() ? Optional.of(matches) : Optional.empty();
  }

  private static boolean haveNewerVersion(List<RegionRecord> records, List<RegionRecord> expected) {
    return records.stream().mapToLong(RegionRecord::getVersion).sum()
        > expected.stream().mapToLong(RegionRecord::getVersion).sum();
  }

  private Outcome loseRegions(List<Region> regions, String reason) {
    LOGGER.info("Lost {}: {}", regions, reason);
    regions.forEach(Region::markLost);
    host.environment().getEventLoop().schedule(LOST_REGION_TIMEOUT, () -> stopHostIfLost(regions));
    return new Lost();
  }

  /** Unless their table was dropped, lost regions can serve again only after a fence of the log. */
  private void stopHostIfLost(List<Region> regions) {
    if (regions.stream().anyMatch(Region::isLost)) {
      host.log().abort();
    }
  }
}
