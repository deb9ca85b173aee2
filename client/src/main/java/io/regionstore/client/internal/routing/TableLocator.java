package io.regionstore.client.internal.routing;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.TableSchema;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table's schema and location cache, and looks them up.
 *
 * <p>Operations in one cached interval, or in one gap between intervals, share a lookup, which also
 * fetches the neighbouring regions. While lookups bring nothing new, they back off and rotate among
 * the servers. That backoff also paces the operations that wait for them.
 */
public final class TableLocator {
  private static final int LOCATIONS_PER_LOOKUP = 32;

  /** While further lookups are queued, and the last one has brought a change. */
  private static final int LOCATIONS_PER_BACKLOG_LOOKUP = 256;

  private static final int MAX_CONCURRENT_LOOKUPS = 8;

  /** After this long without a lookup, the backoff starts from zero again. */
  private static final long BACKOFF_RESET_NANOS = Duration.ofMillis(500).toNanos();

  /** How long responses must stay older than the cache before the master is asked. */
  private static final long ROLLBACK_CHECK_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Routing a longer queue after each failed lookup would saturate the loop during an outage. */
  private static final int MAX_QUEUE_LENGTH_PER_FAILURE = 1024;

  private static final long QUEUE_SCAN_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final class Lookup {
    private final LocationCache.Interval interval;
    private final LocateRequest request;
    private List<Operation> waiters = new ArrayList<>();
    private boolean isSent;

    Lookup(LocationCache.Interval interval, LocateRequest request) {
      this.interval = interval;
      this.request = request;
    }

    void sendOnce() {
      if (!isSent) {
        isSent = true;
        sendLookup(interval.startKey(), request);
      }
    }

    void routeWaitersIfRelocated() {
      if (!Objects.equals(findOwner(interval.startKey()), interval.owner())) {
        List<Operation> operations = waiters;
        waiters = new ArrayList<>();
        operations.forEach(router::route);
      }
    }
  }

  private final ClientContext context;
  private final TableRouter router;
  private final NavigableMap<byte[], Lookup> lookupsByIntervalStart =
      new TreeMap<>(Arrays::compareUnsigned);

  /** The operations that found {@link #MAX_CONCURRENT_LOOKUPS} running, oldest first. */
  private final Queue<Operation> queuedOperations = new ArrayDeque<>();

  /** As {@link #queuedOperations}, for one operation per interval that still waits for its call. */
  private final LinkedHashMap<LocationCache.Interval, Operation> queuedRefreshes =
      new LinkedHashMap<>();

  private LocationCache cache = new LocationCache();
  private @Nullable Schema schema;

  /** When the lookup that last confirmed {@link #schema} was sent. */
  private long schemaConfirmedNanos;

  /** When the present run of lookups without a new result began. */
  private OptionalLong backoffStartNanos = OptionalLong.empty();

  private long lastLookupEndNanos;
  private OptionalLong lastQueueScanNanos = OptionalLong.empty();

  /** When a response was first older than the cache, since the last change or rollback check. */
  private OptionalLong olderSinceNanos = OptionalLong.empty();

  TableLocator(ClientContext context, TableRouter router) {
    this.context = context;
    this.router = router;
  }

  @Nullable Schema getSchema() {
    return schema;
  }

  /** Returns whether the schema has every change that preceded the call of {@code operation}. */
  boolean isSchemaCurrentFor(Operation operation) {
    return schemaConfirmedNanos - operation.getSubmitNanos() >= 0;
  }

  @Nullable Address findOwner(Operation operation) {
    return cache.findInterval(operation.key, operation.isReverse).owner();
  }

  @Nullable Address findOwner(byte[] key) {
    return cache.findInterval(key, /* isReverse= */ false).owner();
  }

  public byte @Nullable [] findNextBoundary(byte[] key) {
    return cache.findNextBoundary(key);
  }

  boolean hasOtherOwner(Operation operation, Address server) {
    Address owner = findOwner(operation);
    return owner != null && !owner.equals(server);
  }

  /** Returns whether {@code location} was newer than the cache. */
  boolean addLocation(RegionLocation location) {
    return schema != null
        && location.getTableId() == schema.getTableId()
        && cache.addLocation(location);
  }

  /** Routes {@code operation} again after a lookup, whether or not that succeeds. */
  void awaitLookup(Operation operation) {
    joinLookup(operation).add(operation);
  }

  /** Looks up the location of {@code operation} without delaying it. */
  void refreshLocation(Operation operation) {
    if (lookupsByIntervalStart.size() < MAX_CONCURRENT_LOOKUPS) {
      joinLookup(operation);
    } else {
      queuedRefreshes.put(cache.findInterval(operation.key, operation.isReverse), operation);
    }
  }

