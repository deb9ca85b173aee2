package io.regionstore.faulttest.history;

import io.regionstore.faulttest.history.Event.Interval;
import io.regionstore.faulttest.history.Event.ListedRegion;
import io.regionstore.faulttest.history.Event.Listing;
import io.regionstore.faulttest.history.Event.MergeRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that no split or merge is undone: a region that was replaced never returns, and a boundary
 * disappears only by a merge. Each listing is compared with the events that ended before it began.
 */
final class BoundaryChecker {
  private final List<Listing> listings;
  private final Map<String, List<MergeRequest>> mergesByBoundary;
  private final Duration mergeQuietTime;
  private final List<String> violations = new ArrayList<>();

  /** Each boundary existed at some moment after this time. */
  private final Map<String, Long> presenceNanosByBoundary = new HashMap<>();

  private final Set<Long> presentRegionIds = new HashSet<>();

  /** Each region was replaced before this time. */
  private final Map<Long, Long> absenceNanosByRegionId = new HashMap<>();

  private final Set<Long> mergedParentIds = new HashSet<>();

  private BoundaryChecker(List<Event> events, Duration mergeQuietTime) {
    this.mergeQuietTime = mergeQuietTime;
    listings =
        History.selectEvents(events, Listing.class).stream()
            .sorted(Comparator.comparingLong(listing -> listing.time().startNanos()))
            .toList();
    mergesByBoundary =
        History.selectEvents(events, MergeRequest.class).stream()
            .collect(Collectors.groupingBy(merge -> merge.upper().startKey()));
  }

  /** An automatic merge may remove a boundary that has existed for {@code mergeQuietTime}. */
  static List<String> findViolations(List<Event> events, Duration mergeQuietTime) {
    var checker = new BoundaryChecker(events, mergeQuietTime);
    var laterEvents =
        new ArrayDeque<>(
            events.stream()
                .sorted(Comparator.comparingLong(event -> event.time().endNanos()))
                .toList());
    for (Listing listing : checker.listings) {
      while (laterEvents.getFirst().time().endNanos() < listing.time().startNanos()) {
        checker.addEarlierEvent(laterEvents.removeFirst());
      }
      checker.checkRegionIds(listing);
      checker.checkBoundaries(listing);
    }
    return checker.violations;
  }

  private void addEarlierEvent(Event event) {
    long startNanos = event.time().startNanos();
    switch (event) {
      case Listing listing -> {
        for (ListedRegion region : listing.regions()) {
          presenceNanosByBoundary.merge(region.startKey(), startNanos, Math::max);
          presentRegionIds.add(region.id());
        }
      }
      case Event.SplitRequest split when split.isAcknowledged() ->
          presenceNanosByBoundary.merge(RowFormat.formatKey(split.key()), startNanos, Math::max);
      case MergeRequest merge when merge.isAcknowledged() ->
          mergedParentIds.addAll(List.of(merge.lower().id(), merge.upper().id()));
      default -> {}
    }
  }

  private void checkRegionIds(Listing listing) {
    Set<Long> listedIds =
        listing.regions().stream().map(ListedRegion::id).collect(Collectors.toSet());
    for (long regionId : listedIds) {
      if (mergedParentIds.contains(regionId)) {
        violations.add(
            "ATOMIC_MERGE: region %d, a parent of a completed merge, is in the listing at %s"
                .formatted(regionId, listing.time()));
      } else if (getAbsenceNanos(regionId) < listing.time().startNanos()) {
        violations.add(
            "TILING: region %d, which was replaced, is in the listing at %s"
                .formatted(regionId, listing.time()));
      }
    }
    for (long regionId : presentRegionIds) {
      if (!listedIds.contains(regionId)) {
        absenceNanosByRegionId.merge(regionId, listing.time().endNanos(), Math::min);
      }
    }
    presentRegionIds.retainAll(listedIds);
  }

  private void checkBoundaries(Listing listing) {
    Set<String> listedKeys =
        listing.regions().stream().map(ListedRegion::startKey).collect(Collectors.toSet());
    presenceNanosByBoundary.forEach(
        (key, presenceNanos) -> {
          var window = new Interval(presenceNanos, listing.time().endNanos());
          if (!listedKeys.contains(key)
              && !mayHaveMergedOnRequest(key, window)
              && !mayHaveMergedAutomatically(key, window)) {
            violations.add(
                "ATOMIC_SPLIT: the completed split at '%s' is missing from the listing at %s"
                    .formatted(key, listing.time()));
          }
        });
    presenceNanosByBoundary.keySet().retainAll(listedKeys);
  }

  /** A request that was not acknowledged can take effect for as long as its upper parent exists. */
  private boolean mayHaveMergedOnRequest(String key, Interval window) {
    return mergesByBoundary.getOrDefault(key, List.of()).stream()
        .map(
            merge ->
                merge.isAcknowledged()
                    ? merge.time()
                    : new Interval(merge.time().startNanos(), getAbsenceNanos(merge.upper().id())))
        .anyMatch(window::overlaps);
  }

  private boolean mayHaveMergedAutomatically(String key, Interval window) {
    long maxCreationNanos = window.endNanos() - mergeQuietTime.toNanos();
    return maxCreationNanos >= 0
        && listings.stream()
            .filter(listing -> listing.time().startNanos() > maxCreationNanos)
            .filter(listing -> listing.time().endNanos() < window.startNanos())
            .allMatch(listing -> listing.hasBoundary(key));
  }

  private long getAbsenceNanos(long regionId) {
    return absenceNanosByRegionId.getOrDefault(regionId, Long.MAX_VALUE);
  }
}
