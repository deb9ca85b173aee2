package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import org.junit.jupiter.api.Test;

class LeaderApprovalTest {
  private final LeaderApproval approval = new LeaderApproval();

  @Test
  void rejectsALeaderUntilItHasWhatAWitnessHad() {
    recordPosition(0, 1, 10);
    recordPosition(1, 1, 12);
    assertThat(approval.findApprovedLeaders(_ -> true)).containsExactly(1);
    assertThat(approval.findApprovedLeaders(index -> index != 1)).containsExactlyInAnyOrder(0, 1);

    recordPosition(0, 1, 12);
    recordPosition(1, 1, 20);
    assertThat(approval.findApprovedLeaders(_ -> true)).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void prefersALaterEpochToAnUncommittedTail() {
    recordPosition(0, 2, 10);
    recordPosition(1, 1, 12);

    assertThat(approval.findApprovedLeaders(_ -> true)).containsExactly(0);
  }

  private void recordPosition(int memberIndex, long epoch, long zxid) {
    approval.recordPosition(
        memberIndex, LogPosition.newBuilder().setEpoch(epoch).setZxid(zxid).build());
  }
}
