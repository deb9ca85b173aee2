package io.regionstore.fileservice;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Restores three replicas of every sealed file, drains decommissioned servers, and has unlisted
 * replicas removed. It also seals a degraded open file that its writer has not closed in time, so
 * every file that the health report counts is repaired, whether or not its writer exists.
 *
 * <p>Several repairers may run at once. A server is listed before it receives a copy, and is
 * unlisted only by a compare-and-set on the version at which three others confirmed theirs.
 */
public final class FileRepairer {
  private static final Duration MIN_PASS_INTERVAL = Duration.ofSeconds(5);

  /** Keeps the share of time spent on surveys constant as the catalog grows. */
  private static final Duration PASS_INTERVAL_PER_FILE = Duration.ofNanos(100_000);

  private static final int MAX_CONCURRENT_REPAIRS = 8;
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(10);

  /** A log leaves a degraded segment within a second, but a compaction finishes its file. */
  private static final Duration DEGRADED_OPEN_FILE_TIMEOUT = Duration.ofSeconds(45);

  private final Environment environment;
  private final FileServiceClient client;
  private final Catalog catalog;
  private final ServerDirectory directory;
  private final Duration repairDelay;
  private final long repairBytesPerSecond;

  /** When each open file that the last pass found degraded was first found so. */
  private final Map<Long, Long> degradedSinceNanosByFileId = new HashMap<>();

  private int fileCount;
  private boolean isClosed;

  public FileRepairer(ProcessContext context, FileServiceClient client) {
    this.environment = context.environment();
    this.client = client;
    this.catalog = client.getCatalog();
    this.directory = client.getDirectory();
    this.repairDelay = context.settings().get(FileServiceSettings.REPAIR_DELAY);
    this.repairBytesPerSecond = context.settings().get(FileServiceSettings.REPAIR_RATE);
  }

  public void start() {
    PeriodicTasks.repeatWithDelay(
        environment.getEventLoop(),
        "repairing files",
        () -> MIN_PASS_INTERVAL.plus(PASS_INTERVAL_PER_FILE.multipliedBy(fileCount)),
        () -> !isClosed,
        this::runPass);
  }

  /** Starts no further repair. */
  public void close() {
    isClosed = true;
  }

  /** Surveys the catalog and the file servers now. Fails if the catalog cannot be read. */
  public CompletableFuture<FileHealthReport> checkHealth() {
    return ReplicaSurvey.collect(environment, client)
        .thenCompose(survey -> Futures.computeInBackground(environment, survey::createReport));
  }

  private CompletableFuture<?> runPass() {
    return ReplicaSurvey.collect(environment, client)
        .thenCompose(
            survey -> {
              fileCount = survey.getFileCount();
              return CompletableFuture.allOf(
                  processAll(survey::findUnlistedReplicas, this::removeUnlistedReplica),
                  Futures.computeInBackground(environment, survey::findDegradedOpenFileIds)
                      .thenApply(this::selectOverdueFileIds)
                      .thenCompose(fileIds -> processAll(() -> fileIds, this::sealFile)),
                  processAll(
                      survey::findFilesToRepair,
                      entry -> repairFile(survey, entry.getKey(), entry.getValue())));
            });
  }

  /** Applies {@code action} to all results of {@code query}. The next pass retries a failed one. */
  private <T> CompletableFuture<Void> processAll(
      Supplier<List<T>> query, Function<T, CompletableFuture<?>> action) {
    return Futures.computeInBackground(environment, query)
        .thenCompose(
            items ->
                AsyncLoops.forEach(
                    environment.getEventLoop(),
                    items,
                    MAX_CONCURRENT_REPAIRS,
                    item -> {
                      CompletableFuture<?> result = action.apply(item);
                      Futures.logFailure(result, "a repair step");
                      return Futures.awaitEnd(result);
                    }));
  }

  private List<Long> selectOverdueFileIds(List<Long> degradedFileIds) {
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    degradedSinceNanosByFileId.keySet().retainAll(Set.copyOf(degradedFileIds));
    return degradedFileIds.stream()
        .filter(
            fileId ->
                nowNanos - degradedSinceNanosByFileId.computeIfAbsent(fileId, _ -> nowNanos)
                    >= DEGRADED_OPEN_FILE_TIMEOUT.toNanos())
        .toList();
  }

  /** A writer that still exists is fenced: a log then rolls, and a flush or compaction restarts. */
  private CompletableFuture<?> sealFile(long fileId) {
    return isClosed ? Futures.completedVoid() : client.fenceAndSeal(fileId);
  }

  private CompletableFuture<?> removeUnlistedReplica(ReplicaSurvey.UnlistedReplica replica) {
    RemoteServer server = directory.getServer(replica.serverName());
    FileRequest request = FileRequest.newBuilder().setFileId(replica.fileId()).build();
    return isClosed || !server.isResponsive()
        ? Futures.completedVoid()
        : server.call(FileMethods.DELETE_IF_UNLISTED, request, MIN_CALL_TIMEOUT);
  }

