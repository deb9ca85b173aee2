package io.regionstore.bench.local;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A process that takes a quarter of the time of its CPUs, at the normal priority. Each CPU has a
 * thread that computes in bursts of random length. The process exits at the end of its input.
 */
public final class CpuCompetitor {
  private static final double CPU_SHARE = 0.25;
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private CpuCompetitor() {}

  /** Starts the process on {@code cpuList}, or on this process's CPUs if that is empty. */
  static Process startProcess(String cpuList) throws IOException {
    var command =
        new ArrayList<String>(
            cpuList.isEmpty() ? List.of() : List.of("taskset", "--cpu-list", cpuList));
    command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            CpuCompetitor.class.getName()));
    return new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
  }

  public static void main(String[] arguments) throws IOException {
    for (int index = 0; index < Runtime.getRuntime().availableProcessors(); index++) {
      var random = new SplittableRandom(index);
      Thread.ofPlatform().daemon().start(() -> consumeCpuTime(random));
    }
    System.in.readAllBytes();
  }

  /** Counts CPU time and not elapsed time, so the share holds when the thread is preempted. */
  private static void consumeCpuTime(SplittableRandom random) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = System.nanoTime();
    long targetCpuNanos = 0;
    while (!Thread.currentThread().isInterrupted()) {
      targetCpuNanos += random.nextLong(MAX_BURST_NANOS);
      while (threads.getCurrentThreadCpuTime() < targetCpuNanos) {
        Thread.onSpinWait();
      }
      LockSupport.parkNanos(startNanos + (long) (targetCpuNanos / CPU_SHARE) - System.nanoTime());
    }
  }
}
