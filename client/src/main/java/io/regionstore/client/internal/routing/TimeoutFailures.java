package io.regionstore.client.internal.routing;

import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Creates the failures of a table's expired operations. Successive operations in the same state
 * share one, since an exception per row would cost more than sending the row.
 */
final class TimeoutFailures {
  private record State(
      boolean mayHaveTakenEffect,
      long timeoutMillis,
      @Nullable Address server,
      boolean isSent,
      @Nullable String retryCause) {}

  private record CachedFailure(State state, RegionStoreException failure) {}

  private final String tableName;
  private final ServerDirectory directory;
  private @Nullable CachedFailure latest;

  TimeoutFailures(String tableName, ServerDirectory directory) {
    this.tableName = tableName;
    this.directory = directory;
  }

  RegionStoreException getFailure(Operation operation) {
    Call<?> call = operation.call;
    var state =
        new State(
            operation.mayHaveTakenEffect(),
            TimeUnit.NANOSECONDS.toMillis(operation.deadlineNanos - operation.startNanos),
            call == null ? null : call.server,
            call != null && call.isSent,
            operation.retryCause);
    if (latest == null || !latest.state().equals(state)) {
      latest =
          new CachedFailure(
              state,
              Failures.createFailure(
                  state.mayHaveTakenEffect(), ErrorCode.UNAVAILABLE, describeTimeout(state)));
    }
    return latest.failure();
  }

  private String describeTimeout(State state) {
    boolean isQueued = state.server() != null && !state.isSent();
    String cause = state.retryCause();
    if (state.server() != null) {
      cause =
          (isQueued ? "earlier requests are still waiting for " : "no response from ")
              + state.server()
              + (cause == null ? "" : "; " + cause);
    } else if (cause == null) {
      cause = "no owner of the key is known from " + directory.listServers();
    }
    return "the operation on table '%s' %s its timeout of %d ms: %s"
        .formatted(
            tableName,
            isQueued ? "cannot complete within" : "exceeded",
            state.timeoutMillis(),
            cause);
  }
}
