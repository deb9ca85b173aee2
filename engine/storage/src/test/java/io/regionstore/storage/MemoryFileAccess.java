package io.regionstore.storage;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Files in memory, with counters and injected failures. */
public final class MemoryFileAccess implements FileAccess {
  /** The content of the finished files, which a test may corrupt. */
  public final Map<Long, byte[]> files = new TreeMap<>();

  /** The files that were created and not abandoned. */
  final Set<Long> createdFileIds = new TreeSet<>();

  BooleanSupplier shouldFail = () -> false;
  public int readCount;
  public long readBytes;
  public int maxConcurrentReadCount;

  private final Executor completionExecutor;
  private int runningReadCount;
  private long lastFileId;

  MemoryFileAccess(Executor completionExecutor) {
    this.completionExecutor = completionExecutor;
  }

  @Override
  public CompletableFuture<byte[]> read(long fileId, long offset, int length) {
    byte[] content = files.get(fileId);
    Objects.checkFromIndexSize(offset, length, content.length);
    readCount++;
    readBytes += length;
    maxConcurrentReadCount = Math.max(maxConcurrentReadCount, ++runningReadCount);
    return completeLater(() -> Arrays.copyOfRange(content, (int) offset, (int) offset + length))
        .whenComplete((_, _) -> runningReadCount--);
  }

  @Override
  public CompletableFuture<FileOutput> createFile(long expectedLength) {
    return completeLater(() -> new Output(++lastFileId));
  }

  private <T> CompletableFuture<T> completeLater(Supplier<T> action) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (shouldFail.getAsBoolean()) {
            throw new StoreException(ErrorCode.UNAVAILABLE, "injected failure");
          }
          return action.get();
        },
        completionExecutor);
  }

  private final class Output implements FileOutput {
    private final long fileId;
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();

    Output(long fileId) {
      this.fileId = fileId;
      createdFileIds.add(fileId);
    }

    @Override
    public long getFileId() {
      return fileId;
    }

    @Override
    public CompletableFuture<Void> append(byte[] bytes, int offset, int length) {
      content.write(bytes, offset, length);
      return completeLater(() -> null);
    }

    @Override
    public CompletableFuture<Void> finish() {
      return completeLater(content::toByteArray).thenAccept(bytes -> files.put(fileId, bytes));
    }

    @Override
    public void abandon() {
      createdFileIds.remove(fileId);
      files.remove(fileId);
    }
  }
}
