package io.regionstore.protocol;

import io.regionstore.runtime.BootClockReading;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Measures how far cluster time is behind after a pause of this machine, which no local clock
 * counts. The cluster time at one reading of a peer, plus the time that the peer has measured
 * since, is a lower bound on the present one. The errors of the peer's wall clock do not enter it.
 *
 * <p>Each offset is a time minus this machine's monotonic clock.
 */
public final class PeerClocks {
  /** Below every offset, and safe from overflow. */
  private static final long NO_OFFSET = Long.MIN_VALUE / 4;

  /** Clocks may drift by 500 parts per million, the limit of NTP. */
  private static final long MIN_ELAPSED_TO_DRIFT_RATIO = 2_000;

  /** A time service can slow this machine's monotonic clock by a tenth. */
  private static final long MIN_ELAPSED_TO_SLEW_RATIO = 8;

  /** A peer's clocks, read between two times of this machine's monotonic clock. */
  public record Reading(
      long wallClockMicros, BootClockReading bootClock, long sendMicros, long receiveMicros) {}

  /**
   * How far a peer's measurements are ahead of cluster time. Each lead is a step or 0.
   *
   * @param provedMicros by the time that it has run while this machine has not
   * @param elapsedMicros at least that. It includes what only a hardware or wall clock measures: a
   *     suspend, a reboot, the lead at the first reading, and that of a clock whose slew is unknown
   * @param wallClockMicros by the advance of its wall clock, with steps and slews
   * @param detectionMicros the monotonic time at which the leads last appeared or stepped
   * @param stepMicros when one reading last raised a lead by a step, which a slew never does
   */
  public record Lead(
      String peerName,
      long provedMicros,
      long elapsedMicros,
      long wallClockMicros,
      long detectionMicros,
      long stepMicros) {}

  private final Map<String, Peer> peersByName = new HashMap<>();
  private final Set<String> leadingNames = new TreeSet<>();
  private long clusterOffsetMicros = NO_OFFSET;
  private long lastStepMicros = Long.MIN_VALUE;

  /** Bounds the slew of a monotonic clock that has advanced by {@code elapsedMicros}. */
  public static long computeMaxSlewMicros(long elapsedMicros) {
    return elapsedMicros / MIN_ELAPSED_TO_SLEW_RATIO;
  }

  /** Sets the offset of cluster time. A rise reduces the leads, and a fall changes none. */
  public void setClusterOffset(long offsetMicros, long nowMicros) {
    long changeMicros = offsetMicros - clusterOffsetMicros;
    clusterOffsetMicros = offsetMicros;
    if (changeMicros < 0) {
      peersByName.values().forEach(peer -> peer.shiftBounds(changeMicros));
    } else if (ClusterTimes.isStep(changeMicros)) {
      lastStepMicros = nowMicros;
    }
  }

  /** Ignores {@code reading} if it has been overtaken, or if no cluster offset is set. */
  public void recordReading(String peerName, Reading reading) {
    if (clusterOffsetMicros == NO_OFFSET) {
      return;
    }
    Peer peer = peersByName.computeIfAbsent(peerName, name -> new Peer(reading));
    if (reading.sendMicros() >= peer.lastReading.sendMicros()) {
      peer.recordReading(reading);
      if (peer.hasLead()) {
        leadingNames.add(peerName);
      }
    }
  }

  /**
   * Returns whether a reading that was requested at {@code sendMicros} may precede a pause that
   * cluster time has followed since. No later pause can be measured from such a reading.
   */
  public boolean precedesLastStep(long sendMicros) {
    return sendMicros <= lastStepMicros;
  }

  /** Returns the peers that have any lead. */
  public List<Lead> listLeads() {
    if (leadingNames.isEmpty()) {
      return List.of();
    }
    leadingNames.removeIf(name -> !getPeer(name).hasLead());
    return leadingNames.stream().map(name -> getPeer(name).createLead(name)).toList();
  }

  /** Counts the peers without a lead that have shown cluster time after {@code startMicros}. */
  public long countAgreeingPeers(long startMicros) {
    return peersByName.values().stream()
        .filter(peer -> peer.lastReading.sendMicros() > startMicros)
        .filter(peer -> peer.showsClusterTime() && !peer.hasLead())
        .count();
  }

