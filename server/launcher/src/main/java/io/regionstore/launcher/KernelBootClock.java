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

  private KernelBootClock() {}

  /** Returns the clock, or nothing if the kernel publishes no boot id. */
  static Optional<Supplier<BootClockReading>> open() {
    try {
      long bootId =
          UUID.fromString(Files.readString(BOOT_ID_FILE).strip()).getLeastSignificantBits();
      // The first call links the function, which would otherwise delay the event loop.
      var _ = SystemCalls.getBootTimeNanos();
      return Optional.of(
          () -> new BootClockReading(bootId, SystemCalls.getBootTimeNanos() / 1_000));
    } catch (IOException exception) {
      LOGGER.info(
          "This host can prove no downtime across a restart of the process: {}",
          exception.toString());
      return Optional.empty();
    }
  }
}
