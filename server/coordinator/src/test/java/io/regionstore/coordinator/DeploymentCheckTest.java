package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.DeploymentCheck;
import org.junit.jupiter.api.Test;

class DeploymentCheckTest extends EnsembleFixture {
  @Test
  void keepsIdThroughSuccessiveMovesAndReplacesItWhenMajorityMoves() {
    formEnsemble();
    long originalId = readDeploymentId();

    for (int index = 0; index < 3; index++) {
      moveMembers(index);
      assertThat(readDeploymentId()).isEqualTo(originalId);
    }

    moveMembers(0, 1);
    assertThat(readDeploymentId()).isNotEqualTo(originalId);
  }

  private long readDeploymentId() {
    var stored = ensemble.callUntilDefinite(store -> store.read(DeploymentCheck.PATH));
    return DeploymentCheck.parseRecord(stored.orElseThrow()).getDeploymentId();
  }
}
