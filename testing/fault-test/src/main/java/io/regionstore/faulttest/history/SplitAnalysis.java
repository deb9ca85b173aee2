package io.regionstore.faulttest.history;

import io.regionstore.faulttest.history.Event.Interval;
import io.regionstore.faulttest.history.Event.ListedRegion;
import io.regionstore.faulttest.history.Event.Listing;
import io.regionstore.faulttest.history.Event.MergeRequest;
import io.regionstore.faulttest.history.Event.RowOperation;
import io.regionstore.faulttest.history.Event.SplitRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds every split of a history, as a boundary that is new in a listing, and its unavailability.
 *
 * <p>That is the longest single-row operation on the parent's range that overlaps the split. A
 * requested split lasts as long as its request, and has a probe. A split by size is only known to
 * lie between two listings, and only ordinary operations observe it. A requested merge is measured
 * like a requested split.
 */
public final class SplitAnalysis {
  /** {@code unavailableNanos} is 0 if no operation observed the split. */
  public record RangeChange(Interval time, long unavailableNanos, boolean isHitByFault) {}

  private final List<Event.Fault> faults;
  private final Map<String, List<SplitRequest>> requestsByKey;
  private final NavigableMap<String, List<RowOperation>> operationsByKey;

  private SplitAnalysis(List<Event> events) {
    faults = History.selectEvents(events, Event.Fault.class);
    requestsByKey =
        History.selectEvents(events, SplitRequest.class).stream()
            .collect(Collectors.groupingBy(request -> RowFormat.formatKey(request.key())));
    operationsByKey =
        History.selectEvents(events, RowOperation.class).stream()
            .filter(operation -> !operation.isBatched())
            .collect(
                Collectors.groupingBy(
                    operation -> RowFormat.formatKey(operation.key()),
                    TreeMap::new,
                    Collectors.toList()));
  }

  public static List<RangeChange> findSplits(List<Event> events) {
    var analysis = new SplitAnalysis(events);
    var splits = new ArrayList<RangeChange>();
    var boundaries = new TreeSet<>(List.of(""));
    long previousStartNanos = 0;
    // Each boundary last appeared or disappeared before this time. Earlier listings may be stale.
    var changeNanosByBoundary = new HashMap<String, Long>();
    for (Event event : events) {
      if (event instanceof MergeRequest merge && merge.isAcknowledged()) {
        boundaries.remove(merge.upper().startKey());
        changeNanosByBoundary.put(merge.upper().startKey(), merge.time().endNanos());
      }
      if (!(event instanceof Listing listing)) {
        continue;
      }
      Predicate<String> isListingCurrent =
          key -> changeNanosByBoundary.getOrDefault(key, 0L) <= listing.time().startNanos();
      // Only a listing shows an automatic merge, or one whose request failed.
      List<String> removedKeys =
          boundaries.tailSet("", /* inclusive= */ false).stream()
              .filter(key -> !listing.hasBoundary(key))
              .filter(isListingCurrent)
              .toList();
      removedKeys.forEach(boundaries::remove);
      var window = new Interval(previousStartNanos, listing.time().endNanos());
      List<String> newKeys =
          listing.regions().stream()
              .map(ListedRegion::startKey)
              .filter(key -> !boundaries.contains(key))
              .filter(isListingCurrent)
              .toList();
      newKeys.forEach(key -> splits.add(analysis.measureSplit(key, boundaries, window)));
      boundaries.addAll(newKeys);
      Stream.concat(removedKeys.stream(), newKeys.stream())
          .forEach(key -> changeNanosByBoundary.put(key, listing.time().endNanos()));
      previousStartNanos = Math.max(previousStartNanos, listing.time().startNanos());
    }
    return splits;
  }

  /** Returns the requested merges that were acknowledged, or that the next listing shows. */
  static List<RangeChange> findMerges(List<Event> events) {
    var analysis = new SplitAnalysis(events);
    List<Listing> listings = History.selectEvents(events, Listing.class);
    return History.selectEvents(events, MergeRequest.class).stream()
        .filter(
            merge ->
                merge.isAcknowledged()
                    || listings.stream()
                        .filter(listing -> listing.time().startNanos() > merge.time().endNanos())
                        .limit(1)
                        .anyMatch(listing -> !listing.hasBoundary(merge.upper().startKey())))
        .map(
            merge ->
                analysis.measureRange(
                    merge.lower().startKey(), merge.upper().endKey(), merge.time()))
        .toList();
  }

  private RangeChange measureSplit(String key, NavigableSet<String> boundaries, Interval window) {
    Interval time =
        requestsByKey.getOrDefault(key, List.of()).stream()
            .map(SplitRequest::time)
            .filter(window::overlaps)
            .findFirst()
            .orElse(window);
    return measureRange(
        boundaries.headSet(key).getLast(),
        Objects.requireNonNullElse(boundaries.higher(key), ""),
        time);
  }

  /** An empty {@code endKey} is unbounded. */
  private RangeChange measureRange(String startKey, String endKey, Interval time) {
    long unavailableNanos =
        operationsByKey.subMap(startKey, endKey.isEmpty() ? "\uffff" : endKey).values().stream()
            .flatMap(List::stream)
            .map(RowOperation::time)
            .filter(time::overlaps)
            .mapToLong(Interval::getDurationNanos)
            .max()
            .orElse(0);
    return new RangeChange(
        time, unavailableNanos, faults.stream().anyMatch(fault -> fault.time().overlaps(time)));
  }
}
