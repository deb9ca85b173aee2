package io.regionstore.fileservice.client;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.erasure.ConversionPolicy;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A process's access to the file service. It talks to the file servers directly. */
public final class FileServiceClient implements FileService {

  /** How long a call keeps trying before it reports what it needs. */
  private static final Duration RETRY_TIME = Duration.ofSeconds(5);

  private final boolean isMetadata;
  private final Environment environment;
  private final Catalog catalog;
  private final CatalogEpochCheck epochCheck;
  private final SealedFileCache cache;
  private final ServerDirectory directory;
  private final ClusterSpace space;
  private final SealedFileReader reader;
  private final FileLifecycle lifecycle;
  private final ConversionPolicy conversionPolicy;
  private final AwaitedServers awaitedServers;

  /** A master's reads and first log. A repeated seal of a file must not end a wait to read it. */
  private final AwaitedServers metadataWaits;

  private boolean hasLogSpaceShortage;

  /** Starts to look for file servers. May be called on any thread. */
  public FileServiceClient(ProcessContext context) {
    this(context, /* isMetadata= */ false);
  }

  /** With {@code isMetadata}, logs may use the space that file servers reserve for the master. */
  public FileServiceClient(ProcessContext context, boolean isMetadata) {
    this.isMetadata = isMetadata;
    this.environment = context.environment();
    this.catalog = new Catalog(context.coordinationStore());
    this.cache = new SealedFileCache(environment.getEventLoop(), catalog);
    this.directory = new ServerDirectory(context, catalog);
    this.space = new ClusterSpace(environment.getEventLoop(), directory);
    this.conversionPolicy = new ConversionPolicy(context);
    this.awaitedServers = new AwaitedServers(environment.getEventLoop());
    this.metadataWaits = new AwaitedServers(environment.getEventLoop());
    this.epochCheck =
        new CatalogEpochCheck(catalog, new ClusterRestartCheck(catalog, directory, awaitedServers));
    this.reader = new SealedFileReader(context, isMetadata, directory, cache, metadataWaits);
    this.lifecycle =
        new FileLifecycle(
            context,
            isMetadata,
            catalog,
            epochCheck,
            cache,
            directory,
            space,
            awaitedServers,
            metadataWaits);
    environment
        .getEventLoop()
        .execute(
            () ->
                directory.start(
                    () -> epochCheck.renewRestartEvidence(directory, environment.getRandom())));
  }

  /** Stops polling the file servers, and abandons the open writers. */
  public void close() {
    directory.stop();
    lifecycle.stop();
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
    // A read with a record whose copies have been removed would need the catalog.
    var _ =
        cache
            .reloadFiles(createChangePredicate(), environment.getRandom())
            .thenCompose(_ -> cache.reloadNextFiles());
  }

  /** Matches the records that conversion or repair is about to change. */
  private Predicate<FileRecord> createChangePredicate() {
    Predicate<FileRecord> isDue =
        ErasureCode.selectCode(directory.countMemberDomains()).isPresent()
            ? conversionPolicy.createDuePredicate()
            : _ -> false;
    Set<RemoteServer> leavingServers =
        directory.getServers().stream()
            .filter(
                server ->
                    !server.isOperational()
                        || server.getStatus().orElseThrow().getIsDecommissioning())
            .collect(Collectors.toSet());
    return leavingServers.isEmpty()
        ? isDue
        : isDue.or(
            file ->
                (file.hasShards()
                        ? directory.getServers(file.getShards())
                        : directory.getServers(file))
                    .stream().anyMatch(leavingServers::contains));
  }

  public int getCachedFileCount() {
    return cache.getFileCount();
  }

  @Override
  public CompletableFuture<FileWriter> createFile(
      FileKind kind, long creatorId, long expectedLength) {
    return lifecycle.createFile(kind, creatorId, expectedLength, /* isSpill= */ false);
  }

  @Override
  public CompletableFuture<FileWriter> createSpillFile(long creatorId, long expectedLength) {
    return lifecycle.createFile(
        FileKind.STORE_FILE, creatorId, expectedLength, /* isSpill= */ true);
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
    return !space.listServersBlockingLogs(/* isMetadata= */ false).isEmpty();
  }

  @Override
  public CompletableFuture<byte[]> read(long fileId, long offset, int length) {
    return reader.read(fileId, offset, length);
  }

  @Override
  public <T> CompletableFuture<T> readAndDecode(
      long fileId, long offset, int length, Function<byte[], T> decoder) {
    return reader.readAndDecode(fileId, offset, length, decoder);
  }

  @Override
  public CompletableFuture<byte[]> readAlternative(
      long fileId, long offset, int length, int alternativeNumber) {
    return alternativeNumber == 0
        ? read(fileId, offset, length)
        : reader.readAlternative(fileId, offset, length, alternativeNumber);
  }

  @Override
  public void requestVerification(long fileId) {
    reader.requestVerification(fileId);
  }

  @Override
  public CompletableFuture<Long> fenceAndSeal(long fileId) {
    return lifecycle.fenceAndSeal(fileId);
  }

  @Override
  public CompletableFuture<Void> deleteFile(long fileId) {
    return lifecycle.deleteFile(fileId);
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
    return lifecycle.cacheSealedFile(
        fileId,
        StoredMessages.parse(
            FileRecord.parser(), record.toByteArray(), "the record of fileId=" + fileId));
  }

  @Override
  public CompletableFuture<Void> loadSealedRecords(Set<Long> fileIds) {
    return cache.loadFiles(fileIds);
  }

  @Override
  public CompletableFuture<List<FileSummary>> listFiles() {
    return retryBriefly(environment, cache::listFiles)
        .thenCompose(
            files -> Futures.computeInBackground(environment, () -> new FileSummaryList(files)));
  }

  @Override
  public CompletableFuture<Void> declareServerLost(String serverName) {
    return retryBriefly(environment, () -> directory.declareServerLost(serverName));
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
    return space.listServersBlockingLogs(/* isMetadata= */ true);
  }

  /**
   * Returns whether the metadata log is the only log that has space. A shortage that a call has
   * observed lasts until writes are admitted, because a restarted server reports its reserve as
   * usable until a write has failed.
   */
  public boolean hasOnlyMetadataReserve() {
    hasLogSpaceShortage = lacksRegionLogSpace() || (hasLogSpaceShortage && !space.admitsWrites());
    return hasLogSpaceShortage && listServersBlockingMetadata().isEmpty();
  }

  /** As {@link #listServersBlockingMetadata}, for store files that are not spills. */
  public List<String> listServersBlockingStoreFiles() {
    return space.listServersBlockingStoreFiles();
  }

  /** Returns whether full disks leave fewer than two failure domains that admit writes. */
  public boolean hasFullLogDisks() {
    return space.hasFullLogDisks();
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
    return epochCheck.advanceVersions(lifecycle.listServersOfOpenLogSegments()).thenRun(() -> {});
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

  static <T> CompletableFuture<T> retryBriefly(
      Environment environment, Supplier<CompletableFuture<T>> attempt) {
    return Futures.retryFor(environment, RETRY_TIME, Futures::isTransient, attempt);
  }
}
