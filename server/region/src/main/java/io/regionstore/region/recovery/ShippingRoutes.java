package io.regionstore.region.recovery;

import io.regionstore.protocol.FollowedRanges;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.region.core.Region;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides a host's key ranges among its followers. Rows are routed by key, so a split needs no
 * update. A range is <i>complete</i> at a follower once the rows from before its subscription are
 * flushed. A range that changes its follower goes to both until then. Owned by the event loop.
 */
final class ShippingRoutes {
  /** {@code stream} gets every row of a range whose LSN is above {@code startLsn}. */
  record Subscription(FollowerStream stream, long startLsn) {}

  /**
   * The range of one region, as of the last update.
   *
   * @param subscriptions oldest first
   */
  record Route(
      long tableId, KeyRange range, long oldestUnflushedLsn, List<Subscription> subscriptions) {
    boolean isComplete(Subscription subscription) {
      return oldestUnflushedLsn > subscription.startLsn;
    }
  }

  /** A follower may have this fraction more regions than another, so that few splits change one. */
  private static final double MAX_IMBALANCE = 0.25;

  private Map<Long, RangeIndex<Route>> routesByTableId = Map.of();

  @Nullable RangeIndex<Route> findRoutes(long tableId) {
    return routesByTableId.get(tableId);
  }

  /**
   * Gives each region of {@code tables} a route, and a subscription to one of {@code targets}.
   *
   * @param routedLsn the last entry whose rows have been routed
   */
  void updateRoutes(Collection<List<Region>> tables, List<FollowerStream> targets, long routedLsn) {
    var newRoutesByTableId = new LinkedHashMap<Long, RangeIndex<Route>>();
    for (List<Region> regions : tables) {
      newRoutesByTableId.put(
          regions.getFirst().getTableId(),
          new RangeIndex<>(regions.stream().map(this::inheritRoute).toList(), Route::range));
    }
    routesByTableId = newRoutesByTableId;
    if (!targets.isEmpty()) {
      assignRoutes(targets, routedLsn);
    }
  }

  /**
   * Describes what {@code stream} has, if the log ended at {@code routedLsn} in the last update.
   */
  FollowedRanges describeRanges(FollowerStream stream, long routedLsn) {
    FollowedRanges.Builder ranges = FollowedRanges.newBuilder();
    routesByTableId.forEach(
        (tableId, routes) -> {
          var table =
              FollowedRanges.Table.newBuilder().setTableId(tableId).setReleasedLsn(routedLsn);
          boolean isSubscribed = false;
          for (Route route : routes.getValues()) {
            for (Subscription subscription : route.subscriptions) {
              if (subscription.stream.equals(stream)) {
                isSubscribed = true;
                addRoute(table, route, subscription);
              }
            }
          }
          if (isSubscribed) {
            ranges.addTables(table);
          }
        });
    return ranges.build();
  }

  private static void addRoute(
      FollowedRanges.Table.Builder table, Route route, Subscription subscription) {
    table.setReleasedLsn(Math.min(table.getReleasedLsn(), route.oldestUnflushedLsn - 1));
    if (!route.isComplete(subscription)) {
      return;
    }
    int lastIndex = table.getCompleteRangesCount() - 1;
    if (lastIndex >= 0
        && table.getCompleteRanges(lastIndex).getEndKey().equals(route.range.start())) {
      table.getCompleteRangesBuilder(lastIndex).setEndKey(route.range.end());
    } else {
      table
          .addCompleteRangesBuilder()
          .setStartKey(route.range.start())
          .setEndKey(route.range.end());
    }
  }

  /** Continues the subscriptions of the earlier route that encloses {@code region}, if any does. */
  private Route inheritRoute(Region region) {
    var route =
        new Route(
            region.getTableId(),
            region.getRange(),
            region.getOldestUnflushedLsn(),
            new ArrayList<>(1));
    RangeIndex<Route> earlierRoutes = findRoutes(route.tableId);
    byte[] startKey = route.range.start().toByteArray();
    Route earlier = earlierRoutes == null ? null : earlierRoutes.find(startKey, 0, startKey.length);
    if (earlier != null && earlier.range.encloses(route.range)) {
      for (Subscription subscription : earlier.subscriptions) {
        if (!subscription.stream.isClosed()) {
          if (route.isComplete(subscription)) {
            route.subscriptions.clear();
          }
          route.subscriptions.add(subscription);
        }
      }
    }
    return route;
  }

  private void assignRoutes(List<FollowerStream> targets, long routedLsn) {
    var routesByTarget = new LinkedHashMap<FollowerStream, Deque<Route>>();
    targets.forEach(target -> routesByTarget.put(target, new ArrayDeque<>()));
    var unassignedRoutes = new ArrayDeque<Route>();
    for (RangeIndex<Route> routes : routesByTableId.values()) {
      for (Route route : routes.getValues()) {
        FollowerStream stream =
            route.subscriptions.isEmpty() ? null : route.subscriptions.getLast().stream;
        routesByTarget.getOrDefault(stream, unassignedRoutes).add(route);
      }
    }
    Comparator<Map.Entry<FollowerStream, Deque<Route>>> byCount =
        Comparator.comparingInt(entry -> entry.getValue().size());
    while (true) {
      var emptiest = Collections.min(routesByTarget.entrySet(), byCount);
      Deque<Route> fullest = Collections.max(routesByTarget.entrySet(), byCount).getValue();
      if (unassignedRoutes.isEmpty()
          && fullest.size() <= 1 + (1 + MAX_IMBALANCE) * emptiest.getValue().size()) {
        return;
      }
      Route route = unassignedRoutes.isEmpty() ? fullest.remove() : unassignedRoutes.remove();
      subscribe(route, emptiest.getKey(), routedLsn);
      emptiest.getValue().add(route);
    }
  }

  /** A stream has at most one subscription to a route, so that it gets no row twice. */
  private static void subscribe(Route route, FollowerStream stream, long routedLsn) {
    route.subscriptions.removeIf(subscription -> subscription.stream.equals(stream));
    route.subscriptions.add(new Subscription(stream, routedLsn));
  }
}
