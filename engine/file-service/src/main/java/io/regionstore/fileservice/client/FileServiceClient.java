package io.regionstore.fileservice.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.erasure.ConversionPolicy;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.server.FinalLengthRecorder;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process's access to the file service. It talks to the file servers directly. */
public final class FileServiceClient implements FileService {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileServiceClient.class);

  /** How long a call keeps trying before it reports what it needs. */
  private static final Duration RETRY_TIME = Duration.ofSeconds(5);

  private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_CLOSED_WRITER_COUNT = 1024;

  private final ProcessContext context;
  private final boolean isMetadata;
  private final Environment environment;
  private final Catalog catalog;
  private final CatalogEpochCheck epochCheck;
  private final SealedFileCache cache;
  private final ServerDirectory directory;
  private final ClusterSpace space;
  private final HedgedReader reader;
  private final ShardReader shardReader;
  private final ConversionPolicy conversionPolicy;
  private final FinalLengthRecorder finalLengthRecorder;
  private final AwaitedServers awaitedServers;

  /** A master's reads and first log. A repeated seal of a file must not end a wait to read it. */
  private final AwaitedServers metadataWaits;

  private final DeferredDeletions deferredDeletions;
  private final Map<Long, ReplicatedFileWriter> openWriters = new TreeMap<>();

  /** What this client's closed writers had acknowledged, oldest first, until the file is sealed. */
  private final LinkedHashMap<Long, Long> finalLengthsByFileId = new LinkedHashMap<>();

  private final Map<Long, CompletableFuture<FileRecord>> recoveriesByFileId = new HashMap<>();

  /** Each term of a master has its own client, whose first file is the log of the activation. */
  private boolean hasChosenReplicaSet;

  /** Starts to look for file servers. May be called on any thread. */
  public FileServiceClient(ProcessContext context) {
    this(context, /* isMetadata= */ false);
  }

  /** With {@code isMetadata}, logs may use the space that file servers reserve for the master. */
  public FileServiceClient(ProcessContext context, boolean isMetadata) {
    this.isMetadata = isMetadata;
    this.context = context;
    this.environment = context.environment();
    this.catalog = new Catalog(context.coordinationStore());
    this.epochCheck = new CatalogEpochCheck(catalog);
    this.cache = new SealedFileCache(environment.getEventLoop(), catalog);
    this.directory = new ServerDirectory(context, catalog);
    this.space = new ClusterSpace(environment.getEventLoop(), directory);
    this.reader = new HedgedReader(context, directory, cache);
    this.shardReader = new ShardReader(environment, directory, cache);
    this.conversionPolicy = new ConversionPolicy(context);
    this.finalLengthRecorder = new FinalLengthRecorder(environment, catalog);
    this.awaitedServers = new AwaitedServers(environment.getEventLoop());
    this.metadataWaits = new AwaitedServers(environment.getEventLoop());
    this.deferredDeletions = new DeferredDeletions(environment.getEventLoop(), this::deleteFile);
    environment.getEventLoop().execute(directory::start);
  }

  /** Stops polling the file servers, and abandons the open writers. */
  public void close() {
    directory.stop();
    deferredDeletions.stop();
    finalLengthRecorder.stop();
    List.copyOf(openWriters.values()).forEach(FileWriter::abandon);
  }

  /** Returns how many file servers responded to their last probe. */
  public int getLiveFileServerCount() {
    return (int) directory.getServers().stream().filter(RemoteServer::isResponsive).count();
  }

  /**
   * Names the files that this process may still read. The catalog record of any other file leaves
   * the cache if the previous call did not name it either.
   */
  public void retainCachedFiles(Set<Long> usedFileIds) {
    cache.retainFiles(usedFileIds);
    if (ErasureCode.selectCode(directory.countMemberDomains()).isPresent()) {
      // A conversion removes every replica, so a read with the old record would need the catalog.
      var _ = cache.reloadFiles(conversionPolicy.createDuePredicate(), environment.getRandom());
    }
  }

  public int getCachedFileCount() {
    return cache.getFileCount();
  }

  @Override
  public CompletableFuture<FileWriter> createFile(
      FileKind kind, long creatorId, long expectedLength) {
    return createFile(kind, creatorId, expectedLength, /* isSpill= */ false);
  }

  @Override
  public CompletableFuture<FileWriter> createSpillFile(long creatorId, long expectedLength) {
    return createFile(FileKind.STORE_FILE, creatorId, expectedLength, /* isSpill= */ true);
  }

  @Override
  public long getSpillCapacityBytes() {
    return isMetadata ? Long.MAX_VALUE : space.getSpillCapacityBytes();
  }

  @Override
  public boolean lacksStoreFileSpace() {
    return !listServersBlockingStoreFiles().isEmpty();
  }

  @Override
  public boolean lacksRegionLogSpace() {
    return !listBlockingServers(it -> it.estimateLogSpace().acceptsAppends(/* isMetadata= */ false))
        .isEmpty();
  }

  private CompletableFuture<FileWriter> createFile(
      FileKind kind, long creatorId, long expectedLength, boolean isSpill) {
    return directory
        .awaitDiscovery()
        .thenCompose(
            _ -> retryBriefly(() -> tryCreateFile(kind, creatorId, expectedLength, isSpill)))
        .whenComplete(
            (_, failure) -> {
              // A log retries without end, so its process would otherwise wait without reporting an
              // error.
              if (failure != null) {
                LOGGER.warn("cannot create a file: {}", Futures.unwrap(failure).getMessage());
              }
            });
  }

  @Override
  public CompletableFuture<byte[]> read(long fileId, long offset, int length) {
    return readRange(cache.getFile(fileId), fileId, offset, length)
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.CORRUPTED
                    ? failedFuture(failure)
                    : retryBriefly(
                        () -> readRange(reloadIfReachable(fileId), fileId, offset, length)));
  }

  @Override
  public CompletableFuture<Long> fenceAndSeal(long fileId) {
    fenceOwnWriter(fileId);
    // The writer knows what it has acknowledged, so its own process needs no replica's response.
    Long finalLength = finalLengthsByFileId.get(fileId);
    if (finalLength != null) {
      return sealRecord(fileId, finalLength);
    }
    CompletableFuture<FileRecord> recovery = recoveriesByFileId.get(fileId);
    if (recovery == null) {
      recovery = new FileRecovery(environment, catalog, directory, awaitedServers, fileId).run();
      recoveriesByFileId.put(fileId, recovery);
    }
    return recovery
        .whenComplete((file, failure) -> recoveriesByFileId.remove(fileId))
        .thenApply(file -> cacheSealedFile(fileId, file));
  }

  @Override
  public CompletableFuture<Boolean> isSealed(long fileId) {
    return catalog
        .readFile(fileId)
        .thenApply(file -> file.isPresent() && file.get().value().hasSealedLength());
  }

  @Override
  public Optional<ByteString> exportSealedRecord(long fileId) {
    return cache.findCachedFile(fileId).map(FileRecord::toByteString);
  }

  @Override
  public long importSealedRecord(long fileId, ByteString record) {
    return cacheSealedFile(
        fileId,
        StoredMessages.parse(
            FileRecord.parser(), record.toByteArray(), "the record of fileId=" + fileId));
  }

  @Override
  public CompletableFuture<Void> loadSealedRecords(Set<Long> fileIds) {
    return cache.loadFiles(fileIds);
  }

  @Override
  public CompletableFuture<Void> deleteFile(long fileId) {
    fenceOwnWriter(fileId);
    finalLengthsByFileId.remove(fileId);
    return retryBriefly(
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

  @Override
  public CompletableFuture<List<FileSummary>> listFiles() {
    return retryBriefly(cache::listFiles)
        .thenCompose(
            files -> Futures.computeInBackground(environment, () -> new FileSummaryList(files)));
  }

  @Override
  public CompletableFuture<Void> declareServerLost(String serverName) {
    return retryBriefly(() -> directory.declareServerLost(serverName));
  }

  @Override
  public Set<String> getAwaitedServerNames() {
    var names = new TreeSet<>(awaitedServers.getServerNames());
    names.addAll(metadataWaits.getServerNames());
    return names;
  }

  @Override
  public Set<String> getAwaitedDiskServerNames() {
    var names = new TreeSet<>(awaitedServers.getDiskServerNames());
    names.addAll(metadataWaits.getDiskServerNames());
    return names;
  }

  /** Returns every file server that has registered and is not declared lost, sorted by name. */
  public List<FileServerSummary> listFileServers() {
    return directory.getServers().stream()
        .filter(server -> !server.isDeclaredLost())
        .map(FileServerSummary::fromServer)
        .toList();
  }

  /**
   * Returns the servers that are too full for the metadata log, unless two failure domains have
   * space.
   */
  public List<String> listServersBlockingMetadata() {
    return listBlockingServers(it -> it.estimateLogSpace().acceptsAppends(/* isMetadata= */ true));
  }

  /** Returns whether the metadata log is the only log that has space. */
  public boolean hasOnlyMetadataReserve() {
    return lacksRegionLogSpace() && listServersBlockingMetadata().isEmpty();
  }

  /** As {@link #listServersBlockingMetadata}, for store files that are not spills. */
  public List<String> listServersBlockingStoreFiles() {
    return listBlockingServers(it -> it.getStatus().orElseThrow().getAcceptsStoreFiles());
  }

  /** Returns whether full disks leave fewer than two failure domains that admit writes. */
  public boolean hasFullLogDisks() {
    return !listBlockingServers(it -> it.estimateLogSpace().getAdmissibleBytes() >= 0).isEmpty();
  }

  private List<String> listBlockingServers(Predicate<RemoteServer> hasSpace) {
    Map<Boolean, List<RemoteServer>> serversByAcceptance =
        directory.getServers().stream()
            .filter(RemoteServer::isOperational)
            .filter(it -> !it.getStatus().orElseThrow().getIsDecommissioning())
            .collect(Collectors.partitioningBy(hasSpace));
    long domainCount =
        requireNonNull(serversByAcceptance.get(true)).stream()
            .map(RemoteServer::getFailureDomain)
            .distinct()
            .count();
    return domainCount >= FileRecords.WRITE_QUORUM
        ? List.of()
        : requireNonNull(serversByAcceptance.get(false)).stream()
            .map(RemoteServer::getName)
            .toList();
  }

  /** Completes once {@link #listFileServers} has the address of every registered file server. */
  public CompletableFuture<Void> discoverFileServers() {
    return directory.discoverServers();
  }

  /**
   * Makes the responsive servers of this client's open log segments detect coordinators that lack a
   * write from before this call. Fails with {@code UNAVAILABLE} if the coordinators are older than
   * those servers.
   */
  public CompletableFuture<Void> advanceCatalogVersions() {
    return epochCheck
        .advanceVersions(
            openWriters.values().stream()
                .filter(ReplicatedFileWriter::isLogSegment)
                .flatMap(writer -> writer.getListedServers().stream())
                .distinct()
                .toList())
        .thenRun(() -> {});
  }

  /**
   * As {@link #advanceCatalogVersions}, for every operational server. Fails with {@code
   * UNAVAILABLE} unless two have synced their version.
   */
  public CompletableFuture<Void> advanceAllCatalogVersions() {
    return epochCheck
        .advanceVersions(directory.getServers())
        .thenCompose(
            isSynced ->
                isSynced
                    ? Futures.completedVoid()
                    : Futures.fail(
                        ErrorCode.UNAVAILABLE,
                        "fewer than 2 file servers have synced a catalog version"));
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public SealedFileCache getCache() {
    return cache;
  }

  public ServerDirectory getDirectory() {
    return directory;
  }

  private CompletableFuture<FileWriter> tryCreateFile(
      FileKind kind, long creatorId, long expectedLength, boolean isSpill) {
    List<ServerStatus> servers =
        isSpill ? directory.chooseSpillReplicaSet() : directory.chooseReplicaSet(kind);
    if (servers.size() < FileRecords.WRITE_QUORUM) {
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
                  getLiveFileServerCount(),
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
                ? FileServiceClient.this.sealRecord(fileId, length)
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
    return retryBriefly(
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

  private long cacheSealedFile(long fileId, FileRecord file) {
    finalLengthsByFileId.remove(fileId);
    cache.putFile(fileId, file);
    return file.getSealedLength();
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

  private CompletableFuture<FileRecord> reloadIfReachable(long fileId) {
    return cache.reloadFile(fileId).exceptionallyCompose(failure -> cache.getFile(fileId));
  }

  private CompletableFuture<byte[]> readRange(
      CompletableFuture<FileRecord> fileRecord, long fileId, long offset, int length) {
    return fileRecord.thenCompose(
        file -> {
          if (!file.hasSealedLength()) {
            return Futures.fail(
                ErrorCode.INVALID_ARGUMENT, "fileId=%d is not sealed".formatted(fileId));
          }
          if (offset < 0 || length < 0 || offset > file.getSealedLength() - length) {
            return Futures.fail(
                ErrorCode.INVALID_ARGUMENT,
                "offset=%d and length=%d lie outside fileId=%d, which has %d bytes"
                    .formatted(offset, length, fileId, file.getSealedLength()));
          }
          return length > 0 && length <= RangeRequest.MAX_LENGTH
              ? readFromReplicas(file, new RangeRequest(fileId, offset, length))
              : readInPieces(file, fileId, offset, new byte[length]);
        });
  }

  /** The check names the servers of other unreadable files, but it needs the metadata to run. */
  private CompletableFuture<byte[]> readFromReplicas(FileRecord file, RangeRequest range) {
    CompletableFuture<byte[]> content =
        file.hasShards() ? shardReader.read(file, range) : reader.read(file, range);
    if (!isMetadata) {
      return content;
    }
    return content.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            metadataWaits.endWait(range.fileId());
          } else {
            recordFailedRead(range.fileId(), file);
          }
        });
  }

  private void recordFailedRead(long fileId, FileRecord file) {
    List<RemoteServer> servers = directory.getServers(file);
    Set<String> replacedDiskServerNames =
        file.getReplicasList().stream()
            .filter(
                replica ->
                    directory
                        .getServer(replica.getServerName())
                        .getStatus()
                        .filter(status -> !FileRecords.isCurrent(replica, status))
                        .isPresent())
            .map(ReplicaLocation::getServerName)
            .collect(Collectors.toCollection(TreeSet::new));
    if (replacedDiskServerNames.size() >= FileRecords.WRITE_QUORUM
        && servers.stream().allMatch(RemoteServer::isOperational)) {
      metadataWaits.recordWaitForEarlierDisks(fileId, replacedDiskServerNames);
    } else {
      metadataWaits.recordWaitForAbsentServers(fileId, servers);
    }
  }

  private CompletableFuture<byte[]> readInPieces(
      FileRecord file, long fileId, long offset, byte[] content) {
    ByteBuffer target = ByteBuffer.wrap(content);
    return AsyncLoops.repeatWhile(
            environment.getEventLoop(),
            target::hasRemaining,
            () -> {
              int length = Math.min(target.remaining(), RangeRequest.MAX_LENGTH);
              return readFromReplicas(
                      file, new RangeRequest(fileId, offset + target.position(), length))
                  .thenAccept(target::put);
            })
        .thenApply(_ -> content);
  }

  private <T> CompletableFuture<T> retryBriefly(Supplier<CompletableFuture<T>> attempt) {
    return Futures.retryFor(environment, RETRY_TIME, Futures::isTransient, attempt);
  }
}
