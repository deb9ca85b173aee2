package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.SnapshotList;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls whose caller has cancelled them, or whose deadline has passed. */
class AbandonedCallTest extends SimulatedClientTest {
  private final List<Object> changeRequests = new ArrayList<>();

  @BeforeEach
  void serveChanges() {
    firstServer.serve(
        AdminMethods.LIST_SNAPSHOTS,
        _ ->
            SnapshotList.newBuilder()
                .addSnapshots(
                    SnapshotSummary.newBuilder()
                        .setName("s")
                        .setTableName("vehicles")
                        .setCause(SnapshotSummary.Cause.DROP))
                .build());
    for (RpcMethod<?, ?> method :
        List.of(
            AdminMethods.CREATE_TABLE,
            AdminMethods.ALTER_TABLE,
            AdminMethods.DROP_TABLE,
            AdminMethods.CLONE_SNAPSHOT,
            AdminMethods.CREATE_SNAPSHOT,
            AdminMethods.DROP_SNAPSHOT,
            AdminMethods.FLUSH_TABLE,
            AdminMethods.COMPACT_TABLE,
            AdminMethods.SPLIT_REGION,
            AdminMethods.MOVE_REGION,
            AdminMethods.MERGE_REGIONS,
            AdminMethods.DECLARE_NODE_LOST)) {
      firstServer.serve(
          method,
          request -> {
            changeRequests.add(request);
            throw new StoreException(ErrorCode.UNAVAILABLE, "injected");
          });
    }
    cluster.masterAddress = "server0:1";
  }

