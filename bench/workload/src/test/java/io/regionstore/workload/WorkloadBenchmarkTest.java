package io.regionstore.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadBenchmarkTest {
  private static Map<String, Object> runWorkload(InMemoryStore store, String workloadArguments)
      throws InterruptedException {
    String arguments = workloadArguments + " --records 50 --warmup 0s --duration 300ms --clients 2";
    return new WorkloadBenchmark(
            store, WorkloadOptions.parseArguments(arguments.split(" ")), line -> {})
        .run()
        .getFields();
  }

  @ParameterizedTest
  @EnumSource
  void passesOnCorrectStore(NamedWorkload workload) throws Exception {
    Map<String, Object> report = runWorkload(new InMemoryStore(), workload.toString());
    assertThat(report).containsEntry("violations", List.of());
    assertThat((long) report.get("audited_row_count")).isGreaterThanOrEqualTo(50);
    assertThat(report)
        .containsEntry("failed_write_count", 0L)
        .containsEntry("failed_read_count", 0L);
  }

  @Test
  void startsEachRegionAtAPreloadedRow() throws Exception {
    var store = new InMemoryStore();

    runWorkload(store, "gets --keep-table");

    assertThat(store.listRegions("").stream().skip(1))
        .hasSize(47)
        .allMatch(region -> store.rowsByKey.containsKey(region.startKey()));
  }

  @ParameterizedTest
  @CsvSource({
    "ycsb-a, WRONG_VALUE",
    "hot-counters, WRONG_RESULT",
    "conditional-writes, WRONG_RESULT",
    "deleted-rows, UNEXPECTED_ROW"
  })
  void detectsFaultyWrite(String workloadName, String expectedKind) throws Exception {
    var faultyStore =
        new InMemoryStore() {
          // Loses overwrites.
          @Override
          public CompletableFuture<?> putRows(List<Row> rows) {
            rows.forEach(row -> rowsByKey.putIfAbsent(row.key(), row));
            return completedFuture(null);
          }

          // Applies twice.
          @Override
          public synchronized CompletableFuture<Long> incrementCounter(byte[] key) {
            return super.incrementCounter(key).thenCompose(sum -> super.incrementCounter(key));
          }

          // Applies, and reports that it did not.
          @Override
          public synchronized CompletableFuture<Boolean> compareAndPut(
              Row row, byte[] expectedValue) {
            return super.compareAndPut(row, expectedValue).thenApply(isApplied -> false);
          }

          // Skips the first key.
          @Override
          public CompletableFuture<?> deleteRows(List<byte[]> keys) {
            return super.deleteRows(keys.subList(1, keys.size()));
          }
        };
    // A closed loop sends its initial operations even if the machine stalls for the whole duration.
    assertThat(
            runWorkload(faultyStore, workloadName + " --closed-loop 2000")
                .get("violations")
                .toString())
        .contains(expectedKind);
  }
}
