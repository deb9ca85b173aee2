package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.InventoryResponse;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Supplies the records for reads. They come from the catalog, and while that does not respond, they
 * are derived from the replicas and shards that the file servers report. Owned by the event loop.
 *
 * <p>An id and an offset determine a byte, so any holder serves the right one. A derived record
 * proves neither a seal nor a length, so it never enters the {@link SealedFileCache}.
 */
final class FileLocator {
  private static final Duration CATALOG_HEDGE_DELAY = Duration.ofSeconds(1);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CATALOG_RETRY_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_CONCURRENT_SEARCHES = 64;
  private static final int MAX_DERIVED_RECORD_COUNT = 10_000;

  /**
   * A record for reads. If {@code isDerived}, it lists only the holders that have responded, and
   * may be of a leftover layout. {@code otherLayouts} then has the records of the other ones.
   */
  record LocatedFile(FileRecord file, boolean isDerived, List<FileRecord> otherLayouts) {
    static LocatedFile fromCatalog(FileRecord file) {
      return new LocatedFile(file, false, List.of());
    }
  }

  /** A server's replica or shard. It may be damaged, because reads verify each page. */
  private record Copy(String serverName, long replicaId, long length) {}

  private record DerivedRecord(LocatedFile located, long catalogRetryNanos) {}

  private final EventLoop loop;
  private final ServerDirectory directory;
  private final SealedFileCache cache;
  private final TaskLimiter searches;
  private final Map<Long, CompletableFuture<List<Copy>>> searchesByFileId = new HashMap<>();

  /** Least recently used first. */
  private final LinkedHashMap<Long, DerivedRecord> derivedRecords =
      new LinkedHashMap<>(16, 0.75f, true);

  FileLocator(EventLoop loop, ServerDirectory directory, SealedFileCache cache) {
    this.loop = loop;
    this.directory = directory;
    this.cache = cache;
    this.searches = new TaskLimiter(MAX_CONCURRENT_SEARCHES, loop);
  }

  /** Returns a record for a read that ends at {@code endOffset}, if possible without a call. */
  CompletableFuture<LocatedFile> getFile(long fileId, long endOffset) {
    DerivedRecord derived = derivedRecords.isEmpty() ? null : derivedRecords.get(fileId);
    if (derived != null && endOffset <= derived.located().file().getSealedLength()) {
      if (loop.getMonotonicNanos() - derived.catalogRetryNanos() >= 0) {
        putDerivedRecord(fileId, derived.located());
        var _ = readCatalog(fileId);
      }
      return completedFuture(derived.located());
    }
    return cache
        .findCachedFile(fileId)
        .map(file -> completedFuture(LocatedFile.fromCatalog(file)))
        .orElseGet(() -> reloadFile(fileId, endOffset));
  }

  /** As {@link #getFile}, but uses a cached record only if no other source has one. */
  CompletableFuture<LocatedFile> reloadFile(long fileId, long endOffset) {
    var result = new CompletableFuture<LocatedFile>();
    var hedge = new CompletableFuture<Void>();
    EventLoop.ScheduledTask timer = loop.schedule(CATALOG_HEDGE_DELAY, () -> hedge.complete(null));
    CompletableFuture<LocatedFile> load = readCatalog(fileId).thenApply(LocatedFile::fromCatalog);
    Futures.handleOutcome(
        load,
        (_, failure) -> {
          timer.cancel();
          if (failure != null && Futures.isTransient(failure)) {
            hedge.complete(null);
          } else {
            Futures.forward(load, result);
          }
        });
    Futures.forward(
        hedge
            .thenCompose(_ -> findCopies(fileId))
            .thenCompose(
                copies -> {
                  Optional<LocatedFile> derived = deriveRecord(fileId, endOffset, copies);
                  if (derived.isEmpty() || result.isDone()) {
                    return load.exceptionallyCompose(failure -> getCachedFile(fileId, failure));
                  }
                  putDerivedRecord(fileId, derived.get());
                  return completedFuture(derived.get());
                }),
        result);
    return result;
  }

  /** Returns the cached record, or fails with {@code cause} if there is none. */
  CompletableFuture<LocatedFile> getCachedFile(long fileId, Throwable cause) {
    return cache
        .findCachedFile(fileId)
        .map(file -> completedFuture(LocatedFile.fromCatalog(file)))
        .orElseGet(() -> failedFuture(cause));
  }

  private CompletableFuture<FileRecord> readCatalog(long fileId) {
    return cache
        .reloadFile(fileId)
        .whenComplete(
            (_, failure) -> {
              if (failure == null || !Futures.isTransient(failure)) {
                derivedRecords.remove(fileId);
              }
            });
  }

