package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.erasure.ConversionPolicy;
import io.regionstore.fileservice.server.FinalLengthRecorder;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, seals and deletes files, and tracks the writers of one client. */
final class FileLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileLifecycle.class);
  private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_CLOSED_WRITER_COUNT = 1024;

  private final Environment environment;
  private final ProcessContext context;
  private final boolean isMetadata;
  private final Catalog catalog;
  private final CatalogEpochCheck epochCheck;
  private final SealedFileCache cache;
  private final ServerDirectory directory;
  private final ClusterSpace space;
  private final AwaitedServers awaitedServers;
  private final AwaitedServers metadataWaits;
  private final FinalLengthRecorder finalLengthRecorder;
  private final DeferredDeletions deferredDeletions;
  private final Map<Long, ReplicatedFileWriter> openWriters = new TreeMap<>();

  /** What this client's closed writers had acknowledged, oldest first, until the file is sealed. */
  private final LinkedHashMap<Long, Long> finalLengthsByFileId = new LinkedHashMap<>();

  private final Map<Long, CompletableFuture<FileRecord>> recoveriesByFileId = new HashMap<>();

  /** Each term of a master has its own client, whose first file is the log of the activation. */
  private boolean hasChosenReplicaSet;

  FileLifecycle(
      ProcessContext context,
      boolean isMetadata,
      Catalog catalog,
      CatalogEpochCheck epochCheck,
      SealedFileCache cache,
      ServerDirectory directory,
      ClusterSpace space,
      AwaitedServers awaitedServers,
      AwaitedServers metadataWaits) {
    this.context = context;
    this.isMetadata = isMetadata;
    this.catalog = catalog;
    this.epochCheck = epochCheck;
    this.cache = cache;
    this.directory = directory;
    this.space = space;
    this.awaitedServers = awaitedServers;
    this.metadataWaits = metadataWaits;
    this.environment = context.environment();
    this.finalLengthRecorder = new FinalLengthRecorder(environment, catalog);
    this.deferredDeletions = new DeferredDeletions(environment.getEventLoop(), this::deleteFile);
  }

  /** Abandons the open writers. */
  void stop() {
    deferredDeletions.stop();
    finalLengthRecorder.stop();
    List.copyOf(openWriters.values()).forEach(FileWriter::abandon);
  }

  List<RemoteServer> listServersOfOpenLogSegments() {
    return openWriters.values().stream()
        .filter(ReplicatedFileWriter::isLogSegment)
        .flatMap(writer -> writer.getListedServers().stream())
        .distinct()
        .toList();
  }

  CompletableFuture<FileWriter> createFile(
      FileKind kind, long creatorId, long expectedLength, boolean isSpill) {
    return directory
        .awaitDiscovery()
        .thenCompose(
            _ ->
                FileServiceClient.retryBriefly(
                    environment, () -> tryCreateFile(kind, creatorId, expectedLength, isSpill)))
        .whenComplete(
            (_, failure) -> {
              // A log retries without end, so its process would otherwise wait without reporting an
              // error.
              if (failure != null) {
                LOGGER.warn("cannot create a file: {}", Futures.unwrap(failure).getMessage());
              }
            });
  }

  CompletableFuture<Long> fenceAndSeal(long fileId) {
    fenceOwnWriter(fileId);
    // The writer knows what it has acknowledged, so its own process needs no replica's response.
    Long finalLength = finalLengthsByFileId.get(fileId);
    if (finalLength != null) {
      return sealRecord(fileId, finalLength);
    }
    CompletableFuture<FileRecord> recovery = recoveriesByFileId.get(fileId);
    if (recovery == null) {
      recovery =
          new FileRecovery(environment, catalog, epochCheck, directory, awaitedServers, fileId)
              .run();
      recoveriesByFileId.put(fileId, recovery);
    }
    return recovery
        .whenComplete((file, failure) -> recoveriesByFileId.remove(fileId))
        .thenApply(file -> cacheSealedFile(fileId, file));
  }

  CompletableFuture<Void> deleteFile(long fileId) {
    fenceOwnWriter(fileId);
    finalLengthsByFileId.remove(fileId);
    return FileServiceClient.retryBriefly(
            environment,
            () ->
                catalog
                    .readFile(fileId)
                    .thenCompose(
                        file ->
                            file.isEmpty()
                                ? Futures.completedVoid()
                                : deleteRecordAndReplicas(fileId, file.get().value()))
                    .thenRun(() -> cache.removeFile(fileId)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null && Futures.isTransient(failure)) {
                deferredDeletions.addFile(fileId);
              }
            });
  }

  long cacheSealedFile(long fileId, FileRecord file) {
    finalLengthsByFileId.remove(fileId);
    cache.putFile(fileId, file);
    return file.getSealedLength();
  }

  private CompletableFuture<FileWriter> tryCreateFile(
      FileKind kind, long creatorId, long expectedLength, boolean isSpill) {
    List<ServerStatus> servers =
        isSpill
            ? directory.chooseSpillReplicaSet(isMetadata, expectedLength)
            : directory.chooseReplicaSet(kind);
    if (servers.size() < FileRecords.WRITE_QUORUM) {
      directory.probeUnusableServers();
      if (isMetadata && !hasChosenReplicaSet) {
        metadataWaits.recordWaitForAbsentServers(
            AwaitedServers.NEW_FILE_ID,
            directory.getServers().stream().filter(server -> !server.isDeclaredLost()).toList());
      }
      String message =
          ("a new file needs file servers with free space in 2 failure domains, but there are %d"
                  + " such domains among %d responsive file servers; see %s")
              .formatted(
                  servers.size(),
                  directory.getServers().stream().filter(RemoteServer::isResponsive).count(),
                  FileServiceSettings.FAILURE_DOMAIN.key());
      return Futures.fail(ErrorCode.UNAVAILABLE, message);
    }
    hasChosenReplicaSet = true;
    metadataWaits.endWait(AwaitedServers.NEW_FILE_ID);
    long fileId = environment.getRandom().nextLong(1, Long.MAX_VALUE);
    FileRecord file =
        FileRecord.newBuilder()
            .setFormatVersion(Catalog.FILE_FORMAT_VERSION)
            .setIsLogSegment(kind == FileKind.LOG_SEGMENT)
            .setCreatorId(creatorId)
            .setWriteTimeSeconds(
                kind == FileKind.LOG_SEGMENT
                    ? 0
                    : ConversionPolicy.getWallClockSeconds(environment))
            .addAllReplicas(servers.stream().map(FileRecords::createLocation).toList())
            .build();
    // The record comes first, so a replica without a record belongs to a deleted file.
    return catalog
        .createFile(fileId, file)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && StoreException.getCode(failure) == ErrorCode.OUTCOME_UNKNOWN) {
                deferredDeletions.addFile(fileId);
              }
            })
        .thenCompose(
            isCreated ->
                isCreated
                    ? createWriter(fileId, kind, file, servers, expectedLength, isSpill)
                    : Futures.fail(ErrorCode.UNAVAILABLE, "fileId=%d is in use".formatted(fileId)));
  }

  private CompletableFuture<FileWriter> createWriter(
      long fileId,
      FileKind kind,
      FileRecord file,
      List<ServerStatus> servers,
      long expectedLength,
      boolean isSpill) {
    var listener =
        new ReplicatedFileWriter.Listener() {
          @Override
          public CompletableFuture<Long> sealRecord(long length) {
            // The record of a used log segment has changed since its creation.
            return kind == FileKind.LOG_SEGMENT && length > 0
                ? FileLifecycle.this.sealRecord(fileId, length)
                : sealNewRecord(fileId, file, length);
          }

          @Override
          public CompletableFuture<Boolean> advanceCatalogVersions() {
            return epochCheck.advanceVersions(directory.getServers(file));
          }

          @Override
          public void onCatalogVersionStored() {
            epochCheck.advanceOtherVersions(directory, file, environment.getRandom());
          }

          @Override
          public void onReplicasAbandoned(List<String> serverNames, long durableLength) {
            // No request waits for the seal of a dead writer's store file.
            if (kind == FileKind.LOG_SEGMENT) {
              var _ = finalLengthRecorder.recordLength(fileId, serverNames, durableLength);
            }
          }

          @Override
          public void onFirstBytesDurable(long durableLength) {
            if (kind == FileKind.LOG_SEGMENT) {
              var _ = finalLengthRecorder.recordMinLength(fileId, durableLength);
            }
          }

          @Override
          public void onClosed(long durableLength) {
            openWriters.remove(fileId);
            space.invalidateEstimate();
            finalLengthsByFileId.put(fileId, durableLength);
            if (finalLengthsByFileId.size() > MAX_CLOSED_WRITER_COUNT) {
              finalLengthsByFileId.pollFirstEntry();
            }
          }
        };
    var writer =
        new ReplicatedFileWriter(context, directory, fileId, kind, isMetadata, servers, listener);
    openWriters.put(fileId, writer);
    return writer
        .createReplicas(servers, expectedLength, isSpill)
        .<FileWriter>thenApply(_ -> writer)
        .exceptionallyCompose(
            failure -> {
              Futures.logFailure(deleteFile(fileId), "deleting the unused fileId=" + fileId);
              return failedFuture(failure);
            });
  }

  private void fenceOwnWriter(long fileId) {
    ReplicatedFileWriter writer = openWriters.get(fileId);
    if (writer != null) {
      writer.close(ErrorCode.FENCED, "fileId=%d is fenced".formatted(fileId));
    }
  }

  /** As {@link #sealRecord}, and saves the read if the record is still {@code createdFile}. */
  private CompletableFuture<Long> sealNewRecord(long fileId, FileRecord createdFile, long length) {
    return catalog
        .replaceFile(
            fileId,
            0,
            createdFile.toBuilder()
                .setSealedLength(length)
                .setWriteTimeSeconds(ConversionPolicy.getWallClockSeconds(environment))
                .build())
        .thenCompose(file -> confirmSeal(fileId, file.value()))
        .exceptionallyCompose(_ -> sealRecord(fileId, length));
  }

  /** Seals the record at {@code length} unless it is sealed, and returns its length. */
  private CompletableFuture<Long> sealRecord(long fileId, long length) {
    return FileServiceClient.retryBriefly(
        environment,
        () ->
            catalog
                .updateOpenFile(fileId, file -> file.toBuilder().setSealedLength(length).build())
                .thenCompose(file -> confirmSeal(fileId, file)));
  }

  /**
   * The metadata log can commit a sealed file without the coordinators, so the check follows the
   * write.
   */
  private CompletableFuture<Long> confirmSeal(long fileId, FileRecord file) {
    List<RemoteServer> servers = directory.getServers(file);
    return epochCheck
        .checkServers(servers)
        .thenCompose(
            versions -> {
              CompletableFuture<Boolean> sync = epochCheck.storeNextVersions(servers, versions);
              // Recovery repeats the lost seal of a log segment.
              return file.getIsLogSegment() ? Futures.completedVoid() : sync.thenRun(() -> {});
            })
        .thenApply(_ -> cacheSealedFile(fileId, file));
  }

  /** Deletes the record. Repair removes the replicas whose servers miss the call that follows. */
  private CompletableFuture<Void> deleteRecordAndReplicas(long fileId, FileRecord file) {
    // A log's older record would list the segment. References to store files are in the metadata.
    CompletableFuture<?> check =
        file.getIsLogSegment()
            ? epochCheck.advanceVersions(directory.getServers(file))
            : epochCheck.checkServers(
                file.hasShards()
                    ? directory.getServers(file.getShards())
                    : directory.getServers(file));
    return check
        .thenCompose(_ -> catalog.deleteFile(fileId))
        .thenRun(
            () -> {
              directory.getServers(file).forEach(server -> requestDeletion(server, fileId));
              ShardLayouts.listShards(fileId, file)
                  .forEach(
                      shard ->
                          requestDeletion(
                              directory.getServer(shard.serverName()), shard.shardId()));
            });
  }

  private static void requestDeletion(RemoteServer server, long replicaId) {
    FileRequest request = FileRequest.newBuilder().setFileId(replicaId).build();
    Futures.handleOutcome(server.call(FileMethods.DELETE, request, DELETE_TIMEOUT), (_, _) -> {});
  }
}
