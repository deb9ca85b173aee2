package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Condition;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One large row on each shard of one region server, whose memory the shards share. */
class LargeRowMemoryTest {
  private static final int SHARD_COUNT = 4;
  private static final int VALUE_BYTES = 16_000_000;
  private static final byte[] QUALIFIER = "q".getBytes(UTF_8);

  enum RequestType {
    GET,
    APPEND,
    CONDITION
  }

  private final ScriptedCluster script =
      new ScriptedCluster(
          new SimulatedCluster(
              new Simulation(1),
              Map.of(
                  "region.shard-count",
                  Integer.toString(SHARD_COUNT),
                  "region.memtable-memory",
                  "16MiB",
                  "storage.block-cache-size",
                  "1MiB",
                  "storage.block-size",
                  "8KiB",
                  "log.segment-size",
                  "32MiB",
                  "region.log-max-size",
                  "256MiB",
                  "storage.max-file-size",
                  "1GiB",
                  "file-server.journal-file-size",
                  "32MiB",
                  "master.balancer-enabled",
                  "false")));
  private final List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
  private final Node owner = servers.getFirst();
  private final byte[] largeValue = new byte[VALUE_BYTES];
  private List<byte[]> keys = List.of();

  @BeforeEach
  void createOneRegionPerShard() {
    new Random(1).nextBytes(largeValue);
    List<byte[]> allKeys =
        IntStream.range(0, SHARD_COUNT * servers.size())
            .mapToObj(index -> "%02d".formatted(index).getBytes(UTF_8))
            .toList();
    script.await(
        script.admin.createTable(
            ScriptedCluster.defineTable(), allKeys.subList(1, allKeys.size())));
    keys =
        allKeys.stream()
            .filter(key -> script.findOwner(new String(key, UTF_8)).equals(owner))
            .toList();
    assertThat(keys).hasSize(SHARD_COUNT);
  }

  @ParameterizedTest
  @EnumSource(RequestType.class)
  void boundsTheLargeRowsThatAllShardsLoad(RequestType type) {
    script.await(callForEachKey(this::putLargeRow));
    script.await(script.admin.flushTable(TABLE));
    delayReplies(FileMethods.READ_SMALL, Duration.ofMillis(200));
    delayReplies(FileMethods.READ_BULK, Duration.ofMillis(200));

    long peakBytes =
        measurePeakBytes("request.block.bytes", callForEachKey(key -> sendRequest(type, key)));

    assertThat(peakBytes).isBetween((long) VALUE_BYTES, 32L << 20);
  }

  /** Each running load probes the master once, and two of these files fit the budget. */
  @Test
  void boundsTheLoadFilesOfAllShards() {
    NetworkRule probes =
        script
            .simulation
            .getNetwork()
            .delayMessages(
                NetworkRule.matchReplies(ClusterMethods.PROBE_MASTER), Duration.ofMillis(700));
    var loads = new ArrayList<CompletableFuture<Void>>();
    for (byte[] key : keys) {
      var builder =
          new LoadFileBuilder(
              loads.size(),
              List.of(),
              file -> loads.add(script.createClient().getAsyncTable(TABLE).load(file)));
      builder.add(
          RowMutation.create(key)
              .setCell(FAMILY, "a", new byte[VALUE_BYTES])
              .setCell(FAMILY, "b", new byte[VALUE_BYTES / 2]));
      builder.finish();
    }

    script.simulation.runUntil(
        () -> loads.stream().anyMatch(CompletableFuture::isDone), Duration.ofSeconds(20));

    assertThat(probes.getMatchCount()).isEqualTo(2);
    probes.remove();
    script.await(Futures.awaitAll(loads));
  }

  @Test
  void boundsTheExcessOfAllShardsMemtables() {
    delayReplies(FileMethods.STORE_FILE_WRITER.finish(), Duration.ofSeconds(1));

    long peakBytes = measurePeakBytes("memtable.bytes", callForEachKey(this::putLargeRow));

    assertThat(peakBytes).isBetween((long) VALUE_BYTES, (long) SHARD_COUNT * VALUE_BYTES);
  }

  @Test
  void servesSmallRowsWhileLargeOnesWaitOrAreRejected() {
    byte[] key = keys.getFirst();
    script.await(putLargeRow(key));
    script.await(script.admin.flushTable(TABLE));
    delayReplies(FileMethods.READ_BULK, Duration.ofMillis(50));
    int appendCount = 12;

    var appends =
        IntStream.range(0, appendCount)
            .mapToObj(_ -> sendRequest(RequestType.APPEND, key))
            .toList();
    script.simulation.runFor(Duration.ofMillis(10));
    String smallKey = new String(keys.getLast(), UTF_8);
    script.put(smallKey, "value");

    assertThat(script.get(smallKey)).contains("value");
    assertThat(appends).noneMatch(CompletableFuture::isDone);
    script.await(Futures.awaitAll(appends));
    assertThat(
            script.await(script.table.get(key)).orElseThrow().getCells().getFirst().value().length)
        .isEqualTo(VALUE_BYTES + appendCount);
  }

  private CompletableFuture<?> putLargeRow(byte[] key) {
    return script.table.mutate(RowMutation.create(key).setCell(FAMILY, QUALIFIER, largeValue));
  }

  private CompletableFuture<Void> sendRequest(RequestType type, byte[] key) {
    CompletableFuture<?> call =
        switch (type) {
          case GET -> script.table.get(key);
          case APPEND -> script.table.append(key, FAMILY, QUALIFIER, new byte[1]);
          case CONDITION ->
              script.table.checkAndMutate(
                  Condition.filterMatches(RowFilter.PASS_ALL),
                  RowMutation.create(key).setCell(FAMILY, "flag", "1"));
        };
    return call.thenRun(() -> {});
  }

  private CompletableFuture<Void> callForEachKey(Function<byte[], CompletableFuture<?>> call) {
    return CompletableFuture.allOf(keys.stream().map(call).toArray(CompletableFuture<?>[]::new));
  }

  private void delayReplies(RpcMethod<?, ?> method, Duration delay) {
    script.simulation.getNetwork().delayMessages(NetworkRule.matchReplies(method), delay);
  }

  /** Returns the highest sum of the shards' gauges until {@code call} has succeeded. */
  private long measurePeakBytes(String gaugeName, CompletableFuture<Void> call) {
    long peakBytes = 0;
    for (int count = 0; count < 30_000 && !call.isDone(); count++) {
      script.simulation.runFor(Duration.ofMillis(1));
      peakBytes = Math.max(peakBytes, owner.readGauge(gaugeName));
    }

    assertThat(call).isCompleted();
    return peakBytes;
  }
}
