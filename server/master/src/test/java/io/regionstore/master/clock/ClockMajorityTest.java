package io.regionstore.master.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordination.WallClockService;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.master.Master;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStorage;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The vote among five hosts, {@code a} to {@code e}, with one file server each. The master is on
 * {@code a}.
 */
class ClockMajorityTest {
  private static final Duration CLOCK_ERROR = Duration.ofDays(200);
  private static final Duration VOTE_DURATION = Duration.ofSeconds(4);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess observer = simulation.startProcess("observer");
  private final Map<String, SimulatedProcess> fileServersByName = new TreeMap<>();
  private final MetadataState state = new MetadataState(/* minServerId= */ 1);
  private SimulatedProcess master;
  private ClockVoters voters;
  private ClusterClock clock;
  private MetadataStore store;
  private boolean hasOnlyMetadataReserve;

  @BeforeEach
  void startFileServers() {
    List.of("a", "b").forEach(name -> startFileServer(name, Map.of()));
    // The absence of two failure domains would keep a master from activating at all.
    List.of("c", "d", "e")
        .forEach(
            name ->
                startFileServer(name, Map.of(FileServiceSettings.FAILURE_DOMAIN.key(), "rack")));
    simulation.runFor(VOTE_DURATION);
  }

  @Test
  void storesTimeOnFullDisksOnlyWithOtherEditOrStep() {
    startMaster(Duration.ZERO);
    hasOnlyMetadataReserve = true;
    long initialMicros = state.getClusterTimeMicros();
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(state.getClusterTimeMicros()).isEqualTo(initialMicros);

    long editMicros = clock.getTimeMicros();
    simulation.await(
        store.update(edit -> edit.putRow(MetadataRows.ofGarbageFile(1))), VOTE_DURATION);
    assertThat(state.getClusterTimeMicros()).isEqualTo(editMicros);

    stepClocks(Duration.ofHours(1), "b", "c", "d", "e");
    assertThat(state.getClusterTimeMicros()).isGreaterThan(editMicros + 3_500_000_000L);
  }

  @Test
  void ignoresMinorityThatAloneResponds() {
    startMaster(Duration.ZERO);
    pauseHosts("c", "d", "e");

    for (Duration offset : List.of(CLOCK_ERROR, CLOCK_ERROR.negated())) {
      master.setClockOffset(offset);
      stepClocks(offset, "a", "b");
      simulation.runFor(Duration.ofHours(1));
      assertTimeError(Duration.ZERO);
    }
  }

  @Test
  void followsMajorityInBothDirections() {
    startMaster(Duration.ZERO);

    for (Duration offset : List.of(CLOCK_ERROR, CLOCK_ERROR.negated())) {
      stepClocks(offset, "c", "d", "e");
      assertTimeError(offset);
    }
  }

  @Test
  void continuesFromStoredTimeUntilMajorityReturns() {
    startMaster(Duration.ZERO);
    master.kill();
    pauseHosts("c", "d", "e");
    stepClocks(CLOCK_ERROR, "a", "b");
    simulation.runFor(Duration.ofMinutes(1));

    startMaster(CLOCK_ERROR);

    assertThat(getTimeError()).isBetween(Duration.ofSeconds(-70), Duration.ofSeconds(-60));
    assertThatThrownBy(clock::getSynchronizedTimes).hasMessageContaining("[c, d, e]");
    resumeHosts();
    assertTimeError(Duration.ZERO);
    assertThat(clock.isSynchronized()).isTrue();
  }

  @Test
  void waitsForMajorityOfRegisteredHostsIfNoTimeIsStored() {
    pauseHosts("c", "d", "e");
    stepClocks(CLOCK_ERROR, "a", "b");

    startMaster(CLOCK_ERROR);
    simulation.runFor(Duration.ofMinutes(10));

    assertThatThrownBy(clock::getTimeMicros).hasMessageContaining("[c, d, e]");
    resumeHosts();
    assertTimeError(Duration.ZERO);
  }

  @Test
  void masterReportsWaitForHostsIfNoTimeIsStored() {
    pauseHosts("c", "d", "e");
    var address = new Address("a", 100);
    var service =
        new Master(simulation.startProcess("master", address, new Settings(Map.of())).getContext());
    Futures.logFailure(service.start(), "master");
    simulation.runFor(Duration.ofSeconds(30));

    var report =
        simulation.await(
            observer
                .getContext()
                .transport()
                .call(
                    address, AdminMethods.CHECK, Empty.getDefaultInstance(), Duration.ofMinutes(1)),
            Duration.ofMinutes(1));
    assertThat(report.getViolationsList())
        .anyMatch(violation -> violation.matches("AVAILABLE: .*\\[c, d, e].*"));
    assertThat(service.getAwaitedNodeNames()).containsExactly("c", "d", "e");

    resumeHosts();
    assertThat(service.getAwaitedNodeNames()).isEmpty();
  }

