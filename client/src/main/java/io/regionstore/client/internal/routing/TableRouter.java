package io.regionstore.client.internal.routing;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.protocol.ByteText;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.runtime.ErrorCode;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Carries each {@link Operation} of one table and caller from its start to exactly one outcome.
 *
 * <p>An unfinished operation waits for a lookup, a response or a backoff timer, and each of those
 * ends in {@link #route}, {@link #finish} or {@link #fail}. One timer per table enforces the
 * deadlines, wherever the operations wait.
 */
public final class TableRouter {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long OUTAGE_CHECK_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final String CANCELLED_MESSAGE = "the operation was cancelled";

  public final String tableName;
  public final CallerIdentity identity;
  public final SharedLocationCache sharedLocations;
  public final ClientContext context;
  public final TableLocator locator;
  public final CallTracker calls;
  public final RetryPolicy retryPolicy;
  final UnreachableServers unreachableServers;
  public final AdmissionControl admission = new AdmissionControl(this);
  public final CompletionReporter completionReporter;

  private final OperationList unfinishedOperations = new OperationList();
  private final TimeoutFailures timeoutFailures;
  private final long timeoutNanos;

  public TableRouter(
      String tableName,
      CallerIdentity identity,
      ClientContext context,
      SharedLocationCache sharedLocations) {
    this.identity = identity;
    this.sharedLocations = sharedLocations;
    this.tableName = tableName;
    this.context = context;
    this.timeoutNanos = context.options.operationTimeout().toNanos();
    this.timeoutFailures = new TimeoutFailures(tableName, context.directory);
    this.locator = new TableLocator(context, this);
    this.calls = new CallTracker(context, this);
    this.retryPolicy = new RetryPolicy(context, this);
    this.unreachableServers = new UnreachableServers(context.loop);
    this.completionReporter = new CompletionReporter(context, identity);
  }

  public void start(Operation operation) {
    operation.startNanos = context.loop.getMonotonicNanos();
    operation.deadlineNanos = getDeadlineNanos(operation.startNanos, operation.scope);
    operation.attemptExpiryNanos = operation.startNanos;
    unfinishedOperations.add(operation);
    RequestRefusedException rejection = operation.isWrite() ? null : admission.checkRead(operation);
    if (rejection == null) {
      route(operation);
      scheduleCheck(CHECK_INTERVAL_NANOS);
    } else {
      finish(operation);
      operation.reportFailure(rejection);
    }
  }

  long getDeadlineNanos(long startNanos, CallerScope scope) {
    return scope.limitDeadline(startNanos + timeoutNanos);
  }

  /** Makes the next attempt of {@code operation}, after a lookup if it needs one. */
  public void route(Operation operation) {
    if (operation.isFinished) {
      return;
    }
    Schema schema = locator.getSchema();
    Address owner = locator.findOwner(operation);
    if (context.isClosed()) {
      fail(operation, ErrorCode.UNAVAILABLE, ClientContext.CLOSED_MESSAGE);
    } else if (operation.isCancelled()) {
      fail(operation, ErrorCode.UNAVAILABLE, CANCELLED_MESSAGE);
    } else if (operation.scope.deadlineNanos().isPresent()
        && context.timing.getElapsedNanos(operation.deadlineNanos) >= 0) {
      failAsExpired(operation);
    } else if (shouldShed(operation, owner)) {
      fail(
          operation,
          ErrorCode.UNAVAILABLE,
          "the row's region is unavailable, and other writes need the memory of this one: "
              + Objects.requireNonNullElse(operation.retryCause, "no owner of the key is known"));
    } else if (schema == null
        || owner == null
        || (operation.isWrite() && context.operationIds.isUptimeOutdated(operation.startNanos))) {
      locator.awaitLookup(operation);
    } else if (operation.attemptSchema != null
        && operation.attemptSchema.getTableId() != schema.getTableId()
        && operation.isBoundToTable()) {
      fail(operation, ErrorCode.NOT_FOUND, "table '" + tableName + "' was dropped");
    } else if (unreachableServers.tryAdmit(operation, owner)) {
      sendAttempt(operation, schema, owner);
    } else {
      locator.awaitLookup(operation);
    }
  }

  /** Ends {@code operation}. The caller then reports its result. */
  public void finish(Operation operation) {
    if (operation.isFinished) {
      throw new IllegalStateException(
          "the operation on key=" + ByteText.format(operation.key) + " has finished before");
    }
    operation.isFinished = true;
    operation.retireId();
    operation.call = null;
    unfinishedOperations.remove(operation);
    unreachableServers.releaseProbe(operation);
  }

  /** Ends {@code operation} with a failure, unless it has finished. */
  void fail(Operation operation, ErrorCode code, String message) {
    if (!operation.isFinished) {
      RegionStoreException failure =
          Failures.createFailure(operation.mayHaveTakenEffect(), code, message);
      finish(operation);
      operation.reportFailure(failure);
    }
  }

  /** Ends the unfinished {@code operation} with {@code failure}, unless its outcome is unknown. */
  public void failAsInvalid(Operation operation, InvalidRequestException failure) {
    if (operation.mayHaveTakenEffect()) {
      fail(operation, failure.getCode(), Failures.getMessage(failure));
    } else {
      finish(operation);
      operation.reportFailure(failure);
    }
  }

  /** Fails {@code operation} if its caller no longer waits, and returns whether it did so. */
  boolean failIfAbandoned(Operation operation, long nowNanos) {
    if (operation.isCancelled()) {
      fail(operation, ErrorCode.UNAVAILABLE, CANCELLED_MESSAGE);
    } else if (nowNanos - operation.deadlineNanos >= 0) {
      failAsExpired(operation);
    }
    return operation.isFinished;
  }

  /** Ends the unfinished {@code operation}, which cannot complete by its deadline. */
  void failAsExpired(Operation operation) {
    RegionStoreException failure = timeoutFailures.getFailure(operation);
    operation.hasExpiredInBacklog =
        !operation.mayHaveTakenEffect() && (operation.wasOverloaded || operation.call != null);
    finish(operation);
    operation.reportFailure(failure);
  }

  /** Fails every unfinished operation. The client has been closed. */
  public void abortOperations() {
    for (Operation oldest; (oldest = unfinishedOperations.getOldest()) != null; ) {
      fail(oldest, ErrorCode.UNAVAILABLE, ClientContext.CLOSED_MESSAGE);
    }
  }

  /** An ambiguous write continues, since only a retry can determine its outcome. */
  private boolean shouldShed(Operation operation, @Nullable Address owner) {
    if (!operation.isWrite()
        || operation.isAmbiguous
        || (owner != null && operation.retryCause == null)) {
      operation.unavailableSinceNanos = OptionalLong.empty();
      return false;
    }
    long nowNanos = context.loop.getMonotonicNanos();
    long sinceNanos = operation.unavailableSinceNanos.orElse(nowNanos);
    operation.unavailableSinceNanos = OptionalLong.of(sinceNanos);
    return operation.scope.sheddingPolicy().shouldShedWrite(nowNanos - sinceNanos);
  }

  private void sendAttempt(Operation operation, Schema schema, Address owner) {
    try {
      long expectedTableId = operation.scope.tableId();
      if (expectedTableId != 0 && expectedTableId != schema.getTableId()) {
        throw new InvalidRequestException(
            ErrorCode.NOT_FOUND, "table '" + tableName + "' was dropped", null);
      }
      operation.attemptSchema = schema;
      operation.sendAttempt(schema, owner);
    } catch (InvalidRequestException invalid) {
      // Another client may have added the family since the schema was cached.
      if (locator.isSchemaCurrentFor(operation)) {
        failAsInvalid(operation, invalid);
      } else {
        locator.awaitLookup(operation);
      }
    }
  }

  private void scheduleCheck(long intervalNanos) {
    Operation oldest = unfinishedOperations.getOldest();
    if (oldest != null && context.activeRouters.add(this)) {
      long delayNanos = Math.min(intervalNanos, getRemainingNanos(oldest));
      context.loop.schedule(Duration.ofNanos(delayNanos), this::checkOperations);
    }
  }

  private void checkOperations() {
    for (Operation oldest;
        (oldest = unfinishedOperations.getOldest()) != null && getRemainingNanos(oldest) <= 0; ) {
      failAsExpired(oldest);
    }
    unreachableServers.removeExpiredOutages();
    boolean hasUnresponsiveServer = calls.rerouteStalledCalls();
    context.activeRouters.remove(this);
    scheduleCheck(hasUnresponsiveServer ? OUTAGE_CHECK_INTERVAL_NANOS : CHECK_INTERVAL_NANOS);
  }

  private long getRemainingNanos(Operation operation) {
    return timeoutNanos - context.timing.getElapsedNanos(operation.startNanos);
  }
}
