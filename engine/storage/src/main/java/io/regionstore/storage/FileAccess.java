package io.regionstore.storage;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The engine's access to store files. Calls are made, and futures complete, on the event loop. */
public interface FileAccess {
  /** Returns exactly {@code length} bytes of a finished file. */
  CompletableFuture<byte[]> read(long fileId, long offset, int length);

  /**
   * As {@link #read}, and applies {@code decoder}. If that throws {@code CORRUPTED}, it is applied
   * to the same range of the file's other copies.
   */
  default <T> CompletableFuture<T> readAndDecode(
      long fileId, long offset, int length, Function<byte[], T> decoder) {
    return read(fileId, offset, length).thenApply(decoder);
  }

  /** {@code expectedLength} is an estimate, and no limit. */
  CompletableFuture<FileOutput> createFile(long expectedLength);

  /** Returns a view whose new files may use the disk space that is kept for recovery. */
  default FileAccess getSpillView() {
    return this;
  }

  /** A file that is being written. */
  interface FileOutput {
    long getFileId();

    /** Appends a copy of the given bytes, and completes when the caller may append more. */
    CompletableFuture<Void> append(byte[] bytes, int offset, int length);

    /** Completes when the file is durable and readable. */
    CompletableFuture<Void> finish();

    /** Discards a file of a job that failed, whether or not it was finished. */
    void abandon();
  }
}