  /**
   * Records a pause of {@code leadMicros} that the peer has proved by a reading which another
   * process took. It requires a cluster offset.
   */
  public void restoreProvedLead(String peerName, Reading lastReading, long leadMicros) {
    Peer peer = peersByName.computeIfAbsent(peerName, name -> new Peer(lastReading));
    peer.provedBound.setOffset(
        Math.max(peer.provedBound.offsetMicros, clusterOffsetMicros + leadMicros),
        peer.lastReading);
    peer.detectionMicros = peer.lastReading.receiveMicros();
    leadingNames.add(peerName);
  }

  /** Treats {@code lead} as an error of that peer's clocks. */
  public void dismissLead(Lead lead) {
    Peer peer = getPeer(lead.peerName());
    peer.provedBound.limitOffset(clusterOffsetMicros);
    peer.elapsedBound.limitOffset(clusterOffsetMicros);
    peer.wallClockBound.limitOffset(clusterOffsetMicros);
  }

  public void removePeer(String peerName) {
    peersByName.remove(peerName);
    leadingNames.remove(peerName);
  }

  private Peer getPeer(String peerName) {
    return Objects.requireNonNull(peersByName.get(peerName));
  }

  private long computeLeadMicros(long offsetMicros) {
    return ClusterTimes.filterForwardStep(offsetMicros - clusterOffsetMicros);
  }

  /** A lower bound on cluster time, which advances with one of a peer's clocks. */
  private static final class TimeBound {
    /** The bound at the last reading. */
    long timeMicros = NO_OFFSET;

    /** A delayed response does not lower it. */
    long offsetMicros = NO_OFFSET;

    /** Returns the rise of the offset above its previous value and {@code clusterOffsetMicros}. */
    long advanceTo(long newTimeMicros, Reading reading, long clusterOffsetMicros) {
      long previousOffsetMicros = Math.max(offsetMicros, clusterOffsetMicros);
      timeMicros = newTimeMicros;
      offsetMicros =
          Math.min(
              Math.max(offsetMicros, timeMicros - reading.receiveMicros()),
              timeMicros - reading.sendMicros());
      return offsetMicros - previousOffsetMicros;
    }

    void setOffset(long newOffsetMicros, Reading reading) {
      offsetMicros = newOffsetMicros;
      timeMicros = reading.receiveMicros() + newOffsetMicros;
    }

    void limitOffset(long maxOffsetMicros) {
      shiftBound(Math.min(0, maxOffsetMicros - offsetMicros));
    }

    void shiftBound(long changeMicros) {
      timeMicros += changeMicros;
      offsetMicros += changeMicros;
    }
  }

  private final class Peer {
    final TimeBound provedBound = new TimeBound();
    final TimeBound elapsedBound = new TimeBound();
    final TimeBound wallClockBound = new TimeBound();
    long detectionMicros;
    long stepMicros = Long.MIN_VALUE;
    Reading lastReading;

    /** The pause may precede {@code firstReading}, so its wall clock counts as correct. */
    Peer(Reading firstReading) {
      lastReading = firstReading;
      elapsedBound.timeMicros = firstReading.wallClockMicros();
    }

    void recordReading(Reading reading) {
      boolean hadLead = hasLead();
      long minOffsetMicros =
          precedesLastStep(reading.sendMicros()) ? NO_OFFSET : clusterOffsetMicros;
      long minTimeMicros = reading.sendMicros() + minOffsetMicros;
      long wallTimeMicros =
          wallClockBound.timeMicros
              + subtractDrift(reading.wallClockMicros() - lastReading.wallClockMicros());
      long wallRiseMicros =
          wallClockBound.advanceTo(
              Math.max(wallTimeMicros, minTimeMicros), reading, clusterOffsetMicros);
      long elapsedRiseMicros =
          elapsedBound.advanceTo(
              Math.max(computeElapsedBoundMicros(reading), minTimeMicros),
              reading,
              clusterOffsetMicros);
      boolean provesPause = advanceProvedBound(reading, minOffsetMicros);
      lastReading = reading;
      if (showsClusterTime() && computeLeadMicros(elapsedBound.offsetMicros) > 0) {
        elapsedBound.limitOffset(clusterOffsetMicros);
      }
      if (provesPause
          || ClusterTimes.filterForwardStep(Math.max(wallRiseMicros, elapsedRiseMicros)) > 0) {
        stepMicros = reading.receiveMicros();
      }
      detectionMicros = hadLead ? Math.max(detectionMicros, stepMicros) : reading.receiveMicros();
    }

