package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ZooKeeperStore;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperStoreTest {
  private static final byte[] FIRST_VALUE = {1};
  private static final byte[] SECOND_VALUE = {2};

  private static TestEnsemble ensemble;

  @BeforeAll
  static void startEnsemble(@TempDir Path directory) {
    ensemble = new TestEnsemble(directory, 3);
    // A slow test machine must not cause an election, which would make a write's outcome unknown.
    ensemble.setSetting(CoordinatorSettings.FAILURE_TIMEOUT, "20s");
    ensemble.startMembers(0, 1, 2);
    ensemble.waitUntilAllServe();
  }

  @AfterAll
  static void stopEnsemble() {
    ensemble.close();
  }

  @Test
  void changesARecordOnlyAtItsVersion() {
    String path = "/versions/parent/record";
    assertResult(store -> store.read(path), Optional.empty());
    assertResult(store -> store.compareAndSet(path, 0, SECOND_VALUE), false);
    assertResult(store -> store.create(path, FIRST_VALUE), true);
    assertResult(store -> store.create(path, SECOND_VALUE), false);
    assertResult(store -> store.compareAndSet(path, 1, SECOND_VALUE), false);
    assertResult(store -> store.compareAndSet(path, 0, SECOND_VALUE), true);
    assertResult(store -> store.read(path), Optional.of(new VersionedRecord(SECOND_VALUE, 1)));
    assertResult(store -> store.delete(path, 0), false);
    assertResult(store -> store.delete(path, 1), true);
    assertResult(store -> store.delete(path, CoordinationStore.ANY_VERSION), false);
  }

  @Test
  void commitsConcurrentWritesTogetherAndDecidesEachAlone() {
    assertResult(store -> store.create("/group/contended", FIRST_VALUE), true);
    assertResult(store -> store.create("/group/obsolete", FIRST_VALUE), true);
    long initialZxid = ensemble.getLeaderZxid();

    List<Boolean> outcomes =
        ensemble.call(
            store -> {
              var writes = new ArrayList<CompletableFuture<Boolean>>();
              for (int index = 0; index < 100; index++) {
                writes.add(store.create("/group/" + index % 50, FIRST_VALUE));
                writes.add(store.compareAndSet("/group/contended", 0, SECOND_VALUE));
                writes.add(store.delete("/group/obsolete", CoordinationStore.ANY_VERSION));
              }
              return Futures.collectAll(writes);
            });

    assertThat(outcomes).filteredOn(isApplied -> isApplied).hasSize(50 + 1 + 1);
    assertThat(ensemble.getLeaderZxid()).isLessThan(initialZxid + 10);
    assertResult(store -> store.listChildren("/group").thenApply(List::size), 50 + 1);
    assertResult(
        store -> store.read("/group/contended"), Optional.of(new VersionedRecord(SECOND_VALUE, 1)));
  }

  @Test
  void appliesOneOfConcurrentUpdatesAtOneVersion() {
    assertResult(store -> store.create("/contended", FIRST_VALUE), true);

    assertResult(
        store ->
            Futures.collectAll(
                List.of(
                    store.compareAndSet("/contended", 1, FIRST_VALUE),
                    store.compareAndSet("/contended", 0, SECOND_VALUE),
                    store.compareAndSet("/contended", 0, FIRST_VALUE))),
        List.of(false, true, false));

    assertResult(
        store -> store.read("/contended"), Optional.of(new VersionedRecord(SECOND_VALUE, 1)));
  }

  @Test
  void appliesWritesBesideOneThatZooKeeperRejects() {
    assertResult(store -> store.create("/aborted/parent/child", FIRST_VALUE), true);

    assertResult(
        store ->
            Futures.collectAll(
                List.of(
                    store.create("/aborted/first", FIRST_VALUE).thenApply(String::valueOf),
                    store
                        .delete("/aborted/parent", 0)
                        .handle((_, failure) -> StoreException.getCode(failure).name()),
                    store.create("/aborted/last", FIRST_VALUE).thenApply(String::valueOf))),
        List.of("true", "INVALID_ARGUMENT", "true"));

    assertResult(store -> store.listChildren("/aborted"), List.of("first", "last", "parent"));
  }

  @Test
  void completesConcurrentReadsThatExceedOneResponse() {
    List<Integer> valueLengths = List.of(300_000, 1, 300_001, 2);
    for (int length : valueLengths) {
      assertResult(store -> store.create("/sizes/" + length, new byte[length]), true);
    }

    assertResult(
        store ->
            Futures.collectAll(
                valueLengths.stream()
                    .map(length -> store.read("/sizes/" + length))
                    .map(read -> read.thenApply(record -> record.orElseThrow().value().length))
                    .toList()),
        valueLengths);
  }

  @Test
  void readsRecordsAfterMissingOne() {
    assertResult(store -> store.create("/batch/first", FIRST_VALUE), true);
    assertResult(store -> store.create("/batch/second", SECOND_VALUE), true);

    assertResult(
        store -> store.readAll(List.of("/batch/first", "/batch/missing", "/batch/second")),
        List.of(
            Optional.of(new VersionedRecord(FIRST_VALUE, 0)),
            Optional.empty(),
            Optional.of(new VersionedRecord(SECOND_VALUE, 0))));
  }

  @Test
  void listsChildrenInOrderBeyondOneMebibyte() {
    List<String> expectedNames =
        IntStream.range(100, 400).mapToObj(number -> number + "x".repeat(4_000)).toList();
    assertResult(store -> store.listChildren("/listing"), List.of());
    ensemble.callUntilDefinite(
        store ->
            Futures.awaitAll(
                expectedNames.reversed().stream()
                    .map(name -> store.create("/listing/" + name, FIRST_VALUE))
                    .toList()));
    assertResult(store -> store.listChildren("/listing"), expectedNames);
  }

  @Test
  void explainsInvalidRequests() {
    byte[] largestValue = new byte[ZooKeeperStore.MAX_RECORD_BYTES - "/large/a".length()];
    assertResult(store -> store.create("/large/a", largestValue), true);
    assertInvalid(store -> store.create("/large/ab", largestValue), "has 1000001 bytes");
    assertInvalid(store -> store.read("relative"), "must start with /");
    assertInvalid(store -> store.delete("/large", 0), "has children");
    assertInvalid(store -> store.compareAndSet("/large", -1, FIRST_VALUE), "expectedVersion=-1");
  }

  @Test
  void readsEachWriteThroughEveryOtherMember() {
    List<ZooKeeperStore> readers =
        ensemble.getAddresses().stream().map(address -> connect(List.of(address))).toList();
    assertResult(store -> store.create("/counter", FIRST_VALUE), true);
    for (int version = 0; version < 100; version++) {
      int expectedVersion = version;
      List<Optional<VersionedRecord>> records =
          ensemble.call(
              store ->
                  store
                      .compareAndSet("/counter", expectedVersion, FIRST_VALUE)
                      .thenCompose(
                          _ ->
                              Futures.collectAll(
                                  readers.stream()
                                      .map(reader -> reader.read("/counter"))
                                      .toList())));
      assertThat(records)
          .extracting(record -> record.orElseThrow().version())
          .containsOnly(version + 1);
    }
    readers.forEach(ZooKeeperStore::close);
  }

  @Test
  void readsWithoutTransactions() {
    assertResult(store -> store.read("/absent"), Optional.empty());
    long initialZxid = ensemble.getLeaderZxid();
    for (int round = 0; round < 10; round++) {
      assertResult(store -> store.read("/absent"), Optional.empty());
      assertResult(store -> store.listChildren("/absent"), List.of());
    }
    // A follower that lags or responds late causes a transaction.
    assertThat(ensemble.getLeaderZxid()).isLessThan(initialZxid + 20);
  }

  @Test
  void leavesAMemberThatAcceptsConnectionsAndNeverResponds() throws IOException {
    try (var unresponsiveMember = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      var unresponsiveAddress =
          new Address(
              "127.0.0.1", unresponsiveMember.getLocalPort() - CoordinatorSettings.RPC_PORT_OFFSET);
      try (ZooKeeperStore store =
          connect(List.of(unresponsiveAddress, ensemble.getAddresses().getFirst()))) {
        assertResult(_ -> store.listChildren("/absent"), List.of());
      }
    }
  }

  @Test
  void reachesLeaderThroughFollowerWithoutWaitingForTimeout() throws IOException {
    int leaderIndex = ensemble.findLeader();
    var members = new CopyOnWriteArrayList<Address>();
    try (var relay = new Relay(ensemble.getAddresses().get(leaderIndex))) {
      members.add(relay.getAddress());
      var store =
          new ZooKeeperStore(
              ensemble.getClientEnvironment(),
              ensemble.getClientTransport(),
              () -> members,
              Duration.ofMinutes(5));
      assertResult(_ -> store.create("/relayed", FIRST_VALUE), true);
      members.add(ensemble.getAddresses().get((leaderIndex + 1) % 3));

      relay.startPartition();

      assertThatThrownBy(() -> ensemble.call(_ -> store.compareAndSet("/relayed", 0, SECOND_VALUE)))
          .hasMessageContaining("another member responds sooner");
      assertResult(_ -> store.compareAndSet("/relayed", 0, SECOND_VALUE), true);
    }
  }

  private static ZooKeeperStore connect(List<Address> addresses) {
    return ensemble.createStore(addresses);
  }

  private static <T> void assertResult(
      Function<CoordinationStore, CompletableFuture<T>> operation, T expected) {
    assertThat(ensemble.call(operation)).usingRecursiveComparison().isEqualTo(expected);
  }

  private static <T> void assertInvalid(
      Function<CoordinationStore, CompletableFuture<T>> operation, String expectedText) {
    assertThatThrownBy(() -> ensemble.call(operation))
        .hasMessageContaining(expectedText)
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }
}
