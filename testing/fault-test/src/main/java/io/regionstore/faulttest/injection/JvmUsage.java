package io.regionstore.faulttest.injection;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** What a server's JVM holds after a garbage collection. The process writes it to its directory. */
public record JvmUsage(
    long liveHeapBytes, long directMemoryBytes, long threadCount, long fileDescriptorCount) {
  /** A process reports only if this system property is true. */
  public static final String ENABLING_PROPERTY = "regionstore.report-jvm-usage";

  public static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  private static final String FILE_NAME = "jvm-usage.json";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Returns the latest report in {@code processDirectory}, or empty before the first. */
  public static Optional<JvmUsage> readReport(Path processDirectory) throws IOException {
    Path file = processDirectory.resolve(FILE_NAME);
    return Files.exists(file)
        ? Optional.of(MAPPER.readValue(file.toFile(), JvmUsage.class))
        : Optional.empty();
  }

  static void startReportsIfEnabled() {
    if (Boolean.getBoolean(ENABLING_PROPERTY)) {
      Thread.ofPlatform().name("jvm-usage").daemon().start(JvmUsage::writeReports);
    }
  }

  private static void writeReports() {
    Path temporaryFile = Path.of(FILE_NAME + ".tmp");
    try {
      for (; ; LockSupport.parkNanos(REPORT_INTERVAL.toNanos())) {
        MAPPER.writeValue(temporaryFile.toFile(), measureUsage());
        Files.move(temporaryFile, Path.of(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static JvmUsage measureUsage() {
    ManagementFactory.getMemoryMXBean().gc();
    long bufferBytes =
        ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
            .mapToLong(BufferPoolMXBean::getMemoryUsed)
            .sum();
    return new JvmUsage(
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
        // Netty reports -1 if it allocates through the JDK, whose pools then count its buffers.
        bufferBytes + Math.max(0, PlatformDependent.usedDirectMemory()),
        ManagementFactory.getThreadMXBean().getThreadCount(),
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getOpenFileDescriptorCount());
  }
}