  /** Makes one attempt, and leaves the cached schema unchanged. */
  public CompletableFuture<TableSchema> fetchSchemaFromMaster() {
    LocateRequest request =
        LocateRequest.newBuilder().setTableName(router.tableName).setMaxLocationCount(1).build();
    var result = new CompletableFuture<TableSchema>();
    Futures.handleOutcome(
        context.directory.locateAtMaster(request, router.identity),
        response -> result.complete(response.getSchema()),
        failure ->
            result.completeExceptionally(
                Failures.createFailure(
                    /* mayHaveTakenEffect= */ false,
                    Failures.isRetryable(failure)
                        ? ErrorCode.UNAVAILABLE
                        : StoreException.getCode(failure),
                    "cannot read the schema of table '%s' from the master: %s"
                        .formatted(router.tableName, Failures.getMessage(failure)))));
    return result;
  }

  /** Returns the waiters of the lookup for {@code operation}, or the queue at the bound. */
  private Collection<Operation> joinLookup(Operation operation) {
    LocationCache.Interval interval = cache.findInterval(operation.key, operation.isReverse);
    Lookup runningLookup = lookupsByIntervalStart.get(interval.startKey());
    if (runningLookup != null) {
      return runningLookup.waiters;
    }
    if (lookupsByIntervalStart.size() >= MAX_CONCURRENT_LOOKUPS) {
      return queuedOperations;
    }
    LocateRequest request =
        LocateRequest.newBuilder()
            .setTableName(router.tableName)
            .setKey(UnsafeByteOperations.unsafeWrap(operation.key))
            .setIsReverse(operation.isReverse)
            .setMaxLocationCount(selectLocationCount())
            .build();
    var lookup = new Lookup(interval, request);
    lookupsByIntervalStart.put(interval.startKey(), lookup);
    context.loop.schedule(drawLookupDelay(), lookup::sendOnce);
    return lookup.waiters;
  }

  /** A failover changes many locations at once, so one change ends the backoff of all lookups. */
  private void handleChange() {
    for (Lookup lookup : List.copyOf(lookupsByIntervalStart.values())) {
      lookup.routeWaitersIfRelocated();
      lookup.sendOnce();
    }
    router.calls.rerouteStalledCalls();
  }

  private Duration drawLookupDelay() {
    if (context.timing.getElapsedNanos(lastLookupEndNanos) > BACKOFF_RESET_NANOS) {
      backoffStartNanos = OptionalLong.empty();
    }
    return backoffStartNanos.isEmpty()
        ? Duration.ZERO
        : context.timing.drawBackoff(backoffStartNanos.getAsLong(), RetryTiming.MAX_BACKOFF_NANOS);
  }

  private void sendLookup(byte[] intervalStart, LocateRequest request) {
    if (context.isClosed()) {
      return;
    }
    long sentNanos = context.loop.getMonotonicNanos();
    Futures.handleOutcome(
        context
            .directory
            .locate(request, router.identity)
            .thenApply(
                response -> {
                  boolean hasChanged = adoptResponse(response, sentNanos);
                  detectRollback(request, response);
                  return hasChanged;
                }),
        hasChanged -> {
          routeWaiters(finishLookup(intervalStart, hasChanged));
          startQueuedRefreshes();
          if (hasChanged) {
            handleChange();
          }
        },
        failure -> handleFailure(finishLookup(intervalStart, false), failure, sentNanos));
  }

  /** Routing the whole queue after each lookup would be quadratic on a table of many regions. */
  private void routeWaiters(List<Operation> waiters) {
    while (!queuedOperations.isEmpty() && lookupsByIntervalStart.size() < MAX_CONCURRENT_LOOKUPS) {
      router.route(queuedOperations.remove());
    }
    waiters.forEach(router::route);
  }

  /** The loss of a machine relocates thousands of regions, and each lookup finds only some. */
  private void startQueuedRefreshes() {
    while (!queuedRefreshes.isEmpty() && lookupsByIntervalStart.size() < MAX_CONCURRENT_LOOKUPS) {
      LocationCache.Interval interval = queuedRefreshes.keySet().iterator().next();
      Operation operation = requireNonNull(queuedRefreshes.remove(interval));
      if (interval.equals(cache.findInterval(operation.key, operation.isReverse))) {
        joinLookup(operation);
      }
    }
  }

  private int selectLocationCount() {
    boolean hasBacklog = !queuedOperations.isEmpty() || !queuedRefreshes.isEmpty();
    return (hasBacklog && backoffStartNanos.isEmpty())
        ? LOCATIONS_PER_BACKLOG_LOOKUP
        : LOCATIONS_PER_LOOKUP;
  }

