package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The one timestamp with which a Spark job writes to the regions of several servers. */
class JobTimestampTest extends ClockScenario {
  private static final List<String> KEYS = List.of("a", "z");
  private static final Duration JUMP = Duration.ofHours(1);

  private final OperatorClient client = OperatorClient.fromClient(script.createClient());

  @BeforeEach
  void distributeRegions() {
    script.splitAt("m");
    script.moveRegion("z", script.findOtherServer(script.findOwner("a")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  void refusesWhileAnyRegionIsAheadAfterCorrectedJump(String key) {
    putDuringJump(key, JUMP);

    assertAssignmentIsRefused();
  }

  @Test
  void findsRegionThatLeftItsCachedOwner() {
    Node otherServer = script.findOwner("z");
    script.moveRegion("z", script.findOwner("a"));
    assignJobTimestamp();
    script.moveRegion("z", otherServer);
    putDuringJump("z", JUMP);

    assertAssignmentIsRefused();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "z"})
  void waitsForRegionThatIsSecondsAhead(String key) {
    putDuringJump(key, Duration.ofSeconds(18));

    assertJobIsOrdered();
  }

  @Test
  void putFollowsJobThatRanDuringJump() {
    stepClocks(JUMP);
    writeJobCells(assignJobTimestamp());
    stepClocks(Duration.ZERO);
    confirmClock();

    assertPutsAreNewest();
  }

  /** The new owner knows neither the job's timestamp nor that the cluster has assigned it. */
  @Test
  @Tag("expected-failure")
  void jobThatRanDuringJumpAndFailoverHidesLaterPut() {
    script.moveRegion("z", script.findOwner("a"));
    stepClocks(JUMP);
    long timestampMicros = assignJobTimestamp();
    script.crashOwner("z");
    writeJobCells(timestampMicros);
    stepClocks(Duration.ZERO);
    confirmClock();

    script.put("z", "later");

    assertThat(script.get("z")).contains("job");
  }

  /** Each millisecond with a write advances the table's timestamps by one, so their lead stays. */
  @Test
  @Tag("expected-failure")
  void acceptsJobAfterLeadHasElapsedUnderIngestWithMillisecondTimestamps() {
    String tableName = "milliseconds";
    Duration jump = Duration.ofSeconds(24);
    script.await(
        script.admin.createTable(
            TableDefinition.create(tableName).withFamily(FAMILY).withMillisecondTimestamps()));
    AsyncTable table = script.createClient().getAsyncTable(tableName);
    stepClocks(jump);
    script.await(table.put("a", FAMILY, "q", "earlier"));
    stepClocks(Duration.ZERO);
    confirmClock();

    var puts = new ArrayList<CompletableFuture<Void>>();
    // Without the writes, the lead would fall below the limit of 10 s in this time.
    for (int index = 0; index < 14_000; index++) {
      puts.add(table.put("row-" + index, FAMILY, "q", "value"));
      script.simulation.runFor(Duration.ofMillis(1));
    }
    script.await(Futures.awaitAll(puts));

    assertThat(
            script.simulation.awaitFailure(
                client.startTimestampAssignment(tableName), Duration.ofMinutes(1)))
        .hasMessageContaining("stop the table's writers");
  }

  @Test
  void ordersJobAfterUnconfirmedDowntime() {
    KEYS.forEach(key -> script.put(key, "earlier"));
    restartCluster(Duration.ofHours(12));

    assertJobIsOrdered();
  }

  @Test
  void ordersJobDuringFailoverAndSplit() {
    assignJobTimestamp();
    script.splitAt("t");
    KEYS.forEach(key -> script.put(key, "earlier"));
    script.findOwner("z").getProcess().kill();

    assertJobIsOrdered();
  }

  private void putDuringJump(String key, Duration jump) {
    stepClocks(jump);
    script.put(key, "earlier");
    stepClocks(Duration.ZERO);
    confirmClock();
  }

  private CompletableFuture<OptionalLong> startAssignment() {
    return client.startTimestampAssignment(TABLE);
  }

  private long assignJobTimestamp() {
    return script.await(startAssignment()).orElseThrow();
  }

  private void writeJobCells(long timestampMicros) {
    for (String key : KEYS) {
      script.await(
          script.table.mutate(
              RowMutation.create(key).setCell(FAMILY, "q", timestampMicros, "job")));
      assertThat(script.get(key)).contains("job");
    }
  }

  private void assertPutsAreNewest() {
    for (String key : KEYS) {
      script.put(key, "later");
      assertThat(script.get(key)).contains("later");
    }
  }

  private void assertJobIsOrdered() {
    writeJobCells(assignJobTimestamp());
    assertPutsAreNewest();
  }

  private void assertAssignmentIsRefused() {
    assertThat(script.simulation.awaitFailure(startAssignment(), Duration.ofMinutes(1)))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("ahead of cluster time");
  }
}
