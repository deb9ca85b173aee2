package io.regionstore.client;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.AddRestoreRegionsRequest;
import io.regionstore.protocol.AppendRestoreFileRequest;
import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BeginRestoreRequest;
import io.regionstore.protocol.CreateRestoreFileRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.FileChunks;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Loads a backup's files and region records into a temporary snapshot, and clones that. The records
 * change only in their file ids.
 */
final class BackupRestore extends BackupJob<BackupInfo> {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final BackupSession session;
  private final String newTableName;
  private final Map<Long, Long> newFileIdsByOldId = new HashMap<>();
  private BackupManifest manifest = BackupManifest.getDefaultInstance();
  private int addedRegionCount;
  private boolean hasStartedCommit;

  BackupRestore(
      ClientContext context,
      BackupSession session,
      Path root,
      String newTableName,
      BackupOptions options) {
    super(context, root, options, Long.MAX_VALUE);
    this.session = session;
    this.newTableName = newTableName;
  }

  @Override
  CompletableFuture<BackupInfo> runJob() {
    return disk.runQuery(() -> directory.selectNumbers(options.number()).last())
        .thenCompose(this::restoreBackup);
  }

  @Override
  boolean hasStartedCommit() {
    return hasStartedCommit;
  }

  private CompletableFuture<BackupInfo> restoreBackup(int number) {
    return disk.runQuery(() -> readManifestAndCheckSizes(number))
        .thenAccept(content -> manifest = content)
        .thenCompose(unused -> beginRestore())
        .thenCompose(
            snapshot -> session.useSnapshot(snapshot, () -> loadAndCloneSnapshot(snapshot)))
        .thenApply(table -> describeBackup(number, manifest, sumSizes(manifest.getFilesList())));
  }

  private BackupManifest readManifestAndCheckSizes(int number) throws IOException {
    BackupManifest content = directory.readManifest(number);
    for (BackupFile file : content.getFilesList()) {
      BackupFileReader.checkSize(directory.getFilePath(content.getClusterId(), file), file);
    }
    return content;
  }

  private CompletableFuture<SnapshotHandle> beginRestore() {
    return session.callMaster(
        BackupMethods.BEGIN_RESTORE,
        BeginRestoreRequest.newBuilder()
            .setRequestId(context.random.nextLong())
            .setSchema(manifest.getSchema().toBuilder().setName(newTableName))
            .setRegionCount(manifest.getRegionsCount())
            .setRegionRecordBytes(
                manifest.getRegionsList().stream().mapToLong(RegionRecord::getSerializedSize).sum())
            .build());
  }

  private CompletableFuture<TableDefinition> loadAndCloneSnapshot(SnapshotHandle snapshot) {
    startProgress(manifest.getFilesList());
    // Largest first, so that no large file remains for a single transfer at the end.
    List<List<BackupFile>> physicalFiles =
        manifest.getFilesList().stream()
            .sorted(Comparator.comparingLong(BackupFile::getStartOffset))
            .collect(Collectors.groupingBy(BackupFile::getFileId))
            .values()
            .stream()
            .sorted(Comparator.comparingLong(files -> -sumSizes(files)))
            .toList();
    return runInParallel(
            physicalFiles,
            files -> {
              var budget = new TransferRetryBudget(context);
              return session.runTransfer(
                  budget, server -> new Upload(server, snapshot, files, budget).sendPhysicalFile());
            })
        .thenCompose(
            unused ->
                AsyncLoops.repeatWhile(
                    context.loop,
                    () -> addedRegionCount < manifest.getRegionsCount(),
                    () -> addNextRegions(snapshot)))
        .thenCompose(
            unused -> {
              hasStartedCommit = true;
              return session.cloneSnapshot(snapshot);
            });
  }

  private CompletableFuture<Empty> addNextRegions(SnapshotHandle snapshot) {
    var request =
        AddRestoreRegionsRequest.newBuilder().setSnapshot(snapshot).setStartIndex(addedRegionCount);
    long batchBytes = 0;
    while (addedRegionCount < manifest.getRegionsCount()
        && request.getRegionsCount() < BackupMethods.MAX_BATCH_REGION_COUNT
        && batchBytes < MAX_BATCH_BYTES) {
      RegionRecord region = replaceFileIds(manifest.getRegions(addedRegionCount++));
      request.addRegions(region);
      batchBytes += region.getSerializedSize();
    }
    return session.callMaster(BackupMethods.ADD_RESTORE_REGIONS, request.build());
  }

