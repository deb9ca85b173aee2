package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.rpc.CallerIdentity;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The backlog of a client while every server is down. */
class ClusterOutageTest extends SimulatedClientTest {
  private static final int ROW_COUNT = 5_000;

  @Test
  void examinesItsBacklogAFewTimesASecondAndSendsItOnceServersReturn() {
    var routeCount = new AtomicInteger();
    WriteSheddingPolicy countingPolicy = _ -> routeCount.incrementAndGet() < 0;
    table =
        ((GatewayClient) client)
            .getDelegatedTable(FakeCluster.TABLE_NAME, CallerIdentity.SELF, countingPolicy);
    IntStream.range(1, 100).forEach(index -> cluster.splitRegion(formatKey(50 * index)));
    List<String> keys = writeRows(ROW_COUNT);
    cluster.servers.forEach(server -> server.process.kill());
    runForMillis(100);
    List<CompletableFuture<Void>> writes = keys.stream().map(key -> putValue(key, "new")).toList();
    runForMillis(1_000);
    routeCount.set(0);

    runForMillis(1_000);

    assertThat(routeCount.get()).isBetween(ROW_COUNT, 10 * ROW_COUNT);
    cluster.restartServers();
    awaitWithinMillis(Futures.awaitAll(writes), 200);
    assertThat(keys).allMatch(key -> cluster.listValues(key).contains("new"));
  }
}
