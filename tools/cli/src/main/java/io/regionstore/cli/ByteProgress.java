package io.regionstore.cli;

import io.regionstore.client.BackupJobInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.importexport.Progress;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Model.CommandSpec;

/** Shows a transfer's progress on standard error: a bar on a terminal, otherwise periodic lines. */
final class ByteProgress implements BackupOptions.ProgressListener, AutoCloseable {
  private static final long LINE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final double BYTES_PER_MEBIBYTE = 1 << 20;

  private final boolean isTerminal = TransferCommands.isStandardErrorTerminal();
  private final long startNanos = System.nanoTime();
  private final Progress progress;

  // Confined to the client's event loop.
  private long nextLineNanos = startNanos;
  private double completedFraction;

  /** What a job had completed before this command. It is no part of the rate. */
  private long initialBytes = Long.MAX_VALUE;

  private boolean hasReportedJob;
  private boolean wasComplete;
  private long nextFailureNanos = startNanos;

  ByteProgress(CommandSpec command) {
    progress = new Progress(command.commandLine().getErr(), isTerminal, () -> completedFraction);
  }

  @Override
  public void reportProgress(long completedBytes, long totalBytes) {
    initialBytes = Math.min(initialBytes, completedBytes);
    completedFraction = (double) completedBytes / totalBytes;
    if (isTerminal) {
      progress.redrawLine(() -> formatProgress(completedBytes, totalBytes));
    } else if (System.nanoTime() - nextLineNanos >= 0
        || (completedBytes == totalBytes && !wasComplete)) {
      wasComplete = completedBytes == totalBytes;
      nextLineNanos = System.nanoTime() + LINE_INTERVAL_NANOS;
      progress.printMessage(formatProgress(completedBytes, totalBytes));
    }
  }

  @Override
  public void reportJob(BackupJobInfo job) {
    if (job.state() != BackupJobInfo.State.RUNNING) {
      return;
    }
    if (!hasReportedJob) {
      hasReportedJob = true;
      progress.printMessage(
          "Job %1$s continues if this command ends. To stop it: regionstore backup cancel %1$s"
              .formatted(job.id()));
    }
    if (job.failureMessage().isPresent() && System.nanoTime() - nextFailureNanos >= 0) {
      nextFailureNanos = System.nanoTime() + LINE_INTERVAL_NANOS;
      progress.printMessage("Retrying: " + job.failureMessage().orElseThrow());
    }
  }

  @Override
  public void close() {
    progress.close();
  }

  private String formatProgress(long completedBytes, long totalBytes) {
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    return String.format(
        Locale.ROOT,
        "%,.1f of %,.1f MiB, %,.1f MiB/s",
        completedBytes / BYTES_PER_MEBIBYTE,
        totalBytes / BYTES_PER_MEBIBYTE,
        (completedBytes - initialBytes) / BYTES_PER_MEBIBYTE / elapsedSeconds);
  }
}
