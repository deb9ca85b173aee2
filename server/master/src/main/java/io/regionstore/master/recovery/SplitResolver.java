package io.regionstore.master.recovery;

import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.AgeTracker;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.metadata.SplitJournal;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves the journal records of splits whose owner is dead or stuck. If the parent is still at
 * the journaled epoch, a CAS raises that epoch, so that a delayed split commit fails. Otherwise the
 * metadata has decided already. Only then is the journal record deleted.
 */
public final class SplitResolver {
  private static final Logger LOGGER = LoggerFactory.getLogger(SplitResolver.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_SPLIT_DURATION = Duration.ofSeconds(10);

  private final MasterTerm term;
  private final MetadataStore store;
  private final TakeoverPriorities priorities;
  private final SplitJournal journal;
  private final AgeTracker ages = new AgeTracker();

  public SplitResolver(MasterTerm term, MetadataStore store, TakeoverPriorities priorities) {
    this.term = term;
    this.store = store;
    this.priorities = priorities;
    journal = new SplitJournal(term.getContext().coordinationStore());
  }

  public void start() {
    term.repeatTask(POLL_INTERVAL, "resolving splits", this::resolveStaleSplits);
  }

  public CompletableFuture<List<SplitInTransition>> listSplits() {
    return journal.list();
  }

  /** Returns how long this term has known of {@code split}. */
  public Duration getAge(SplitInTransition split) {
    return ages.getAge(split.getLowerDaughterId(), term.getNowNanos());
  }

  public Duration getOldestAge() {
    return ages.getOldestAge(term.getNowNanos());
  }

  private CompletableFuture<Void> resolveStaleSplits() {
    return listSplits()
        .thenCompose(
            splits -> {
              splits.forEach(priorities::recordSplit);
              ages.setPresentIds(
                  splits.stream().map(SplitInTransition::getLowerDaughterId).toList(),
                  term.getNowNanos());
              return Futures.awaitAll(
                  splits.stream().filter(this::isStale).map(this::resolveSplit).toList());
            });
  }

  private boolean isStale(SplitInTransition split) {
    // Without its parent, the split has been decided, and the owner's deletion may have been lost.
    return store.getState().findServer(split.getOwnerId()) == null
        || store.getState().findRegion(split.getParentId()) == null
        || getAge(split).compareTo(MAX_SPLIT_DURATION) > 0;
  }

  private CompletableFuture<Void> resolveSplit(SplitInTransition split) {
    return store
        .update(
            edit -> {
              RegionRecord parent = store.getState().findRegion(split.getParentId());
              if (parent != null && parent.getEpoch() == split.getParentEpoch()) {
                LOGGER.info("rolling back the split of regionId={}", parent.getRegionId());
                edit.putRow(MetadataRows.of(RecordTransitions.raiseEpoch(parent)));
              }
            })
        .thenCompose(_ -> journal.delete(split));
  }
}
