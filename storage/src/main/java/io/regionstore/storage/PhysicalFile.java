package io.regionstore.storage;

import static java.util.Objects.requireNonNull;

import io.regionstore.runtime.Futures;
import io.regionstore.storage.FileAccess.FileOutput;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A file of the file service that is being written. It holds one store file, or several that are
 * packed one after another. It is created with its first append.
 */
final class PhysicalFile {
  private final FileAccess fileAccess;
  private final BlockCache cache;
  private final FileBuffer buffer = new FileBuffer();
  private @Nullable FileOutput output;

  PhysicalFile(FileAccess fileAccess, BlockCache cache) {
    this.fileAccess = fileAccess;
    this.cache = cache;
  }

  FileBuffer getBuffer() {
    return buffer;
  }

  /** Appends the buffer's pending bytes, if there are at least {@code minLength}. */
  CompletableFuture<Void> appendPendingBytes(int minLength) {
    if (buffer.getPendingLength() < minLength) {
      return Futures.completedVoid();
    }
    if (output != null) {
      return buffer.drainTo(output);
    }
    return fileAccess
        .createFile()
        .thenCompose(
            createdFile -> {
              output = createdFile;
              return buffer.drainTo(createdFile);
            });
  }

  /** Makes the file durable, leaves its indexes and filters in the cache, and returns its id. */
  CompletableFuture<Long> finish() {
    return appendPendingBytes(0)
        .thenCompose(_ -> requireNonNull(output).finish())
        .thenApply(
            _ -> {
              long fileId = requireNonNull(output).getFileId();
              buffer
                  .getMetadataBlocks()
                  .forEach(
                      (offset, block) ->
                          cache.addBlock(
                              new BlockCache.BlockId(fileId, offset),
                              block,
                              /* isMetadata= */ true));
              return fileId;
            });
  }

  void abandon() {
    if (output != null) {
      output.abandon();
    }
  }
}
