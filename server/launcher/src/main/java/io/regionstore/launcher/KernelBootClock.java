package io.regionstore.launcher;

import io.regionstore.runtime.BootClockReading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The boot id and {@code CLOCK_BOOTTIME} of Linux. */
final class KernelBootClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(KernelBootClock.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final long MAX_READING_NANOS = 20_000_000;

  private KernelBootClock() {}

  /** Returns the clock, or nothing if the kernel publishes no boot id. */
  static Optional<Supplier<BootClockReading>> open() {
    try {
      long bootId =
          UUID.fromString(Files.readString(BOOT_ID_FILE).strip()).getLeastSignificantBits();
      // The first call links the function, which would otherwise delay the event loop.
      var _ = readClocks(bootId);
      return Optional.of(() -> readClocks(bootId));
    } catch (IOException exception) {
      LOGGER.info(
          "This host can prove no pause, and no downtime across a restart of the process: {}",
          exception.toString());
      return Optional.empty();
    }
  }

  /** A pause between the readings would count as a suspend or a slew, so it repeats them then. */
  private static BootClockReading readClocks(long bootId) {
    while (true) {
      long startNanos = System.nanoTime();
      long bootNanos = SystemCalls.getBootTimeNanos();
      long rawNanos = SystemCalls.getRawMonotonicNanos();
      long endNanos = System.nanoTime();
      if (endNanos - startNanos < MAX_READING_NANOS) {
        return new BootClockReading(
            bootId,
            bootNanos / 1_000,
            (bootNanos - endNanos) / 1_000,
            (endNanos - rawNanos) / 1_000,
            /* isSlewKnown= */ true);
      }
    }
  }
}
