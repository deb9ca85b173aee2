package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.internal.routing.RequestGrouper;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WriteTest extends SimulatedClientTest {
  @Test
  void sharesOneRequestPerServerAmongConcurrentWrites() {
    cluster.splitRegion(formatKey(5));
    cluster.splitRegion(formatKey(10));
    cluster.moveRegion(formatKey(5), 1);
    await(
        Futures.awaitAll(
            IntStream.range(0, 20).mapToObj(index -> putValue(formatKey(index), "v")).toList()));
    assertThat(cluster.servers).map(server -> server.writeRequests.size()).containsExactly(1, 1, 0);
    assertThat(cluster.cellsByKey).hasSize(20);
  }

  @Test
  void combinesFrequentWritesOnlyWhileThreeRequestsAreInFlight() {
    await(putValue("first", "v"));
    network.delayMessages(NetworkRule.matchReplies(DataMethods.WRITE), Duration.ofMillis(20));
    firstServer.writeRequests.clear();

    var writes = new ArrayList<CompletableFuture<Void>>();
    for (int index = 0; index < 100; index++) {
      writes.add(putValue(formatKey(index), "v"));
      simulation.runFor(Duration.ofNanos(50_000));
    }
    await(Futures.awaitAll(writes));
    // Three at once, and then one for each 0.5 ms of the 5 ms.
    assertThat(firstServer.writeRequests).hasSize(13);
    assertThat(cluster.cellsByKey).hasSize(101);
    assertThat(firstServer.writeRequests.subList(0, 3))
        .map(WriteRequest::length)
        .containsOnly(firstServer.writeRequests.get(0).length());
  }

  @Test
  void spacesSmallWritesByHalfOfALongLatency() {
    await(putValue("first", "v"));
    network.delayMessages(NetworkRule.matchReplies(DataMethods.WRITE), Duration.ofMillis(20));

    var writes = new ArrayList<CompletableFuture<Void>>();
    for (int index = 0; index < 300; index++) {
      if (index == 100) {
        firstServer.writeRequests.clear();
      }
      writes.add(putValue(formatKey(index), "v"));
      runForMillis(1);
    }
    await(Futures.awaitAll(writes));

    // One for about each 10 ms of the last 200 ms.
    assertThat(firstServer.writeRequests).hasSizeBetween(18, 22);
    assertThat(cluster.cellsByKey).hasSize(301);
  }

  @Test
  void boundsSizeOfRequests() {
    String value = "x".repeat(100_000);
    await(
            table.mutateBatch(
                IntStream.range(0, 20)
                    .mapToObj(index -> createMutation(formatKey(index), value))
                    .toList()))
        .throwIfFailed();
    assertThat(firstServer.writeRequests)
        .hasSize(4)
        .allMatch(request -> request.length() <= RequestGrouper.MAX_REQUEST_BYTES);
  }

  @Test
  void reportsOutcomeOfEachRowInBatch() {
    firstServer.rejectionInjector = key -> key.equals("invalid") ? Rejection.Reason.INVALID : null;
    BatchResult result =
        await(
            table.mutateBatch(
                List.of(
                    createMutation("invalid", "1"),
                    createMutation("valid", "2"),
                    RowMutation.create("empty"),
                    createMutation("invalid", "4"))));
    assertThat(result.failures())
        .map(failure -> failure.index() + " " + failure.cause().getClass().getSimpleName())
        .containsExactly(
            "0 InvalidRequestException", "2 InvalidRequestException", "3 InvalidRequestException");
    assertThat(cluster.listValues("valid")).containsExactly("2");
    assertThatThrownBy(result::throwIfFailed).hasMessageStartingWith("3 row(s) failed");
    assertThat(await(table.mutateBatch(List.of())).isSuccessful()).isTrue();
  }

  @Test
  void appliesMutationBehindInvalidOnesWithOneLookup() {
    var mutations =
        new ArrayList<>(
            Collections.nCopies(20_000, RowMutation.create("row").setCell("g", "q", "")));
    mutations.add(createMutation("row", "valid"));

    assertThat(await(table.mutateBatch(mutations)).failures())
        .hasSize(20_000)
        .allMatch(failure -> failure.cause() instanceof InvalidRequestException);
    assertThat(cluster.listValues("row")).containsExactly("valid");
    assertThat(cluster.lookupCount).isEqualTo(1);
  }

  @Test
  void sendsNoMutationBehindOneThatMayBeRepeated() {
    firstServer.rejectionInjector = key -> Rejection.Reason.OFFLINE;
    BatchResult result =
        await(table.mutateBatch(List.of(createMutation("row", "1"), createMutation("row", "2"))));

    assertThat(result.failures().get(1).cause())
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageStartingWith("an earlier mutation");
  }

  @Test
  void formatsKeysOfResultsAsText() {
    byte[] key = {'k', -1};
    assertThat(
            List.of(
                await(table.mutateBatch(List.of(RowMutation.create(key)))),
                new ScanPage(List.of(), key),
                new RegionInfo(1, key, key, 1, "server", "online", 0, 0, 0)))
        .allSatisfy(
            result -> assertThat(result.toString()).contains("=k\\xff").doesNotContain("[B@"));
  }

  @Property(tries = 40, seed = "1")
  void keepsOrderOfEachRowAcrossRetries(@ForAll long seed, @ForAll boolean isBatch) {
    startCluster(seed);
    injectRandomFaults(10);
    List<RowMutation> mutations =
        IntStream.range(0, 300)
            .mapToObj(index -> createMutation(formatKey(index % 10), Integer.toString(index / 10)))
            .toList();
    if (isBatch) {
      await(table.mutateBatch(mutations)).throwIfFailed();
    } else {
      BulkWriter writer =
          table.newBulkWriter(
              10_000, failure -> simulation.failRun("a row failed", failure.cause()));
      for (RowMutation mutation : mutations) {
        while (!writer.tryAdd(mutation)) {
          await(writer.awaitCapacity());
        }
      }
      await(writer.flushAsync());
    }
    List<String> expectedValues = IntStream.range(0, 30).mapToObj(Integer::toString).toList();
    for (int row = 0; row < 10; row++) {
      assertThat(cluster.listValues(formatKey(row))).isEqualTo(expectedValues);
    }
  }

  @Test
  void replaysSameRunFromSameSeed() {
    keepsOrderOfEachRowAcrossRetries(7, false);
    long expectedHash = simulation.getTraceHash();
    keepsOrderOfEachRowAcrossRetries(7, false);
    assertThat(simulation.getTraceHash()).isEqualTo(expectedHash);
  }

  @Test
  void stopsAcceptingRowsWhileBufferIsFull() {
    firstServer.rejectionInjector = key -> Rejection.Reason.OVERLOADED;
    BulkWriter writer = table.newBulkWriter(1, failure -> {});
    assertThat(writer.tryAdd(createMutation("a", "1"))).isTrue();
    CompletableFuture<Void> capacity = writer.awaitCapacity();
    runForMillis(1000);
    assertThat(capacity).isNotDone();
    assertThat(writer.tryAdd(createMutation("b", "2"))).isFalse();
    firstServer.rejectionInjector = key -> null;
    await(capacity);
    assertThat(writer.tryAdd(createMutation("b", "2"))).isTrue();
  }

  @Test
  void flushWaitsOnlyForEarlierRowsAndReportsFailureOnce() {
    firstServer.rejectionInjector = key -> key.equals("offline") ? Rejection.Reason.OFFLINE : null;
    BulkWriter writer = table.newBulkWriter();
    writer.tryAdd(createMutation("online", "1"));
    CompletableFuture<Void> firstFlush = writer.flushAsync();
    writer.tryAdd(createMutation("offline", "2"));
    awaitWithinMillis(firstFlush, 1000);
    assertThatThrownBy(() -> await(writer.flushAsync()))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("'offline' at index 1");
    await(writer.flushAsync());
  }

  @Test
  void rejectsOperationsAbovePendingBound() {
    startClient(OPTIONS.withMaxPendingBytes(1));
    CompletableFuture<Void> admitted = putValue("a", "1");
    assertThat(await(table.mutateBatch(List.of(createMutation("b", "2")))).failures())
        .singleElement()
        .satisfies(failure -> assertThat(failure.cause()).hasMessageContaining("maxPendingBytes"));
    await(admitted);
    await(putValue("b", "3"));
    assertThat(cluster.listValues("b")).containsExactly("3");
  }

  @Test
  void ignoresChangesToArgumentsAfterCall() {
    byte[] bytes = encodeUtf8("a");
    RowMutation mutation = RowMutation.create(bytes).setCell("f", "q", bytes);
    CompletableFuture<Void> write = table.mutate(mutation);
    bytes[0] = 'b';
    mutation.setCell("f", "q", "later");
    await(write);
    assertThat(cluster.listValues("a")).containsExactly("a");
  }

  @Test
  void appliesBranchThatNegatedConditionSelects() {
    for (boolean isAbsent : List.of(true, false)) {
      assertThat(
              await(
                  table.checkAndMutate(
                      Condition.rowIsAbsent(),
                      createMutation("row", "absent"),
                      createMutation("row", "present"))))
          .isEqualTo(isAbsent);
    }
    assertThat(cluster.listValues("row")).containsExactly("absent", "present");
  }

  @Test
  void rejectsInvalidArgumentsBeforeSending() {
    Map.<String, CompletableFuture<?>>of(
            "the row key is empty", table.get(""),
            "the row key has 4097 bytes", putValue("k".repeat(4097), "v"),
            "the qualifier has 16385 bytes", table.increment("k", "f", "q".repeat(16385), 1),
            "the value has 16777217 bytes", putValue("k", "v".repeat((16 << 20) + 1)),
            "has no increment or append", table.update(RowUpdate.create("k")),
            "expected the same row",
                table.checkAndMutate(
                    Condition.rowExists(), createMutation("a", ""), createMutation("b", "")))
        .forEach(
            (expectedMessage, future) ->
                assertThatThrownBy(() -> await(future))
                    .isInstanceOf(InvalidRequestException.class)
                    .hasMessageContaining(expectedMessage));
    assertThat(cluster.lookupCount).isZero();
  }
}
