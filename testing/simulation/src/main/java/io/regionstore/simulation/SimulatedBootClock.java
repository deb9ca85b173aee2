package io.regionstore.simulation;

import io.regionstore.runtime.BootClockReading;
import java.time.Duration;

/** The boot clock of a machine that boots when this is created. */
public final class SimulatedBootClock {
  private final Simulation simulation;
  private final long bootId;
  private long originNanos;

  public SimulatedBootClock(Simulation simulation) {
    this.simulation = simulation;
    originNanos = simulation.getNowNanos();
    bootId = Long.reverse(simulation.getSeed()) ^ originNanos;
  }

  /** Advances this clock and not the monotonic clock, as a suspend of the machine does. */
  public void addSuspend(Duration duration) {
    originNanos -= duration.toNanos();
  }

  BootClockReading read() {
    return new BootClockReading(bootId, (simulation.getNowNanos() - originNanos) / 1_000);
  }
}
