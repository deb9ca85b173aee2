package io.regionstore.client;

import static io.regionstore.runtime.StoreException.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BeginBackupRequest;
import io.regionstore.protocol.FileChunks;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.ReadSnapshotFileRequest;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotFileHandle;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.TableRequest;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.Futures;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Takes a temporary snapshot, copies the files that the directory lacks, and writes a manifest. */
final class BackupCreation extends BackupJob<BackupInfo> {
  private static final long DEFAULT_BYTES_PER_SECOND = 200 << 20;

  private final BackupSession session;
  private final String tableName;
  private final BackupManifest.Builder manifest = BackupManifest.newBuilder();

  /** The snapshot's store files. A key has no checksum. */
  private final Map<BackupFile, SnapshotFileHandle> handlesByFile = new LinkedHashMap<>();

  private long copiedBytes;
  private boolean hasStartedCommit;

  BackupCreation(
      ClientContext context,
      BackupSession session,
      String tableName,
      Path root,
      BackupOptions options) {
    super(context, root, options, DEFAULT_BYTES_PER_SECOND);
    this.session = session;
    this.tableName = tableName;
  }

  @Override
  CompletableFuture<BackupInfo> runJob() {
    checkArgument(options.number().isEmpty(), "the number of a new backup cannot be chosen");
    // An unknown table fails before the directory is created.
    return session
        .callMaster(
            AdminMethods.DESCRIBE_TABLE, TableRequest.newBuilder().setTableName(tableName).build())
        .thenCompose(
            unused ->
                disk.useResource(
                    () -> BackupLock.lockDirectory(directory.root()),
                    lock -> takeAndCopySnapshot()));
  }

  @Override
  boolean hasStartedCommit() {
    return hasStartedCommit;
  }

  /** Runs under the lock, so that a backup with a higher number has a later snapshot. */
  private CompletableFuture<BackupInfo> takeAndCopySnapshot() {
    BeginBackupRequest request =
        BeginBackupRequest.newBuilder()
            .setRequestId(context.random.nextLong())
            .setTableName(tableName)
            .build();
    return session
        .callMaster(BackupMethods.BEGIN_BACKUP, request)
        .thenCompose(
            response -> {
              SnapshotSummary summary = response.getSnapshot();
              manifest
                  .setClusterId(response.getClusterId())
                  .setCreationTimeMicros(summary.getCreationTimeMicros());
              SnapshotHandle snapshot =
                  AdminMessages.encodeHandle(AdminMessages.decodeSnapshot(summary));
              return session.useSnapshot(
                  snapshot, () -> copySnapshot(snapshot, summary.getRegionCount()));
            });
  }

  private CompletableFuture<BackupInfo> copySnapshot(SnapshotHandle snapshot, int regionCount) {
    return AsyncLoops.repeatWhile(
            context.loop,
            () -> manifest.getRegionsCount() < regionCount,
            () -> readNextPage(snapshot))
        .thenCompose(
            unused ->
                disk.runQuery(
                    () ->
                        BackupInventory.prepareDirectory(
                            directory, manifest.getClusterId(), tableName)))
        .thenCompose(
            inventory ->
                storeFiles(inventory)
                    .thenCompose(unused -> writeManifest(inventory.lastNumber() + 1)));
  }

  private CompletableFuture<Void> readNextPage(SnapshotHandle snapshot) {
    ReadSnapshotRequest request =
        ReadSnapshotRequest.newBuilder()
            .setSnapshot(snapshot)
            .setStartIndex(manifest.getRegionsCount())
            .build();
    return session
        .callMaster(AdminMethods.READ_SNAPSHOT, request)
        .thenAccept(
            page -> {
              manifest.setSchema(page.getSchema());
              page.getRegionsList().forEach(region -> addRegion(snapshot, region));
            });
  }

  private void addRegion(SnapshotHandle snapshot, RegionRecord region) {
    for (int fileIndex = 0; fileIndex < region.getFilesCount(); fileIndex++) {
      FileReference reference = region.getFiles(fileIndex);
      handlesByFile.putIfAbsent(
          BackupFile.newBuilder()
              .setFileId(reference.getFileId())
              .setStartOffset(reference.getStartOffset())
              .setSizeBytes(reference.getFileSizeBytes())
              .build(),
          SnapshotFileHandle.newBuilder()
              .setSnapshot(snapshot)
              .setRegionIndex(manifest.getRegionsCount())
              .setFileIndex(fileIndex)
              .build());
    }
    manifest.addRegions(region);
  }

