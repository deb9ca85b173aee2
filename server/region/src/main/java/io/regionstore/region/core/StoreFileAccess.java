package io.regionstore.region.core;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.FileAccess;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Keeps the storage engine's files in the file service. */
public final class StoreFileAccess implements FileAccess {
  private final FileService fileService;
  private final long creatorId;
  private final boolean isSpill;

  public StoreFileAccess(FileService fileService, long creatorId) {
    this(fileService, creatorId, /* isSpill= */ false);
  }

  private StoreFileAccess(FileService fileService, long creatorId, boolean isSpill) {
    this.fileService = fileService;
    this.creatorId = creatorId;
    this.isSpill = isSpill;
  }

  @Override
  public FileAccess getSpillView() {
    return new StoreFileAccess(fileService, creatorId, /* isSpill= */ true);
  }

  @Override
  public CompletableFuture<byte[]> read(long fileId, long offset, int length) {
    return fileService.read(fileId, offset, length);
  }

  @Override
  public <T> CompletableFuture<T> readAndDecode(
      long fileId, long offset, int length, Function<byte[], T> decoder) {
    return fileService.readAndDecode(fileId, offset, length, decoder);
  }

  @Override
  public CompletableFuture<FileOutput> createFile(long expectedLength) {
    CompletableFuture<FileWriter> creation =
        isSpill
            ? fileService.createSpillFile(creatorId, expectedLength)
            : fileService.createFile(FileService.FileKind.STORE_FILE, creatorId, expectedLength);
    return creation.thenApply(Output::new);
  }

  private final class Output implements FileOutput {
    private final FileWriter writer;

    Output(FileWriter writer) {
      this.writer = writer;
    }

    @Override
    public long getFileId() {
      return writer.getFileId();
    }

    @Override
    public CompletableFuture<Void> append(byte[] bytes, int offset, int length) {
      return writer.append(bytes, offset, length);
    }

    @Override
    public CompletableFuture<Void> finish() {
      return writer.seal();
    }

    /** The job has no output, so no commit can name this file. */
    @Override
    public void abandon() {
      writer.abandon();
      Futures.logFailure(
          fileService.deleteFile(getFileId()), "Deleting the unfinished file " + getFileId());
    }
  }
}
