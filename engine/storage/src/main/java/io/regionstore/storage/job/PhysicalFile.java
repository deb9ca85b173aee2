package io.regionstore.storage.job;

import static java.util.Objects.requireNonNull;

import io.regionstore.runtime.Futures;
import io.regionstore.storage.FileAccess.FileOutput;
import io.regionstore.storage.cache.BlockId;
import io.regionstore.storage.file.FileBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A file of the file service that is being written. It holds one store file, or several that are
 * packed one after another. It is created with its first append.
 */
final class PhysicalFile {
  private final MergeJob.Resources resources;
  private final FileBuffer buffer;
  private @Nullable FileOutput output;

  PhysicalFile(MergeJob.Resources resources) {
    this.resources = resources;
    this.buffer = new FileBuffer(resources.cache().getMaxMetadataBytesPerFile());
  }

  FileBuffer getBuffer() {
    return buffer;
  }

  /** Appends the buffer's pending bytes, if there are at least {@code minLength}. */
  CompletableFuture<Void> appendPendingBytes(int minLength) {
    return appendPendingBytes(minLength, resources.throttle()::awaitPermit);
  }

  /** As {@link #appendPendingBytes(int)}, and the result also awaits a permit for the length. */
  CompletableFuture<Void> appendPendingBytes(
      int minLength, IntFunction<CompletableFuture<Void>> awaitPermit) {
    if (buffer.getPendingLength() < minLength) {
      return Futures.completedVoid();
    }
    if (output != null) {
      return drainBufferTo(output, awaitPermit);
    }
    return resources
        .fileAccess()
        .createFile(Math.min(resources.expectedOutputBytes(), resources.maxFileBytes()))
        .thenCompose(
            createdFile -> {
              output = createdFile;
              return drainBufferTo(createdFile, awaitPermit);
            });
  }

  /** Makes the file durable, leaves its indexes and filters in the cache, and returns its id. */
  CompletableFuture<Long> finish() {
    return appendPendingBytes(0)
        .thenCompose(_ -> requireNonNull(output).finish())
        .thenApply(
            _ -> {
              buffer.releaseArray();
              long fileId = requireNonNull(output).getFileId();
              buffer
                  .getMetadataBlocks()
                  .forEach(
                      (offset, block) ->
                          resources.cache().addDecodedBlock(new BlockId(fileId, offset), block));
              return fileId;
            });
  }

  void abandon() {
    if (output != null) {
      output.abandon();
    }
  }

  private CompletableFuture<Void> drainBufferTo(
      FileOutput target, IntFunction<CompletableFuture<Void>> awaitPermit) {
    if (resources.cachesDataBlocks()) {
      buffer.cachePendingDataBlocks(resources.cache(), target.getFileId());
    }
    CompletableFuture<Void> permit = awaitPermit.apply(buffer.getPendingLength());
    return CompletableFuture.allOf(permit, buffer.drainTo(target));
  }
}
