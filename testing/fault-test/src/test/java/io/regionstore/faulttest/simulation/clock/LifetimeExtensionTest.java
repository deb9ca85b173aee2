package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.BackupOptions;
import io.regionstore.client.Retention;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void correctionInManyStepsExpiresNoPutEarly() {
    setRetention(Retention.keepFor(MAX_AGE));
    startError(ClockError.BOOT_BEHIND);
    int stepCount = 50;

    for (int index = 1; index <= stepCount; index++) {
      script.put("row" + index, "value");
      setClockOffsets(Duration.ofHours(index));
      script.simulation.runFor(Duration.ofSeconds(2));
    }
    confirmClock();
    compactTable();

    assertThat(script.scanValues(TABLE)).hasSize(stepCount);
    script.simulation.runFor(MAX_AGE.minusSeconds(20));
    assertThat(script.get("row" + stepCount)).contains("value");
    assertThat(script.get("row1")).isEmpty();
  }

  @Test
  void storesExtensionsInRowThatOldMasterPreserves() {
    startError(ClockError.BOOT_BEHIND);

    stepClocks(TRUE_OFFSET);

    assertThat(script.readMetadataRows())
        .anyMatch(row -> row.getCounters().getLifetimeExtensions().getEntriesCount() == 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void putKeepsItsLifetimeIfFirstAgeLimitFollowsStepDelay(boolean isReboot) {
    setRetention(Retention.KEEP_ALL);
    script.simulation.runFor(Duration.ofSeconds(10));
    script.await(script.admin.listSnapshots()).stream()
        .map(SnapshotInfo::name)
        .forEach(name -> script.await(script.admin.dropSnapshot(name)));
    Duration errorOffset = isReboot ? Duration.ZERO : TRUE_OFFSET.negated();
    if (isReboot) {
      restartCluster(errorOffset);
    } else {
      stepClocks(errorOffset);
    }
    script.simulation.runFor(STEP_DELAY.plusSeconds(10));
    assertThat(script.await(script.admin.checkCluster()).warnings()).isEmpty();
    script.await(
        script.admin.createTable(
            TableDefinition.create("later").withFamily(FAMILY, Retention.keepFor(MAX_AGE))));
    script.await(script.createClient().getAsyncTable("later").put("row", FAMILY, "q", "value"));

    stepClocks(errorOffset.plus(TRUE_OFFSET));
    confirmClock();

    assertThat(script.scanValues("later")).containsExactly("value");
  }

  /** One of the offsets cancels the downtime, and the age of the stored time, to within 1 s. */
  @ParameterizedTest
  @ValueSource(ints = {60, 61, 62, 63, 64, 65, 66, 67, 68})
  void putKeepsItsLifetimeAfterBootAtStoredTime(int errorSeconds) {
    setRetention(Retention.keepFor(Duration.ofDays(1)));
    script.simulation.runFor(Duration.ofSeconds(10));
    restartCluster(Duration.ofSeconds(-errorSeconds));
    script.put("row", "value");

    stepClocks(TRUE_OFFSET);

    assertThat(script.get("row")).contains("value");
  }

  /** The host that has not rebooted was paused, so its boot clock omits the downtime too. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void putKeepsItsLifetimeIfMostHostsBootBehind(boolean keepsMaster) {
    setRetention(Retention.keepFor(MAX_AGE));
    script.simulation.runFor(Duration.ofSeconds(10));
    List<Node> rebootedNodes =
        keepsMaster
            ? script.cluster.getNodes().stream()
                .filter(
                    node ->
                        node.getRole() == Node.Role.REGION_SERVER
                            || node.getRole() == Node.Role.FILE_SERVER)
                .toList()
            : script.cluster.getNodes().stream()
                .filter(node -> node != script.cluster.getNodes(Node.Role.FILE_SERVER).getFirst())
                .toList();
    rebootedNodes.forEach(Node::losePower);
    rebootedNodes.forEach(node -> node.setClockOffset(Duration.ofHours(1)));
    rebootedNodes.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(15));
    script.put("row", "value");

    stepClocks(TRUE_OFFSET);

    assertThat(script.get("row")).contains("value");
  }

  @Test
  void restoreInAnotherClusterKeepsLifetime(@TempDir Path directory) {
    setRetention(Retention.keepFor(MAX_AGE));
    startError(ClockError.BOOT_BEHIND);
    script.put("row", "value");
    stepClocks(TRUE_OFFSET);

    ScriptedCluster target = restoreInAnotherCluster(directory, TRUE_OFFSET);

    target.await(target.admin.compactTable("restored"));
    assertThat(target.scanValues("restored")).containsExactly("value");
    target.simulation.runFor(MAX_AGE);
    assertThat(target.scanValues("restored")).isEmpty();
  }

  @Test
  void restoreInAnotherClusterIgnoresWrongJump(@TempDir Path directory) {
    setRetention(Retention.keepFor(MAX_AGE));
    restartCluster(Duration.ZERO);
    script.put("row", "expired");
    stepClocks(CLOCK_ERROR);

    ScriptedCluster target = restoreInAnotherCluster(directory, Duration.ZERO);

    target.simulation.runFor(MAX_AGE);
    assertThat(target.scanValues("restored")).isEmpty();
  }

  @Test
  void restoreUnderSlowClocksKeepsConfirmedExtension(@TempDir Path directory) {
    setRetention(Retention.keepFor(MAX_AGE));
    startError(ClockError.BOOT_BEHIND);
    script.put("row", "value");
    stepClocks(TRUE_OFFSET);
    confirmClock();

    ScriptedCluster target = restoreInAnotherCluster(directory, TRUE_OFFSET.minusHours(1));

    target.await(target.admin.compactTable("restored"));
    stepAndConfirmClocks(target, TRUE_OFFSET);
    assertThat(target.scanValues("restored")).containsExactly("value");
  }

  @Test
  void refusesRestoreOfUnreachedExtensionUntilTimeIsConfirmed(@TempDir Path directory) {
    setRetention(Retention.keepFor(MAX_AGE));
    startError(ClockError.BOOT_BEHIND);
    script.put("row", "value");
    stepClocks(TRUE_OFFSET);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    ScriptedCluster target = createTarget(TRUE_OFFSET.minusHours(1));
    target.cluster.getNodes().forEach(Node::losePower);
    target.cluster.getNodes().forEach(Node::start);
    target.simulation.runFor(Duration.ofSeconds(10));

    target.assertRejected(
        target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT),
        "regionstore clock confirm");

    stepAndConfirmClocks(target, TRUE_OFFSET);
    target.await(target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    assertThat(target.scanValues("restored")).containsExactly("value");
  }

  @Test
  void confirmationDropsExtensionThatWasRestoredDuringSharedJump(@TempDir Path directory) {
    backUpDuringWrongJump(directory);
    ScriptedCluster target = createTarget(Duration.ZERO);
    stepClocks(target, CLOCK_ERROR);
    target.await(target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));

    stepAndConfirmClocks(target, Duration.ZERO);
    target.simulation.runFor(MAX_AGE);

    assertThat(target.scanValues("restored")).isEmpty();
  }

  /** The backup equals one that follows the correction of clocks that were behind. */
  @Test
  @Tag("expected-failure")
  void putExpiresLateIfRestoreFollowsTimeOfWrongJump(@TempDir Path directory) {
    backUpDuringWrongJump(directory);
    ScriptedCluster target = createTarget(CLOCK_ERROR);

    target.await(target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));

    assertThat(target.scanValues("restored")).containsExactly("expired");
  }

  @Test
  void incrementOverwritesNoRestoredCounterThatUnconfirmedJumpHides(@TempDir Path directory) {
    ScriptedCluster target = createTarget(Duration.ofDays(-3));
    stepClocks(target, CLOCK_ERROR);
    restartCluster(Duration.ZERO);
    script.await(incrementCounter("row"));
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    target.await(target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));

    assertRefused(target.createClient().getAsyncTable("restored").increment("row", FAMILY, "q", 1));
  }

  @Test
  void correctionOfWrongJumpAppliesToTableRestoredDuringIt(@TempDir Path directory) {
    setRetention(Retention.keepFor(MAX_AGE));
    restartCluster(Duration.ZERO);
    script.put("row", "expired");
    stepClocks(CLOCK_ERROR);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    script.await(script.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));

    stepClocks(Duration.ZERO);
    script.simulation.runFor(MAX_AGE);

    assertThat(script.scanValues("restored")).isEmpty();
  }

  /** The cluster observes the same as for a pause that directly precedes the jump. */
  @Test
  @Tag("expected-failure")
  void putExpiresEarlyWhenClocksCatchUpLongAfterPauseOfVirtualMachines() {
    setRetention(Retention.keepFor(MAX_AGE));
    // No clock counts the pause of TRUE_OFFSET that ends here.
    script.put("row", "value");

    stepClocks(TRUE_OFFSET);

    assertThat(script.get("row")).isEmpty();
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

  private ScriptedCluster restoreInAnotherCluster(Path directory, Duration clockOffset) {
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
    ScriptedCluster target = createTarget(clockOffset);
    target.await(target.admin.restoreBackup(directory, "restored", BackupOptions.DEFAULT));
    return target;
  }

  private void backUpDuringWrongJump(Path directory) {
    setRetention(Retention.keepFor(MAX_AGE));
    restartCluster(Duration.ZERO);
    script.put("row", "expired");
    stepClocks(CLOCK_ERROR);
    script.await(script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));
  }

  private ScriptedCluster createTarget(Duration clockOffset) {
    var target =
        new ScriptedCluster(new SimulatedCluster(script.simulation, "remote-", Map.of(), 3));
    stepAndConfirmClocks(target, clockOffset);
    return target;
  }

  private static void stepAndConfirmClocks(ScriptedCluster target, Duration clockOffset) {
    stepClocks(target, clockOffset);
    target.await(target.admin.confirmClock());
  }

  private static void stepClocks(ScriptedCluster target, Duration clockOffset) {
    target.cluster.getNodes().forEach(node -> node.setClockOffset(clockOffset));
    target.simulation.runFor(Duration.ofSeconds(5));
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