    private long computeElapsedBoundMicros(Reading reading) {
      BootClockReading start = lastReading.bootClock();
      BootClockReading end = reading.bootClock();
      if (start.bootId() == end.bootId()) {
        // A slow slew counts, because all hosts and cluster time may share it.
        long slewMicros = Math.max(0, end.slewMicros() - start.slewMicros());
        return elapsedBound.timeMicros
            + subtractDrift(end.timeMicros() - start.timeMicros() - slewMicros);
      }
      long elapsedMicros = reading.wallClockMicros() - lastReading.wallClockMicros();
      long timeMicros = elapsedBound.timeMicros + subtractDrift(elapsedMicros);
      // The reboot may have corrected the wall clock.
      return ClusterTimes.isStep(elapsedMicros - (reading.sendMicros() - lastReading.sendMicros()))
          ? Math.max(timeMicros, reading.wallClockMicros())
          : timeMicros;
    }

    /**
     * Returns whether {@code reading} proves a pause that cluster time lacks. The bound rises only
     * by such steps. It falls only gradually, as this machine's clock catches up, so it outlasts a
     * later pause, suspend or reboot of the peer.
     */
    private boolean advanceProvedBound(Reading reading, long minOffsetMicros) {
      long maxLocalMicros = reading.receiveMicros() - lastReading.sendMicros();
      long minLocalMicros = reading.sendMicros() - lastReading.receiveMicros();
      long toleranceMicros = maxLocalMicros / MIN_ELAPSED_TO_SLEW_RATIO;
      boolean isSameBoot = reading.bootClock().bootId() == lastReading.bootClock().bootId();
      boolean isSlewKnown =
          reading.bootClock().isSlewKnown() && lastReading.bootClock().isSlewKnown();
      long runningMicros = getRunningMicros(reading) - getRunningMicros(lastReading);
      long pauseMicros = subtractDrift(runningMicros) - maxLocalMicros;
      boolean hasPaused =
          isSameBoot
              && isSlewKnown
              && ClusterTimes.filterForwardStep(pauseMicros - toleranceMicros) > 0;
      boolean hasPeerStopped =
          !isSameBoot
              || ClusterTimes.filterForwardStep(minLocalMicros - runningMicros - toleranceMicros)
                  > 0;
      if (hasPaused || hasPeerStopped) {
        provedBound.setOffset(provedBound.offsetMicros + (hasPaused ? pauseMicros : 0), reading);
      } else {
        provedBound.timeMicros += runningMicros;
        provedBound.offsetMicros =
            Math.min(provedBound.offsetMicros, provedBound.timeMicros - reading.sendMicros());
      }
      boolean hasLead = computeLeadMicros(provedBound.offsetMicros) > 0;
      if (!hasLead && minOffsetMicros != NO_OFFSET) {
        provedBound.setOffset(minOffsetMicros, reading);
      }
      return hasPaused && hasLead;
    }

    private static long getRunningMicros(Reading reading) {
      BootClockReading clock = reading.bootClock();
      return clock.timeMicros() - clock.suspendMicros() - clock.slewMicros();
    }

    /** Rounds the drift up, because readings can be microseconds apart. */
    private static long subtractDrift(long elapsedMicros) {
      return elapsedMicros + Math.floorDiv(-Math.max(0, elapsedMicros), MIN_ELAPSED_TO_DRIFT_RATIO);
    }

    /** Returns whether the wall clock showed cluster time throughout the last reading. */
    boolean showsClusterTime() {
      long timeMicros = lastReading.wallClockMicros() - clusterOffsetMicros;
      return !ClusterTimes.isStep(timeMicros - lastReading.sendMicros())
          && !ClusterTimes.isStep(timeMicros - lastReading.receiveMicros());
    }

    boolean hasLead() {
      return computeLeadMicros(
              Math.max(
                  provedBound.offsetMicros,
                  Math.max(elapsedBound.offsetMicros, wallClockBound.offsetMicros)))
          > 0;
    }

    Lead createLead(String peerName) {
      return new Lead(
          peerName,
          computeLeadMicros(provedBound.offsetMicros),
          computeLeadMicros(Math.max(provedBound.offsetMicros, elapsedBound.offsetMicros)),
          computeLeadMicros(wallClockBound.offsetMicros),
          detectionMicros,
          stepMicros);
    }

    void shiftBounds(long changeMicros) {
      provedBound.shiftBound(changeMicros);
      elapsedBound.shiftBound(changeMicros);
      wallClockBound.shiftBound(changeMicros);
    }
  }
}
