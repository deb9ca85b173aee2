package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.SyncRequestProcessor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Snapshots are written during transactions with many writes, and so contain parts of them. */
@Isolated
class GroupReplayTest extends EnsembleFixture {
  private static final int RECORDS_PER_ROUND = 40;
  private static final int ROUNDS_PER_RESTART = 30;
  private static final int WRITES_PER_SNAPSHOT = 600;

  private final int defaultWritesPerSnapshot = SyncRequestProcessor.getSnapCount();
  private final AtomicInteger roundCount = new AtomicInteger();
  private final AtomicBoolean isStopped = new AtomicBoolean();

  @BeforeEach
  void shortenSnapshotInterval() {
    SyncRequestProcessor.setSnapCount(WRITES_PER_SNAPSHOT);
  }

  @AfterEach
  void restoreSnapshotInterval() {
    isStopped.set(true);
    SyncRequestProcessor.setSnapCount(defaultWritesPerSnapshot);
  }

  @Test
  void replaysGroupsOverSnapshotsAfterEachRestart() {
    // A slow test machine must not cause an election loop.
    ensemble.setSetting(CoordinatorSettings.FAILURE_TIMEOUT, "20s");
    formEnsemble();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(this::writeRounds, Thread.ofPlatform()::start);

    for (int index = 0; index < 3; index++) {
      int minRoundCount = roundCount.get() + ROUNDS_PER_RESTART;
      await().until(() -> roundCount.get() >= minRoundCount || writer.isDone());
      ensemble.stopMembers(index % 3);
      ensemble.startMembers(index % 3);
      ensemble.waitUntilAllServe();
    }
    isStopped.set(true);
    writer.join();
    ensemble.stopMembers(0, 1, 2);
    formEnsemble();

    assertRecovered(getPath(roundCount.get() - 1, 0));
    assertThat(getZooKeeperDirectory(0).toFile().list((_, name) -> name.startsWith("snapshot.")))
        .hasSizeGreaterThan(2);
    List<String> names = ensemble.callUntilDefinite(store -> store.listChildren("/records"));
    assertThat(names).hasSize(roundCount.get() * RECORDS_PER_ROUND / 2 + RECORDS_PER_ROUND / 2);
  }

  /** Each round creates records, and updates or deletes those of the previous round. */
  private void writeRounds() {
    while (!isStopped.get()) {
      ensemble.callUntilDefinite(
          store ->
              Futures.awaitAll(
                  IntStream.range(0, RECORDS_PER_ROUND)
                      .mapToObj(index -> writeRecords(store, roundCount.get(), index))
                      .toList()));
      roundCount.incrementAndGet();
    }
  }

  private static CompletableFuture<Void> writeRecords(
      CoordinationStore store, int round, int index) {
    return CompletableFuture.allOf(
        store.create(getPath(round, index), new byte[1]),
        index % 2 == 0
            ? store.compareAndSet(getPath(round - 1, index), 0, new byte[2])
            : store.delete(getPath(round - 1, index), 0));
  }

  private static String getPath(int round, int index) {
    return "/records/" + round + "-" + index;
  }
}
