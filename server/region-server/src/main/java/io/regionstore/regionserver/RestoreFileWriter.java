package io.regionstore.regionserver;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.backup.ClusterFiles;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.protocol.AppendRestoreFileRequest;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CreateRestoreFileRequest;
import io.regionstore.protocol.CreateRestoreFileResponse;
import io.regionstore.protocol.FileChunks;
import io.regionstore.protocol.Limits;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Writes the files of a restore. They have the creator id of the restore, so they outlive this
 * server, and the master collects the unused ones when the restore ends.
 */
final class RestoreFileWriter implements ClusterFiles.UploadTarget {
  private static final int MAX_UPLOAD_COUNT = 16;
  private static final int MAX_PENDING_APPENDS_PER_UPLOAD = 8;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

  private static final class Upload {
    final CreateRestoreFileRequest creation;
    final FileWriter writer;
    long receivedBytes;
    int pendingAppendCount;
    CompletableFuture<Void> lastAppend = Futures.completedVoid();
    EventLoop.ScheduledTask idleTimer = () -> {};

    Upload(CreateRestoreFileRequest creation, FileWriter writer) {
      this.creation = creation;
      this.writer = writer;
    }
  }

  private final EventLoop loop;
  private final FileService fileService;
  private final MasterConnection master;
  private final Map<Long, Upload> uploadsByFileId = new HashMap<>();
  private int pendingCreationCount;

  RestoreFileWriter(EventLoop loop, FileService fileService, MasterConnection master) {
    this.loop = loop;
    this.fileService = fileService;
    this.master = master;
  }

  @Override
  public CompletableFuture<CreateRestoreFileResponse> createFile(CreateRestoreFileRequest request) {
    checkArgument(
        request.getSizeBytes() > 0, "sizeBytes=" + request.getSizeBytes() + " is not positive");
    if (uploadsByFileId.size() + pendingCreationCount >= MAX_UPLOAD_COUNT) {
      return CompletableFuture.failedFuture(
          new StoreException(
              ErrorCode.UNAVAILABLE,
              ErrorReason.UPLOAD_LIMIT,
              ErrorReason.UPLOAD_LIMIT.encodeMessage(String.valueOf(MAX_UPLOAD_COUNT)),
              null));
    }
    pendingCreationCount++;
    return master
        .call(ClusterMethods.GET_FILE_CREATOR, request.getSnapshot())
        .thenCompose(
            creator ->
                fileService.createFile(
                    FileKind.STORE_FILE, creator.getCreatorId(), request.getSizeBytes()))
        .whenComplete((_, _) -> pendingCreationCount--)
        .thenApply(
            writer -> {
              var upload = new Upload(request, writer);
              uploadsByFileId.put(writer.getFileId(), upload);
              restartIdleTimer(upload);
              return CreateRestoreFileResponse.newBuilder().setFileId(writer.getFileId()).build();
            });
  }

  /** After {@code UNAVAILABLE}, the caller starts again with a new file. */
  @Override
  public CompletableFuture<Void> appendChunk(AppendRestoreFileRequest request) {
    Upload upload = uploadsByFileId.get(request.getFileId());
    if (upload == null || !upload.creation.getSnapshot().equals(request.getSnapshot())) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE, "fileId=" + request.getFileId() + " is not open for this restore");
    }
    restartIdleTimer(upload);
    upload.pendingAppendCount++;
    return Futures.invoke(() -> writeChunk(upload, request))
        .whenComplete(
            (_, failure) -> {
              upload.pendingAppendCount--;
              if (failure != null) {
                abandonUpload(upload);
              }
            });
  }

  private CompletableFuture<Void> writeChunk(Upload upload, AppendRestoreFileRequest request) {
    if (request.getOffset() != upload.receivedBytes
        || upload.pendingAppendCount > MAX_PENDING_APPENDS_PER_UPLOAD) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE,
          "cannot append at offset=%d to fileId=%d, which has %d bytes and %d pending appends"
              .formatted(
                  request.getOffset(),
                  request.getFileId(),
                  upload.receivedBytes,
                  upload.pendingAppendCount));
    }
    long remainingBytes = upload.creation.getSizeBytes() - upload.receivedBytes;
    Limits.checkLength(
        "chunk",
        request.getChunk().getContent().size(),
        (int) Math.min(FileChunks.MAX_LENGTH, remainingBytes));
    byte[] content = FileChunks.verifyChunk(request.getChunk()).toByteArray();
    upload.receivedBytes += content.length;
    // An append completes when the file servers have capacity for the next.
    CompletableFuture<Void> append =
        upload.lastAppend.thenCompose(_ -> upload.writer.append(content, 0, content.length));
    upload.lastAppend = append;
    return content.length < remainingBytes
        ? append
        : append.thenCompose(_ -> upload.writer.seal()).thenRun(() -> finishUpload(upload));
  }

  @Override
  public void abandonFile(long fileId) {
    Optional.ofNullable(uploadsByFileId.get(fileId)).ifPresent(this::abandonUpload);
  }

  private void finishUpload(Upload upload) {
    // LIVE_FILES: no caller learns of a complete file that abandonUpload has deleted.
    if (!uploadsByFileId.containsKey(upload.writer.getFileId())) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "fileId=" + upload.writer.getFileId() + " was abandoned during its seal");
    }
    removeUpload(upload);
  }

  private void restartIdleTimer(Upload upload) {
    upload.idleTimer.cancel();
    upload.idleTimer = loop.schedule(IDLE_TIMEOUT, () -> abandonUpload(upload));
  }

  private void abandonUpload(Upload upload) {
    if (uploadsByFileId.containsKey(upload.writer.getFileId())) {
      removeUpload(upload);
      upload.writer.abandon();
      // The master collects the files of a restore only at its end, and each retry writes another.
      var _ = fileService.deleteFile(upload.writer.getFileId());
    }
  }

  private void removeUpload(Upload upload) {
    upload.idleTimer.cancel();
    uploadsByFileId.remove(upload.writer.getFileId());
  }
}
