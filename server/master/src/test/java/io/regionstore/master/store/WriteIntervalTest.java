package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.term.MasterTerm;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The storage completes each write at once. */
class WriteIntervalTest implements MetadataStorage {
  private final Simulation simulation = new Simulation(1);
  private final MetadataFixture fixture = new MetadataFixture();
  private final MetadataStore store =
      new MetadataStore(
          new MasterTerm(simulation.startProcess("master").getContext(), 1), fixture.state, this);
  private int writeCount;

  @Test
  void delaysNoFlushInSmallCluster() {
    assertThat(List.of(commitFlush(1), commitFlush(2))).allMatch(CompletableFuture::isDone);
  }

  @Test
  void writesFlushesOfLargeClusterTogether() {
    registerServers();

    List<CompletableFuture<?>> commits = List.of(commitFlush(1), commitFlush(2), commitFlush(3));
    simulation.runFor(Duration.ofMillis(10));

    assertThat(commits).allMatch(CompletableFuture::isDone);
    assertThat(writeCount).isEqualTo(2);
  }

  @Test
  void delaysNoSplitInLargeCluster() {
    registerServers();
    var _ = commitFlush(1);
    CompletableFuture<?> delayedFlush = commitFlush(2);
    assertThat(delayedFlush).isNotDone();

    var parent = fixture.getFirstRegion();
    CompletableFuture<?> split =
        store.commit(fixture.createRequest(parent, fixture.split(parent, 5)));

    assertThat(split).isCompleted();
    assertThat(delayedFlush).isCompleted();
  }

  private void registerServers() {
    IntStream.range(0, 1_000).forEach(_ -> fixture.registerServer());
  }

  private CompletableFuture<?> commitFlush(long fileId) {
    var record = fixture.getFirstRegion();
    return store.commit(
        fixture.createRequest(record, List.of(MetadataFixture.flush(record, fileId))));
  }

  @Override
  public CompletableFuture<Void> writeChanges(List<RowChange> changes) {
    writeCount++;
    return Futures.completedVoid();
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return Futures.completedVoid();
  }
}
