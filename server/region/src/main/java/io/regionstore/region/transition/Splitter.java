package io.regionstore.region.transition;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.RecordLimits;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.metadata.SplitJournal;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.protocol.RegionBoundary.Cause;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitStep;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Job;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The split protocol. {@link #runSplit} and {@link #replaceParent} give the order of its eight
 * steps, and one method per step follows them.
 *
 * <p>The range is offline from step 4 to step 7, for one metadata commit: nothing in between reads
 * a file, creates one, or calls the coordination store. A crash before the commit point leaves the
 * parent in the metadata, and a crash after it leaves both daughters; either way the master
 * recovers the records that it finds, and then deletes the journal record.
 */
public final class Splitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Splitter.class);

  private record DaughterFiles(List<FileReference> lower, List<FileReference> upper) {}

  private final HostContext host;
  private final SplitJournal journal;
  private final CommitQueue commitQueue;
  private final RegionIdAllocator idAllocator;
  private final SplitTracker tracker;
  private int runningCount;

  public Splitter(
      HostContext host,
      SplitJournal journal,
      CommitQueue commitQueue,
      RegionIdAllocator idAllocator) {
    this.host = host;
    this.journal = journal;
    this.commitQueue = commitQueue;
    this.idAllocator = idAllocator;
    tracker = new SplitTracker(host.environment().getEventLoop());
  }

  public SplitTracker getTracker() {
    return tracker;
  }

  int getRunningCount() {
    return runningCount;
  }

  /** Splits an online region near its size median. Fails if it has fewer than two rows. */
  CompletableFuture<Void> splitAtMedian(Region parent) {
    return runTransition(
        parent, () -> chooseSplitKey(parent).thenCompose(key -> runSplit(parent, key, Cause.SIZE)));
  }

  /** Splits an online region at a key above its start key. */
  public CompletableFuture<Void> splitAtKey(Region parent, ByteString splitKey, Cause cause) {
    return runTransition(parent, () -> runSplit(parent, splitKey, cause));
  }

  /** Protects the start of {@code region} from automatic merges, as a requested split does. */
  public CompletableFuture<Void> markBoundaryRequested(Region region) {
    return commitQueue.runExclusively(
        () -> {
          if (!region.isOnline() || region.getLastTransition().isRunning()) {
            throw createRollbackError(region);
          }
          if (region.getRecord().getStartBoundary().getCause() == Cause.LOAD) {
            return Futures.completedVoid(); // It is protected permanently.
          }
          RegionRecord marked =
              RecordTransitions.setStartBoundary(region.getRecord(), createBoundary(Cause.REQUEST));
          return commitQueue
              .commit(List.of(region), List.of(marked))
              .thenAccept(
                  outcome -> {
                    if (!(outcome instanceof CommitQueue.Committed(var records))) {
                      throw createRollbackError(region);
                    }
                    Region.setRecords(List.of(region), records);
                  });
        });
  }

  /** Keeps {@code parent} out of any other transition while {@code protocol} runs. */
  private CompletableFuture<Void> runTransition(
      Region parent, Supplier<CompletableFuture<Void>> protocol) {
    var job = new Job();
    parent.beginTransition(RegionState.SPLITTING, job);
    runningCount++;
    tracker.recordStart(parent);
    return job.endWith(
        Futures.invoke(protocol)
            .whenComplete(
                (_, failure) -> {
                  // This has no effect after a commit or an unknown outcome.
                  parent.markOnline();
                  runningCount--;
                  tracker.recordEnd(parent, failure == null);
                }));
  }

  /** Steps 2 to 8. The probe keeps the parent online unless the master responds. */
  private CompletableFuture<Void> runSplit(Region parent, ByteString splitKey, Cause cause) {
    SplitInTransition split = describeSplit(parent, splitKey, cause);
    return addJournalRecord(parent, split)
        .thenCompose(_ -> commitQueue.probe())
        .thenCompose(_ -> commitQueue.runExclusively(() -> replaceParent(parent, split)))
        .whenComplete((_, _) -> deleteJournalRecord(parent, split));
  }

  /** Steps 3 to 7. No other commit is in flight, so the parent's file list is final. */
  private CompletableFuture<Void> replaceParent(Region parent, SplitInTransition split) {
    return narrowReferences(parent, split)
        .thenCompose(
            files -> {
              takeParentOffline(parent, split);
              return commitDaughters(parent, buildDaughters(parent, split, files));
            })
        .thenAccept(daughters -> openDaughters(parent, daughters));
  }

  /** Step 1. */
  private CompletableFuture<ByteString> chooseSplitKey(Region parent) {
    return host.engine()
        .findSplitKey(parent.getRange(), parent.getMemtables(), parent.getRecord().getFilesList())
        .thenApply(
            key ->
                key.orElseThrow(
                    () ->
                        new StoreException(
                            ErrorCode.INVALID_ARGUMENT, parent + " has fewer than two rows")));
  }

  /** Step 2. */
  private CompletableFuture<Void> addJournalRecord(Region parent, SplitInTransition split) {
    tracker.recordPlan(split);
    reachFailpoint(Failpoint.SPLIT_KEY_CHOSEN);
    return journal
        .add(split)
        .thenRun(() -> tracker.recordStep(parent, SplitStep.PREPARING))
        .thenRun(() -> reachFailpoint(Failpoint.SPLIT_JOURNALED));
  }

  /** Step 3. */
  private CompletableFuture<DaughterFiles> narrowReferences(
      Region parent, SplitInTransition split) {
    List<FileReference> files = parent.getRecord().getFilesList();
    var lowerRange = new KeyRange(parent.getRange().start(), split.getSplitKey());
    var upperRange = new KeyRange(split.getSplitKey(), parent.getRange().end());
    long nowMicros = host.cluster().getClusterTimeMicros();
    return host.engine()
        .narrowReferences(files, lowerRange, nowMicros)
        .thenCombine(
            host.engine().narrowReferences(files, upperRange, nowMicros), DaughterFiles::new);
  }

  /**
   * Step 4. Every admitted write is in the memtable and the log buffer, so nothing has to drain.
   */
  private void takeParentOffline(Region parent, SplitInTransition split) {
    reachFailpoint(Failpoint.SPLIT_PREPARED);
    if (!parent.isOwned() || parent.getRecord().getEpoch() != split.getParentEpoch()) {
      throw createRollbackError(parent);
    }
    parent.markOffline();
    tracker.recordStep(parent, SplitStep.COMMITTING);
    reachFailpoint(Failpoint.SPLIT_PARENT_OFFLINE);
  }

  /** Step 5. Both daughters inherit the parent's redo points. */
  private List<RegionRecord> buildDaughters(
      Region parent, SplitInTransition split, DaughterFiles files) {
    return RecordTransitions.split(parent.getRecord(), split, files.lower(), files.upper());
  }

  /** Step 6, the commit point. The parent stays offline until the outcome is definite. */
  private CompletableFuture<List<RegionRecord>> commitDaughters(
      Region parent, List<RegionRecord> daughters) {
    Optional<String> violation = RecordLimits.findSplitViolation(daughters);
    if (violation.isPresent()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "the split of %s %s".formatted(parent, violation.get()));
    }
    return commitQueue
        .commit(List.of(parent), daughters)
        .thenApply(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> records;
                  case CommitQueue.Superseded _ -> throw createRollbackError(parent);
                  case CommitQueue.Lost _ ->
                      throw new StoreException(
                          ErrorCode.OUTCOME_UNKNOWN, parent + " was lost during its split");
                });
  }

  /** Step 7. */
  private void openDaughters(Region parent, List<RegionRecord> records) {
    reachFailpoint(Failpoint.SPLIT_COMMITTED);
    List<Region> daughters = records.stream().map(parent::createDaughter).toList();
    host.regions().remove(parent);
    daughters.forEach(host.regions()::add);
    reachFailpoint(Failpoint.SPLIT_DAUGHTERS_OPEN);
    LOGGER.debug("Split {} into {}", parent, daughters);
  }

  /** Step 8. The master resolves a record that is left behind. */
  private void deleteJournalRecord(Region parent, SplitInTransition split) {
    if (!parent.isLost()) {
      Futures.logFailure(
          journal.delete(split).thenRun(() -> reachFailpoint(Failpoint.SPLIT_JOURNAL_DELETED)),
          "Deleting the split journal record of " + parent);
    }
  }

  private SplitInTransition describeSplit(Region parent, ByteString splitKey, Cause cause) {
    return SplitInTransition.newBuilder()
        .setTableId(parent.getTableId())
        .setParentId(parent.getId())
        .setParentEpoch(parent.getRecord().getEpoch())
        .setSplitKey(splitKey)
        .setLowerDaughterId(idAllocator.allocateId())
        .setUpperDaughterId(idAllocator.allocateId())
        .setOwnerId(host.getServerId())
        .setBoundary(createBoundary(cause))
        .build();
  }

  private RegionBoundary createBoundary(Cause cause) {
    return RegionBoundary.newBuilder()
        .setCause(cause)
        .setCreationTimeMicros(host.cluster().getClusterTimes().latestMicros())
        .build();
  }

  private static StoreException createRollbackError(Region parent) {
    return new StoreException(ErrorCode.UNAVAILABLE, "the split of " + parent + " was rolled back");
  }

  private void reachFailpoint(Failpoint failpoint) {
    host.environment().reachFailpoint(failpoint);
  }
}
