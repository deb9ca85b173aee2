package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica keeps the cells that its source dated while its clocks were behind. */
class ReplicaLifetimeTest extends ReplicationScenario {
  private static final Duration MAX_AGE = Duration.ofMinutes(3);
  private static final Duration TRUE_OFFSET = Duration.ofHours(2);

  @BeforeEach
  void setAgeLimit() {
    alterSource(new TableChange.SetRetention(FAMILY, Retention.keepFor(MAX_AGE)));
    setClockOffsets(target, TRUE_OFFSET);
    target.await(target.admin.confirmClock());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsLifetimeAfterCorrectionOfSource(boolean replicaPrecedesError) {
    if (replicaPrecedesError) {
      createReplica();
    }
    putAfterBootOfSource(Duration.ZERO);
    if (replicaPrecedesError) {
      target.await(target.admin.compactTable(TABLE));
    }

    setClockOffsets(source, TRUE_OFFSET);
    if (!replicaPrecedesError) {
      createReplica();
    }
    assertEqualTables();
    simulation.runFor(SETTLING_TIME);
    source.await(promoteTable(targetEndpoint));
    target.await(target.admin.compactTable(TABLE));

    assertThat(target.get("row")).contains("value");
    simulation.runFor(MAX_AGE);
    assertThat(target.get("row")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wrongJumpOfSourceExtendsNoLifetime(boolean affectsReplica) {
    createReplica();
    putAfterBootOfSource(TRUE_OFFSET);

    setClockOffsets(source, Duration.ofDays(200));
    if (affectsReplica) {
      setClockOffsets(target, Duration.ofDays(200));
      setClockOffsets(target, TRUE_OFFSET);
    }
    simulation.runFor(MAX_AGE);

    assertThat(target.get("row")).isEmpty();
  }

  @Test
  void correctedJumpOfSourceExtendsNoLifetime() {
    createReplica();
    putAfterBootOfSource(TRUE_OFFSET);

    setClockOffsets(source, TRUE_OFFSET.plusSeconds(55));
    setClockOffsets(source, TRUE_OFFSET);
    assertThat(target.get("row")).contains("value");
    simulation.runFor(MAX_AGE.minusSeconds(30));

    assertThat(source.get("row")).isEmpty();
    assertThat(target.get("row")).isEmpty();
  }

  @Test
  void keepsLifetimeWhenSourceFallsBehindAgain() {
    createReplica();
    putAfterBootOfSource(Duration.ZERO);
    setClockOffsets(source, TRUE_OFFSET);

    setClockOffsets(source, Duration.ZERO);

    assertThat(target.get("row")).contains("value");
  }

  @Test
  void confirmationDropsExtensionThatWasPromotedDuringSharedJump() {
    createReplica();
    putAfterBootOfSource(TRUE_OFFSET);
    setClockOffsets(source, Duration.ofDays(200));
    setClockOffsets(target, Duration.ofDays(200));
    simulation.runFor(SETTLING_TIME);
    source.await(promoteTable(targetEndpoint));

    setClockOffsets(target, TRUE_OFFSET);
    target.await(target.admin.confirmClock());
    simulation.runFor(MAX_AGE);

    assertThat(target.get("row")).isEmpty();
  }

  @Test
  void promotionUnderSlowClocksKeepsConfirmedExtension() {
    promoteUnderSlowClocks(/* confirmsSource= */ true);

    assertThat(target.get("row")).contains("value");
  }

  /** The replica observes the same as with correct clocks during a wrong jump of its source. */
  @Test
  @Tag("expected-failure")
  void putExpiresEarlyIfPromotionPrecedesCorrectionOfReplica() {
    promoteUnderSlowClocks(/* confirmsSource= */ false);

    assertThat(target.get("row")).isEmpty();
  }

  private void promoteUnderSlowClocks(boolean confirmsSource) {
    setClockOffsets(target, TRUE_OFFSET.minusHours(1));
    target.await(target.admin.confirmClock());
    createReplica();
    putAfterBootOfSource(Duration.ZERO);
    setClockOffsets(source, TRUE_OFFSET);
    if (confirmsSource) {
      source.await(source.admin.confirmClock());
    }
    simulation.runFor(SETTLING_TIME);
    source.await(promoteTable(targetEndpoint));
    setClockOffsets(target, TRUE_OFFSET);
  }

  /** The replica receives the same as for a put with an old explicit timestamp. */
  @Test
  @Tag("expected-failure")
  void putExpiresEarlyIfPromotionPrecedesCorrectionOfSource() {
    createReplica();
    putAfterBootOfSource(Duration.ZERO);

    source.await(promoteTable(targetEndpoint));
    setClockOffsets(source, TRUE_OFFSET);

    assertThat(source.get("row")).contains("value");
    assertThat(target.get("row")).isEmpty();
  }

  private void putAfterBootOfSource(Duration clockOffset) {
    source.cluster.getNodes().forEach(Node::losePower);
    simulation.runFor(Duration.ofSeconds(10));
    source.cluster.getNodes().forEach(Node::start);
    setClockOffsets(source, clockOffset);
    source.put("row", "value");
    simulation.runFor(Duration.ofSeconds(12));
  }

  private void setClockOffsets(ScriptedCluster script, Duration offset) {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(offset));
    simulation.runFor(Duration.ofSeconds(12));
  }
}
