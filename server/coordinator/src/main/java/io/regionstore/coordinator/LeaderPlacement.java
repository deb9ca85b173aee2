package io.regionstore.coordinator;

import java.util.List;
import java.util.Optional;

/**
 * Decides when a leader resigns because the active master runs on its host. The loss of that host
 * would need an election before the standby master can claim its term.
 */
final class LeaderPlacement {
  /** A new master first recovers the regions of failed servers, which an election would delay. */
  static final int MIN_SHARED_CHECKS = 10;

  private final Ensemble ensemble;
  private int sharedCheckCount;

  LeaderPlacement(Ensemble ensemble) {
    this.ensemble = ensemble;
  }

  /**
   * Called once per second. A leader resigns only if all members follow it, and none of them is on
   * that host, so that one election suffices.
   */
  boolean shouldResign(Optional<String> masterHost, List<Integer> followerIndexes) {
    String ownHost = getHost(ensemble.ownIndex());
    boolean isMisplaced =
        masterHost.equals(Optional.of(ownHost))
            && followerIndexes.containsAll(ensemble.listPeerIndexes())
            && followerIndexes.stream().map(this::getHost).noneMatch(ownHost::equals);
    sharedCheckCount = isMisplaced ? sharedCheckCount % MIN_SHARED_CHECKS + 1 : 0;
    return sharedCheckCount == MIN_SHARED_CHECKS;
  }

  private String getHost(int memberIndex) {
    return ensemble.members().get(memberIndex).host();
  }
}
