package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Scenarios.Action;
import io.regionstore.faulttest.simulation.Scenarios.CommitFault;
import io.regionstore.faulttest.simulation.SeedRunner.Case;
import io.regionstore.runtime.Failpoint;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The whole cluster under simulated faults. {@link SeedRunner} tells how to replay a failure. */
class ClusterSimulationTest {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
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
            Failpoint.MOVE_FLUSHED_OFFLINE,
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

  @Test
  void keepsInvariantsUnderRandomFaults() {
    SeedRunner.runCases(RANDOM_CASES, 4 * CORE_COUNT);
  }

  @Test
  void keepsInvariantsWhenProcessStopsAtAnyFailpoint() {
    List<Case> cases = listFailpointCases(Action.KILL, Action.PAUSE);
    SeedRunner.runCases(cases, cases.size());
  }

  @Test
  void keepsInvariantsWhenSecondProcessFails() {
    SeedRunner.runCases(listFailpointCases(Action.KILL_TWICE, Action.STOP_MASTER), 3 * CORE_COUNT);
  }

  @Test
  void keepsInvariantsWhenCommitIsLostOrDelayed() {
    List<Case> cases = listCommitCases();
    SeedRunner.runCases(cases, cases.size());
  }

  @Test
  void replaysSeedExactly() {
    assertThat(SeedRunner.runSeed(RANDOM_CASES, 1)).isEqualTo(SeedRunner.runSeed(RANDOM_CASES, 1));
  }
}
