package io.regionstore.fileservice.repair;

import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.wire.BuildRequest;
import io.regionstore.fileservice.wire.BuildResponse;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.fileservice.wire.ShardLayout;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts files to shards and back, and rebuilds and moves shards. Owned by the event loop.
 *
 * <p>Every change has three steps. The record lists the targets as pending, which protects what
 * they build from removal. The targets build, sync and verify. Then a compare-and-set on the
 * version of the first step commits. Nothing relies on a pending target, so any master may unlist
 * it.
 */
final class ShardMover {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMover.class);
  private static final Duration MIN_BUILD_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration FAILURE_PENALTY = Duration.ofSeconds(30);

  /** A request to {@code target}, which is expected to read from {@code sources}. */
  private record Build(RemoteServer target, BuildRequest request, List<RemoteServer> sources) {}

  private final EventLoop loop;
  private final FileServiceClient client;
  private final ReplicaMover replicaMover;
  private final Supplier<Long> repairBytesPerSecond;
  private final Set<Long> changingFileIds = new HashSet<>();
  private final Set<RemoteServer> recentlyFailedTargets = new HashSet<>();
  private final Map<RemoteServer, Integer> incomingCounts = new HashMap<>();
  private final Map<RemoteServer, Integer> outgoingCounts = new HashMap<>();

  ShardMover(ProcessContext context, FileServiceClient client, ReplicaMover replicaMover) {
    this.loop = context.environment().getEventLoop();
    this.client = client;
    this.replicaMover = replicaMover;
    this.repairBytesPerSecond = context.settings().watchValue(FileServiceSettings.REPAIR_RATE);
  }

  int getIncomingCount(RemoteServer server) {
    return incomingCounts.getOrDefault(server, 0);
  }

  boolean hasFailedRecently(RemoteServer server) {
    return recentlyFailedTargets.contains(server);
  }

  /** Runs {@code action} if the record is still {@code expectedFile}, and no change of it runs. */
  CompletableFuture<Void> changeFile(
      long fileId, FileRecord expectedFile, Function<Change, CompletableFuture<Void>> action) {
    if (!changingFileIds.add(fileId)) {
      return Futures.completedVoid();
    }
    return client
        .getCatalog()
        .readFile(fileId)
        .thenCompose(
            stored -> {
              stored.ifPresent(file -> client.getCache().putFile(fileId, file.value()));
              return stored
                  .filter(file -> file.value().equals(expectedFile))
                  .map(file -> action.apply(new Change(fileId, file)))
                  .orElseGet(Futures::completedVoid);
            })
        .whenComplete((_, _) -> changingFileIds.remove(fileId));
  }

  private static ShardLayout createLayout(ErasureCode code, List<RemoteServer> servers) {
    return ShardLayouts.createLayout(code, servers.stream().map(RemoteServer::getName).toList());
  }

  private void countBuild(Build build, int delta) {
    incomingCounts.merge(build.target(), delta, Integer::sum);
    build.sources().forEach(source -> outgoingCounts.merge(source, delta, Integer::sum));
  }

  /** One change of one file. Call one of its methods, once. */
  final class Change {
    private final long fileId;
    private final FileRecord file;
    private final int version;

    /** By shard index, or by replica index in a conversion to replicas. */
    private final Map<Integer, Build> builds = new TreeMap<>();

    private final Map<Integer, BuildResponse> responses = new TreeMap<>();
    private final List<String> failures = new ArrayList<>();
    private boolean hasChecksumMismatch;

    private Change(long fileId, Versioned<FileRecord> stored) {
      this.fileId = fileId;
      this.file = ShardLayouts.clearPendingTargets(stored.value()).build();
      this.version = stored.version();
    }

    CompletableFuture<Void> unlistPendingTargets() {
      return replaceRecord(version, file.toBuilder()).thenRun(() -> {});
    }

    /** Replaces the replicas with a shard on each of {@code targets}, if all of them succeed. */
    CompletableFuture<Void> convertToShards(ErasureCode code, List<RemoteServer> targets) {
      ShardLayout layout = createLayout(code, targets);
      List<RemoteServer> sources = client.getDirectory().getServers(file);
      for (int index = 0; index < targets.size(); index++) {
        // Each parity shard is computed from another replica, so the replicas are compared too.
        List<Integer> order =
            IntStream.range(index, index + sources.size())
                .mapToObj(it -> it % sources.size())
                .toList();
        BuildRequest request = createRequest(layout, sources, order).setShardIndex(index).build();
        addBuild(
            index, new Build(targets.get(index), request, List.of(sources.get(order.getFirst()))));
      }
      return execute(
          file.toBuilder().setPendingShards(layout),
          () -> {
            if (responses.size() < code.getShardCount() || !verifyParity(code)) {
              return file.toBuilder();
            }
            List<Integer> checksums =
                responses.values().stream().map(BuildResponse::getChecksum).toList();
            return file.toBuilder()
                .clearReplicas()
                .setShards(layout.toBuilder().addAllChecksums(checksums));
          });
    }

    /** Copies or rebuilds shards on {@code targetsByIndex}, and commits those that succeed. */
    CompletableFuture<Void> moveShards(
        Map<Integer, RemoteServer> targetsByIndex, IntPredicate isIntact) {
      targetsByIndex.forEach(
          (index, target) -> addBuild(index, planShardBuild(index, target, isIntact)));
      return execute(
          file.toBuilder().setPendingShards(replaceServers(builds.keySet())),
          () ->
              file.toBuilder()
                  .setShards(
                      replaceServers(responses.keySet())
                          .addAllChecksums(file.getShards().getChecksumsList())));
    }

    /**
     * Decodes {@code layout} to a replica on each of {@code targets}, and commits if all succeed.
     */
    CompletableFuture<Void> convertToReplicas(
        List<ServerStatus> targets, ShardLayout layout, IntPredicate isIntact) {
      List<RemoteServer> sources = client.getDirectory().getServers(layout);
      List<Integer> order =
          ErasureCode.fromLayout(layout)
              .streamIndexes()
              .sorted(Comparator.comparing(index -> !isIntact.test(index)))
              .toList();
      BuildRequest request = createRequest(layout, sources, order).build();
      FileRecord.Builder listed = addReplicas(targets);
      for (ServerStatus target : targets) {
        addBuild(
            builds.size(),
            new Build(client.getDirectory().getServer(target.getServerName()), request, sources));
      }
      return execute(
          listed,
          () -> responses.size() == targets.size() ? listed.clearShards() : file.toBuilder());
    }

    /** Lists the replicas of {@code holders}. They must match the checksums of listed shards. */
    CompletableFuture<Void> relistReplicas(List<ServerStatus> holders) {
      return file.hasShards()
          ? convertToReplicas(holders, file.getShards(), _ -> false)
          : replaceRecord(version, addReplicas(holders)).thenRun(() -> {});
    }

    private FileRecord.Builder addReplicas(List<ServerStatus> servers) {
      List<String> listedNames = FileRecords.getServerNames(file);
      return file.toBuilder()
          .addAllReplicas(
              servers.stream()
                  .filter(server -> !listedNames.contains(server.getServerName()))
                  .map(FileRecords::createLocation)
                  .toList());
    }

    private Build planShardBuild(int shardIndex, RemoteServer target, IntPredicate isIntact) {
      ErasureCode code = ErasureCode.fromLayout(file.getShards());
      List<RemoteServer> sources = client.getDirectory().getServers(file.getShards());
      List<Integer> order =
          code.streamIndexes()
              .sorted(
                  Comparator.<Integer, Boolean>comparing(index -> !isIntact.test(index))
                      .thenComparing(index -> index != shardIndex)
                      .thenComparing(index -> outgoingCounts.getOrDefault(sources.get(index), 0)))
              .toList();
      int sourceCount = isIntact.test(shardIndex) ? 1 : code.getDataShardCount();
      return new Build(
          target,
          createRequest(file.getShards(), sources, order).setShardIndex(shardIndex).build(),
          order.stream().limit(sourceCount).map(sources::get).toList());
    }

    private ShardLayout.Builder replaceServers(Set<Integer> indexes) {
      var servers = new ArrayList<>(client.getDirectory().getServers(file.getShards()));
      indexes.forEach(index -> servers.set(index, requireNonNull(builds.get(index)).target()));
      return createLayout(ErasureCode.fromLayout(file.getShards()), servers).toBuilder();
    }

    private BuildRequest.Builder createRequest(
        ShardLayout layout, List<RemoteServer> sources, List<Integer> order) {
      return BuildRequest.newBuilder()
          .setFileId(fileId)
          .setFileLength(file.getSealedLength())
          .setLayout(layout)
          .addAllSourceAddresses(
              sources.stream()
                  .map(it -> it.getAddress().map(Address::toString).orElse(""))
                  .toList())
          .addAllSourceIndexes(order);
    }

    private void addBuild(int index, Build build) {
      builds.put(index, build);
      countBuild(build, 1);
    }

    private boolean verifyParity(ErasureCode code) {
      if (code.isCodeWord(
          responses.values().stream().map(BuildResponse::getFingerprint).toList())) {
        return true;
      }
      LOGGER.error(
          "fileId={} keeps its replicas, because its new shards contradict each other", fileId);
      failures.add("the shards contradict each other");
      return false;
    }

    private CompletableFuture<Void> execute(
        FileRecord.Builder listed, Supplier<FileRecord.Builder> outcome) {
      return replaceRecord(version, listed)
          .thenCompose(
              listedVersion ->
                  runBuilds().thenCompose(_ -> commitRecord(listedVersion, outcome.get())))
          .whenComplete((_, _) -> builds.values().forEach(build -> countBuild(build, -1)));
    }

    /** The commit point. What {@code next} does not list is deleted after a later inventory. */
    private CompletableFuture<Void> commitRecord(int listedVersion, FileRecord.Builder next) {
      return replaceRecord(listedVersion, next)
          .thenCompose(_ -> hasChecksumMismatch ? verifyHolders() : Futures.completedVoid())
          .thenCompose(
              _ ->
                  failures.isEmpty()
                      ? Futures.completedVoid()
                      : Futures.fail(
                          ErrorCode.UNAVAILABLE,
                          "building shards of fileId=%d failed: %s".formatted(fileId, failures)));
    }

    /** Finds a source that is wrong under valid page checksums, which would fail every rebuild. */
    private CompletableFuture<Void> verifyHolders() {
      List<RemoteServer> holders = client.getDirectory().getServers(file.getShards());
      return Futures.awaitAll(
          IntStream.range(0, holders.size())
              .mapToObj(
                  index ->
                      runBuild(
                          index,
                          planShardBuild(index, holders.get(index), other -> other != index)))
              .toList());
    }

    /**
     * Discards the response of a target that has failed or restarted while others were building.
     */
    private CompletableFuture<Void> runBuilds() {
      var mountIds = new HashMap<Integer, Optional<Long>>();
      builds.keySet().forEach(index -> mountIds.put(index, findMountId(index)));
      return Futures.awaitAll(
              builds.entrySet().stream().map(it -> runBuild(it.getKey(), it.getValue())).toList())
          .thenRun(
              () ->
                  responses
                      .keySet()
                      .removeIf(index -> !findMountId(index).equals(mountIds.get(index))));
    }

    private Optional<Long> findMountId(int index) {
      return requireNonNull(builds.get(index)).target().getStatus().map(ServerStatus::getMountId);
    }

    private CompletableFuture<Void> runBuild(int index, Build build) {
      RemoteServer target = build.target();
      // All running builds may share one server's repair rate.
      Duration timeout =
          MIN_BUILD_TIMEOUT.plusSeconds(
              FileMethods.MAX_CONCURRENT_COPIES
                  * file.getSealedLength()
                  / repairBytesPerSecond.get());
      return replicaMover
          .abortOnServerFailure(target, target.call(FileMethods.BUILD, build.request(), timeout))
          .thenAccept(response -> responses.put(index, response))
          .exceptionallyCompose(
              failure -> {
                hasChecksumMismatch |= StoreException.getCode(failure) == ErrorCode.CORRUPTED;
                failures.add(String.valueOf(Futures.unwrap(failure).getMessage()));
                if (recentlyFailedTargets.add(target)) {
                  loop.schedule(FAILURE_PENALTY, () -> recentlyFailedTargets.remove(target));
                }
                return Futures.completedVoid();
              });
    }

    /** Returns the record's new version. */
    private CompletableFuture<Integer> replaceRecord(int expectedVersion, FileRecord.Builder next) {
      next.setFormatVersion(
          next.hasShards() || next.hasPendingShards()
              ? Catalog.SHARDED_FILE_FORMAT_VERSION
              : Catalog.FILE_FORMAT_VERSION);
      return client
          .getCatalog()
          .replaceFile(fileId, expectedVersion, next.build())
          .thenApply(
              replaced -> {
                client.getCache().putFile(fileId, replaced.value());
                return replaced.version();
              })
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  // The write may have listed targets, which the next inventory must see.
                  client.getCache().removeFile(fileId);
                }
              });
    }
  }
}
