package io.regionstore.client;

import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Measures one client's peak rate, in a closed loop, against a server that stores nothing. */
final class ClientBenchmark {
  private static final int BATCH_ROW_COUNT = 50;
  private static final int MAX_OUTSTANDING_CALLS = 256;
  private static final Duration ROUND_DURATION = Duration.ofSeconds(3);

  private ClientBenchmark() {}

  static void main() throws IOException {
    try (var server = new LoopbackServer();
        var client = RegionStoreClient.connect(server.address.toString())) {
      AsyncTable table = client.getAsyncTable("vehicles");
      for (int round = 0; round < 4; round++) {
        long startNanos = System.nanoTime();
        long startCpuNanos = getLoopCpuNanos();
        long startRowCount = server.writtenRowCount.get();
        runRound(table);
        long rowCount = server.writtenRowCount.get() - startRowCount;
        System.out.printf(
            "%.0f rows/s, one scan per 20 rows, %d ns of event loop CPU per row%n",
            1e9 * (double) rowCount / (double) (System.nanoTime() - startNanos),
            (getLoopCpuNanos() - startCpuNanos) / rowCount);
      }
    }
  }

  private static void runRound(AsyncTable table) {
    var permits = new Semaphore(MAX_OUTSTANDING_CALLS);
    Consumer<CompletableFuture<?>> track =
        call -> {
          Futures.logFailure(call.whenComplete((_, _) -> permits.release()), "a call");
          permits.acquireUninterruptibly();
        };
    var random = new SplittableRandom(1);
    byte[] key = new byte[20];
    byte[] value = new byte[414];
    long endNanos = System.nanoTime() + ROUND_DURATION.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      var batch = new ArrayList<RowMutation>(BATCH_ROW_COUNT);
      for (int index = 0; index < 100; index++) {
        random.nextBytes(key);
        batch.add(RowMutation.create(key).setCell("f", "", value));
        if (batch.size() == BATCH_ROW_COUNT) {
          track.accept(table.mutateBatch(batch).thenAccept(BatchResult::throwIfFailed));
          batch.clear();
        }
        if (index % 20 == 0) {
          track.accept(table.scanToList(Scan.forPrefix(key).withReverseOrder().withLimit(12)));
        }
      }
    }
    permits.acquireUninterruptibly(MAX_OUTSTANDING_CALLS);
  }

  private static long getLoopCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("regionstore-client-loop"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