  static Stream<Named<Function<AsyncAdmin, CompletableFuture<?>>>> listChanges() {
    return Stream.of(
        Named.of(
            "createTable", admin -> admin.createTable(TableDefinition.create("t").withFamily("f"))),
        Named.of(
            "alterTable",
            admin -> admin.alterTable("vehicles", List.of(new TableChange.DropFamily("f")))),
        Named.of("dropTable", admin -> admin.dropTable("vehicles")),
        Named.of("undropTable", admin -> admin.undropTable("vehicles")),
        Named.of("createSnapshot", admin -> admin.createSnapshot("vehicles", "s")),
        Named.of("cloneSnapshot", admin -> admin.cloneSnapshot("s", "t")),
        Named.of("dropSnapshot", admin -> admin.dropSnapshot("s")),
        Named.of("flushTable", admin -> admin.flushTable("vehicles")),
        Named.of("compactTable", admin -> admin.compactTable("vehicles")),
        Named.of("splitRegion", admin -> admin.splitRegion("vehicles", encodeUtf8("m"))),
        Named.of("moveRegion", admin -> admin.moveRegion(1, "server1")),
        Named.of("mergeRegions", admin -> admin.mergeRegions(1, 2)),
        Named.of("declareNodeLost", admin -> admin.declareNodeLost("node")));
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void sendsNoChangeAfterCancellation(Function<AsyncAdmin, CompletableFuture<?>> change) {
    CompletableFuture<?> call = change.apply(client.getAsyncAdmin());
    simulation.runUntil(() -> !changeRequests.isEmpty(), AWAIT_TIMEOUT);
    call.cancel(false);
    runForMillis(60_000);
    assertThat(changeRequests).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void sendsNoChangeAfterDeadlinePassesDuringClientPause(
      Function<AsyncAdmin, CompletableFuture<?>> change) {
    CompletableFuture<?> call =
        change.apply(client.getAsyncAdmin().withDeadlineAfter(Duration.ofSeconds(5)));
    simulation.runUntil(() -> !changeRequests.isEmpty(), AWAIT_TIMEOUT);
    pauseProcess(clientProcess, 5_000);
    assertThatThrownBy(() -> awaitWithinMillis(call, 1_000))
        .isInstanceOf(RegionStoreException.class);
    runForMillis(60_000);
    assertThat(changeRequests).hasSize(1);
  }

  @Test
  void timedOutFutureEndsRetriesOfEveryOperation() {
    writeRows(20);
    firstServer.rejectionInjector = _ -> Rejection.Reason.OFFLINE;
    List<CompletableFuture<?>> calls =
        List.of(
            putValue("put", "v"),
            table.mutateBatch(List.of(createMutation("batch", "v"))),
            table.increment("counter", "f", "q", 1),
            table.get("get"),
            table.countRows(Scan.ALL),
            table.scanToList(Scan.ALL));
    runForMillis(100);
    calls.forEach(call -> call.completeExceptionally(new TimeoutException()));
    runForMillis(100);
    var requestedKeys = new ArrayList<String>();
    firstServer.rejectionInjector =
        key -> {
          requestedKeys.add(key);
          return null;
        };
    runForMillis(60_000);
    assertThat(requestedKeys).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1000", "false, 0", "false, 1000"})
  void timedOutFutureConsumesNoPage(boolean prefetches, int delayMillis) {
    List<String> keys = writeRows(50);
    PageReader reader = table.newPageReader(Scan.ALL);
    AsyncScanner scanner =
        prefetches ? table.newScanner(Scan.ALL) : () -> reader.readPage().thenApply(ScanPage::rows);
    var rows = new ArrayList<Row>();
    do {
      (prefetches ? scanner.readNextPage() : reader.readPage())
          .completeExceptionally(new TimeoutException());
      runForMillis(delayMillis);
    } while (rows.addAll(await(scanner.readNextPage())));
    assertThat(listKeys(rows)).isEqualTo(keys);
  }

  @Test
  void cancelledFlushConsumesNoFailure() {
    BulkWriter writer = table.newBulkWriter();
    writer.tryAdd(RowMutation.create("row").setCell("unknown", "q", "v"));
    writer.flushAsync().cancel(false);
    runForMillis(1_000);
    assertThatThrownBy(() -> await(writer.flushAsync())).hasMessageContaining("1 row(s) failed");
    await(writer.flushAsync());
  }

  @Test
  void flushReportsRowWhoseListenerThrowsError() {
    BulkWriter writer =
        table.newBulkWriter(
            1 << 20,
            failure -> {
              throw new AssertionError(failure);
            });
    writer.tryAdd(RowMutation.create("row").setCell("unknown", "q", "v"));
    assertThatThrownBy(() -> await(writer.flushAsync())).hasMessageContaining("1 row(s) failed");
  }

  @Test
  void serverPauseCountsAgainstDeadlineOfRowInSharedRequest() {
    await(putValue("row", "first"));
    var expiring = table.withDeadlineAfter(Duration.ofMillis(100)).put("row", "f", "q", "late");
    var unlimited = putValue("other", "value");
    pauseProcess(firstServer.process, 700);
    await(unlimited);
    assertThatThrownBy(() -> await(expiring)).isInstanceOf(OutcomeUnknownException.class);
    assertThat(cluster.listValues("row")).containsExactly("first");
    assertThat(cluster.listValues("other")).containsExactly("value");
  }

  @Test
  void bulkWriterSendsNextMutationAfterAttemptWithUnknownOutcomeHasExpired() {
    var callers = new ArrayList<CurrentCaller>();
    firstServer.serve(
        DataMethods.WRITE,
        _ -> {
          callers.add(CurrentCaller.getCaller());
          if (callers.size() == 1) {
            throw new StoreException(ErrorCode.INTERNAL, "injected");
          }
          return WriteResponse.getDefaultInstance();
        });
    BulkWriter writer = table.newBulkWriter();
    writer.tryAdd(createMutation("row", "first"));
    assertThatThrownBy(() -> await(writer.flushAsync()))
        .isInstanceOf(OutcomeUnknownException.class);
    writer.tryAdd(createMutation("row", "second"));
    await(writer.flushAsync());
    assertThat(callers.getFirst().isExpired(callers.getLast().startNanos())).isTrue();
  }

  @Test
  void cancellationAwaitsExpiryOfAttemptWhoseConnectionHasBroken() {
    await(putValue("row", "first"));
    BulkWriter writer = table.newBulkWriter(1 << 20, _ -> {});
    simulation
        .getNetwork()
        .delayMessages(NetworkRule.matchRequests(DataMethods.WRITE), Duration.ofSeconds(2))
        .limitTo(1);
    writer.tryAdd(createMutation("row", "cancelled"));
    runForMillis(100);

    CompletableFuture<Void> cancellation = OperatorClient.cancelAndFlush(writer);
    simulation.getNetwork().breakConnections(firstServer.process.getAddress());
    await(cancellation);
    await(putValue("row", "later"));
    runForMillis(3_000);

    assertThat(cluster.listValues("row")).containsExactly("first", "cancelled", "later");
  }

  private void pauseProcess(SimulatedProcess process, long durationMillis) {
    process.pause();
    runForMillis(durationMillis);
    process.resume();
  }
}
