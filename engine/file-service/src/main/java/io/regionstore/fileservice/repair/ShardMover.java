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
import io.regionstore.fileservice.wire.FileRequest;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts files to shards, to another code and back, and rebuilds and moves shards. Owned by the
 * event loop.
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

  /** Exceeds the time from a commit to the removal of what it has unlisted. */
  private static final Duration SPACE_RELEASE_DELAY =
      ReplicaRemover.REPLACED_LAYOUT_DELAY.plusSeconds(12);

  /** A request to {@code target}, which is expected to read from {@code sources}. */
  private record Build(RemoteServer target, BuildRequest request, List<RemoteServer> sources) {}

  private final EventLoop loop;
  private final FileServiceClient client;
  private final Supplier<Long> repairBytesPerSecond;
  private final Set<Long> changingFileIds = new HashSet<>();
  private final Set<RemoteServer> recentlyFailedTargets = new HashSet<>();
  private final Map<RemoteServer, Integer> incomingCounts = new HashMap<>();
  private final Map<RemoteServer, Integer> outgoingCounts = new HashMap<>();
  private final Map<RemoteServer, Long> incomingBytes = new HashMap<>();
  private int recentCodeChangeCount;

  ShardMover(ProcessContext context, FileServiceClient client) {
    this.loop = context.environment().getEventLoop();
    this.client = client;
    this.repairBytesPerSecond = context.settings().watchValue(FileServiceSettings.REPAIR_RATE);
  }

  int getIncomingCount(RemoteServer server) {
    return incomingCounts.getOrDefault(server, 0);
  }

  /** Returns the length of all that {@code server} is building. */
  long getIncomingBytes(RemoteServer server) {
    return incomingBytes.getOrDefault(server, 0L);
  }

  /** Returns whether a change of code runs, or may not have freed its old shards yet. */
  boolean hasRecentCodeChange() {
    return recentCodeChangeCount > 0;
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
    BuildRequest request = build.request();
    long length =
        request.hasShardIndex()
            ? ErasureCode.fromLayout(request.getLayout()).getShardLength(request.getFileLength())
            : request.getFileLength();
    incomingBytes.merge(build.target(), delta * length, Long::sum);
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
    private boolean hasParityMismatch;

    /** The committed shards that must match their checksums before the builds read them. */
    private List<Integer> verifiedSourceIndexes = List.of();

    private Change(long fileId, Versioned<FileRecord> stored) {
      this.fileId = fileId;
      this.file = ShardLayouts.clearPendingTargets(stored.value()).build();
      this.version = stored.version();
    }

    /** Returns whether the change has failed because the new shards contradict each other. */
    boolean hasParityMismatch() {
      return hasParityMismatch;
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
      return executeConversion(code, layout);
    }

    /**
     * Replaces the shards with those of {@code code} on {@code targets}, if all of them succeed. No
     * server stores the whole file.
     */
    CompletableFuture<Void> changeCode(
        ErasureCode code, List<RemoteServer> targets, IntPredicate isIntact) {
      ShardLayout layout = createLayout(code, targets);
      List<RemoteServer> sources = client.getDirectory().getServers(file.getShards());
      List<Integer> order = listIntactShardsFirst(file.getShards(), isIntact);
      BuildRequest.Builder request =
          createRequest(layout, sources, order).setSourceLayout(file.getShards());
      for (int index = 0; index < targets.size(); index++) {
        addBuild(
            index, new Build(targets.get(index), request.setShardIndex(index).build(), sources));
      }
      // The new shards would agree with each other even if all were computed from a wrong source.
      verifiedSourceIndexes = order.stream().filter(isIntact::test).toList();
      recentCodeChangeCount++;
      return executeConversion(code, layout)
          .whenComplete(
              (_, _) -> loop.schedule(SPACE_RELEASE_DELAY, () -> recentCodeChangeCount--));
    }

    /** Rejected shards would otherwise stay for a while, and the next attempt would reuse them. */
    private void deleteBuiltShards(ErasureCode code) {
      builds.forEach(
          (index, build) -> {
            var request =
                FileRequest.newBuilder().setFileId(code.getShardId(fileId, index)).build();
            Futures.logFailure(
                build.target().call(FileMethods.DELETE_IF_UNLISTED, request, MIN_BUILD_TIMEOUT),
                "deleting a rejected shard of fileId=" + fileId);
          });
    }

    private static List<Integer> listIntactShardsFirst(ShardLayout layout, IntPredicate isIntact) {
      return ErasureCode.fromLayout(layout)
          .streamIndexes()
          .sorted(Comparator.comparing(index -> !isIntact.test(index)))
          .toList();
    }

    private CompletableFuture<Void> executeConversion(ErasureCode code, ShardLayout layout) {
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
              })
          .whenComplete(
              (_, _) -> {
                if (hasParityMismatch) {
                  deleteBuiltShards(code);
                }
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
      List<Integer> order = listIntactShardsFirst(layout, isIntact);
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
          "fileId={} keeps its layout, because its new shards contradict each other", fileId);
      hasParityMismatch = true;
      failures.add("the shards contradict each other");
      return false;
    }

    private CompletableFuture<Void> execute(
        FileRecord.Builder listed, Supplier<FileRecord.Builder> outcome) {
      return replaceRecord(version, listed)
          .thenCompose(
              listedVersion ->
                  verifyHolders(verifiedSourceIndexes)
                      .thenCompose(_ -> failures.isEmpty() ? runBuilds() : Futures.completedVoid())
                      .thenCompose(_ -> commitRecord(listedVersion, outcome.get())))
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
      return verifyHolders(
          IntStream.range(0, file.getShards().getChecksumsCount()).boxed().toList());
    }

    /** A holder rebuilds its shard if that differs from its checksum. */
    private CompletableFuture<Void> verifyHolders(List<Integer> indexes) {
      List<RemoteServer> holders = client.getDirectory().getServers(file.getShards());
      return Futures.awaitAll(
          indexes.stream()
              .map(
                  index ->
                      runBuild(
                          planShardBuild(index, holders.get(index), other -> other != index),
                          _ -> {}))
              .toList());
    }

    /**
     * Discards the response of a target that has failed or restarted while others were building.
     */
    private CompletableFuture<Void> runBuilds() {
      var mountIds = new HashMap<Integer, Optional<Long>>();
      builds.keySet().forEach(index -> mountIds.put(index, findMountId(index)));
      return Futures.awaitAll(
              builds.entrySet().stream()
                  .map(
                      it ->
                          runBuild(it.getValue(), response -> responses.put(it.getKey(), response)))
                  .toList())
          // The free space in a status must include a build before its reservation ends.
          .thenCompose(
              _ ->
                  Futures.awaitAll(
                      builds.values().stream().map(it -> it.target().probeStatus()).toList()))
          .thenRun(
              () ->
                  responses
                      .keySet()
                      .removeIf(index -> !findMountId(index).equals(mountIds.get(index))));
    }

    private Optional<Long> findMountId(int index) {
      return requireNonNull(builds.get(index)).target().getStatus().map(ServerStatus::getMountId);
    }

    private CompletableFuture<Void> runBuild(Build build, Consumer<BuildResponse> responseHandler) {
      RemoteServer target = build.target();
      // All running builds may share one server's repair rate.
      Duration timeout =
          MIN_BUILD_TIMEOUT.plusSeconds(
              FileMethods.MAX_CONCURRENT_COPIES
                  * file.getSealedLength()
                  / repairBytesPerSecond.get());
      return ReplicaMover.abortOnServerFailure(
              loop, target, target.call(FileMethods.BUILD, build.request(), timeout))
          .thenAccept(responseHandler)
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