  /** Reads every reused file, since corruption changes neither its size nor its time. */
  private CompletableFuture<Void> storeFiles(BackupInventory inventory) {
    startProgress(handlesByFile.keySet());
    return runInParallel(
        handlesByFile.keySet(),
        file -> {
          BackupFile copy = inventory.copiesByFile().get(file);
          return copy == null
              ? downloadFile(file)
              : verifyAndReuseCopy(copy).exceptionallyCompose(failure -> downloadFile(file));
        });
  }

  private CompletableFuture<Void> verifyAndReuseCopy(BackupFile copy) {
    Path path = directory.getFilePath(manifest.getClusterId(), copy);
    return readFile(path, copy, chunk -> Futures.completedVoid())
        .thenRun(
            () -> {
              addProgress(copy.getSizeBytes());
              manifest.addFiles(copy);
            });
  }

  private CompletableFuture<Void> downloadFile(BackupFile file) {
    SnapshotFileHandle handle = requireNonNull(handlesByFile.get(file));
    copiedBytes += file.getSizeBytes();
    return disk.useResource(
        () -> new BackupFileWriter(directory, manifest.getClusterId(), file),
        writer -> new Download(handle, file.getSizeBytes(), writer).copyFile());
  }

  private CompletableFuture<BackupInfo> writeManifest(int number) {
    BackupManifest content = manifest.build();
    hasStartedCommit = true;
    return disk.runTask(
            () -> {
              DurableFiles.syncDirectory(directory.getFileDirectory(content.getClusterId()));
              // Commit point: the backup exists, and all its files are durable.
              directory.writeManifest(number, content);
            })
        .thenApply(unused -> describeBackup(number, content, copiedBytes));
  }

  /** The pipelined copy of one store file. Each chunk is retried by itself, on any server. */
  private final class Download {
    private final SnapshotFileHandle handle;
    private final long sizeBytes;
    private final BackupFileWriter writer;
    private final Queue<CompletableFuture<ByteString>> pendingReads = new ArrayDeque<>();
    private long requestedBytes;

    Download(SnapshotFileHandle handle, long sizeBytes, BackupFileWriter writer) {
      this.handle = handle;
      this.sizeBytes = sizeBytes;
      this.writer = writer;
    }

    CompletableFuture<Void> copyFile() {
      return AsyncLoops.repeatWhile(
              context.loop,
              () -> requestedBytes < sizeBytes || !pendingReads.isEmpty(),
              this::copyNextChunk)
          .thenCompose(unused -> disk.runQuery(writer::finishFile))
          .thenAccept(manifest::addFiles);
    }

    private CompletableFuture<Void> copyNextChunk() {
      while (requestedBytes < sizeBytes && pendingReads.size() < WINDOW_CHUNK_COUNT) {
        int length = (int) Math.min(chunkSizer.getChunkLength(), sizeBytes - requestedBytes);
        pendingReads.add(readChunk(requestedBytes, length));
        requestedBytes += length;
      }
      return pendingReads
          .remove()
          .thenCompose(
              content ->
                  disk.runTask(() -> writer.appendChunk(content))
                      .thenRun(() -> addProgress(content.size())));
    }

    private CompletableFuture<ByteString> readChunk(long offset, int length) {
      ReadSnapshotFileRequest request =
          ReadSnapshotFileRequest.newBuilder()
              .setFile(handle)
              .setOffset(offset)
              .setLength(length)
              .build();
      return awaitPermit(length)
          .thenCompose(
              unused ->
                  session.runTransfer(
                      new TransferRetryBudget(context),
                      server ->
                          chunkSizer
                              .measureTransfer(
                                  length,
                                  session.callServer(
                                      server, BackupMethods.READ_SNAPSHOT_FILE, request))
                              .thenApply(FileChunks::verifyChunk)));
    }
  }
}