  private CompletableFuture<Void> repairFile(
      ReplicaSurvey survey, long fileId, FileRecord surveyedFile) {
    if (isClosed || !new Plan(survey, fileId, surveyedFile).hasWork()) {
      return Futures.completedVoid();
    }
    return catalog
        .readFile(fileId)
        .thenCompose(
            file ->
                file.isEmpty()
                    ? Futures.completedVoid()
                    : new Plan(survey, fileId, file.get().value()).execute(file.get().version()));
  }

  /** The replica set that one file should have. */
  private final class Plan {
    private final long fileId;
    private final FileRecord file;
    private final List<RemoteServer> holders;

    /** At most three servers: the listed ones that can stay, holders first, and then new ones. */
    private final List<RemoteServer> targets = new ArrayList<>();

    private final List<ReplicaLocation> newLocations;

    Plan(ReplicaSurvey survey, long fileId, FileRecord file) {
      this.fileId = fileId;
      this.file = file;
      this.holders =
          survey.findHolders(fileId, file).stream()
              .map(holder -> directory.getServer(holder.getServerName()))
              .toList();
      var usedDomains = new HashSet<Optional<String>>();
      Stream.concat(holders.stream(), directory.getServers(file).stream())
          .filter(this::canStay)
          .filter(server -> usedDomains.add(server.getFailureDomain()))
          .limit(FileRecords.REPLICA_COUNT)
          .forEach(targets::add);
      this.newLocations =
          directory
              .chooseServers(
                  FileKind.STORE_FILE, FileRecords.REPLICA_COUNT - targets.size(), targets)
              .stream()
              .map(FileRecords::createLocation)
              .toList();
      newLocations.forEach(location -> targets.add(directory.getServer(location.getServerName())));
    }

    boolean hasWork() {
      return targets.stream().anyMatch(target -> target.isResponsive() && !holders.contains(target))
          || (isComplete() && file.getReplicasCount() > FileRecords.REPLICA_COUNT);
    }

    CompletableFuture<Void> execute(int version) {
      FileRecord.Builder extended = file.toBuilder();
      newLocations.stream()
          .filter(location -> !FileRecords.getServerNames(file).contains(location.getServerName()))
          .forEach(extended::addReplicas);
      // If this repair fails halfway, the next pass must see the servers that it may have added.
      client.getCache().putFile(fileId, extended.build());
      return replaceRecord(new Versioned<>(file, version), extended.build())
          .thenCompose(
              listed -> copyToTargets().thenCompose(isComplete -> trimRecord(listed, isComplete)));
    }

    private boolean canStay(RemoteServer server) {
      return server
          .getStatus()
          .map(
              status ->
                  holders.contains(server)
                      ? !status.getIsDecommissioning()
                      : status.getAcceptsStoreFiles() && !server.hasWritePenalty())
          .orElseGet(() -> !server.isUnresponsiveFor(repairDelay));
    }

    private boolean isComplete() {
      return targets.stream().filter(RemoteServer::isResponsive).count()
          == FileRecords.REPLICA_COUNT;
    }

    /** Has the responsive targets confirm or make their copy, and returns whether three did. */
    private CompletableFuture<Boolean> copyToTargets() {
      long length = file.getSealedLength();
      if (length == 0) {
        return completedFuture(isComplete());
      }
      List<RemoteServer> sources =
          Stream.concat(holders.stream(), directory.getServers(file).stream()).distinct().toList();
      Duration timeout =
          MIN_CALL_TIMEOUT.plusSeconds(2L * MAX_CONCURRENT_REPAIRS * length / repairBytesPerSecond);
      CopyRequest.Builder request = CopyRequest.newBuilder().setFileId(fileId).setLength(length);
      return Futures.collectAll(
              targets.stream()
                  .filter(RemoteServer::isResponsive)
                  .map(target -> directory.requestCopy(target, request, sources, timeout))
                  .toList())
          .thenApply(copies -> copies.size() == FileRecords.REPLICA_COUNT);
    }

    private CompletableFuture<Void> trimRecord(Versioned<FileRecord> listed, boolean isComplete) {
      FileRecord.Builder trimmed = listed.value().toBuilder().clearReplicas();
      listed.value().getReplicasList().stream()
          .filter(it -> !isComplete || targets.contains(directory.getServer(it.getServerName())))
          .forEach(trimmed::addReplicas);
      return replaceRecord(listed, trimmed.build())
          .thenAccept(replaced -> client.getCache().putFile(fileId, replaced.value()));
    }

    private CompletableFuture<Versioned<FileRecord>> replaceRecord(
        Versioned<FileRecord> current, FileRecord next) {
      return next.equals(current.value())
          ? completedFuture(current)
          : catalog.replaceFile(fileId, current.version(), next);
    }
  }
}
