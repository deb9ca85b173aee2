package io.regionstore.faulttest.history;

import io.regionstore.faulttest.history.Event.ListedRegion;
import io.regionstore.faulttest.history.Event.Listing;
import io.regionstore.faulttest.history.Event.Outcome;
import io.regionstore.faulttest.history.Event.RangeScan;
import io.regionstore.faulttest.history.Event.RowOperation;
import io.regionstore.faulttest.history.Event.ScannedRow;
import io.regionstore.faulttest.history.SplitAnalysis.RangeChange;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks a history against the store's guarantees. It needs no cluster.
 *
 * <p>Linearizability of each row implies durability, a single owner, atomic rows, that a rejected
 * write never applies and that no write applies twice. A scan counts as a read of every key that it
 * covered, so a missing or stale row violates linearizability too. A range delete counts as one
 * delete of each of its keys.
 */
public final class HistoryChecker {
  static final Duration MAX_SETTLING_TIME = Duration.ofSeconds(30);
  private static final double MAX_SPLIT_P99_MILLIS = 2000;
  private static final int MIN_SPLITS_FOR_P99 = 300;
  private static final int MAX_REPORTED_VIOLATIONS = 100;
  private static final String UNREACHABLE_FILE_TEXT = "has no intact replica";

  /** Such an outage may be shorter than 30 s. A longer one gets another message. */
  private static final String INHERITED_OUTAGE_TEXT = "since this master became active";

  private static final String AVAILABILITY_PREFIX = "AVAILABLE: ";

  private final Set<String> violations = new LinkedHashSet<>();
  private final Map<Integer, List<RowOperation>> operationsByKey = new TreeMap<>();
  // From the latest check. A file or quorum returns with its servers; a lost one never does.
  private final List<String> outageViolations = new ArrayList<>();

  private final ExpiryRules expiryRules;

  private HistoryChecker(ExpiryRules expiryRules) {
    this.expiryRules = expiryRules;
  }

  /** {@code events} are in the order in which they ended. */
  public static Verdict checkHistory(List<Event> events) {
    return checkHistory(events, new Settings(Map.of()));
  }

  /** Checks the history of a cluster that runs with {@code settings}. */
  public static Verdict checkHistory(List<Event> events, Settings settings) {
    var checker = new HistoryChecker(new ExpiryRules(events));
    events.forEach(checker::checkEvent);
    BoundaryChecker.findViolations(events, settings.get(MasterSettings.MERGE_QUIET_TIME))
        .forEach(checker::addViolation);
    UndoRules.findViolations(events, settings.get(MasterSettings.UNDO_PERIOD))
        .forEach(checker::addViolation);
    checker.outageViolations.forEach(checker::addViolation);
    StreamRules.findViolations(events, checker.operationsByKey, checker.expiryRules)
        .forEach(checker::addViolation);
    checker.operationsByKey.values().stream()
        .map(operations -> RowLinearizer.findViolation(operations, checker.expiryRules))
        .flatMap(Optional::stream)
        .forEach(description -> checker.addViolation("LINEARIZABLE: " + description));
    return checker.createVerdict(events);
  }

  private void checkEvent(Event event) {
    switch (event) {
      case RowOperation operation -> addOperation(operation);
      case RangeScan scan -> checkScan(scan);
      case Event.SnapshotScan snapshot -> checkSnapshot(snapshot);
      case Event.RangeDelete(var time, int startKey, int endKey, var outcome) -> {
        for (int key = startKey; key < endKey; key++) {
          addOperation(new RowOperation(time, key, new Action.DeleteRow(), outcome, true));
        }
      }
      case Listing listing -> checkListing(listing);
      case Event.ClusterCheck check -> {
        outageViolations.clear();
        for (String violation : check.violations()) {
          if (violation.contains(UNREACHABLE_FILE_TEXT)
              || violation.contains(INHERITED_OUTAGE_TEXT)
              || violation.startsWith(AVAILABILITY_PREFIX)) {
            outageViolations.add(violation);
          } else {
            addViolation(violation);
          }
        }
      }
      case Event.Settling(var time, boolean isSettled) -> {
        if (!isSettled || time.getDurationNanos() > MAX_SETTLING_TIME.toNanos()) {
          addViolation(
              "ATOMIC_SPLIT: not settled within %s: %s".formatted(MAX_SETTLING_TIME, event));
        }
      }
      case Event.Anomaly(var time, String description) ->
          addViolation("ANOMALY: at %d ms, %s".formatted(time.endNanos() / 1_000_000, description));
      case Event.ExpiryCheck check ->
          expiryRules.findViolation(check).ifPresent(text -> addViolation("EXPIRY: " + text));
      case Event.SplitRequest _,
          Event.MergeRequest _,
          Event.Move _,
          Event.MissingUndoSnapshot _,
          Event.StreamedChange _,
          Event.StreamEnd _,
          Event.ReplicaRow _,
          Event.Fault _,
          Event.WrongClocks _ -> {}
    }
  }

  private void addOperation(RowOperation operation) {
    operationsByKey.computeIfAbsent(operation.key(), _ -> new ArrayList<>()).add(operation);
  }

