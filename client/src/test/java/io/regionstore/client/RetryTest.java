package io.regionstore.client;

import static io.regionstore.simulation.NetworkRule.matchReplies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.internal.DefaultClient;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetryTest extends SimulatedClientTest {
  @Test
  void endsRetriesOfCancelledWrites() {
    writeRows(1);
    cluster.servers.forEach(server -> server.rejectionInjector = key -> Rejection.Reason.OFFLINE);
    List<CompletableFuture<?>> writes =
        List.of(
            putValue("row", "single"),
            table.mutateBatch(List.of(createMutation("row", "batched"))),
            table.update(RowUpdate.create("row").withIncrement("f", encodeUtf8("q"), 1)),
            table.increment("row", "f", "q", 1),
            table.append(encodeUtf8("row"), "f", encodeUtf8("q"), encodeUtf8("suffix")));
    runForMillis(100);
    writes.forEach(write -> write.cancel(false));
    runForMillis(100);
    cluster.servers.forEach(server -> server.rejectionInjector = key -> null);
    await(putValue("row", "later"));
    runForMillis(1000);
    assertThat(cluster.listValues("row")).containsExactly("later");
  }

  @Test
  void boundsTheFailureOfEachRow() {
    writeRows(1);
    String longText = "x".repeat(10_000);
    var rejection = Rejection.newBuilder().setReason(Rejection.Reason.INVALID).setMessage(longText);
    firstServer.serve(
        DataMethods.WRITE, _ -> WriteResponse.newBuilder().addRejections(rejection).build());

    BatchResult result =
        await(
            table.mutateBatch(
                List.of(
                    RowMutation.create(new byte[1_000]),
                    RowMutation.create("family").deleteFamily(longText),
                    createMutation("rejected", "value"))));

    assertThat(result.failures())
        .hasSize(3)
        .map(RowFailure::cause)
        .allSatisfy(
            failure -> {
              assertThat(failure).isInstanceOf(InvalidRequestException.class).hasNoCause();
              assertThat(failure.getMessage()).hasSizeLessThanOrEqualTo(500);
            });
  }

  @Test
  void sendsOtherOperationsAtOnceAfterRequestExpiresAtServer() {
    writeRows(1);
    firstServer.serve(
        DataMethods.UPDATE,
        _ -> {
          throw CurrentCaller.createExpiryError();
        });
    var increment = table.withDeadlineAfter(Duration.ofMillis(20)).increment("row", "f", "q", 1);
    assertThatThrownBy(() -> await(increment)).isInstanceOf(RegionStoreException.class);
    runForMillis(100);
    int lookupCount = cluster.lookupCount;

    writeRows(10);

    assertThat(cluster.lookupCount).isEqualTo(lookupCount);
  }

  @Test
  void sendsWriteWithShortDeadlineInSeparateRequest() {
    writeRows(1);
    firstServer.writeRequests.clear();

    await(
        CompletableFuture.allOf(
            putValue("first", "value"),
            table.withDeadlineAfter(Duration.ofMillis(100)).put("short", "f", "q", "value"),
            table.withDeadlineAfter(Duration.ofSeconds(20)).put("long", "f", "q", "value")));

    assertThat(firstServer.writeRequests).hasSize(2);
  }

  @Test
  void admitsNextProbeAfterProbeEndsWithoutBeingSent() {
    writeRows(1);
    firstServer.serve(
        DataMethods.UPDATE,
        _ -> {
          throw new StoreException(ErrorCode.UNAVAILABLE, "injected");
        });
    CompletableFuture<Long> increment = table.increment("row", "f", "q", 1);
    runForMillis(20);
    increment.cancel(false);
    runForMillis(100);
    var invalidProbe = table.mutate(RowMutation.create("row"));
    assertThatThrownBy(() -> awaitWithinMillis(invalidProbe, 100))
        .isInstanceOf(InvalidRequestException.class);

    awaitWithinMillis(putValue("row", "value"), 100);

    assertThat(cluster.listValues("row")).containsExactly("value");
  }

  @Test
  void appliesIncrementOnceWhenRepliesAreLost() {
    NetworkRule loss = network.dropMessages(matchReplies(DataMethods.UPDATE)).limitTo(2);
    assertThat(await(table.increment("counter", "f", "q", 1))).isEqualTo(1);
    assertThat(await(table.increment("counter", "f", "q", 1))).isEqualTo(2);
    assertThat(loss.getMatchCount()).isEqualTo(2);
  }

  @Test
  void keepsLaterValueWhenRetryReachesMovedDaughter() {
    CompletableFuture<Void> first = putWithLostReply("row", "first");
    cluster.splitRegion("m");
    cluster.moveRegion("row", 1);
    startClient(OPTIONS);
    await(putValue("row", "second"));
    await(first);
    assertThat(cluster.listValues("row")).containsExactly("first", "second");
    assertThat(cluster.repeatedOperationCount).isEqualTo(1);
  }

  @Test
  void datesIdsByUptimeDespiteWrongLocalClock() {
    clientProcess.setClockOffset(Duration.ofDays(1000));
    writeRows(100);
    assertThat(
            cluster.resultsByDeduplicationRecord.keySet().stream()
                .map(FakeCluster.DeduplicationRecord::timeNanos))
        .hasSize(100)
        .isSorted()
        .allMatch(timeNanos -> timeNanos / 1000 >= FakeCluster.START_TIME_MICROS)
        .allMatch(timeNanos -> timeNanos / 1000 <= cluster.getUptimeMicros());
  }

  @Test
  void takesNewIdIfStaleIdWasNeverAmbiguous() {
    cluster.discardedTimeNanos = 1000 * (cluster.getUptimeMicros() + 3_600_000_000L);
    await(putValue("row", "value"));
    assertThat(cluster.listValues("row")).containsExactly("value");
    assertThat(firstServer.writeRequests).hasSize(2);
  }

  @Test
  void reportsUnknownOutcomeIfStaleIdWasAmbiguous() {
    CompletableFuture<Void> write = putWithLostReply("row", "value");
    cluster.discardedTimeNanos = 1000 * cluster.getUptimeMicros();
    assertThatThrownBy(() -> await(write)).isInstanceOf(OutcomeUnknownException.class);
    assertThat(cluster.listValues("row")).containsExactly("value");
  }

  @ParameterizedTest
  @EnumSource(names = {"INVALID", "OFFLINE", "OVERLOADED", "NOT_SERVING"})
  void reportsUnknownOutcomeForAnyFailureAfterAmbiguousAttempt(Rejection.Reason reason) {
    CompletableFuture<Void> write = putWithLostReply("row", "value");
    firstServer.rejectionInjector = key -> reason;
    assertThatThrownBy(() -> await(write)).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void doesNotRepeatAmbiguousWriteInRecreatedTable() {
    CompletableFuture<Void> write = putWithLostReply("row", "old");
    cluster.recreateTable();
    assertThatThrownBy(() -> await(write)).hasMessageContainingAll("unknown", "dropped");
    await(putValue("row", "new"));
    assertThat(cluster.listValues("row")).containsExactly("new");
  }

  @Test
  void rejectsWriteAtTimeoutAndNeverSendsItAfterwards() {
    firstServer.rejectionInjector = key -> Rejection.Reason.OFFLINE;
    assertThatThrownBy(() -> awaitWithinMillis(putValue("row", "value"), 30_001))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContainingAll("30000 ms", "server0:1", "OFFLINE");
    firstServer.rejectionInjector = key -> null;
    runForMillis(10_000);
    assertThat(cluster.cellsByKey).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "10, 5", "700, 35"})
  void resumesSoonAfterRegionIsOnline(long offlineMillis, long maxDelayMillis) {
    writeRows(1);
    firstServer.rejectionInjector = key -> Rejection.Reason.OFFLINE;
    CompletableFuture<Void> write = putValue("row", "value");
    runForMillis(offlineMillis);
    assertThat(write).isNotDone();
    firstServer.rejectionInjector = key -> null;
    awaitWithinMillis(write, maxDelayMillis);
  }

  @Test
  void resumesSoonAfterKilledServerIsReplaced() {
    writeRows(1);
    firstServer.process.kill();
    CompletableFuture<Void> write = putValue("row", "value");
    runForMillis(700);
    cluster.moveRegion("row", 2);
    awaitWithinMillis(write, 50);
    assertThat(cluster.listValues("row")).containsExactly("value");
    assertThat(cluster.lookupCount).isLessThan(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void leavesUnresponsiveServerOnceItsRegionHasMoved(long seed) {
    startCluster(seed);
    writeRows(1);
    firstServer.process.pause();
    CompletableFuture<Void> write = putValue("row", "value");
    CompletableFuture<Long> count = table.countRows(Scan.forPrefix("row0"));
    runForMillis(1000);
    cluster.moveRegion("row", 2);
    awaitWithinMillis(CompletableFuture.allOf(write, count), 150);
    firstServer.process.resume();
    runForMillis(1000);
    assertThat(cluster.listValues("row")).containsExactly("value");
    assertThat(await(count)).isEqualTo(1);
  }

  @Test
  void sendsOnlyOnceToSlowServer() {
    writeRows(1);
    firstServer.process.pause();
    CompletableFuture<Void> write = putValue("row", "value");
    runForMillis(4000);
    firstServer.process.resume();
    await(write);
    assertThat(firstServer.writeRequests).hasSize(2);
  }

  @Test
  void leavesServerThatKeepsLostRegionOffline() {
    writeRows(1);
    firstServer.serve(
        DataMethods.WRITE,
        request ->
            WriteResponse.newBuilder()
                .addRejections(
                    Rejection.newBuilder().setReason(Rejection.Reason.OFFLINE).addRowIndexes(0))
                .build());
    cluster.moveRegion("row", 2);
    awaitWithinMillis(putValue("row", "value"), 500);
    assertThat(cluster.listValues("row")).containsExactly("value");
  }

  @Test
  void classifiesOutstandingOperationsAtClose() {
    writeRows(1);
    firstServer.process.pause();
    CompletableFuture<Void> write = putValue("row", "value");
    CompletableFuture<Optional<Row>> read = table.get("row");
    runForMillis(10);
    client.close();
    assertThatThrownBy(() -> awaitWithinMillis(write, 1))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> await(read)).isInstanceOf(RequestRefusedException.class);
    assertThatThrownBy(() -> await(putValue("row", "value"))).hasMessage("the client is closed");
  }

  @Test
  void evictsLeastRecentlyUsedTableAndStillAbortsItsOperationsAtClose() {
    writeRows(1);
    firstServer.process.pause();
    CompletableFuture<Void> write = putValue("row", "value");
    runForMillis(10);

    for (int index = 0; index < DefaultClient.MAX_CACHED_TABLE_COUNT; index++) {
      client.getAsyncTable("table" + index);
    }
    assertThat(client.getAsyncTable(FakeCluster.TABLE_NAME)).isNotSameAs(table);
    client.close();

    assertThatThrownBy(() -> awaitWithinMillis(write, 1))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  private CompletableFuture<Void> putWithLostReply(String key, String value) {
    NetworkRule loss = network.dropMessages(matchReplies(DataMethods.WRITE)).limitTo(1);
    CompletableFuture<Void> write = putValue(key, value);
    simulation.runUntil(() -> loss.getMatchCount() == 1, AWAIT_TIMEOUT);
    return write;
  }
}
