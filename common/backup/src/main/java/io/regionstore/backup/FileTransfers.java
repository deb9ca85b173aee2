package io.regionstore.backup;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AppendRestoreFileRequest;
import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupObject;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.BackupTaskResult;
import io.regionstore.protocol.CreateRestoreFileRequest;
import io.regionstore.protocol.FileChunks;
import io.regionstore.protocol.StoreFileScanner;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Throttle;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;

/**
 * Runs a job's tasks, which move the content of files between the cluster and a storage.
 *
 * @param maxChunkLength small enough that each file advances every second under {@code throttle}
 */
public record FileTransfers(
    Environment environment,
    BlockingScope io,
    BackupStorage storage,
    ClusterFiles cluster,
    Throttle throttle,
    int maxChunkLength) {
  /** The outstanding chunks of one file. */
  private static final int WINDOW_CHUNK_COUNT = 4;

  /** The most shards that a file has. */
  private static final int MAX_ALTERNATIVE_COUNT = 9;

  /** A task that fails withdraws the progress that it has reported. */
  public CompletableFuture<BackupTaskResult> runTask(BackupTask task, TaskObserver observer) {
    return switch (task.getActionCase()) {
      case COPY -> copyFile(task.getCopy(), observer);
      case RESTORE ->
          cluster.runUpload(
              target -> new Restore(task.getRestore(), target, observer).runAttempt());
      case VERIFY -> new Verification(task.getVerify(), observer).runAttempt();
      case ACTION_NOT_SET ->
          Futures.fail(ErrorCode.INVALID_ARGUMENT, "the task has no known action");
    };
  }

  /**
   * Copies from any replica or shards. If those bytes fail their block checksums, copies from each
   * alternative until one passes. An alternative that is unavailable may be right, so its failure
   * is reported in preference to the corruption.
   */
  private CompletableFuture<BackupTaskResult> copyFile(
      BackupTask.Copy task, TaskObserver observer) {
    var firstCopy = new Copy(task, 0, observer);
    CompletableFuture<BackupTaskResult> result = firstCopy.runAttempt();
    for (int number = 1; number <= MAX_ALTERNATIVE_COUNT; number++) {
      int alternativeNumber = number;
      result =
          result.exceptionallyCompose(
              previous ->
                  firstCopy.hasInvalidContent
                      ? new Copy(task, alternativeNumber, observer)
                          .runAttempt()
                          .exceptionallyCompose(
                              failure ->
                                  CompletableFuture.failedFuture(
                                      StoreException.getCode(failure) == ErrorCode.CORRUPTED
                                          ? previous
                                          : failure))
                      : CompletableFuture.failedFuture(previous));
    }
    return result;
  }

  /** Returns the end of the last of {@code objects}, which are in the order of their offsets. */
  static long getPhysicalSize(List<BackupObject> objects) {
    BackupFile lastFile = objects.get(objects.size() - 1).getFile();
    return lastFile.getStartOffset() + lastFile.getSizeBytes();
  }

  /** Blocks. */
  static void writeChecksumRecord(
      BackupStorage storage, BackupStorage.StoredObject copy, int checksum) throws IOException {
    writeEmptyObject(
        storage, BackupKeys.formatChecksumRecordKey(copy.key(), checksum, copy.entityTag()));
  }

  /** Blocks. */
  static void writeEmptyObject(BackupStorage storage, String key) throws IOException {
    try (BackupStorage.ObjectWriter writer = storage.createObject(key, 0)) {
      writer.commitObject(key);
    }
  }

  private abstract class Transfer {
    final EventLoop loop = environment.getEventLoop();
    private final TaskObserver observer;
    private long reportedBytes;

    Transfer(TaskObserver observer) {
      this.observer = observer;
    }

    abstract CompletableFuture<BackupTaskResult> transferFile();

    final CompletableFuture<BackupTaskResult> runAttempt() {
      observer.checkNotCancelled();
      return transferFile()
          .whenComplete(
              (result, failure) -> {
                if (failure != null) {
                  addProgress(-reportedBytes);
                }
              });
    }

    final void addProgress(long byteCount) {
      reportedBytes += byteCount;
      observer.addProgress(byteCount);
    }

    /** Completes when a chunk of {@code length} bytes may be transferred. */
    final CompletableFuture<Void> awaitPermit(int length) {
      return throttle.awaitPermit(length).thenRun(observer::checkNotCancelled);
    }

    /** Passes an object's chunks to {@code consumer} in order, and verifies the object. */
    final CompletableFuture<Void> readObject(
        BackupObject object,
        boolean requiresIntactBlocks,
        IntSupplier lengthSupplier,
        Function<byte[], CompletableFuture<Void>> consumer) {
      return io.useResource(
          () -> new BackupFileReader(storage, object, requiresIntactBlocks),
          reader ->
              AsyncLoops.repeatWhile(
                  loop,
                  reader::hasRemaining,
                  () -> {
                    int length = lengthSupplier.getAsInt();
                    return io.runQuery(() -> reader.readChunk(length))
                        .thenCompose(
                            chunk ->
                                consumer.apply(chunk).thenRun(() -> addProgress(chunk.length)));
                  }));
    }
  }

  private final class Verification extends Transfer {
    private final BackupObject object;

    Verification(BackupObject object, TaskObserver observer) {
      super(observer);
      this.object = object;
    }

    @Override
    CompletableFuture<BackupTaskResult> transferFile() {
      return readObject(
              object,
              /* requiresIntactBlocks= */ true,
              () -> maxChunkLength,
              chunk -> awaitPermit(chunk.length))
          .thenApply(unused -> BackupTaskResult.getDefaultInstance());
    }
  }

  /** The pipelined copy of one store file to the storage. */
  private final class Copy extends Transfer {
    private final BackupTask.Copy task;
    private final StoreFileId id;
    private final long sizeBytes;
    private final CRC32C checksum = new CRC32C();
    private final Queue<CompletableFuture<ByteString>> pendingReads = new ArrayDeque<>();
    private final int alternativeNumber;
    private final StoreFileScanner scanner;
    private long requestedBytes;
    private long scannedBytes;
    private volatile boolean hasInvalidContent;

    Copy(BackupTask.Copy task, int alternativeNumber, TaskObserver observer) {
      super(observer);
      this.alternativeNumber = alternativeNumber;
      scanner = new StoreFileScanner(task.getFile().getStartOffset());
      this.task = task;
      id = StoreFileId.of(task.getClusterId(), task.getFile());
      sizeBytes = task.getFile().getSizeBytes();
    }

    @Override
    CompletableFuture<BackupTaskResult> transferFile() {
      String key = BackupKeys.formatKeyWithCopyId(id, environment.getRandom().nextLong());
      return io.useResource(
          () -> storage.createObject(key, sizeBytes),
          writer ->
              AsyncLoops.repeatWhile(
                      loop,
                      () -> requestedBytes < sizeBytes || !pendingReads.isEmpty(),
                      () -> copyNextChunk(writer))
                  .thenCompose(unused -> io.runQuery(() -> commitCopy(writer))));
    }

    private CompletableFuture<Void> copyNextChunk(BackupStorage.ObjectWriter writer) {
      while (requestedBytes < sizeBytes && pendingReads.size() < WINDOW_CHUNK_COUNT) {
        long offset = requestedBytes;
        int length = (int) Math.min(cluster.getChunkLength(), sizeBytes - offset);
        pendingReads.add(
            awaitPermit(length)
                .thenCompose(unused -> cluster.readChunk(task, offset, length, alternativeNumber)));
        requestedBytes += length;
      }
      return pendingReads
          .remove()
          .thenCompose(
              chunk ->
                  io.runTask(
                          () -> {
                            verifyChunk(chunk);
                            checksum.update(chunk.asReadOnlyByteBuffer());
                            writer.appendBytes(chunk);
                          })
                      .thenRun(() -> addProgress(chunk.size())));
    }

    /** Faulty memory of a file server can change a byte under a valid page checksum. */
    private void verifyChunk(ByteString chunk) {
      scanner.addBytes(chunk.asReadOnlyByteBuffer());
      scannedBytes += chunk.size();
      if (scanner.getState() == StoreFileScanner.State.CORRUPTED
          || (scannedBytes == sizeBytes && scanner.getState() != StoreFileScanner.State.COMPLETE)) {
        hasInvalidContent = true;
        throw new StoreException(
            ErrorCode.CORRUPTED,
            "store file %s is corrupted: every copy in the cluster fails its block checksums. If the table is readable, 'table compact' replaces the file"
                .formatted(Long.toUnsignedString(task.getFile().getFileId())));
      }
    }

    private BackupTaskResult commitCopy(BackupStorage.ObjectWriter writer) throws IOException {
      BackupFile file = task.getFile().toBuilder().setChecksum((int) checksum.getValue()).build();
      BackupStorage.StoredObject copy =
          writer.commitObject(BackupKeys.formatKeyWithChecksum(id, file.getChecksum()));
      if (!copy.entityTag().isEmpty()) {
        writeChecksumRecord(storage, copy, file.getChecksum());
      }
      return BackupTaskResult.newBuilder()
          .setObject(BackupObject.newBuilder().setKey(copy.key()).setFile(file))
          .build();
    }
  }

  /**
   * One attempt to write a physical file. A store file's index holds offsets in the physical file,
   * so each keeps its offset, and zeros replace the packed store files that the backup does not
   * have.
   */
  private final class Restore extends Transfer {
    private final BackupTask.Restore task;
    private final ClusterFiles.UploadTarget target;
    private final Queue<CompletableFuture<Void>> pendingAppends = new ArrayDeque<>();
    private long newFileId;
    private long sentBytes;

    Restore(BackupTask.Restore task, ClusterFiles.UploadTarget target, TaskObserver observer) {
      super(observer);
      this.task = task;
      this.target = target;
    }

    @Override
    CompletableFuture<BackupTaskResult> transferFile() {
      return target
          .createFile(
              CreateRestoreFileRequest.newBuilder()
                  .setSnapshot(task.getSnapshot())
                  .setSizeBytes(getPhysicalSize(task.getObjectsList()))
                  .build())
          .thenAccept(response -> newFileId = response.getFileId())
          .thenCompose(
              unused -> AsyncLoops.forEach(loop, task.getObjectsList(), 1, this::sendStoreFile))
          .thenCompose(unused -> Futures.awaitAll(pendingAppends))
          .whenComplete(
              (unused, failure) -> {
                if (failure != null) {
                  target.abandonFile(newFileId);
                }
              })
          .thenApply(unused -> BackupTaskResult.newBuilder().setNewFileId(newFileId).build());
    }

    private CompletableFuture<Void> sendStoreFile(BackupObject object) {
      long startOffset = object.getFile().getStartOffset();
      return AsyncLoops.repeatWhile(
              loop,
              () -> sentBytes < startOffset,
              () ->
                  sendChunk(
                      new byte[(int) Math.min(cluster.getChunkLength(), startOffset - sentBytes)]))
          // A backup with a wrong block may be the only copy of the others.
          .thenCompose(
              unused ->
                  readObject(
                      object,
                      /* requiresIntactBlocks= */ false,
                      cluster::getChunkLength,
                      this::sendChunk));
    }

    /** Completes when the window has capacity for another chunk. */
    private CompletableFuture<Void> sendChunk(byte[] content) {
      AppendRestoreFileRequest request =
          AppendRestoreFileRequest.newBuilder()
              .setSnapshot(task.getSnapshot())
              .setFileId(newFileId)
              .setOffset(sentBytes)
              .setChunk(FileChunks.createChunk(content))
              .build();
      sentBytes += content.length;
      return awaitPermit(content.length)
          .thenCompose(
              unused -> {
                pendingAppends.add(target.appendChunk(request));
                return pendingAppends.size() < WINDOW_CHUNK_COUNT
                    ? Futures.completedVoid()
                    : pendingAppends.remove();
              });
    }
  }
}
