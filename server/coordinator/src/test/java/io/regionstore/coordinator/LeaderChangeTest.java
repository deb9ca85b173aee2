package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderChangeTest extends EnsembleFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final AtomicInteger version = new AtomicInteger();
  private volatile boolean isWriterStopped;
  private int leaderIndex;

  @BeforeEach
  void formEnsembleOnThreeHosts() {
    // A slow test machine must not cause an election, which would make a write's outcome unknown.
    ensemble.setSetting(CoordinatorSettings.FAILURE_TIMEOUT, "20s");
    for (int index = 0; index < 3; index++) {
      ensemble.assignAddress(
          index, new Address("127.0.0." + (index + 1), ensemble.getAddresses().get(index).port()));
    }
    ensemble.replaceClient();
    formEnsemble();
    createRecord("/counter");
    leaderIndex = ensemble.findLeader();
  }

  @Test
  void failsNoWriteAtPlannedStopOfLeader() {
    assertNoWriteFails(() -> ensemble.stopMembers(leaderIndex));
  }

  @Test
  void keepsRecordsOfSeveralLogFilesThroughElectionAndRestart() {
    List<String> paths =
        IntStream.range(0, DurableZooKeeperFiles.RECORDS_PER_LOG_FILE)
            .mapToObj(index -> "/counter/" + index)
            .toList();
    ensemble.callUntilDefinite(
        store ->
            Futures.awaitAll(paths.stream().map(path -> store.create(path, new byte[1])).toList()));

    ensemble.stopMembers(leaderIndex);
    createRecord("/later");
    ensemble.stopMembers((leaderIndex + 1) % 3, (leaderIndex + 2) % 3);
    assertThat(
            getZooKeeperDirectory((leaderIndex + 1) % 3)
                .toFile()
                .list((_, name) -> name.startsWith("log.")))
        .hasSizeGreaterThan(1);
    ensemble.startMembers(0, 1, 2);

    assertRecovered("/later");
    List<String> names = ensemble.callUntilDefinite(store -> store.listChildren("/counter"));
    assertThat(names).hasSameSizeAs(paths);
  }

  @Test
  void movesLeadershipFromHostOfActiveMaster() {
    ensemble.setMasterHost(ensemble.getAddresses().get(leaderIndex).host());

    await().atMost(TIMEOUT).until(ensemble::findLeader, index -> index != leaderIndex);

    assertRecovered("/counter");
  }

  @Test
  void lowersReadTimeoutOfStableFollowerToPingTimeout() {
    GuardedPeer peer = ensemble.getPeer((leaderIndex + 1) % 3);

    await()
        .atMost(TIMEOUT)
        .until(() -> peer.follower.getSocket().getSoTimeout(), millis -> millis == 4_000);
  }

  private void assertNoWriteFails(Runnable action) {
    CoordinationStore store = ensemble.createStore(ensemble.getAddresses());
    ensemble.call(_ -> store.read("/counter"));
    CompletableFuture<Void> writer =
        Futures.invokeOn(
            ensemble.getClientEnvironment().getEventLoop(), () -> writeUntilStopped(store));
    action.run();
    int minVersion = version.get() + 2;
    await().atMost(TIMEOUT).until(() -> writer.isDone() || version.get() >= minVersion);
    isWriterStopped = true;
    assertThat(writer).succeedsWithin(TIMEOUT);
  }

  private CompletableFuture<Void> writeUntilStopped(CoordinationStore store) {
    return store
        .compareAndSet("/counter", version.getAndIncrement(), new byte[1])
        .thenCompose(
            isStored -> {
              assertThat(isStored).isTrue();
              return isWriterStopped ? Futures.completedVoid() : writeUntilStopped(store);
            });
  }
}
