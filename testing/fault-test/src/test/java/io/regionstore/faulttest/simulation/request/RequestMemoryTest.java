package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RowMutation;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that read far more uncached rows than the 8 MiB that a shard lets them hold. */
class RequestMemoryTest {
  private static final int VALUE_BYTES = 200_000;

  /** The shard's budget, the load limit of the oldest request, and a few rows. */
  private static final int MAX_BLOCK_BYTES = 18 << 20;

  private static final byte[] NOTE = "note".getBytes(UTF_8);
  private static final List<byte[]> KEYS =
      IntStream.range(0, 200).mapToObj(index -> "%03d".formatted(index).getBytes(UTF_8)).toList();

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          ScriptedCluster.defineTable(),
          Map.of(
              "storage.block-cache-size",
              "1MiB",
              "storage.block-size",
              "8KiB",
              "region.memtable-memory",
              "256MiB"));
  private final Node owner = script.findOwner("0");

  @BeforeEach
  void writeRows() {
    byte[] value = new byte[VALUE_BYTES];
    new Random(1).nextBytes(value);
    for (byte[] key : KEYS) {
      script.await(
          script.table.mutate(
              RowMutation.create(key)
                  .setCell(FAMILY, "body", value)
                  .setCell(FAMILY, "note", 5, "v")));
    }

    script.await(script.admin.flushTable(TABLE));
  }

  @Test
  void boundsTheBlocksOfAWriteBatch() {
    awaitWithinBudget(
            script.table.mutateBatch(
                KEYS.stream()
                    .map(key -> RowMutation.create(key).deleteColumn(FAMILY, NOTE, 1, 10))
                    .toList()))
        .throwIfFailed();

    for (byte[] key : KEYS) {
      assertThat(script.await(script.table.get(key)).orElseThrow().getCells()).hasSize(1);
    }
  }

  @Test
  void boundsTheBlocksOfAMultiGet() {
    assertThat(awaitWithinBudget(script.table.getAll(KEYS)))
        .hasSameSizeAs(KEYS)
        .allMatch(Optional::isPresent);
  }

  @Test
  void boundsTheBlocksOfConcurrentUpdates() {
    var increments =
        KEYS.stream()
            .map(key -> script.table.increment(key, FAMILY, "count".getBytes(UTF_8), 1))
            .toList();

    assertThat(awaitWithinBudget(Futures.collectAll(increments))).containsOnly(1L);
  }

  private <T> T awaitWithinBudget(CompletableFuture<T> call) {
    long maxBytes = 0;
    for (int count = 0; count < 100_000 && !call.isDone(); count++) {
      script.simulation.runFor(Duration.ofNanos(100_000));
      maxBytes = Math.max(maxBytes, owner.readGauge("request.block.bytes"));
    }

    assertThat(maxBytes).isBetween((long) VALUE_BYTES, (long) MAX_BLOCK_BYTES);
    assertThat(call).isDone();
    script.simulation.runFor(Duration.ofSeconds(1));
    assertThat(owner.readGauge("request.block.bytes")).isZero();
    return call.join();
  }
}
