package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes are served while the clocks are behind in a way that the cluster cannot detect. */
class LifetimeExtensionTest extends ClockScenario {
  private static final Duration TRUE_OFFSET = Duration.ofDays(2);
  private static final Duration MAX_AGE = Duration.ofMinutes(3);

  enum ClockError {
    BOOT_BEHIND,
    BOOT_AT_SAVED_TIME,
    RESUME_BEHIND,
    FALL_AFTER_PAUSE
  }

  @ParameterizedTest
  @EnumSource
  void putKeepsItsLifetimeAcrossCorrection(ClockError error) {
    setRetention(Retention.keepFor(MAX_AGE));
    script.put("earlier", "expired");
    script.simulation.runFor(Duration.ofSeconds(10));
    startError(error);
    script.put("row", "value");

    stepClocks(TRUE_OFFSET);
    assertThat(script.scanValues(TABLE)).containsExactly("value");
    confirmClock();
    killActiveMaster();
    script.crashOwner("row");
    compactTable();
    assertThat(script.scanValues(TABLE)).containsExactly("value");

    script.simulation.runFor(MAX_AGE.minusSeconds(25));
    assertThat(script.scanValues(TABLE)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"BOOT_BEHIND", "BOOT_AT_SAVED_TIME", "RESUME_BEHIND"})
  void putKeepsItsLifetimeAcrossCorrectionAfterStepDelay(ClockError error) {
    startError(error);
    script.simulation.runFor(STEP_DELAY.plusSeconds(10));
    assertThat(script.await(script.admin.getClockStatus()).isConfirmed()).isTrue();
    killActiveMaster();
    List<String> warnings = script.await(script.admin.checkCluster()).warnings();
    script.put("row", "value");

    stepClocks(CLOCK_ERROR);
    confirmClock();
    compactTable();

    assertThat(script.scanValues(TABLE)).containsExactly("value");
    assertThat(warnings).anyMatch(warning -> warning.contains("regionstore clock confirm"));
    assertThat(script.await(script.admin.checkCluster()).warnings()).isEmpty();
  }

  @Test
  void relaxationAfterCorrectionKeepsPut() {
    setRetention(Retention.keepFor(MAX_AGE));
    startError(ClockError.BOOT_BEHIND);
    script.put("row", "value");
    stepClocks(TRUE_OFFSET);
    confirmClock();

    setRetention(Retention.KEEP_ALL);
    compactTable();

    assertThat(script.scanValues(TABLE)).containsExactly("value");
  }

  @Test
  void jumpRevealsNoCellThatEarlierRelaxationExpired() {
    setRetention(SHORT_AGE_LIMIT);
    stepClocks(TRUE_OFFSET);
    stepClocks(Duration.ZERO);
    script.put("row", "expired");
    script.simulation.runFor(Duration.ofMinutes(1));
    setRetention(Retention.KEEP_ALL);

    stepClocks(TRUE_OFFSET);

    assertThat(script.scanValues(TABLE)).isEmpty();
  }

  @Test
  void correctedJumpExtendsNoLifetime() {
    setRetention(SHORT_AGE_LIMIT);
    restartCluster(Duration.ZERO);
    script.put("row", "expired");

    stepClocks(CLOCK_ERROR);
    stepClocks(Duration.ZERO);
    confirmClock();
    script.simulation.runFor(Duration.ofSeconds(30));

    assertThat(script.scanValues(TABLE)).isEmpty();
  }

  @Test
  void keepsChangesAcrossCorrection() {
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofHours(1)))));
    startError(ClockError.BOOT_BEHIND);
    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));

    stepClocks(TRUE_OFFSET);
    confirmClock();
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(listChangeWriteTimes()).isNotEmpty();
  }

  /** The cluster observes the same as for {@link ClockError#BOOT_BEHIND} and its correction. */
  @Test
  @Tag("expected-failure")
  void putExpiresLateWhenVirtualMachinesPauseAfterUnconfirmedReboot() {
    setRetention(Retention.keepFor(MAX_AGE));
    restartCluster(Duration.ZERO);
    script.put("row", "expired");

    stepClocks(Duration.ofHours(8));

    assertThat(script.get("row")).contains("expired");
  }

  /** The cluster observes the same as for a correction during a reboot of the other hosts. */
  @Test
  @Tag("expected-failure")
  void putExpiresLateWhenOneHostPausesWhileOthersAreOff() {
    setRetention(Retention.keepFor(MAX_AGE));
    restartCluster(Duration.ZERO);
    script.put("row", "expired");
    script.simulation.runFor(Duration.ofSeconds(6));

    script.cluster.getNodes().getFirst().getProcess().kill();
    script.cluster.getNodes().stream().skip(1).forEach(Node::losePower);
    startCluster(Duration.ofHours(8));

    assertThat(script.get("row")).contains("expired");
  }

  /** The cluster observes the same as for two downtimes with correct clocks. */
  @Test
  @Tag("expected-failure")
  void putExpiresEarlyWhenClocksAreCorrectedDuringSecondReboot() {
    setRetention(Retention.keepFor(MAX_AGE));
    startError(ClockError.BOOT_BEHIND);
    script.put("row", "value");

    restartCluster(TRUE_OFFSET);

    assertThat(script.get("row")).isEmpty();
  }

  /** The cluster observes the same as for a downtime of a minute, in which the counter is live. */
  @Test
  @Tag("expected-failure")
  void incrementContinuesCounterThatExpiredInDowntimeWhichClocksOmit() {
    setRetention(Retention.keepFor(MAX_AGE));
    script.await(incrementCounter("row"));
    startError(ClockError.BOOT_BEHIND);

    script.await(incrementCounter("row"));
    stepClocks(TRUE_OFFSET);

    assertThat(script.await(incrementCounter("row"))).isEqualTo(3);
  }

  /** Afterwards, the correct clock offset is {@link #TRUE_OFFSET}. */
  private void startError(ClockError error) {
    switch (error) {
      case BOOT_BEHIND -> restartCluster(Duration.ZERO);
      case BOOT_AT_SAVED_TIME -> restartCluster(Duration.ofSeconds(-70));
      case RESUME_BEHIND -> suspendMachines(Duration.ofHours(1));
      case FALL_AFTER_PAUSE -> {
        stepClocks(TRUE_OFFSET);
        stepClocks(TRUE_OFFSET.minusHours(2));
      }
    }
  }
}
