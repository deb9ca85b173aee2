package io.regionstore.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LoadGeneratorTest {
  @Test
  void boundsOperationsInFlightAndCountsUnsentOnesAsFailed() throws Exception {
    var selectedCount = new AtomicInteger();
    var startedCount = new AtomicInteger();
    var stalledReply = new CompletableFuture<Reply>();
    var source =
        new OperationSource() {
          @Override
          public Kind selectNextOperation() {
            selectedCount.incrementAndGet();
            return Kind.WRITE;
          }

          @Override
          public CompletableFuture<Reply> startOperation(TableConnection connection) {
            startedCount.incrementAndGet();
            return stalledReply;
          }
        };
    var schedule = Schedule.startNow(Duration.ZERO, Duration.ofMillis(100));
    var generator =
        new LoadGenerator(
            schedule, new LoadGenerator.Pacing(1000, 8), 1, Runnable::run, new Violations());
    ExecutorService executor = Executors.newSingleThreadExecutor();
    Future<?> sending =
        executor.submit(
            () -> {
              generator.sendOperations(0, source, new InMemoryStore());
              return null;
            });
    executor.shutdown();

    await().atMost(Duration.ofMinutes(1)).until(() -> selectedCount.get() == 100);
    stalledReply.complete(new Reply(1, null));
    sending.get();

    var report = new Report();
    generator.addFigures(report);
    assertThat(startedCount).hasValue(8);
    assertThat(report.getFields()).containsEntry("failed_write_count", 92L);
  }
}
