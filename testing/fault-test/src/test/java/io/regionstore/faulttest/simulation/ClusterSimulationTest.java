package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.faulttest.simulation.Scenarios.Action;
import io.regionstore.faulttest.simulation.Scenarios.CommitFault;
import io.regionstore.faulttest.simulation.Scenarios.Outage;
import io.regionstore.faulttest.simulation.SeedRunner.Case;
import io.regionstore.runtime.Failpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The whole cluster under simulated faults. {@link SeedRunner} tells how to replay a failure. */
class ClusterSimulationTest {
  /** The runs that the four {@code keepsInvariants} tests share. A matrix always runs whole. */
  private static final int RUN_COUNT =
      Integer.getInteger("simulation.run-count", 10 * Runtime.getRuntime().availableProcessors());

  static final List<Case> RANDOM_CASES = List.of(new Case("random", Scenarios::runRandomFaults));

  static List<Case> listFailpointCases(Action... actions) {
    List<Case> cases = new ArrayList<>();
    for (Failpoint failpoint : Failpoint.values()) {
      for (Action action : actions) {
        cases.add(
            new Case(
                action + " at " + failpoint,
                scenarios -> scenarios.runFailpointFault(failpoint, action)));
      }
    }
    return cases;
  }

  static List<Case> listCommitCases() {
    List<Case> cases = new ArrayList<>();
    for (Failpoint failpoint :
        List.of(
            Failpoint.SPLIT_PARENT_OFFLINE,
            Failpoint.MERGE_PARENTS_OFFLINE,
            Failpoint.MOVE_LOGGED,
            Failpoint.RANGE_DELETE_FLUSHED,
            Failpoint.FLUSH_WRITTEN,
            Failpoint.COMPACTION_WRITTEN)) {
      for (CommitFault fault : CommitFault.values()) {
        cases.add(
            new Case(
                fault + " after " + failpoint,
                scenarios -> scenarios.runCommitFault(failpoint, fault)));
      }
    }
    return cases;
  }

  static List<Case> listSingleFailureCases() {
    List<Case> cases = new ArrayList<>();
    for (Role role : Role.values()) {
      for (Outage outage : Outage.values()) {
        Duration limit =
            switch (role) {
              // On the slowest network, a cold read exceeds 100 ms without any fault.
              case FILE_SERVER -> Duration.ofMillis(500);
              case MASTER -> Duration.ofSeconds(2);
              case REGION_SERVER -> Duration.ofSeconds(outage == Outage.KILLED ? 1 : 2);
            };
        cases.add(
            new Case(
                role + " " + outage, scenarios -> scenarios.runSingleFailure(role, outage, limit)));
      }
    }
    return cases;
  }

  @Test
  void keepsInvariantsUnderRandomFaults() {
    SeedRunner.runCases(RANDOM_CASES, getRunShare(40));
  }

  @Test
  void keepsInvariantsWhenProcessStopsAtAnyFailpoint() {
    List<Case> cases = listFailpointCases(Action.KILL, Action.PAUSE);
    SeedRunner.runCases(cases, Math.max(cases.size(), getRunShare(20)));
  }

  @Test
  void keepsInvariantsWhenSecondProcessFails() {
    SeedRunner.runCases(listFailpointCases(Action.KILL_TWICE, Action.STOP_MASTER), getRunShare(30));
  }

  @Test
  void keepsInvariantsWhenCommitIsLostOrDelayed() {
    List<Case> cases = listCommitCases();
    SeedRunner.runCases(cases, Math.max(cases.size(), getRunShare(10)));
  }

  @Test
  void keepsInvariantsWhenHandOverIsLostOrDelayed() {
    List<Case> cases =
        Stream.of(CommitFault.values())
            .map(
                fault ->
                    new Case(
                        fault + " of a hand-over", scenarios -> scenarios.runHandOverFault(fault)))
            .toList();
    SeedRunner.runCases(cases, Math.max(cases.size(), getRunShare(5)));
  }

