package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operations that accumulate while their server is dead or their region is opening. */
class BacklogTest extends SimulatedClientTest {
  private static final int VALUE_BYTES = 100 << 10;
  private static final int WRITE_COUNT = 100;

  @Test
  void sendsOneOperationAtATimeToAServerThatIsStarting() {
    writeRows(1);
    var maxRowsPerRequest = new AtomicInteger();
    firstServer.serve(
        DataMethods.WRITE,
        request -> {
          maxRowsPerRequest.accumulateAndGet(request.length() / VALUE_BYTES, Math::max);
          throw new StoreException(ErrorCode.UNAVAILABLE, "it is joining the cluster");
        });
    List<CompletableFuture<Void>> writes = startLargeWrites();
    maxRowsPerRequest.set(0);

    runForMillis(1_000);

    assertThat(maxRowsPerRequest).hasValue(1);
    firstServer.serve(DataMethods.WRITE, request -> WriteResponse.getDefaultInstance());
    awaitWithinMillis(Futures.awaitAll(writes), 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7, 8})
  void retriesTheOldestOperationsFirst(int offlineSeconds) {
    writeRows(1);
    firstServer.rejectionInjector = key -> Rejection.Reason.OFFLINE;
    network.delayMessages(NetworkRule.matchReplies(DataMethods.WRITE), Duration.ofMillis(1_200));
    List<CompletableFuture<Void>> writes = startLargeWrites();
    runForMillis(1_000L * offlineSeconds);

    firstServer.rejectionInjector = key -> null;
    // The calls in flight are still rejected, and two windows alternate.
    runForMillis(3 * 1_200 + 100);

    assertThat(writes.get(0)).isCompleted();
  }

  @Test
  void relocatesThousandsOfRegionsOfAnUnresponsiveServerWithoutPauses() {
    int regionCount = 8_000;
    IntStream.range(1, regionCount).forEach(index -> cluster.splitRegion(formatKey(index)));
    List<String> keys = writeRows(regionCount);
    firstServer.process.pause();
    List<String> movedKeys =
        IntStream.range(0, regionCount / 8).mapToObj(index -> keys.get(8 * index)).toList();
    List<CompletableFuture<Void>> writes =
        movedKeys.stream().map(key -> putValue(key, "value")).toList();
    runForMillis(1_000);

    movedKeys.forEach(key -> cluster.moveRegion(key, 1));

    awaitWithinMillis(Futures.awaitAll(writes), 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsBacklogToSuccessorAtOnceInSmallRequestsOldestFirst(boolean isPaused) {
    int regionCount = 4;
    IntStream.range(1, regionCount).forEach(index -> cluster.splitRegion(formatKey(index)));
    writeRows(regionCount);
    if (isPaused) {
      firstServer.process.pause();
    } else {
      firstServer.process.kill();
    }
    var writes = new ArrayList<CompletableFuture<Void>>();
    var completedIndexes = new ArrayList<Integer>();
    for (int index : IntStream.range(0, 200).toArray()) {
      writes.add(
          putValue(formatKey(index % regionCount) + index, "x".repeat(2 << 10))
              .thenRun(() -> completedIndexes.add(index)));
      runForMillis(1);
    }

    IntStream.range(0, regionCount).forEach(index -> cluster.moveRegion(formatKey(index), 1));

    awaitWithinMillis(Futures.awaitAll(writes), 40);
    // A lookup omits the regions below its key, which follow one round trip later.
    assertThat(completedIndexes).filteredOn(index -> index % regionCount == 0).isSorted();
    assertThat(cluster.servers.get(1).writeRequests)
        .allMatch(request -> request.length() < DataMethods.LARGE_WRITE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"120, 40, 60", "1, 500, 500"})
  void combinesBatchesOnlyForServerWithBacklog(int latencyMillis, int minCount, int maxCount) {
    writeRows(1);
    network.delayMessages(
        NetworkRule.matchReplies(DataMethods.WRITE), Duration.ofMillis(latencyMillis));
    for (int index = 0; index < 1_000; index++) {
      if (index == 500) {
        firstServer.writeRequests.clear();
      }
      var _ = putValue(formatKey(index), "x".repeat(5 << 10));
      runForMillis(2);
    }

    assertThat(firstServer.writeRequests)
        .hasSizeBetween(minCount, maxCount)
        .allMatch(request -> request.length() < DataMethods.LARGE_WRITE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"0, 200, 200", "4000, 49, 52"})
  void combinesBatchesAtIntervalThatServerRequests(int intervalMicros, int minCount, int maxCount) {
    writeRows(1);
    firstServer.requestIntervalMicros = intervalMicros;
    network.delayMessages(NetworkRule.matchReplies(DataMethods.WRITE), Duration.ofMillis(7));
    for (int index = 0; index < 400; index++) {
      if (index == 200) {
        firstServer.writeRequests.clear();
      }
      var _ = putValue(formatKey(index), "x".repeat(5 << 10));
      runForMillis(1);
    }

    assertThat(firstServer.writeRequests).hasSizeBetween(minCount, maxCount);
  }

  @Test
  void doesNotDelaySingleWriterForRequestedInterval() {
    firstServer.requestIntervalMicros = 20_000;
    writeRows(1);

    for (int index = 0; index < 10; index++) {
      awaitWithinMillis(putValue(formatKey(index), "value"), 5);
    }
  }

  @Test
  void retriesBulkWriteInLargeRequests() {
    writeRows(1);
    firstServer.writeRequests.clear();
    firstServer.rejectionInjector =
        key -> firstServer.writeRequests.size() == 1 ? Rejection.Reason.STALE_SCHEMA : null;

    await(
            table.mutateBatch(
                IntStream.range(0, 100)
                    .mapToObj(index -> createMutation(formatKey(index), "x".repeat(2 << 10)))
                    .toList()))
        .throwIfFailed();

    assertThat(firstServer.writeRequests)
        .hasSize(2)
        .allMatch(request -> request.length() >= DataMethods.LARGE_WRITE_BYTES);
  }

  private List<CompletableFuture<Void>> startLargeWrites() {
    var writes = new ArrayList<CompletableFuture<Void>>();
    for (int index = 0; index < WRITE_COUNT; index++) {
      writes.add(putValue(formatKey(index), "x".repeat(VALUE_BYTES)));
      runForMillis(1);
    }
    return writes;
  }
}
