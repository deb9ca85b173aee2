package io.regionstore.gatewaytest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One connection leaves streams unread, while another one scans. No stream reaches its timeout. */
class UnreadStreamTest {
  private static final String TABLE_PREFIX = "projects/p/instances/i/tables/";
  private static final int ROW_COUNT = 4;

  @RegisterExtension
  static final GatewayExtension GATEWAY =
      new GatewayExtension(Map.of("gateway.client-timeout", "1h", "gateway.max-shard-count", "1"));

  private final ManagedChannel stalledChannel = GATEWAY.openChannel(/* windowBytes= */ 16 << 10);
  private final AtomicInteger startedStreamCount = new AtomicInteger();

  @BeforeAll
  static void createTables() {
    for (int valueBytes : List.of(100_000, 1_000_000, 10_000_000)) {
      String name = "t" + valueBytes;
      GATEWAY.getClient().getAdmin().createTable(TableDefinition.create(name).withFamily("f"));
      for (int index = 0; index < ROW_COUNT; index++) {
        GATEWAY
            .getClient()
            .getTable(name)
            .mutate(
                RowMutation.create(LargeRows.formatKey(index))
                    .setCell("f", "q", new byte[valueBytes]));
      }
    }
  }

  @AfterEach
  void closeChannel() {
    stalledChannel.shutdownNow();
  }

  /** Each case exhausts the pool of large pages, and the last one most permits too. */
  @ParameterizedTest
  @CsvSource({"10000000, 40, 4", "1000000, 400, 70", "100000, 1000, 150"})
  void servesScansBesideUnreadStreams(int valueBytes, int streamCount, int minStartedCount) {
    for (int index = 0; index < streamCount; index++) {
      startUnreadStream(valueBytes, new Metadata());
    }
    await().until(() -> startedStreamCount.get() >= minStartedCount);

    IntStream.range(0, 32)
        .mapToObj(
            _ ->
                CompletableFuture.runAsync(
                    () -> assertScanCompletes(100_000), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    assertScanCompletes(10_000_000);
  }

  /** The streams' last responses add up to more than the pool of unsent responses. */
  @Test
  void reclaimsResponsesOfUnreadStreamsAfterTheirDeadlines() {
    for (int batchIndex = 1; batchIndex <= 8; batchIndex++) {
      for (int index = 0; index < 50; index++) {
        startUnreadStream(1_000_000, createTimeoutHeader());
      }
      int expectedCount = 50 * batchIndex;
      await().until(() -> startedStreamCount.get() >= expectedCount);
    }

    assertScanCompletes(1_000_000);
  }

  private static Metadata createTimeoutHeader() {
    var headers = new Metadata();
    headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), "2S");
    return headers;
  }

  private static void assertScanCompletes(int valueBytes) {
    var stub = GATEWAY.createStub().withDeadlineAfter(1, TimeUnit.MINUTES);
    assertThat(LargeRows.collectKeys(stub.readRows(createRequest(valueBytes))))
        .isEqualTo(IntStream.range(0, ROW_COUNT).mapToObj(LargeRows::formatKey).toList());
  }

  private static ReadRowsRequest createRequest(int valueBytes) {
    return ReadRowsRequest.newBuilder().setTableName(TABLE_PREFIX + "t" + valueBytes).build();
  }

  private void startUnreadStream(int valueBytes, Metadata headers) {
    var call = stalledChannel.newCall(BigtableGrpc.getReadRowsMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<ReadRowsResponse>() {
          private boolean isStarted;

          @Override
          public void onHeaders(Metadata responseHeaders) {
            recordStart();
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            recordStart();
          }

          private void recordStart() {
            if (!isStarted) {
              isStarted = true;
              startedStreamCount.incrementAndGet();
            }
          }
        },
        headers);
    call.sendMessage(createRequest(valueBytes));
    call.halfClose();
  }
}
