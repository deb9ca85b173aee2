package io.regionstore.monitoring.history;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.master.Master;
import io.regionstore.master.status.ServerActivity;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.HistoryRequest;
import io.regionstore.protocol.HistoryResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Fills a master's history: from the servers' reports while it is active, and from the active
 * master otherwise, so that the console still shows what preceded a failover. Confined to the event
 * loop.
 */
public final class HistoryService {
  private static final RpcMethod<HistoryRequest, HistoryResponse> GET_HISTORY =
      RpcMethod.ofProtobuf(
          460, "GetHistory", TrafficClass.DATA, HistoryRequest.parser(), HistoryResponse.parser());

  private static final Duration COPY_INTERVAL = Duration.ofSeconds(3);
  private static final int MAX_INTERVALS_PER_RESPONSE = 20;

  private final ProcessContext context;
  private final Master master;
  private final ClusterHistory history;
  private long lastTerm;
  private long nextStartMillis;

  public HistoryService(ProcessContext context, Master master, ClusterHistory history) {
    this.context = context;
    this.master = master;
    this.history = history;
  }

  public void start() {
    master.setActivityListener(this::recordActivity);
    context
        .transport()
        .serve(GET_HISTORY, request -> CompletableFuture.completedFuture(createResponse(request)));
    PeriodicTasks.repeatWithDelay(
        context.environment().getEventLoop(),
        "copying the history",
        () -> COPY_INTERVAL,
        () -> true,
        this::copyFromActiveMaster);
  }

  private void recordActivity(ServerActivity activity) {
    if (activity.term() != lastTerm) {
      lastTerm = activity.term();
      history.recordEvent(
          "%s became the active master, in term %d".formatted(context.name(), lastTerm),
          /* isFailure= */ false);
    }
    history.recordActivity(activity);
  }

  private HistoryResponse createResponse(HistoryRequest request) {
    HistorySnapshot snapshot = history.takeSnapshot();
    return HistoryResponse.newBuilder()
        .setClosedUntilMillis(snapshot.closedUntilMillis())
        .addAllIntervals(
            snapshot.intervals().stream()
                .filter(interval -> interval.getStartMillis() >= request.getMinStartMillis())
                .limit(MAX_INTERVALS_PER_RESPONSE)
                .toList())
        .build();
  }

  private CompletableFuture<?> copyFromActiveMaster() {
    Address address = master.findActiveMasterAddress().orElse(context.address());
    if (address.equals(context.address())) {
      return Futures.completedVoid();
    }
    HistoryRequest request = HistoryRequest.newBuilder().setMinStartMillis(nextStartMillis).build();
    return context
        .transport()
        .call(address, GET_HISTORY, request, COPY_INTERVAL)
        .exceptionally(_ -> HistoryResponse.getDefaultInstance()) // The next call repeats this one.
        .thenAccept(this::importIntervals);
  }

  private void importIntervals(HistoryResponse response) {
    for (HistoryInterval interval : response.getIntervalsList()) {
      if (history.importInterval(interval)
          && interval.getStartMillis() < response.getClosedUntilMillis()) {
        nextStartMillis = interval.getStartMillis() + 1;
      }
    }
  }
}
