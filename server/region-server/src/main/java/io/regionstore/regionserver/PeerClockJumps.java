package io.regionstore.regionserver;

import io.regionstore.protocol.PeerClocks;
import io.regionstore.protocol.PeerClocks.Lead;
import java.util.List;
import java.util.function.Predicate;

/**
 * Derives the lag of cluster time from the leads of the file servers' clocks. A lead ends when
 * cluster time follows it, or when later readings refute it: those of the master's vote or, unless
 * it is proved, those of more file servers.
 */
final class PeerClockJumps {
  /** One file server may have paused with this machine. */
  private static final int MIN_WITNESS_COUNT = 2;

  /** How long the step of one wall clock is a lag, so that a second one can confirm it. */
  private static final long WALL_CLOCK_STEP_TIMEOUT_MICROS = 500_000;

  private final PeerClocks clocks = new PeerClocks();
  private List<Lead> leads = List.of();

  void setClusterOffset(long offsetMicros, long nowMicros) {
    clocks.setClusterOffset(offsetMicros, nowMicros);
    leads = clocks.listLeads();
  }

  void recordReading(String name, PeerClocks.Reading reading) {
    clocks.recordReading(name, reading);
    leads = clocks.listLeads();
    dismissLeads(this::isOutvoted);
  }

  /**
   * Records a vote whose readings all follow the monotonic time {@code startMicros}.
   *
   * @param isDecided tests whether the vote has decided on the clock of the named file server
   */
  void recordVote(long startMicros, Predicate<String> isDecided) {
    dismissLeads(lead -> startMicros >= lead.detectionMicros() && isDecided.test(lead.peerName()));
  }

  private boolean isOutvoted(Lead lead) {
    return lead.provedMicros() == 0
        && clocks.countAgreeingPeers(lead.detectionMicros())
            >= Math.max(MIN_WITNESS_COUNT, leads.size() + 1);
  }

  private void dismissLeads(Predicate<Lead> isError) {
    if (!leads.isEmpty()) {
      leads.stream().filter(isError).toList().forEach(clocks::dismissLead);
      leads = clocks.listLeads();
    }
  }

  /** Returns the largest lag of the leads that have stepped since {@code startMicros}, or 0. */
  long computeLagMicros(long startMicros, long nowMicros) {
    long lagMicros = 0;
    for (Lead lead : leads) {
      if (lead.stepMicros() >= startMicros) {
        lagMicros = Math.max(lagMicros, computeLagMicros(lead, nowMicros));
      }
    }
    return lagMicros;
  }

  /** If the file servers have paused too, only the correction of their wall clocks shows it. */
  private long computeLagMicros(Lead lead, long nowMicros) {
    boolean countsWallClock =
        leads.size() >= MIN_WITNESS_COUNT
            || lead.stepMicros() > nowMicros - WALL_CLOCK_STEP_TIMEOUT_MICROS;
    return Math.max(lead.elapsedMicros(), countsWallClock ? lead.wallClockMicros() : 0);
  }
}