  private void putDerivedRecord(long fileId, LocatedFile file) {
    derivedRecords.put(
        fileId,
        new DerivedRecord(file, loop.getMonotonicNanos() + CATALOG_RETRY_INTERVAL.toNanos()));
    if (derivedRecords.size() > MAX_DERIVED_RECORD_COUNT) {
      derivedRecords.pollFirstEntry();
    }
  }

  private CompletableFuture<List<Copy>> findCopies(long fileId) {
    CompletableFuture<List<Copy>> runningSearch = searchesByFileId.get(fileId);
    if (runningSearch != null) {
      return runningSearch;
    }
    CompletableFuture<List<Copy>> search = searches.submit(() -> queryServers(fileId));
    searchesByFileId.put(fileId, search);
    Futures.handleOutcome(search, (_, _) -> searchesByFileId.remove(fileId));
    return search;
  }

  private CompletableFuture<List<Copy>> queryServers(long fileId) {
    return Futures.collectAll(
            directory.getServers().stream()
                .filter(RemoteServer::isResponsive)
                .map(server -> queryServer(server, fileId))
                .toList())
        .thenApply(copiesByServer -> copiesByServer.stream().flatMap(List::stream).toList());
  }

  /** Returns nothing if the call fails, as it does on a server of release 0.4.0. */
  private static CompletableFuture<List<Copy>> queryServer(RemoteServer server, long fileId) {
    FileRequest request = FileRequest.newBuilder().setFileId(fileId).build();
    return server
        .call(FileMethods.FIND_REPLICAS, request, CALL_TIMEOUT)
        .exceptionally(_ -> InventoryResponse.getDefaultInstance())
        .thenApply(
            response ->
                response.getReplicasList().stream()
                    .map(it -> new Copy(server.getName(), it.getFileId(), it.getLength()))
                    .toList());
  }

  /** Prefers replicas, because the shards beside them may be from a rejected conversion. */
  private static Optional<LocatedFile> deriveRecord(
      long fileId, long endOffset, List<Copy> copies) {
    List<FileRecord> layouts =
        Stream.concat(
                deriveReplicatedRecord(fileId, copies).stream(),
                Arrays.stream(ErasureCode.values())
                    .flatMap(code -> deriveShardedRecord(fileId, code, copies).stream()))
            .filter(file -> endOffset <= file.getSealedLength())
            .toList();
    return layouts.stream()
        .findFirst()
        .map(file -> new LocatedFile(file, true, layouts.subList(1, layouts.size())));
  }

  /** A replica may be incomplete. It then rejects a read beyond its end. */
  private static Optional<FileRecord> deriveReplicatedRecord(long fileId, List<Copy> copies) {
    FileRecord.Builder file = FileRecord.newBuilder();
    for (Copy copy : copies) {
      if (copy.replicaId() == fileId) {
        file.addReplicas(ReplicaLocation.newBuilder().setServerName(copy.serverName()))
            .setSealedLength(Math.max(file.getSealedLength(), copy.length()));
      }
    }
    return Optional.of(file.build()).filter(FileRecord::hasSealedLength);
  }

  /**
   * The shard length maps offsets to shards, so enough shards to decode the file must agree on it.
   * The record's length includes the padding. An absent shard has an arbitrary server.
   */
  private static Optional<FileRecord> deriveShardedRecord(
      long fileId, ErasureCode code, List<Copy> copies) {
    List<Long> shardIds = code.streamIndexes().map(it -> code.getShardId(fileId, it)).toList();
    List<Copy> shards = copies.stream().filter(it -> shardIds.contains(it.replicaId())).toList();
    long shardLength = shards.stream().mapToLong(Copy::length).max().orElse(0);
    var namesByShardId = new TreeMap<Long, String>();
    shards.stream()
        .filter(shard -> shard.length() == shardLength)
        .forEach(shard -> namesByShardId.putIfAbsent(shard.replicaId(), shard.serverName()));
    if (namesByShardId.size() < code.getDataShardCount()) {
      return Optional.empty();
    }
    String defaultName = namesByShardId.firstEntry().getValue();
    List<String> names =
        shardIds.stream().map(id -> namesByShardId.getOrDefault(id, defaultName)).toList();
    return Optional.of(
        FileRecord.newBuilder()
            .setSealedLength(shardLength * code.getDataShardCount())
            .setShards(ShardLayouts.createLayout(code, names))
            .build());
  }
}
