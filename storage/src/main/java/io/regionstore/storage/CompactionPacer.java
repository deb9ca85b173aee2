package io.regionstore.storage;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The file access of compactions, which limits the bytes a second that all of them append. The
 * limit is a fixed rate plus a multiple of the recent flush rate. Owned by the event loop.
 */
final class CompactionPacer implements FileAccess {
  /** Above the write amplification of {@link CompactionPolicy}. */
  private static final int FLUSH_RATE_FACTOR = 16;

  /** The time constant of the flush rate's moving average. */
  private static final double DECAY_SECONDS = 30;

  private final FileAccess fileAccess;
  private final EventLoop loop;
  private final long baseBytesPerSecond;
  private double flushBytesPerSecond;
  private long lastFlushNanos;
  private long nextAppendNanos;

  CompactionPacer(FileAccess fileAccess, EventLoop loop, long baseBytesPerSecond) {
    this.fileAccess = fileAccess;
    this.loop = loop;
    this.baseBytesPerSecond = baseBytesPerSecond;
    lastFlushNanos = loop.getMonotonicNanos();
    nextAppendNanos = lastFlushNanos;
  }

  void recordFlush(long fileBytes) {
    flushBytesPerSecond = getFlushBytesPerSecond() + fileBytes / DECAY_SECONDS;
    lastFlushNanos = loop.getMonotonicNanos();
  }

  @Override
  public CompletableFuture<byte[]> read(long fileId, long offset, int length) {
    return fileAccess.read(fileId, offset, length);
  }

  @Override
  public CompletableFuture<FileOutput> createFile() {
    return fileAccess.createFile().thenApply(PacedOutput::new);
  }

  private double getFlushBytesPerSecond() {
    double elapsedSeconds = (loop.getMonotonicNanos() - lastFlushNanos) / 1e9;
    return flushBytesPerSecond * StrictMath.exp(-elapsedSeconds / DECAY_SECONDS);
  }

  /** Completes when the bytes of all earlier calls have had their time at the present rate. */
  private CompletableFuture<Void> awaitPermit(int byteCount) {
    long nowNanos = loop.getMonotonicNanos();
    long delayNanos = Math.max(0, nextAppendNanos - nowNanos);
    double bytesPerSecond = baseBytesPerSecond + FLUSH_RATE_FACTOR * getFlushBytesPerSecond();
    nextAppendNanos = nowNanos + delayNanos + (long) (1e9 * byteCount / bytesPerSecond);
    return delayNanos == 0
        ? Futures.completedVoid()
        : Futures.sleep(loop, Duration.ofNanos(delayNanos));
  }

  private final class PacedOutput implements FileOutput {
    private final FileOutput output;

    PacedOutput(FileOutput output) {
      this.output = output;
    }

    @Override
    public long getFileId() {
      return output.getFileId();
    }

    @Override
    public CompletableFuture<Void> append(byte[] bytes, int offset, int length) {
      return CompletableFuture.allOf(output.append(bytes, offset, length), awaitPermit(length));
    }

    @Override
    public CompletableFuture<Void> finish() {
      return output.finish();
    }

    @Override
    public void abandon() {
      output.abandon();
    }
  }
}
