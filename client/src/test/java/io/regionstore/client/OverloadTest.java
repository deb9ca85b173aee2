package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop batches with one row for each of three servers of a fixed capacity. */
class OverloadTest extends SimulatedClientTest {
  private static final int CAPACITY_BATCHES_PER_SECOND = 500;
  private static final int VALUE_BYTES = 16 << 10;
  private static final List<RowMutation> BATCH =
      List.of(createLargeRow("a"), createLargeRow("b"), createLargeRow("c"));

  private final long[] busyUntilNanos = new long[3];
  private final List<Duration> latencies = new ArrayList<>();
  private final int[] slowdownFactors = {1, 1, 1};
  private final List<CompletableFuture<?>> reads = new ArrayList<>();

  /** Each is read once for every batch. */
  private List<String> readKeys = List.of();

  private int executedRowCount;
  private int acknowledgedRowCount;
  private int unknownRowCount;

  @ParameterizedTest
  @ValueSource(doubles = {1.5, 3})
  void keepsGoodputDuringOverloadAndRecovers(double loadFactor) {
    startLimitedCluster(Duration.ofSeconds(1));
    offerLoad(loadFactor, 2);

    assertThat(offerLoad(loadFactor, 5).size())
        .isGreaterThan(5 * CAPACITY_BATCHES_PER_SECOND * 9 / 10);

    offerLoad(0.7, 4);
    assertThat(offerLoad(0.7, 1)).isNotEmpty().allMatch(latency -> latency.toMillis() < 50);
    runForMillis(1_000);
    assertThat(unknownRowCount).isZero();
    assertThat(executedRowCount).isEqualTo(acknowledgedRowCount);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.5, 3})
  void admitsTheSameFractionOfReadsAndBatches(double loadFactor) {
    startLimitedCluster(Duration.ofSeconds(1));
    readKeys = List.of("a", "b", "c");
    // A read costs as much as a row, which halves the capacity.
    offerLoad(loadFactor / 2, 2);

    assertThat(offerLoad(loadFactor / 2, 5).size())
        .isBetween(
            5 * CAPACITY_BATCHES_PER_SECOND / 2 * 9 / 10,
            5 * CAPACITY_BATCHES_PER_SECOND / 2 * 11 / 10);
  }

  @Test
  void rejectsNoReadAtAServerWithSpareCapacity() {
    startLimitedCluster(Duration.ofSeconds(1));
    slowdownFactors[0] = 8;
    readKeys = List.of("b");

    assertThat(offerLoad(0.25, 4).size()).isLessThan(CAPACITY_BATCHES_PER_SECOND * 6 / 10);
    assertThat(reads).isNotEmpty().noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void sendsStartedOperationsAheadOfABacklogOfCalls() {
    startLimitedCluster(Duration.ofSeconds(1));
    await(table.get("a"));
    List<CompletableFuture<Void>> writes =
        IntStream.range(0, 100).mapToObj(index -> table.mutate(createLargeRow("a"))).toList();

    // Starting all of the calls then takes twice the timeout.
    clientProcess.setTimePerClockRead(Duration.ofMillis(20));
    await(Futures.awaitEnd(Futures.awaitAll(writes)));
    runForMillis(1_000);

    assertThat(executedRowCount).isEqualTo(writes.size());
  }

  @Test
  void rejectsCallsWhileTheEventLoopIsFarBehind() {
    startClient(OPTIONS.withOperationTimeout(Duration.ofSeconds(1)));
    clientProcess.pause();
    CompletableFuture<Void> firstWrite = putValue("a", "first");
    runForMillis(400);
    CompletableFuture<Void> secondWrite = putValue("b", "second");
    runForMillis(200);
    CompletableFuture<Void> thirdWrite = putValue("c", "third");
    clientProcess.resume();

    await(CompletableFuture.allOf(firstWrite, secondWrite));
    assertThat(simulation.awaitFailure(thirdWrite, AWAIT_TIMEOUT))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("I/O thread is behind");
  }

  @Test
  void adaptsToALossOfCapacity() {
    startLimitedCluster(Duration.ofSeconds(1));
    offerLoad(0.5, 1);
    Arrays.fill(slowdownFactors, 16);
    offerLoad(0.5, 3);
    unknownRowCount = 0;

    assertThat(offerLoad(0.5, 2).size()).isGreaterThan(CAPACITY_BATCHES_PER_SECOND / 16);
    assertThat(unknownRowCount).isZero();
  }

  @Test
  void sendsFewRowsOfBatchesThatOneSlowServerWouldFail() {
    startLimitedCluster(Duration.ofSeconds(1));
    slowdownFactors[0] = 2;
    offerLoad(0.9, 3);
    acknowledgedRowCount = 0;
    int completeRowCount = BATCH.size() * offerLoad(0.9, 4).size();

    assertThat(completeRowCount).isGreaterThan(acknowledgedRowCount * 9 / 10);
  }

  @Test
  void neitherRejectsNorDelaysAtNinetyPercentOfCapacity() {
    startLimitedCluster(Duration.ofSeconds(1));

    assertThat(offerLoad(0.9, 4)).allMatch(latency -> latency.toMillis() < 50);
    runForMillis(100);
    assertThat(latencies).hasSize(4 * CAPACITY_BATCHES_PER_SECOND * 9 / 10);
  }

  @Test
  void drainsTheBacklogOfAnOutageAtCapacity() {
    startLimitedCluster(Duration.ofSeconds(30));
    Arrays.fill(busyUntilNanos, simulation.getNowNanos() + Duration.ofSeconds(4).toNanos());

    assertThat(offerLoad(0.9, 4)).isEmpty();
    assertThat(offerLoad(0.9, 4).size()).isGreaterThan(4 * CAPACITY_BATCHES_PER_SECOND * 98 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 18})
  void completesEveryBatchAfterAnOutageShorterThanTheTimeout(int outageSeconds) {
    startLimitedCluster(Duration.ofSeconds(30));
    Arrays.fill(
        busyUntilNanos, simulation.getNowNanos() + Duration.ofSeconds(outageSeconds).toNanos());
    offerLoad(0.1, outageSeconds + 4);
    runForMillis(5_000);

    assertThat(latencies.size()).isEqualTo((outageSeconds + 4) * CAPACITY_BATCHES_PER_SECOND / 10);
  }

  @Test
  void limitsRetriesToAnOverloadedServerWhateverTheBacklog() {
    writeRows(1);
    firstServer.rejectionInjector = key -> Rejection.Reason.OVERLOADED;
    List<CompletableFuture<Long>> increments =
        IntStream.range(0, 5_000)
            .mapToObj(index -> table.increment(formatKey(index), "f", "n", 1))
            .toList();
    runForMillis(1_000);
    firstServer.updateRequests.clear();
    runForMillis(1_000);

    // The backoff alone would allow about 26,000 attempts.
    assertThat(firstServer.updateRequests.size()).isLessThan(8_000);
    firstServer.rejectionInjector = key -> null;
    increments.forEach(this::await);
    assertThat(cluster.repeatedOperationCount).isZero();
  }

  @Test
  void reportsAnUnknownOutcomeOnlyForSentRows() {
    startLimitedCluster(Duration.ofSeconds(1));
    busyUntilNanos[0] = simulation.getNowNanos() + Duration.ofMinutes(1).toNanos();
    offerLoad(0.9, 2);
    runForMillis(2_000);

    assertThat(unknownRowCount)
        .isEqualTo(executedRowCount - acknowledgedRowCount)
        .isBetween(1, CAPACITY_BATCHES_PER_SECOND);
  }

  @Test
  void sendsTheRemainingTimeOfADeadlineAndNothingAfterIt() {
    writeRows(1);
    var timeouts = new ArrayList<Duration>();
    firstServer.serve(
        DataMethods.WRITE,
        request -> {
          timeouts.add(Duration.ofNanos(CurrentCaller.getCaller().timeoutNanos()));
          return WriteResponse.getDefaultInstance();
        });
    AsyncTable view = table.withDeadlineAfter(Duration.ofMillis(300));
    runForMillis(100);
    await(view.put("row", "f", "q", "timely"));
    runForMillis(200);
    CompletableFuture<Void> lateWrite = view.put("row", "f", "q", "late");
    runForMillis(10);

    assertThat(lateWrite)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withCauseInstanceOf(RequestRefusedException.class);
    assertThat(timeouts).hasSize(1);
    assertThat(timeouts.get(0)).isBetween(Duration.ofMillis(190), Duration.ofMillis(200));
  }

  private static RowMutation createLargeRow(String key) {
    return createMutation(key, "x".repeat(VALUE_BYTES));
  }

  private void startLimitedCluster(Duration operationTimeout) {
    cluster.splitRegion("b");
    cluster.splitRegion("c");
    cluster.moveRegion("b", 1);
    cluster.moveRegion("c", 2);
    for (FakeServer server : cluster.servers) {
      int index = cluster.servers.indexOf(server);
      Transport transport = server.process.getContext().transport();
      transport.serve(DataMethods.WRITE, request -> enqueueWrite(index, request));
      transport.serve(DataMethods.GET, request -> enqueueGet(index, request));
    }
    startClient(OPTIONS.withOperationTimeout(operationTimeout));
  }

  private CompletableFuture<WriteResponse> enqueueWrite(int serverIndex, WriteRequest request) {
    int rowCount = request.length() / VALUE_BYTES;
    executedRowCount += rowCount;
    return enqueueRequest(serverIndex, rowCount, WriteResponse.getDefaultInstance());
  }

  private CompletableFuture<GetResponse> enqueueGet(int serverIndex, GetRequest request) {
    List<ByteString> rows = Collections.nCopies(request.getKeysCount(), ByteString.EMPTY);
    return enqueueRequest(
        serverIndex, rows.size(), GetResponse.newBuilder().addAllRows(rows).build());
  }

  /** Executes every request in FIFO order, with a random cost and no regard for its deadline. */
  private <R> CompletableFuture<R> enqueueRequest(int serverIndex, int rowCount, R result) {
    long costNanos =
        (long)
            (simulation.getRandom().nextDouble(0.5, 1.5)
                * slowdownFactors[serverIndex]
                * rowCount
                * 1e9
                / CAPACITY_BATCHES_PER_SECOND);
    long nowNanos = simulation.getNowNanos();
    busyUntilNanos[serverIndex] = Math.max(busyUntilNanos[serverIndex], nowNanos) + costNanos;
    var response = new CompletableFuture<R>();
    cluster
        .servers
        .get(serverIndex)
        .process
        .getContext()
        .environment()
        .getEventLoop()
        .schedule(
            Duration.ofNanos(busyUntilNanos[serverIndex] - nowNanos),
            () -> response.complete(result));
    return response;
  }

  /** Returns the latencies of the batches that succeeded meanwhile. */
  private List<Duration> offerLoad(double loadFactor, int durationSeconds) {
    latencies.clear();
    long batchCount = Math.round(loadFactor * CAPACITY_BATCHES_PER_SECOND * durationSeconds);
    for (long index = 0; index < batchCount; index++) {
      long startNanos = simulation.getNowNanos();
      var _ = table.mutateBatch(BATCH).thenAccept(result -> recordResult(result, startNanos));
      readKeys.forEach(key -> reads.add(table.get(key)));
      simulation.runFor(Duration.ofSeconds(durationSeconds).dividedBy(batchCount));
    }
    return List.copyOf(latencies);
  }

  private void recordResult(BatchResult result, long startNanos) {
    acknowledgedRowCount += BATCH.size() - result.failures().size();
    for (RowFailure failure : result.failures()) {
      unknownRowCount += failure.cause() instanceof OutcomeUnknownException ? 1 : 0;
    }
    if (result.isSuccessful()) {
      latencies.add(Duration.ofNanos(simulation.getNowNanos() - startNanos));
    }
  }
}