  private void checkScan(RangeScan scan) {
    int step = scan.isReverse() ? -1 : 1;
    int nextKey = scan.isReverse() ? scan.endKey() - 1 : scan.startKey();
    int stopKey = scan.isReverse() ? scan.startKey() - 1 : scan.endKey();
    if (scan.rows().size() > scan.limit()) {
      addViolation("SCAN_ORDER: more rows than the limit in %s".formatted(scan));
    }
    for (ScannedRow row : scan.rows()) {
      if ((row.key() - nextKey) * step < 0 || (stopKey - row.key()) * step <= 0) {
        addViolation(
            "SCAN_ORDER: key %d is out of order or range in %s".formatted(row.key(), scan));
        return;
      }
      for (; nextKey != row.key(); nextKey += step) {
        addScanRead(scan, nextKey, RowState.ABSENT);
      }
      addScanRead(scan, nextKey, row.state());
      nextKey += step;
    }
    for (; scan.rows().size() < scan.limit() && nextKey != stopKey; nextKey += step) {
      addScanRead(scan, nextKey, RowState.ABSENT);
    }
  }

  /**
   * A snapshot is a read during its creation. Wrong clocks can expire its cells until the clone is
   * scanned.
   */
  private void checkSnapshot(Event.SnapshotScan snapshot) {
    RangeScan scan = snapshot.scan();
    checkScan(
        expiryRules.hasWrongClocks(snapshot.time())
            ? new RangeScan(
                snapshot.time(),
                scan.startKey(),
                scan.endKey(),
                scan.isReverse(),
                scan.limit(),
                scan.rows())
            : scan);
  }

  private void addScanRead(RangeScan scan, int key, RowState state) {
    addOperation(
        new RowOperation(scan.time(), key, new Action.Read(state), Outcome.ACKNOWLEDGED, true));
  }

  private void checkListing(Listing listing) {
    if (!isTiling(listing.regions())) {
      addViolation("TILING: the regions do not cover each key once in %s".formatted(listing));
    }
  }

  private static boolean isTiling(List<ListedRegion> regions) {
    String expectedStartKey = "";
    for (int index = 0; index < regions.size(); index++) {
      ListedRegion region = regions.get(index);
      boolean isEndValid =
          index == regions.size() - 1
              ? region.endKey().isEmpty()
              : region.endKey().compareTo(region.startKey()) > 0;
      if (!isEndValid || !region.startKey().equals(expectedStartKey)) {
        return false;
      }
      expectedStartKey = region.endKey();
    }
    return !regions.isEmpty();
  }

  private Distribution checkAvailability(String invariant, List<RangeChange> changes) {
    Distribution unavailability = summarizeChanges(changes.stream());
    if (unavailability.count() >= MIN_SPLITS_FOR_P99
        && unavailability.p99Ms() >= MAX_SPLIT_P99_MILLIS) {
      addViolation(
          "%s: expected a p99 under %.0f ms, got %s"
              .formatted(invariant, MAX_SPLIT_P99_MILLIS, unavailability));
    }
    return unavailability;
  }

  private Verdict createVerdict(List<Event> events) {
    List<RangeChange> splits = SplitAnalysis.findSplits(events);
    List<RangeChange> merges = SplitAnalysis.findMerges(events);
    Distribution splitUnavailability = checkAvailability("SPLIT_AVAILABILITY", splits);
    Distribution mergeUnavailability = checkAvailability("MERGE_AVAILABILITY", merges);
    Map<Outcome, Long> outcomeCounts =
        History.selectEvents(events, RowOperation.class).stream()
            .collect(Collectors.groupingBy(RowOperation::outcome, Collectors.counting()));
    if (!outcomeCounts.containsKey(Outcome.ACKNOWLEDGED)) {
      addViolation(
          "ANOMALY: none of %d events is an acknowledged row operation".formatted(events.size()));
    }
    List<Event.Fault> faults = History.selectEvents(events, Event.Fault.class);
    return new Verdict(
        List.copyOf(violations),
        outcomeCounts.getOrDefault(Outcome.ACKNOWLEDGED, 0L),
        outcomeCounts.getOrDefault(Outcome.REFUSED, 0L),
        outcomeCounts.getOrDefault(Outcome.UNKNOWN, 0L),
        History.selectEvents(events, RangeScan.class).size(),
        History.selectEvents(events, Event.RangeDelete.class).stream()
            .filter(delete -> delete.outcome() == Outcome.ACKNOWLEDGED)
            .count(),
        History.selectEvents(events, Listing.class).size(),
        History.selectEvents(events, Event.Move.class).size(),
        splits.size(),
        merges.size(),
        History.selectEvents(events, Event.SnapshotScan.class).size(),
        faults.size(),
        faults.stream()
            .collect(Collectors.groupingBy(Event.Fault::kind, TreeMap::new, Collectors.counting())),
        splitUnavailability,
        summarizeChanges(splits.stream().filter(RangeChange::isHitByFault)),
        mergeUnavailability,
        summarizeChanges(merges.stream().filter(RangeChange::isHitByFault)),
        Distribution.summarizeNanos(
            History.selectEvents(events, Event.Settling.class).stream()
                .mapToLong(settling -> settling.time().getDurationNanos())));
  }

  private static Distribution summarizeChanges(Stream<RangeChange> splits) {
    return Distribution.summarizeNanos(
        splits.mapToLong(RangeChange::unavailableNanos).filter(nanos -> nanos > 0));
  }

  private void addViolation(String description) {
    if (violations.size() < MAX_REPORTED_VIOLATIONS) {
      violations.add(description);
    }
  }
}
