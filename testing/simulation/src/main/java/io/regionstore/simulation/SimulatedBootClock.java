package io.regionstore.simulation;

import io.regionstore.runtime.BootClockReading;
import java.time.Duration;
import java.util.SplittableRandom;

/** The boot clock of a machine that boots when this is created. */
public final class SimulatedBootClock {
  private final Simulation simulation;
  private final long bootId;
  private long originNanos;
  private long suspendNanos;
  private long slewNanos;
  private boolean isSlewKnown = true;

  public SimulatedBootClock(Simulation simulation) {
    this.simulation = simulation;
    originNanos = simulation.getNowNanos();
    // The master multiplies it by a hash of the process name, so it needs low bits.
    bootId = new SplittableRandom(Long.reverse(simulation.getSeed()) ^ originNanos).nextLong();
  }

  /** Advances this clock and not the monotonic clock, as a suspend of the machine does. */
  public void addSuspend(Duration duration) {
    addRunningTime(duration);
    suspendNanos += duration.toNanos();
  }

  /** Advances this clock as if the machine had run for {@code duration} without a process. */
  public void addRunningTime(Duration duration) {
    originNanos -= duration.toNanos();
  }

  /** Attributes {@code duration} of this clock's advance so far to a time service. */
  public void addSlew(Duration duration) {
    slewNanos += duration.toNanos();
  }

  /** Makes the readings omit the slew, as on a host without the kernel's boot clock. */
  public void disableSlewReporting() {
    isSlewKnown = false;
  }

  BootClockReading read() {
    return new BootClockReading(
        bootId,
        (simulation.getNowNanos() - originNanos) / 1_000,
        suspendNanos / 1_000,
        isSlewKnown ? slewNanos / 1_000 : 0,
        isSlewKnown);
  }
}