  @Test
  void adoptsNoMinorityClockIfNoTimeIsStored() {
    pauseHosts("d", "e");
    stepClocks(CLOCK_ERROR.negated(), "c");

    startMaster(Duration.ZERO);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(clock.isAvailable()).isFalse();

    resumeHosts();
    assertTimeError(Duration.ZERO);
  }

  @Test
  void formsNoMajorityFromErrorsAtDifferentTimes() {
    startMaster(Duration.ZERO);
    stepClocks(CLOCK_ERROR, "d", "e");
    pauseHosts("d", "e");
    stepClocks(Duration.ZERO, "d", "e");

    stepClocks(CLOCK_ERROR, "b", "c");

    assertTimeError(Duration.ZERO);
  }

  @Test
  void countsOneVotePerHostId() {
    for (int index = 0; index < 6; index++) {
      startFileServer("container-" + index, Map.of(WallClockService.HOST_ID.key(), "b"))
          .setClockOffset(CLOCK_ERROR);
    }
    stepClocks(CLOCK_ERROR, "b");

    startMaster(Duration.ZERO);

    assertTimeError(Duration.ZERO);
  }

  @Test
  void removesHostWithItsLastProcess() {
    startFileServer("e2", Map.of(WallClockService.HOST_ID.key(), "e"));
    startMaster(Duration.ZERO);
    pauseHosts("c", "d", "e", "e2");
    master.kill();
    simulation.runFor(Duration.ofMinutes(1));
    startMaster(Duration.ZERO);

    assertThat(removeVoter("d")).isTrue();
    assertThat(removeVoter("e")).isTrue();
    assertThat(clock.isSynchronized()).isFalse();
    assertThat(removeVoter("e2")).isTrue();

    assertTimeError(Duration.ZERO);
    assertThat(removeVoter("e2")).isFalse();
  }

  private boolean removeVoter(String name) {
    boolean wasVoter = simulation.await(voters.removeVoter(name), VOTE_DURATION);
    simulation.runFor(VOTE_DURATION);
    return wasVoter;
  }

  private SimulatedProcess startFileServer(String name, Map<String, String> settings) {
    SimulatedProcess process = simulation.startProcess(name, new Settings(settings));
    fileServersByName.put(name, process);
    Futures.logFailure(
        new FileServer(process.getContext(), new SimulatedDisk(simulation.getRandom())).start(),
        name);
    return process;
  }

  /** Starts the clock of a new term on the metadata of the previous one. */
  private void startMaster(Duration clockOffset) {
    master = simulation.startProcess("master", new Address("a", 100), new Settings(Map.of()));
    master.setClockOffset(clockOffset);
    WallClockService.serveWallClock(master.getContext());
    var term = new MasterTerm(master.getContext(), /* number= */ 1);
    store = new MetadataStore(term, state, new InMemoryStorage());
    voters = new ClockVoters(term, store, new FileServiceClient(master.getContext()));
    clock = new ClusterClock(term, store, voters, () -> hasOnlyMetadataReserve);
    clock.start();
    simulation.runFor(VOTE_DURATION);
  }

  private void stepClocks(Duration offset, String... names) {
    List.of(names).forEach(name -> fileServersByName.get(name).setClockOffset(offset));
    simulation.runFor(VOTE_DURATION);
  }

  private void pauseHosts(String... names) {
    List.of(names).forEach(name -> fileServersByName.get(name).pause());
  }

  private void resumeHosts() {
    fileServersByName.values().forEach(SimulatedProcess::resume);
    simulation.runFor(VOTE_DURATION);
  }

  private Duration getTimeError() {
    return Duration.of(
        clock.getTimeMicros() - observer.getContext().environment().getWallClockMicros(),
        ChronoUnit.MICROS);
  }

  private void assertTimeError(Duration expectedError) {
    assertThat(getTimeError()).isCloseTo(expectedError, Duration.ofMillis(10));
  }

  /** The test's {@link MetadataState} outlives each master, so there is nothing to write. */
  private static final class InMemoryStorage implements MetadataStorage {
    @Override
    public CompletableFuture<Void> writeChanges(List<RowChange> changes) {
      return Futures.completedVoid();
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
      return Futures.completedVoid();
    }
  }
}
