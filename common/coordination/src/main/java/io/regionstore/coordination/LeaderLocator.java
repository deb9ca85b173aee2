package io.regionstore.coordination;

import io.regionstore.coordination.StoreMessages.FindLeaderResponse;
import io.regionstore.coordination.StoreMessages.StoreRequest;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link LeaderRoute}. While that is stalled or has failed, a <b>search</b> keeps one
 * {@link StoreMethods#FIND_LEADER} call pending on every member, and takes the first response. A
 * member holds that call until it is elected, so no call waits for the timeout of a dead leader.
 *
 * <p>Every request has the identity that the first leader reported, so a running process never uses
 * an empty or foreign ensemble, or a copy. Confined to the event loop.
 */
final class LeaderLocator {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderLocator.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final Duration FIND_TIMEOUT = Duration.ofSeconds(1);

  /** The calls that wait for a search fail at every multiple of this. */
  private static final int CHECKS_PER_WAIT = 20;

  private static final int MAX_CHECKS_BETWEEN_CALLS = 5;

  /** How often a process with a relayed route tries to reach the leader directly. */
  private static final Duration RELAYED_SEARCH_INTERVAL = Duration.ofSeconds(1);

  private static final class Search {
    final Set<Address> pendingMembers = new HashSet<>();
    final Map<Address, Integer> nextCheckByMember = new HashMap<>();
    final Map<Address, String> errorsByMember = new HashMap<>();
    int checkCount;
  }

  private final EventLoop loop;
  private final Transport transport;
  private final Supplier<List<Address>> memberSupplier;
  private final Duration callTimeout;
  private final StoreRequest.Builder findRequest = StoreRequest.newBuilder().setAllowsRelay(true);
  private @Nullable LeaderRoute route;
  private @Nullable Search search;

  /** The next route, while a call waits for it. */
  private @Nullable CompletableFuture<LeaderRoute> nextRoute;

  private long lastSearchEndNanos;
  private boolean isCheckScheduled;
  private boolean isOldMemberLogged;

  LeaderLocator(
      EventLoop loop,
      Transport transport,
      Supplier<List<Address>> memberSupplier,
      Duration callTimeout) {
    this.loop = loop;
    this.transport = transport;
    this.memberSupplier = memberSupplier;
    this.callTimeout = callTimeout;
  }

  /** Returns a route that has not failed, or fails with {@code UNAVAILABLE}. */
  CompletableFuture<LeaderRoute> awaitRoute() {
    LeaderRoute currentRoute = route;
    if (currentRoute != null && !currentRoute.hasFailed()) {
      if (currentRoute.isRelayed()
          && loop.getMonotonicNanos() - lastSearchEndNanos > RELAYED_SEARCH_INTERVAL.toNanos()) {
        callMembers();
      }
      // A write that is sent to a dead leader has an unknown outcome.
      if (!currentRoute.isStalled()) {
        scheduleCheck();
        return CompletableFuture.completedFuture(currentRoute);
      }
    }
    if (nextRoute == null) {
      nextRoute = new CompletableFuture<>();
    }
    CompletableFuture<LeaderRoute> result = nextRoute;
    callMembers();
    scheduleCheck();
    return result;
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      loop.scheduleCoalesced(CHECK_INTERVAL, this::runCheck);
    }
  }

  private void runCheck() {
    isCheckScheduled = false;
    if (route != null) {
      route.countCheck();
    }
    if (search != null && ++search.checkCount % CHECKS_PER_WAIT == 0) {
      failWaitingCalls(search);
    }
    if (nextRoute != null || (route != null && route.isStalled())) {
      callMembers();
    }
    if (search != null || (route != null && route.hasPendingCalls())) {
      scheduleCheck();
    }
  }

  /** Ends the search if nothing needs it. */
  private void failWaitingCalls(Search currentSearch) {
    CompletableFuture<LeaderRoute> awaitedRoute = nextRoute;
    nextRoute = null;
    if (awaitedRoute != null) {
      String errors =
          memberSupplier.get().stream()
              .map(
                  member ->
                      currentSearch.errorsByMember.getOrDefault(
                          member, "coordinator " + member + ": no response"))
              .collect(Collectors.joining("; "));
      awaitedRoute.completeExceptionally(new StoreException(ErrorCode.UNAVAILABLE, errors));
    } else if (route == null || !route.isStalled()) {
      search = null;
    }
  }

  /** Starts or continues the search. A member that fails at once is called less and less often. */
  private void callMembers() {
    if (search == null) {
      search = new Search();
    }
    Search currentSearch = search;
    int checkCount = currentSearch.checkCount;
    for (Address member : memberSupplier.get()) {
      if (checkCount >= currentSearch.nextCheckByMember.getOrDefault(member, 0)
          && currentSearch.pendingMembers.add(member)) {
        currentSearch.nextCheckByMember.put(
            member, checkCount + Math.clamp(checkCount / 2, 1, MAX_CHECKS_BETWEEN_CALLS));
        callMember(currentSearch, member);
      }
    }
  }

  private void callMember(Search currentSearch, Address member) {
    Futures.handleOutcome(
        transport.call(
            CoordinatorSettings.getRpcAddress(member),
            StoreMethods.FIND_LEADER,
            findRequest.build(),
            FIND_TIMEOUT),
        leader -> {
          if (currentSearch.equals(search)) {
            adoptLeader(member, leader);
          }
        },
        failure -> {
          String error = LeaderRoute.describeFailure(member, failure);
          currentSearch.pendingMembers.remove(member);
          currentSearch.errorsByMember.put(member, error);
          if (!isOldMemberLogged && StoreException.hasReason(failure, ErrorReason.OLD_CALLEE)) {
            isOldMemberLogged = true;
            LOGGER.error("Cannot use {}", error);
          }
        });
  }

  private void adoptLeader(Address member, FindLeaderResponse leader) {
    search = null;
    lastSearchEndNanos = loop.getMonotonicNanos();
    findRequest.setIdentity(leader.getIdentity());
    LeaderRoute previousRoute = route;
    LeaderRoute newRoute =
        previousRoute != null && previousRoute.hasTarget(member, leader)
            ? previousRoute
            : new LeaderRoute(loop, transport, member, leader, callTimeout);
    newRoute.markResponsive();
    route = newRoute;
    CompletableFuture<LeaderRoute> awaitedRoute = nextRoute;
    nextRoute = null;
    if (previousRoute != null && !previousRoute.equals(newRoute)) {
      previousRoute.markReplaced(leader);
    }
    if (awaitedRoute != null) {
      awaitedRoute.complete(newRoute);
    }
  }
}
