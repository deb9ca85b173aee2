package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.rpc.NettyRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlockingClientTest {
  private LoopbackServer server;
  private RegionStoreClient client;
  private Table table;

  @BeforeEach
  void connectClient() {
    server = new LoopbackServer();
    client = RegionStoreClient.connect(server.address.toString());
    table = client.getTable("vehicles");
  }

  @AfterEach
  void closeClient() {
    client.close();
    server.close();
  }

  @Test
  void sharesBulkWriterAmongThreads() {
    var failures = new ArrayList<RowFailure>();
    try (BulkWriter writer = table.newBulkWriter(20_000, failures::add);
        var threads = Executors.newFixedThreadPool(4)) {
      for (int index = 0; index < 20_000; index++) {
        RowMutation mutation = RowMutation.create("row" + index % 500).setCell("f", "q", "value");
        threads.execute(() -> writer.add(mutation));
      }
    }
    assertThat(failures).isEmpty();
    assertThat(server.writtenRowCount).hasValue(20_000);
  }

  @Test
  void interruptedFlushConsumesNoFailure() {
    var released = new CompletableFuture<Boolean>();
    BulkWriter writer =
        table.newBulkWriter(
            1 << 20,
            failure -> {
              released.join();
              throw failure.cause();
            });
    writer.add(RowMutation.create("row").setCell("unknown", "q", "value"));
    Thread.currentThread().interrupt();
    assertThatThrownBy(writer::flush).isInstanceOf(OutcomeUnknownException.class);
    assertThat(Thread.interrupted()).isTrue();
    released.complete(true);
    assertThatThrownBy(writer::close).hasMessageContaining("1 row(s) failed");
  }

  @Test
  void iteratesAndStreamsRows() {
    assertThat(table.scan(Scan.ALL)).hasSize(LoopbackServer.SCAN_ROW_COUNT);
    assertThat(table.scanToStream(Scan.ALL).skip(3).findFirst().orElseThrow().getKey())
        .containsExactly(3);
  }

  @Test
  void throwsFailureWithStackTraceOfCaller() {
    assertThatThrownBy(() -> table.put("row", "unknown", "q", "value"))
        .isInstanceOf(InvalidRequestException.class)
        .hasStackTraceContaining("throwsFailureWithStackTraceOfCaller");
  }

  @Test
  void rejectsBlockingCallOnEventLoop() {
    try (var runtime = NettyRuntime.create("shared", 1, 1);
        var sharedClient =
            RegionStoreClient.create(
                runtime.getEnvironment(),
                runtime.getTransport(),
                ClientOptions.forSeeds(List.of(server.address)))) {
      var call =
          CompletableFuture.runAsync(
              () -> sharedClient.getTable("vehicles").deleteRow("row"),
              runtime.getEnvironment().getEventLoop());
      assertThatThrownBy(call::join).cause().hasMessageContaining("event loop");
      assertThat(server.writtenRowCount).hasValue(0);
    }
  }

  @Test
  void rejectsCallsAfterClose() {
    BulkWriter writer = table.newBulkWriter();
    client.close();
    assertThatThrownBy(() -> table.get("row")).isInstanceOf(RequestRefusedException.class);
    assertThatThrownBy(() -> writer.add(RowMutation.create("row").deleteRow()))
        .hasMessage("the client is closed");
  }

  @Test
  void rejectsInvalidOptions() {
    assertThatThrownBy(() -> RegionStoreClient.connect("localhost"))
        .hasMessageContaining("HOST:PORT");
    assertThatThrownBy(
            () -> ClientOptions.forSeeds("host:1").withOperationTimeout(Duration.ofMinutes(3)))
        .hasMessageContainingAll("operationTimeout", "120 s");
  }
}
