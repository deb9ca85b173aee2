package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import org.junit.jupiter.api.Test;

class SnapshotApprovalTest {
  @Test
  void approvesNoSnapshotOfEarlierConnection() {
    // A verified commit of this member decides without the peers.
    var approval = new SnapshotApproval(null, null, null, null, null);
    var earlierCheck = approval.createCheck();

    approval.updateApproval(/* hasVerifiedCommit= */ true);

    assertThatIOException()
        .isThrownBy(earlierCheck::run)
        .withMessageContaining("precedes its approval");
    assertThatCode(approval.createCheck()::run).doesNotThrowAnyException();
  }
}
