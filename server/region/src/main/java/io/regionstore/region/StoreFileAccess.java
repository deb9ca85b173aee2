package io.regionstore.region;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.FileAccess;
import java.util.concurrent.CompletableFuture;

/** Keeps the storage engine's files in the file service. */
final class StoreFileAccess implements FileAccess {
  private final FileService fileService;
  private final long creatorId;

  StoreFileAccess(FileService fileService, long creatorId) {
    this.fileService = fileService;
    this.creatorId = creatorId;
  }

  @Override
  public CompletableFuture<byte[]> read(long fileId, long offset, int length) {
    return fileService.read(fileId, offset, length);
  }

  @Override
  public CompletableFuture<FileOutput> createFile(long expectedLength) {
    return fileService
        .createFile(FileService.FileKind.STORE_FILE, creatorId, expectedLength)
        .thenApply(Output::new);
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
