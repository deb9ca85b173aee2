package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LookupTest extends SimulatedClientTest {
  @Test
  void fetchesClusterIdAfterUpgradeOfServersThatHadNone() {
    await(putValue("row", "first"));
    cluster.clusterId = 7;
    firstServer.serve(
        DataMethods.WRITE,
        _ -> {
          StoreException.checkArgument(
              CurrentCaller.getCaller().clusterId() == cluster.clusterId,
              "the request has no cluster id");
          return WriteResponse.getDefaultInstance();
        });

    assertThatCode(() -> awaitWithinMillis(putValue("row", "second"), 100))
        .doesNotThrowAnyException();
  }

  @Test
  void coalescesLookupsAndNeedsNoneAfterSplitOrMove() {
    IntStream.range(1, 100).forEach(index -> cluster.splitRegion(formatKey(index * 5)));
    writeRows(500);
    assertThat(cluster.lookupCount).isEqualTo(4);
    cluster.splitRegion(formatKey(252));
    cluster.moveRegion(formatKey(252), 2);
    writeRows(500);
    assertThat(cluster.lookupCount).isEqualTo(4);
    assertThat(cluster.listValues(formatKey(252))).hasSize(2);
  }

  /** The fake servers answer a write without rows as those of 0.4.0 do. */
  @Test
  void asksEachOldServerOnceForTimestamp() {
    IntStream.range(1, 1000).forEach(index -> cluster.splitRegion(formatKey(index)));
    cluster.moveRegion(formatKey(500), 1);
    cluster.moveRegion(formatKey(999), 2);

    assertThat(
            await(
                OperatorClient.fromClient(client).startTimestampAssignment(FakeCluster.TABLE_NAME)))
        .isEmpty();
    assertThat(cluster.servers).allSatisfy(server -> assertThat(server.writeRequests).hasSize(1));
  }

  @Test
  void keepsLocationsDuringOverload() {
    firstServer.rejectionInjector = key -> Rejection.Reason.OVERLOADED;
    CompletableFuture<Void> write = putValue("row", "value");
    runForMillis(10_000);
    firstServer.rejectionInjector = key -> null;
    await(write);
    assertThat(cluster.lookupCount).isEqualTo(1);
    assertThat(firstServer.writeRequests).hasSizeBetween(40, 120);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void turnsAwayFromServerWithStaleMap(long seed) {
    startCluster(seed);
    writeRows(1);
    cluster.servers.get(1).staleRegions = List.copyOf(cluster.regions);
    firstServer.process.kill();
    cluster.moveRegion("row", 2);
    awaitWithinMillis(putValue("row", "value"), 100);
    assertThat(cluster.listValues("row")).containsExactly("value");
  }

  @Test
  void continuesAfterAllSeedsHaveDied() {
    writeRows(1);
    cluster.servers.subList(0, 2).forEach(server -> server.process.kill());
    cluster.moveRegion("row", 2);
    assertThat(await(table.countRows(Scan.ALL))).isEqualTo(1);
  }

  @Test
  void namesEverySeedAtOnceIfNoneListens() {
    startClient(ClientOptions.forSeeds("absent0:1,absent1:1"));
    for (CompletableFuture<?> future :
        List.of(putValue("row", "value"), client.getAsyncAdmin().listTables())) {
      assertThatThrownBy(() -> awaitWithinMillis(future, 50))
          .isInstanceOf(RequestRefusedException.class)
          .hasMessageContainingAll("absent0:1", "absent1:1");
    }
  }

  @Test
  void failsAfterConnectTimeoutIfAllSeedsAreUnresponsive() {
    network.isolate(clientProcess.getAddress());
    assertThatThrownBy(() -> awaitWithinMillis(putValue("row", "value"), 5500))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContainingAll("server0:1", "server1:1");
  }

  @Test
  void rejectsUnknownTableUntilItIsCreated() {
    AsyncTable trucks = client.getAsyncTable("trucks");
    assertThatThrownBy(() -> await(trucks.get("row")))
        .isInstanceOfSatisfying(
            InvalidRequestException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
    cluster.schema = cluster.schema.toBuilder().setName("trucks").build();
    assertThat(await(trucks.get("row"))).isEmpty();
  }

  @Test
  void rejectsUnknownFamilyBeforeSendingUntilItIsAdded() {
    RowMutation mutation =
        RowMutation.create("row").setCell("g", "a", 5, "in g").setCell("f", "b", 6, "in f");
    assertThatThrownBy(() -> await(table.mutate(mutation)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessage("table 'vehicles' has no family 'g'; its families are [f]");
    assertThat(firstServer.writeRequests).isEmpty();
    cluster.addFamily("g");
    await(table.mutate(mutation));
    Row row = await(table.get("row")).orElseThrow();
    assertThat(row).hasToString("row [g:a@5=in g, f:b@6=in f]");
    assertThat(row.getCell("f", "b"))
        .contains(new Cell("f", encodeUtf8("b"), 6, encodeUtf8("in f")));
    assertThat(row.getCell("f", "a")).isEmpty();
  }
}
