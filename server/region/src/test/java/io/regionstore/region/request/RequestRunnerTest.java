package io.regionstore.region.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.RequestStatistics;
import io.regionstore.region.core.StoreFileAccess;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.Simulation;
import io.regionstore.storage.LsmStorageEngine;
import io.regionstore.storage.WouldBlockException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestRunnerTest {
  private static final int REQUEST_BYTES = 1 << 20;

  private final Simulation simulation = new Simulation(1);
  private final ProcessContext process = simulation.startProcess("server").getContext();
  private final EventLoop loop = process.environment().getEventLoop();
  private final RequestStatistics statistics = new RequestStatistics(loop, 1);
  private final RequestRunner runner =
      new RequestRunner(
          new LsmStorageEngine(
              process.environment(),
              new StoreFileAccess(new FileServiceClient(process), 1),
              process.settings()),
          new RequestScheduler(loop, 2L * REQUEST_BYTES, () -> 0),
          statistics,
          () -> 0,
          () -> {},
          loop,
          () -> false,
          _ -> false);

  @Test
  void rejectsBlockedRequestsAboveTheLimitOnTheirBytes() {
    for (int round = 0; round < 2; round++) {
      var load = new CompletableFuture<Void>();
      List<CompletableFuture<String>> responses =
          Stream.generate(() -> startRequest(load)).limit(3).toList();
      load.complete(null);

      assertThat(simulation.await(Futures.collectAll(responses), Duration.ofSeconds(1)))
          .containsExactly("done", "done", OverloadCause.BLOCKED_REQUESTS.getMessage());
    }
  }

  private CompletableFuture<String> startRequest(CompletableFuture<Void> load) {
    return runner.runScheduled(
        statistics.startTrace(SlowRequest.Kind.UPDATE, 1, ByteString.EMPTY),
        /* isBulk= */ true,
        () -> REQUEST_BYTES,
        Rejection::getMessage,
        _ -> {
          if (!load.isDone()) {
            throw new WouldBlockException(load);
          }
          return CompletableFuture.completedFuture("done");
        });
  }
}
