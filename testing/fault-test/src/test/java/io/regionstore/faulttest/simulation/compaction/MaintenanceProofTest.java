package io.regionstore.faulttest.simulation.compaction;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.TableChange;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.SimulatedProcess;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A requested flush or compaction succeeds only when it is committed for every range. */
class MaintenanceProofTest {
  private static final int DELETER_COUNT = 12;

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          ScriptedCluster.defineTable().withFamily("other"),
          Map.of(
              "master.failure-timeout", "10m",
              "master.merge-enabled", "false",
              "master.undo-period", "24h",
              "region.automatic-compaction", "false",
              "region.max-file-count", "10000",
              "region.flush-size", "64MiB",
              "region.log-max-size", "256KiB"));
  private final SimulatedNetwork network = script.simulation.getNetwork();
  private final Node owner = script.findOwner("a");
  private final List<CompletableFuture<Void>> deleters = new ArrayList<>();

  @Test
  void snapshotHasRowsOfServerThatRestartsBeforeItsFlush() {
    script.splitAt("m");
    Node slowServer = script.findOtherServer(owner);
    script.moveRegion("z", slowServer);
    script.put("a", "on the restarted server");
    script.put("z", "on the slow server");
    NetworkRule lostHeartbeats = dropRequestsToOwner(ClusterMethods.HEARTBEAT);
    slowServer.getProcess().pause();
    owner.getProcess().setBackgroundLatency(Duration.ofSeconds(5));
    CompletableFuture<?> snapshot = script.admin.createSnapshot(TABLE, "snapshot");
    script.simulation.runFor(Duration.ofMillis(500));

    owner.getProcess().kill();
    owner.start();
    script.simulation.runFor(Duration.ofSeconds(2));
    slowServer.getProcess().resume();
    script.simulation.runFor(Duration.ofSeconds(2));
    lostHeartbeats.remove();
    script.await(snapshot);

    assertThat(restoreNewestSnapshot())
        .containsExactly("on the restarted server", "on the slow server");
  }

  @Test
  void repeatsCompactionOfRegionThatMovesAndReturns() {
    for (String value : List.of("first", "second")) {
      script.put("a", value);
      script.await(script.admin.flushTable(TABLE));
    }
    CompletableFuture<Void> compaction = script.admin.compactTable(TABLE);
    script.await(
        script.runAtFailpoint(
            owner,
            Failpoint.COMPACTION_STARTED,
            () -> owner.getProcess().setBackgroundLatency(Duration.ofSeconds(10))));
    script.simulation.runFor(Duration.ofMillis(100));
    owner.getProcess().setBackgroundLatency(SimulatedProcess.DEFAULT_POOL_LATENCY);

    script.moveRegion("a", script.findOtherServer(owner));
    script.moveRegion("a", owner);
    assertThat(compaction).isNotDone();
    script.await(compaction);

    assertThat(script.findRegion("a").fileCount()).isEqualTo(1);
  }

  @Test
  void rangeDeletesDoNotStarveFlushOfUndoSnapshot() {
    startRangeDeletes();
    script.await(script.table.put("a", "other", "q", "dropped"));

    script.await(script.admin.alterTable(TABLE, List.of(new TableChange.DropFamily("other"))));

    assertThat(restoreNewestSnapshot()).contains("dropped");
    assertThat(deleters).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void rangeDeletesDoNotStarveAutomaticFlush() {
    startRangeDeletes();
    var value = new byte[100_000];
    for (int index = 0; index < 4; index++) {
      script.simulation.getRandom().nextBytes(value);
      script.await(script.table.put(new byte[] {'a'}, FAMILY, new byte[] {'q'}, value));
    }

    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.findRegion("a").fileCount()).isPositive();
    assertThat(deleters).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void rejectsDropAndAlterationWithoutCompleteUndoSnapshot() {
    script.put("a", "unflushed");
    NetworkRule outage = dropRequestsToOwner(ClusterMethods.MAINTAIN_TABLE);

    assertRefused(script.admin.dropTable(TABLE));
    assertRefused(script.admin.alterTable(TABLE, List.of(new TableChange.DropFamily(FAMILY))));

    script.put("b", "later");
    assertThat(script.await(script.admin.listSnapshots())).isEmpty();
    outage.remove();
    script.await(script.admin.dropTable(TABLE));
    assertThat(restoreNewestSnapshot()).containsExactly("unflushed", "later");
  }

  @Test
  void purgesTableThatCannotBeFlushed() {
    script.put("a", "unflushed");
    dropRequestsToOwner(ClusterMethods.MAINTAIN_TABLE);

    script.await(script.admin.dropTable(TABLE, UndoMode.PURGE));

    assertThat(script.await(script.admin.listTables())).isEmpty();
  }

  private void assertRefused(CompletableFuture<?> change) {
    assertThat(script.simulation.awaitFailure(change, Duration.ofMinutes(2)))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("--purge");
  }

  /** Keeps a flush running in some region other than that of key "a" at every moment. */
  private void startRangeDeletes() {
    List<String> keys = IntStream.range(0, DELETER_COUNT).mapToObj("k%02d"::formatted).toList();
    keys.forEach(script::splitAt);
    owner.getProcess().setBackgroundLatency(Duration.ofMillis(100));
    EventLoop loop =
        script.cluster.startClientProcess("deleter").getContext().environment().getEventLoop();
    for (String key : keys) {
      deleters.add(
          AsyncLoops.repeatWhile(
              loop,
              () -> true,
              () ->
                  script
                      .table
                      .put(key, FAMILY, "q", "deleted")
                      .thenCompose(
                          _ -> script.table.deletePrefix(key.getBytes(StandardCharsets.UTF_8)))));
      script.simulation.runFor(Duration.ofMillis(37));
    }
  }

  private NetworkRule dropRequestsToOwner(RpcMethod<?, ?> method) {
    return network.dropMessages(
        NetworkRule.matchRequests(method)
            .and(message -> message.destination().equals(owner.getAddress())));
  }

  private List<String> restoreNewestSnapshot() {
    String name = script.await(script.admin.listSnapshots()).getLast().name();
    script.await(script.admin.cloneSnapshot(name, "restored"));
    return script.scanValues("restored");
  }
}