  @Test
  void keepsLargeValuesUnderRandomFaults() {
    // File servers recycle store files of at least 1 MiB.
    Map<String, String> settings =
        Map.of(
            "storage.max-file-size",
            "1GiB",
            "region.flush-size",
            "2MiB",
            "region.log-max-size",
            "8MiB",
            "log.segment-size",
            "1MiB");
    SeedRunner.runCases(
        List.of(new Case("large values", settings, Scenarios::runRandomFaultsWithLargeValues)), 4);
  }

  @Test
  void streamsEveryChangeOnceUnderRandomFaults() {
    Consumer<Scenarios> randomFaults =
        scenarios -> scenarios.runWithChangeStream(Scenarios::runRandomFaults);
    SeedRunner.runCases(
        List.of(
            new Case("change stream", randomFaults),
            new Case(
                "change stream with spills",
                Map.of("region.memtable-memory", "48KiB", "region.flush-size", "1MiB"),
                randomFaults),
            new Case(
                "change stream with wrong clocks",
                scenarios ->
                    scenarios.runWithChangeStream(Scenarios::runRandomFaultsWithWrongClocks))),
        Math.max(6, getRunShare(3)));
  }

  @Test
  void replicatesUnderRandomFaultsOnBothSides() {
    SeedRunner.runCases(
        List.of(new Case("replication", Scenarios::runRandomFaultsWithReplica)),
        Math.max(4, getRunShare(3)));
  }

  @Test
  void keepsInvariantsWithErasureCoding() {
    Map<String, String> settings =
        Map.of(
            "file-service.erasure-coding-age", "0s", "file-service.erasure-coding-min-size", "1B");
    SeedRunner.runCases(
        List.of(
            new Case("erasure coding", settings, Scenarios::runRandomFaultsFromFirstConversion)),
        getRunShare(1));
  }

  @Test
  void keepsInvariantsWhenReplaysSpill() {
    Map<String, String> settings =
        Map.of("region.memtable-memory", "48KiB", "region.flush-size", "1MiB");
    SeedRunner.runCases(
        List.of(new Case("scarce memory", settings, Scenarios::runRandomFaults)), getRunShare(10));
  }

  @Test
  void keepsInvariantsWithAutomaticMerges() {
    Map<String, String> settings =
        Map.of("master.merge-quiet-time", "1s", "master.merge-boundary-age", "0s");
    SeedRunner.runCases(
        List.of(new Case("automatic merges", settings, Scenarios::runRandomFaults)),
        getRunShare(10));
  }

  @Test
  void keepsAgeLimitsWhileMinorityOfClocksIsWrong() {
    SeedRunner.runCases(
        List.of(new Case("wrong clocks", Scenarios::runRandomFaultsWithWrongClocks)),
        getRunShare(10));
  }

  @Test
  void erasesNoCellWhileMajorityOfClocksIsWrong() {
    List<Case> cases =
        Stream.of(200, -200)
            .map(
                days ->
                    new Case(
                        "clocks wrong by " + days + " days",
                        scenarios ->
                            scenarios.runRandomFaultsWithWrongMajority(Duration.ofDays(days))))
            .toList();
    SeedRunner.runCases(cases, Math.max(2 * cases.size(), getRunShare(10)));
  }

  @Test
  void servesNoStaleReadFromDeposedServer() {
    SeedRunner.runCases(List.of(new Case("deposed server", Scenarios::runDeposedServer)), 8);
  }

  @Test
  void recoversFromSingleFailureInTime() {
    List<Case> cases = listSingleFailureCases();
    SeedRunner.runCases(cases, cases.size());
  }

  @Test
  void hidesFileServerFailureWithin100Milliseconds() {
    List<Case> cases =
        Stream.of(Outage.values())
            .map(
                outage ->
                    new Case(
                        "file server " + outage,
                        scenarios -> scenarios.runFileServerFailure(outage)))
            .toList();
    SeedRunner.runCases(cases, 3 * cases.size());
  }

  @Test
  void replaysSeedExactly() {
    assertThat(SeedRunner.runSeed(RANDOM_CASES, 1)).isEqualTo(SeedRunner.runSeed(RANDOM_CASES, 1));
  }

  private static int getRunShare(int percent) {
    return Math.ceilDiv(RUN_COUNT * percent, 100);
  }
}