  private RegionRecord replaceFileIds(RegionRecord source) {
    RegionRecord.Builder region = source.toBuilder();
    for (FileReference.Builder file : region.getFilesBuilderList()) {
      file.setFileId(requireNonNull(newFileIdsByOldId.get(file.getFileId())));
    }
    return region.build();
  }

  /**
   * One attempt to send a physical file. A store file's index holds offsets in the physical file,
   * so each keeps its offset, and zeros replace the packed store files that the backup does not
   * have.
   */
  private final class Upload {
    private final Address server;
    private final SnapshotHandle snapshot;
    private final List<BackupFile> files;
    private final TransferRetryBudget budget;

    /** Each completes with the end offset of its chunk. */
    private final Queue<CompletableFuture<Long>> pendingAppends = new ArrayDeque<>();

    private long newFileId;
    private long sentBytes;
    private long reportedBytes;

    Upload(
        Address server,
        SnapshotHandle snapshot,
        List<BackupFile> files,
        TransferRetryBudget budget) {
      this.server = server;
      this.snapshot = snapshot;
      this.files = files;
      this.budget = budget;
    }

    CompletableFuture<Void> sendPhysicalFile() {
      checkNotCancelled();
      BackupFile lastFile = files.get(files.size() - 1);
      CreateRestoreFileRequest request =
          CreateRestoreFileRequest.newBuilder()
              .setSnapshot(snapshot)
              .setSizeBytes(lastFile.getStartOffset() + lastFile.getSizeBytes())
              .build();
      return session
          .callServer(server, BackupMethods.CREATE_RESTORE_FILE, request)
          .thenAccept(response -> newFileId = response.getFileId())
          .thenCompose(unused -> AsyncLoops.forEach(context.loop, files, 1, this::sendStoreFile))
          .thenCompose(unused -> Futures.awaitAll(pendingAppends))
          .whenComplete(
              (unused, failure) -> {
                if (failure == null) {
                  newFileIdsByOldId.put(lastFile.getFileId(), newFileId);
                } else {
                  addProgress(-reportedBytes);
                }
              });
    }

    private CompletableFuture<Void> sendStoreFile(BackupFile file) {
      Path path = directory.getFilePath(manifest.getClusterId(), file);
      return AsyncLoops.repeatWhile(
              context.loop,
              () -> sentBytes < file.getStartOffset(),
              () ->
                  sendChunk(
                      new byte
                          [(int)
                              Math.min(
                                  chunkSizer.getChunkLength(), file.getStartOffset() - sentBytes)]))
          .thenCompose(
              unused -> readFile(path, file, chunkSizer::getChunkLength, this::sendAndReportChunk));
    }

    private CompletableFuture<Void> sendAndReportChunk(byte[] content) {
      reportedBytes += content.length;
      addProgress(content.length);
      return sendChunk(content);
    }

    /** Completes when the window has capacity for another chunk. */
    private CompletableFuture<Void> sendChunk(byte[] content) {
      AppendRestoreFileRequest request =
          AppendRestoreFileRequest.newBuilder()
              .setSnapshot(snapshot)
              .setFileId(newFileId)
              .setOffset(sentBytes)
              .setChunk(FileChunks.createChunk(content))
              .build();
      sentBytes += content.length;
      return awaitPermit(content.length)
          .thenCompose(
              unused -> {
                pendingAppends.add(
                    chunkSizer
                        .measureTransfer(
                            content.length,
                            session.callServer(server, BackupMethods.APPEND_RESTORE_FILE, request))
                        .thenApply(response -> request.getOffset() + content.length));
                return pendingAppends.size() < WINDOW_CHUNK_COUNT
                    ? Futures.completedVoid()
                    : pendingAppends.remove().thenAccept(budget::recordProgress);
              });
    }
  }
}
