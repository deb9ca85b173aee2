package io.regionstore.client.internal.routing;

import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.DataMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallerIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the servers of one table which operations are {@link CompletionTracker completed}, so that
 * their flushes leave those deduplication records out. A lost report costs only their space.
 */
public final class CompletionReporter {
  /** Fewer deduplication records cost a server less than a report does. */
  private static final int MIN_WRITES_PER_REPORT = 64;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final class ServerState {
    int unreportedWriteCount;
    long reportedTimeNanos;
  }

  private final ClientContext context;
  private final CallerIdentity identity;
  private final Map<Address, ServerState> statesByServer = new HashMap<>();

  CompletionReporter(ClientContext context, CallerIdentity identity) {
    this.identity = identity;
    this.context = context;
  }

  /** Counts writes that were sent to {@code server}, and sends it a report if one is due. */
  public void recordWrites(Address server, long tableId, int writeCount) {
    ServerState state = statesByServer.computeIfAbsent(server, address -> new ServerState());
    state.unreportedWriteCount =
        Math.min(MIN_WRITES_PER_REPORT, state.unreportedWriteCount + writeCount);
    CompletionTracker.Range range = context.operationIds.getCompletedRange();
    if (state.unreportedWriteCount < MIN_WRITES_PER_REPORT
        || range == null
        || range.lastTimeNanos() == state.reportedTimeNanos) {
      return;
    }
    state.unreportedWriteCount = 0;
    state.reportedTimeNanos = range.lastTimeNanos();
    CompletedOperations report =
        CompletedOperations.newBuilder()
            .setTableId(tableId)
            .setClientId(range.clientId())
            .setFirstTimeNanos(range.firstTimeNanos())
            .setLastTimeNanos(range.lastTimeNanos())
            .build();
    CompletableFuture<?> unused =
        context.transport.call(
            server, DataMethods.REPORT_COMPLETED_OPERATIONS.withCaller(identity), report, TIMEOUT);
  }
}
