package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStorage;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server's probe of the master waits for the queued metadata writes and for a read barrier. */
class ConnectivityDetectorTest {
  private final Simulation simulation = new Simulation(1);
  private final MasterTerm term =
      new MasterTerm(simulation.startProcess("master", new Settings(Map.of())).getContext(), 1);

  /** A write of 900 ms first waits as long for its predecessor. */
  @ParameterizedTest
  @CsvSource({"10, 10, 1", "900, 10, 0", "10, 2500, 0"})
  void declaresDisconnectedServerDeadUnlessMasterDelaysProbes(
      long writeMillis, long barrierMillis, int expectedDeadCount) {
    var store =
        new MetadataStore(
            term, new MetadataState(1), new SlowStorage(term, writeMillis, barrierMillis));
    var detector = new ConnectivityDetector(term, store);
    List<ServerSession> servers = List.of(createSession(1), createSession(2), createSession(3));
    servers.getFirst().isDisconnected = true;
    var deadServerIds = new HashSet<Long>();

    for (long fileId = 1; fileId <= 100; fileId++) {
      MetadataRow row = MetadataRows.ofGarbageFile(fileId);
      var _ = store.update(edit -> edit.putRow(row));
      var _ = store.probe();
      simulation.runFor(Duration.ofMillis(100));
      deadServerIds.addAll(detector.detectFailures(servers));
    }

    assertThat(deadServerIds).hasSize(expectedDeadCount);
  }

  @Test
  void declaresDisconnectedServerDeadDespiteRecurringCommitDelays() {
    var store = new MetadataStore(term, new MetadataState(1), new SlowStorage(term, 10, 1500));
    var detector = new ConnectivityDetector(term, store);
    List<ServerSession> servers = List.of(createSession(1), createSession(2), createSession(3));
    servers.getFirst().isDisconnected = true;
    var deadServerIds = new HashSet<Long>();

    for (int round = 0; round < 100; round++) {
      if (round % 40 == 0) {
        var _ = store.probe();
      }
      simulation.runFor(Duration.ofMillis(100));
      deadServerIds.addAll(detector.detectFailures(servers));
      assertThat(detector.isIsolated(1)).isTrue();
    }

    assertThat(deadServerIds).containsExactly(1L);
  }

  private ServerSession createSession(long serverId) {
    return new ServerSession(
        ServerRecord.newBuilder()
            .setServerId(serverId)
            .setAddress(TestCluster.getAddress("server-" + serverId).toString())
            .build(),
        term.getNowNanos());
  }

  private record SlowStorage(MasterTerm term, long writeMillis, long barrierMillis)
      implements MetadataStorage {
    @Override
    public CompletableFuture<Void> writeChanges(List<RowChange> changes) {
      return Futures.sleep(term.getLoop(), Duration.ofMillis(writeMillis));
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
      return Futures.sleep(term.getLoop(), Duration.ofMillis(barrierMillis));
    }
  }
}
