package io.regionstore.faulttest.history;

import io.regionstore.faulttest.history.Event.Interval;
import io.regionstore.faulttest.history.Event.ListedRegion;
import io.regionstore.faulttest.history.Event.Listing;
import io.regionstore.faulttest.history.Event.RowOperation;
import io.regionstore.faulttest.history.Event.SplitRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds every split of a history, as a boundary that is new in a listing, and its unavailability.
 *
 * <p>That is the longest single-row operation on the parent's range that overlaps the split. A
 * requested split lasts as long as its request, and has a probe. A split by size is only known to
 * lie between two listings, and only ordinary operations observe it.
 */
public final class SplitAnalysis {
  /** {@code unavailableNanos} is 0 if no operation observed the split. */
  public record Split(Interval time, long unavailableNanos, boolean isHitByFault) {}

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

  public static List<Split> findSplits(List<Event> events) {
    var analysis = new SplitAnalysis(events);
    var splits = new ArrayList<Split>();
    var boundaries = new TreeSet<>(List.of(""));
    long previousStartNanos = 0;
    for (Listing listing : History.selectEvents(events, Listing.class)) {
      var window = new Interval(previousStartNanos, listing.time().endNanos());
      List<String> newKeys =
          listing.regions().stream()
              .map(ListedRegion::startKey)
              .filter(key -> !boundaries.contains(key))
              .toList();
      newKeys.forEach(key -> splits.add(analysis.measureSplit(key, boundaries, window)));
      boundaries.addAll(newKeys);
      previousStartNanos = Math.max(previousStartNanos, listing.time().startNanos());
    }
    return splits;
  }

  private Split measureSplit(String key, NavigableSet<String> boundaries, Interval window) {
    Interval time =
        requestsByKey.getOrDefault(key, List.of()).stream()
            .map(SplitRequest::time)
            .filter(window::overlaps)
            .findFirst()
            .orElse(window);
    String endKey = Objects.requireNonNullElse(boundaries.higher(key), "\uffff");
    long unavailableNanos =
        operationsByKey.subMap(boundaries.lower(key), endKey).values().stream()
            .flatMap(List::stream)
            .map(RowOperation::time)
            .filter(time::overlaps)
            .mapToLong(Interval::getDurationNanos)
            .max()
            .orElse(0);
    return new Split(
        time, unavailableNanos, faults.stream().anyMatch(fault -> fault.time().overlaps(time)));
  }
}
