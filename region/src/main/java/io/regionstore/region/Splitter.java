package io.regionstore.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitStep;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The split protocol, in the order of its eight steps.
 *
 * <p>The range is offline from step 4 to step 7, for one metadata commit: nothing in between reads
 * a file, creates one, or calls the coordination store. A crash before the commit point leaves the
 * parent in the metadata, and a crash after it leaves both daughters; either way the master
 * recovers the records that it finds, and then deletes the journal record.
 */
final class Splitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Splitter.class);

  /** A daughter's id is its server's incarnation id, followed by this many bits of a counter. */
  private static final int DAUGHTER_COUNTER_BITS = 24;

  private final HostContext host;
  private final SplitJournal journal;
  private final CommitQueue commitQueue;
  private final SplitTracker tracker;
  private long daughterCount;
  private int runningCount;

  Splitter(HostContext host, SplitJournal journal, CommitQueue commitQueue) {
    this.host = host;
    this.journal = journal;
    this.commitQueue = commitQueue;
    tracker = new SplitTracker(host.environment().getEventLoop());
  }

  SplitTracker getTracker() {
    return tracker;
  }

  int getRunningCount() {
    return runningCount;
  }

  /** Splits an online region near its size median. Fails if it has fewer than two rows. */
  CompletableFuture<Void> splitAtMedian(Region parent) {
    return split(parent, () -> chooseSplitKey(parent));
  }

  /** Splits an online region at a key above its start key. */
  CompletableFuture<Void> splitAtKey(Region parent, ByteString splitKey) {
    return split(parent, () -> completedFuture(splitKey));
  }

  private CompletableFuture<Void> split(
      Region parent, Supplier<CompletableFuture<ByteString>> splitKey) {
    var job = new Job();
    parent.beginTransition(RegionState.SPLITTING, job);
    runningCount++;
    tracker.recordStart(parent);
    return job.endWith(
        Futures.invoke(splitKey)
            .thenCompose(key -> runJournaledSplit(parent, describeSplit(parent, key)))
            .whenComplete(
                (_, failure) -> {
                  // After a commit or an unknown outcome the parent is closed or lost, and stays
                  // so.
                  parent.markOnline();
                  runningCount--;
                  tracker.recordEnd(parent, failure == null);
                }));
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

  /** Step 2, and the first half of step 3: do not go offline unless the master answers. */
  private CompletableFuture<Void> runJournaledSplit(Region parent, SplitInTransition split) {
    tracker.recordPlan(split);
    reach(Failpoint.SPLIT_KEY_CHOSEN);
    return journal
        .add(split)
        .thenRun(() -> tracker.recordStep(parent, SplitStep.PREPARING))
        .thenRun(() -> reach(Failpoint.SPLIT_JOURNALED))
        .thenCompose(_ -> commitQueue.probe())
        .thenCompose(_ -> commitQueue.runExclusively(() -> prepareDaughters(parent, split)))
        .whenComplete((_, failure) -> deleteJournalRecord(parent, split));
  }

  /** Step 3: no other commit is in flight, so the parent's file list is final. */
  private CompletableFuture<Void> prepareDaughters(Region parent, SplitInTransition split) {
    List<FileReference> files = parent.getRecord().getFilesList();
    var lowerRange = new KeyRange(parent.getRange().start(), split.getSplitKey());
    var upperRange = new KeyRange(split.getSplitKey(), parent.getRange().end());
    return Futures.collectAll(
            List.of(
                host.engine().narrowReferences(files, lowerRange),
                host.engine().narrowReferences(files, upperRange)))
        .thenCompose(halves -> commitDaughters(parent, split, halves.getFirst(), halves.getLast()));
  }

  /** Steps 4 to 6. */
  private CompletableFuture<Void> commitDaughters(
      Region parent,
      SplitInTransition split,
      List<FileReference> lowerFiles,
      List<FileReference> upperFiles) {
    reach(Failpoint.SPLIT_PREPARED);
    if (!parent.isOwned() || parent.getRecord().getEpoch() != split.getParentEpoch()) {
      return failAsRolledBack(parent);
    }
    // Every admitted write is in the memtable and the log buffer already, so nothing has to drain.
    parent.markOffline();
    tracker.recordStep(parent, SplitStep.COMMITTING);
    reach(Failpoint.SPLIT_PARENT_OFFLINE);
    List<RegionRecord> daughters =
        RecordTransitions.split(parent.getRecord(), split, lowerFiles, upperFiles);
    // The commit point. The parent stays offline until the outcome is definite, however long it
    // takes.
    return commitQueue
        .commit(List.of(parent), daughters)
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> openDaughters(parent, records);
                  case CommitQueue.Superseded _ -> failAsRolledBack(parent);
                  case CommitQueue.Lost _ ->
                      Futures.fail(
                          ErrorCode.OUTCOME_UNKNOWN, parent + " was lost during its split");
                });
  }

  /** Step 7. */
  private CompletableFuture<Void> openDaughters(Region parent, List<RegionRecord> records) {
    reach(Failpoint.SPLIT_COMMITTED);

    List<Region> daughters = records.stream().map(parent::createDaughter).toList();
    host.regions().remove(parent);
    daughters.forEach(host.regions()::add);
    reach(Failpoint.SPLIT_DAUGHTERS_OPEN);
    LOGGER.debug("Split {} into {}", parent, daughters);
    return Futures.completedVoid();
  }

  /** Step 8. The master resolves a record that is left behind. */
  private void deleteJournalRecord(Region parent, SplitInTransition split) {
    if (parent.getState() != Region.State.LOST) {
      Futures.logFailure(
          journal.delete(split).thenRun(() -> reach(Failpoint.SPLIT_JOURNAL_DELETED)),
          "Deleting the split journal record of " + parent);
    }
  }

  private SplitInTransition describeSplit(Region parent, ByteString splitKey) {
    return SplitInTransition.newBuilder()
        .setTableId(parent.getTableId())
        .setParentId(parent.getId())
        .setParentEpoch(parent.getRecord().getEpoch())
        .setSplitKey(splitKey)
        .setLowerDaughterId(allocateDaughterId())
        .setUpperDaughterId(allocateDaughterId())
        .setOwnerId(host.getServerId())
        .build();
  }

  private long allocateDaughterId() {
    if (++daughterCount >> DAUGHTER_COUNTER_BITS != 0) {
      host.log().close();
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "this incarnation has used up its region ids");
    }
    return host.getServerId() << DAUGHTER_COUNTER_BITS | daughterCount;
  }

  private static CompletableFuture<Void> failAsRolledBack(Region parent) {
    return Futures.fail(ErrorCode.UNAVAILABLE, "the split of " + parent + " was rolled back");
  }

  private void reach(Failpoint failpoint) {
    host.environment().reachFailpoint(failpoint);
  }
}