  private List<Operation> finishLookup(byte[] intervalStart, boolean hasChanged) {
    lastLookupEndNanos = context.loop.getMonotonicNanos();
    if (hasChanged) {
      backoffStartNanos = OptionalLong.empty();
      olderSinceNanos = OptionalLong.empty();
    } else {
      backoffStartNanos = OptionalLong.of(backoffStartNanos.orElse(lastLookupEndNanos));
      context.directory.rotateLookupServer();
      queuedRefreshes.clear();
    }
    return requireNonNull(lookupsByIntervalStart.remove(intervalStart)).waiters;
  }

  /** Returns whether {@code response} changed the schema or the cache. */
  private boolean adoptResponse(LocateResponse response, long sentNanos) {
    context.transport.adoptClusterId(response.getClusterId());
    context.operationIds.observeUptime(response.getUptimeMicros());
    TableSchema received = response.getSchema();
    int order = compareWithSchema(received);
    if (order >= 0 && (schema == null || sentNanos - schemaConfirmedNanos > 0)) {
      schemaConfirmedNanos = sentNanos;
    }
    boolean hasChanged = order > 0;
    if (hasChanged) {
      if (schema == null || schema.getTableId() != received.getTableId()) {
        cache = router.sharedLocations.getCache(received.getTableId());
      }
      schema = new Schema(received);
    }
    for (RegionLocation location : response.getLocationsList()) {
      hasChanged |= addLocation(location);
    }
    return hasChanged;
  }

  /** Table ids rise, so a lower one is a dropped table that a stale server still knows. */
  private int compareWithSchema(TableSchema received) {
    if (schema == null) {
      return 1;
    }
    return received.getTableId() != schema.getTableId()
        ? Long.compareUnsigned(received.getTableId(), schema.getTableId())
        : Integer.compareUnsigned(received.getVersion(), schema.getVersion());
  }

  private boolean isOlderThanCache(LocateResponse response) {
    return compareWithSchema(response.getSchema()) < 0
        || response.getLocationsList().stream().anyMatch(cache::hasHigherEpoch);
  }

  /**
   * Epochs, versions and table ids fall when a cluster returns to a copy of its directories. Only
   * the master's response tells that from a stale server.
   */
  @SuppressWarnings("ReferenceEquality") // Each schema version has one instance.
  private void detectRollback(LocateRequest request, LocateResponse response) {
    if (!isOlderThanCache(response)) {
      return;
    }
    long nowNanos = context.loop.getMonotonicNanos();
    olderSinceNanos = OptionalLong.of(olderSinceNanos.orElse(nowNanos));
    if (nowNanos - olderSinceNanos.getAsLong() < ROLLBACK_CHECK_DELAY_NANOS) {
      return;
    }
    olderSinceNanos = OptionalLong.empty();
    Schema checkedSchema = schema;
    Futures.handleOutcome(
        context.directory.locateAtMaster(request, router.identity),
        current -> {
          if (schema == checkedSchema && isOlderThanCache(current)) {
            schema = null;
            router.sharedLocations.discardCache();
            adoptResponse(current, nowNanos);
          }
        },
        failure -> {}); // Further old responses repeat the check.
  }

  private void handleFailure(List<Operation> waiters, Throwable failure, long sentNanos) {
    ErrorCode code = StoreException.getCode(failure);
    String cause = Failures.getMessage(failure);
    boolean isDefinite = !Failures.isRetryable(failure);
    if (isDefinite || !context.directory.hasReachedCluster() || isQueueScanDue()) {
      lastQueueScanNanos = OptionalLong.of(context.loop.getMonotonicNanos());
      waiters.addAll(queuedOperations);
      queuedOperations.clear();
    }
    for (Operation operation : waiters) {
      // A table may have been created between the lookup and the start of a later waiter.
      if (!context.directory.hasReachedCluster()
          || (isDefinite && sentNanos - operation.startNanos >= 0)) {
        router.fail(operation, code, cause);
      } else {
        operation.retryCause = cause;
        router.route(operation);
      }
    }
    routeWaiters(List.of());
  }

  /** A scan tells queued operations the cause, and ends those that are cancelled or shed. */
  private boolean isQueueScanDue() {
    return queuedOperations.size() < MAX_QUEUE_LENGTH_PER_FAILURE
        || lastQueueScanNanos.isEmpty()
        || context.timing.getElapsedNanos(lastQueueScanNanos.getAsLong())
            >= QUEUE_SCAN_INTERVAL_NANOS;
  }
}
