package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.client.BatchResult;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Processes are killed while a client writes, and {@code cluster start} brings them back. */
class RestartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int BATCH_ROW_COUNT = 20;
  private static final String PADDING = "x".repeat(400);

  private static TestCluster cluster;

  private final Set<String> acknowledgedKeys = new ConcurrentSkipListSet<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @Test
  void killedRegionServerLosesNoAcknowledgedRow() {
    verifyRowsAfterFault("one", () -> getOwnerOfFirstRegion("one").destroyForcibly());
  }

  @Test
  void terminatedRegionServerHandsOverAndExits() {
    verifyRowsAfterFault(
        "drained",
        () -> {
          ProcessHandle owner = getOwnerOfFirstRegion("drained");
          owner.destroy();
          await().atMost(TIMEOUT).until(() -> !owner.isAlive());
        });
  }

  @Test
  void killedClusterLosesNoAcknowledgedRow() {
    verifyRowsAfterFault(
        "all",
        () ->
            cluster.getProcesses().keySet().stream()
                .map(cluster::getHandle)
                .toList()
                .forEach(ProcessHandle::destroyForcibly));
  }

  private void verifyRowsAfterFault(String tableName, Runnable fault) {
    cluster
        .execute("table create " + tableName + " --family f --split-key 5 --max-region-size 256KiB")
        .expectSuccess();
    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      Table table = client.getTable(tableName);
      var isWriting = new AtomicBoolean(true);
      var writer =
          CompletableFuture.runAsync(
              () -> writeRows(table, isWriting), task -> Thread.ofPlatform().start(task));
      try {
        waitForMoreRows();
        fault.run();
        cluster.executeClusterCommand("start").expectSuccess();
        waitForMoreRows();
      } finally {
        isWriting.set(false);
      }
      writer.join();

      List<Row> rows = table.scanToList(Scan.ALL);
      List<String> storedKeys = rows.stream().map(Row::getKeyAsString).toList();
      assertThat(storedKeys).isSorted().doesNotHaveDuplicates();
      acknowledgedKeys.removeAll(new HashSet<>(storedKeys));
      assertThat(acknowledgedKeys).as("acknowledged rows that are missing").isEmpty();
      assertThat(rows)
          .allMatch(
              row ->
                  row.getCells()
                      .getFirst()
                      .getValueAsString()
                      .equals(row.getKeyAsString() + PADDING));
    }
    assertThat(cluster.getProcesses().values())
        .allMatch(process -> process.get("running").asBoolean());
    assertThat(cluster.queryField("check", "ok")).containsExactly("true");
  }

  private void writeRows(Table table, AtomicBoolean isWriting) {
    var random = new SplittableRandom(1);
    while (isWriting.get()) {
      List<String> keys =
          random
              .longs(BATCH_ROW_COUNT, 0, 1_000_000_000_000L)
              .mapToObj("%012d"::formatted)
              .toList();
      BatchResult result =
          table.mutateBatch(
              keys.stream()
                  .map(key -> RowMutation.create(key).setCell("f", "q", key + PADDING))
                  .toList());
      if (result.isSuccessful()) {
        acknowledgedKeys.addAll(keys);
      }
    }
  }

  private void waitForMoreRows() {
    int expectedRowCount = acknowledgedKeys.size() + 2_000;
    await().atMost(TIMEOUT).until(() -> acknowledgedKeys.size() >= expectedRowCount);
  }

  private static ProcessHandle getOwnerOfFirstRegion(String tableName) {
    return cluster.getHandle(cluster.queryField("region list " + tableName, "server").getFirst());
  }
}
