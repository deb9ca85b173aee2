package io.regionstore.master.recovery;

import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The regions from earlier terms that no owner has served in this term. Their outages may be of any
 * length, because no master stores when one began.
 */
public final class InheritedOutages {
  /** The time that the owners get in a new term. It is below a client's default timeout of 30 s. */
  public static final Duration GRACE_PERIOD = Duration.ofSeconds(15);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final long startNanos;

  /** The owners at the start of this term that have sent no report. All of their regions count. */
  private final Set<Long> unreportedOwnerIds;

  /** The regions that count although their owner has reported, or has changed. */
  private final Set<Long> regionIds = new TreeSet<>();

  public InheritedOutages(MasterTerm term, MetadataStore store, ServerMonitor monitor) {
    this.term = term;
    this.monitor = monitor;
    state = store.getState();
    startNanos = term.getNowNanos();
    unreportedOwnerIds = new TreeSet<>(state.getOwnerIds());
    store.addListener(changes -> changes.forEach(this::processChange));
    monitor.addReportListener(this::processReport);
  }

  /** Completes once no such region remains, or the {@link #GRACE_PERIOD} has ended. */
  public CompletableFuture<Void> awaitSettled() {
    if (streamRegions().findAny().isEmpty()) {
      return Futures.completedVoid();
    }
    if (term.getNowNanos() - startNanos >= GRACE_PERIOD.toNanos()) {
      return monitor.refreshReports();
    }
    return term.bind(Futures.sleep(term.getLoop(), POLL_INTERVAL)).thenCompose(_ -> awaitSettled());
  }

  public List<RegionRecord> listRegions() {
    return streamRegions().distinct().toList();
  }

  private Stream<RegionRecord> streamRegions() {
    return Stream.concat(
        unreportedOwnerIds.stream().flatMap(ownerId -> state.getOwnedRegions(ownerId).stream()),
        regionIds.stream().flatMap(regionId -> Stream.ofNullable(state.findRegion(regionId))));
  }

  private void processChange(RowChange change) {
    RegionRecord oldRecord = change.oldRow().getRegion();
    if (change.oldRow().hasRegion() && change.newRow().getRegion().getOwnerId() == 0) {
      regionIds.remove(oldRecord.getRegionId());
    } else if (change.isOwnerChange() && unreportedOwnerIds.contains(oldRecord.getOwnerId())) {
      regionIds.add(oldRecord.getRegionId());
    }
  }

  private void processReport(ServerSession server) {
    if (unreportedOwnerIds.remove(server.getId())) {
      state.getOwnedRegionIds(server.getId()).stream()
          .filter(regionId -> !server.load.isServing(regionId))
          .forEach(regionIds::add);
    } else if (!regionIds.isEmpty()) {
      state.getOwnedRegionIds(server.getId()).stream()
          .filter(server.load::isServing)
          .forEach(regionIds::remove);
    }
  }
}
