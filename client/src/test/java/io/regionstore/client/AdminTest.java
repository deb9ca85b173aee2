package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CheckReport;
import io.regionstore.protocol.ClockStatus;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.ConfirmClockRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.ListSnapshotsRequest;
import io.regionstore.protocol.NodeWaitList;
import io.regionstore.protocol.RegionList;
import io.regionstore.protocol.RegionPageToken;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.SnapshotList;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class AdminTest extends SimulatedClientTest {
  private AsyncAdmin admin;

  @BeforeEach
  void electFirstServer() {
    cluster.masterAddress = "server0:1";
    admin = client.getAsyncAdmin();
  }

  @Test
  void rejectsRetentionRuleOfMoreThanEightLevels() {
    Retention deepestRule =
        Stream.iterate(Retention.DEFAULT, Retention::expireOnAll).skip(7).findFirst().orElseThrow();
    assertThatThrownBy(() -> Retention.expireOnAny(Retention.DEFAULT, deepestRule))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessage("the retention rule is nested deeper than 8");
    assertThatThrownBy(() -> new Retention.AllOf(List.of(deepestRule)))
        .hasMessage("the retention rule is nested deeper than 8");
  }

  @Test
  void rejectsDeepFilterWithoutOverflowingStack() {
    RowFilter filter =
        Stream.iterate(RowFilter.PASS_ALL, RowFilter::chain).skip(50_000).findFirst().orElseThrow();
    assertThatThrownBy(() -> Selection.NEWEST.withFilter(filter))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("nested deeper than 20");
  }

  @Test
  void repeatsSameRequestAtSuccessorOfUnresponsiveMaster() {
    var requests = new ArrayList<CreateTableRequest>();
    for (FakeServer server : cluster.servers) {
      server.serve(
          AdminMethods.CREATE_TABLE,
          request -> {
            requests.add(request);
            return request.getSchema();
          });
    }
    Retention retention =
        Retention.expireOnAny(
            Retention.keepFor(Duration.ofDays(100)),
            Retention.expireOnAll(
                Retention.keepVersions(3), Retention.keepFor(Duration.ofHours(1))));
    TableDefinition definition =
        TableDefinition.create("trucks")
            .withFamily("a")
            .withFamily("b", retention)
            .withFamily("c", Retention.KEEP_ALL)
            .withMaxRegionSize(1 << 20)
            .withSeriesPrefixLength(8);
    var listings = new ArrayList<ListSnapshotsRequest>();
    firstServer.serve(
        AdminMethods.LIST_SNAPSHOTS,
        request -> {
          listings.add(request);
          return SnapshotList.newBuilder().setDropCount(7).build();
        });
    CompletableFuture<TableDefinition> creation =
        admin.createTable(definition, List.of(encodeUtf8("m")));
    simulation.runUntil(() -> !listings.isEmpty(), AWAIT_TIMEOUT);
    firstServer.process.pause();
    runForMillis(1000);
    cluster.masterAddress = "server1:1";
    assertThat(awaitWithinMillis(creation, 500)).isEqualTo(definition);
    firstServer.process.resume();
    runForMillis(100);
    assertThat(requests).containsExactly(requests.get(0), requests.get(0));
    assertThat(requests.get(0).getEarlierDropCount()).isEqualTo(7);
    assertThat(requests.get(0).getSchema().getFamilies(0).getRetention().getMaxVersions())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"512, 1", "513, 2"})
  void repeatsCreationThatMasterHasRejectedForLaterDrops(int laterDropCount, int expectedCount) {
    var requests = new ArrayList<CreateTableRequest>();
    firstServer.serve(
        AdminMethods.LIST_SNAPSHOTS,
        _ ->
            SnapshotList.newBuilder()
                .setDropCount(requests.isEmpty() ? 0 : laterDropCount)
                .build());
    firstServer.serve(
        AdminMethods.CREATE_TABLE,
        request -> {
          requests.add(request);
          if (request.getEarlierDropCount() == 0) {
            throw new StoreException(ErrorCode.NOT_FOUND, "injected");
          }
          return request.getSchema();
        });

    boolean isCreated =
        await(
            admin
                .createTable(TableDefinition.create("trucks").withFamily("a"), List.of())
                .handle((_, failure) -> failure == null));

    assertThat(requests).hasSize(expectedCount);
    assertThat(isCreated).isEqualTo(expectedCount == 2);
  }

  @Test
  void waitsForLongCompactionWithoutRepeatingIt() {
    var requests = new ArrayList<CompactTableRequest>();
    var context = firstServer.process.getContext();
    context
        .transport()
        .serve(
            AdminMethods.COMPACT_TABLE,
            request -> {
              requests.add(request);
              return Futures.sleep(context.environment().getEventLoop(), Duration.ofMinutes(3))
                  .thenApply(_ -> Empty.getDefaultInstance());
            });
    await(admin.compactTable("vehicles"));
    assertThat(requests).hasSize(1);
  }

  @Test
  void rejectsAfterOperationTimeoutWithoutMaster() {
    cluster.masterAddress = "";
    assertThatThrownBy(() -> awaitWithinMillis(admin.compactTable("vehicles"), 30_001))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("no active master");
  }

  @ParameterizedTest
  @EnumSource(names = {"UNAVAILABLE", "OUTCOME_UNKNOWN"})
  void checkTimesOutWhileMasterKeepsFailingSlowly(ErrorCode code) {
    var context = firstServer.process.getContext();
    context
        .transport()
        .serve(
            AdminMethods.CHECK,
            _ ->
                Futures.sleep(context.environment().getEventLoop(), Duration.ofSeconds(5))
                    .thenCompose(_ -> Futures.fail(code, "no quorum")));
    assertThatThrownBy(() -> awaitWithinMillis(admin.checkCluster(), 45_000))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContainingAll("timed out", "no quorum");
  }

  @Test
  void listsOnlyThePagesOfTheLastSnapshot() {
    var startKeys = new ArrayDeque<>(List.of("", "m", "", "k"));
    firstServer.serve(
        AdminMethods.LIST_REGIONS,
        _ -> {
          RegionList.Builder page =
              RegionList.newBuilder()
                  .addRegions(
                      RegionSummary.newBuilder()
                          .setRegionId(startKeys.size())
                          .setStartKey(ByteString.copyFromUtf8(startKeys.removeFirst())));
          return (startKeys.isEmpty()
                  ? page
                  : page.setNextPageToken(RegionPageToken.getDefaultInstance()))
              .build();
        });

    assertThat(awaitWithinMillis(admin.listRegions("table"), 1_000))
        .map(RegionInfo::id)
        .containsExactly(2L, 1L);
  }

  @Test
  void checksStatedTimeForMasterThatIgnoresIt() {
    Instant clusterTime = Instant.ofEpochSecond(1_000_000);
    var status = ClockStatus.newBuilder().setClusterTimeMicros(1_000_000_000_000L);
    var confirmations = new ArrayList<ConfirmClockRequest>();
    firstServer.serve(AdminMethods.GET_CLOCK_STATUS, _ -> status.build());
    firstServer.serve(
        AdminMethods.CONFIRM_CLOCK,
        request -> {
          confirmations.add(request);
          return status.build();
        });

    assertThatThrownBy(() -> await(admin.confirmClock(clusterTime)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("no majority");
    status.setHasMajority(true);
    for (Instant statedTime : List.of(clusterTime.minusSeconds(6), clusterTime.plusSeconds(6))) {
      assertThatThrownBy(() -> await(admin.confirmClock(statedTime)))
          .isInstanceOf(InvalidRequestException.class)
          .hasMessageContaining("differs from the stated time");
    }
    assertThat(confirmations).isEmpty();

    await(admin.confirmClock(clusterTime.plusSeconds(4)));
    assertThat(confirmations).hasSize(1);
  }

  /** That master takes no condition, so the client can only report the jump afterwards. */
  @Test
  @Tag("expected-failure")
  void oldMasterConfirmsJumpDuringConfirmation() {
    var status =
        ClockStatus.newBuilder().setClusterTimeMicros(1_000_000_000_000L).setHasMajority(true);
    firstServer.serve(AdminMethods.GET_CLOCK_STATUS, _ -> status.build());
    firstServer.serve(
        AdminMethods.CONFIRM_CLOCK,
        _ -> status.setClusterTimeMicros(2_000_000_000_000L).setIsConfirmed(true).build());

    assertThatThrownBy(() -> await(admin.confirmClock(Instant.ofEpochSecond(1_000_000))))
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("correct them at once");
    assertThat(status.getIsConfirmed()).isTrue();
  }

  @Test
  void checkReportsWaitForAbsentNodeWithoutMaster() {
    cluster.masterAddress = "";
    firstServer.serve(
        AdminMethods.LIST_NODE_WAITS,
        _ -> NodeWaitList.newBuilder().addDescriptions("a wait").build());
    CheckResult result = awaitWithinMillis(admin.checkCluster(), 6_000);
    assertThat(result.violations()).startsWith("AVAILABLE: a wait");
    assertThat(
            List.of(
                result.splitsInTransition(), result.underReplicatedFiles(), result.garbageFiles()))
        .containsOnly(-1);
  }

  @Test
  void checkAddsWaitForAbsentNodeToReportOfMaster() {
    firstServer.serve(
        AdminMethods.CHECK,
        _ -> CheckReport.newBuilder().addViolations("TILING: a gap").setGarbageFiles(7).build());
    firstServer.serve(
        AdminMethods.LIST_NODE_WAITS,
        _ -> NodeWaitList.newBuilder().addDescriptions("a wait").build());
    assertThat(await(admin.checkCluster()))
        .isEqualTo(
            new CheckResult(
                List.of("AVAILABLE: a wait", "TILING: a gap"),
                0,
                0,
                7,
                List.of(),
                List.of(),
                0,
                0,
                0));
  }

  @Test
  void reportsUnknownOutcomeOnlyForChangeWithoutResponse() {
    await(table.get("row"));
    firstServer.process.pause();
    assertThatThrownBy(() -> await(admin.moveRegion(1, "server1")))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> await(admin.listTables())).isInstanceOf(RequestRefusedException.class);
  }

  @Test
  void failsIfOldMasterIgnoresChangeRetention() {
    TableSchema schema = TableSchema.newBuilder().setName("vehicles").build();
    firstServer.serve(AdminMethods.LIST_SNAPSHOTS, request -> SnapshotList.getDefaultInstance());
    firstServer.serve(AdminMethods.CREATE_TABLE, request -> schema);
    firstServer.serve(AdminMethods.ALTER_TABLE, request -> schema);
    Duration retention = Duration.ofDays(1);

    assertThatThrownBy(
            () ->
                await(
                    admin.createTable(
                        TableDefinition.create("vehicles")
                            .withFamily("f")
                            .withChangeRetention(retention))))
        .hasMessageContaining("has no change stream");
    assertThatThrownBy(
            () ->
                await(
                    admin.alterTable(
                        "vehicles", List.of(new TableChange.SetChangeRetention(retention)))))
        .hasMessageContaining("has no change stream");
  }

  @Test
  void passesOnDefiniteErrorOfMaster() {
    firstServer.serve(
        AdminMethods.ALTER_TABLE,
        request -> {
          throw new StoreException(
              ErrorCode.NOT_FOUND, "no family " + request.getFamilyChanges(0).getDrop());
        });
    assertThatThrownBy(
            () -> await(admin.alterTable("vehicles", List.of(new TableChange.DropFamily("g")))))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("no family g");
  }
}
