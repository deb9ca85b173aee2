package io.regionstore.fileservice.server;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.SpaceClass;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.erasure.RangeSource;
import io.regionstore.fileservice.erasure.ShardDigest;
import io.regionstore.fileservice.erasure.ShardRead;
import io.regionstore.fileservice.wire.BuildRequest;
import io.regionstore.fileservice.wire.BuildResponse;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Throttle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One {@link BuildRequest} in progress: a shard from replicas or from shards of any code, or a
 * replica from shards. The result gets its permanent name only after it has been read back from the
 * disk and compared with the checksums of the conversion. Owned by the event loop.
 */
final class ShardBuild {
  /** A computed byte takes up to six from the network, so it counts twice in the repair rate. */
  private static final int THROTTLE_COST_FACTOR = 2;

  private final Environment environment;
  private final ReplicaStore store;
  private final Throttle throttle;
  private final BiFunction<Address, RangeRequest, CompletableFuture<byte[]>> sourceReader;
  private final BuildRequest request;
  private final ErasureCode code;
  private final long shardLength;

  /** The code of the sources, if they are shards. */
  private final ErasureCode sourceCode;

  /** Indexes into the request's source addresses. A source that fails moves to the end. */
  private final List<Integer> sourceIndexes;

  ShardBuild(
      Environment environment,
      ReplicaStore store,
      Throttle throttle,
      BiFunction<Address, RangeRequest, CompletableFuture<byte[]>> sourceReader,
      BuildRequest request) {
    this.environment = environment;
    this.store = store;
    this.throttle = throttle;
    this.sourceReader = sourceReader;
    this.request = request;
    this.code = ErasureCode.fromLayout(request.getLayout());
    this.shardLength = code.getShardLength(request.getFileLength());
    this.sourceCode =
        request.hasSourceLayout() ? ErasureCode.fromLayout(request.getSourceLayout()) : code;
    this.sourceIndexes = new ArrayList<>(request.getSourceIndexesList());
  }

  long getReplicaId() {
    return request.hasShardIndex()
        ? code.getShardId(request.getFileId(), request.getShardIndex())
        : request.getFileId();
  }

  /** Keeps a present replica that passes the verification, and otherwise marks and replaces it. */
  CompletableFuture<BuildResponse> run() {
    Replica present = store.findReplica(getReplicaId());
    return present == null
        ? buildReplica()
        : verifyReplica(present)
            .exceptionallyCompose(
                failure -> {
                  present.checkForDamage(failure);
                  return buildReplica();
                });
  }

  private boolean isConversion() {
    return request.getLayout().getChecksumsCount() == 0;
  }

  private CompletableFuture<BuildResponse> buildReplica() {
    var response = new CompletableFuture<BuildResponse>();
    return store
        .rebuildReplica(
            getReplicaId(),
            /* mayUseReserve= */ false,
            replica ->
                fillReplica(replica)
                    .thenCompose(_ -> verifyReplica(replica))
                    .thenAccept(response::complete))
        .thenCompose(_ -> response);
  }

  private CompletableFuture<Void> fillReplica(Replica replica) {
    RangeSource content = selectContent();
    return forEachChunk(
            request.hasShardIndex() ? shardLength : request.getFileLength(),
            chunk -> {
              store.getSpace().claimSpace(SpaceClass.STORE_FILE, chunk.length());
              return throttle
                  .awaitPermit(THROTTLE_COST_FACTOR * chunk.length())
                  .thenCompose(_ -> content.readRange(chunk.offset(), chunk.length()))
                  .thenCompose(
                      bytes -> replica.appendCopy(Priority.BULK_WRITE, chunk.offset(), bytes));
            })
        .thenCompose(_ -> replica.finish());
  }

  private RangeSource selectContent() {
    if (!request.hasShardIndex()) {
      return joinSourceShards();
    }
    int shardIndex = request.getShardIndex();
    if (!isConversion()) {
      return openShard(shardIndex);
    }
    List<RangeSource> slices =
        sliceFile(
            request.hasSourceLayout()
                ? joinSourceShards()
                : (offset, length) ->
                    readFromReplicas(
                        new RangeRequest(request.getFileId(), offset, length),
                        List.copyOf(sourceIndexes)));
    if (shardIndex < slices.size()) {
      return slices.get(shardIndex);
    }
    return (offset, length) ->
        Futures.collectAll(slices.stream().map(it -> it.readRange(offset, length)).toList())
            .thenCompose(
                ranges ->
                    Futures.computeInBackground(
                        environment, () -> code.encodeShard(shardIndex, ranges)));
  }

  private RangeSource joinSourceShards() {
    return RangeSource.joinShards(
        sourceCode.getShardLength(request.getFileLength()), this::openShard);
  }

  private List<RangeSource> sliceFile(RangeSource file) {
    return IntStream.range(0, code.getDataShardCount())
        .mapToObj(index -> file.sliceFrom(index * shardLength, request.getFileLength()))
        .toList();
  }

  private RangeSource openShard(int shardIndex) {
    return (offset, length) -> {
      var indexes = new ArrayList<>(sourceIndexes);
      // A shard that a decode would read anyway is read alone.
      if (indexes.subList(0, sourceCode.getDataShardCount()).remove(Integer.valueOf(shardIndex))) {
        indexes.addFirst(shardIndex);
      }
      return new ShardRead(
              environment,
              sourceCode,
              shardIndex,
              indexes,
              index ->
                  readSource(
                      index,
                      new RangeRequest(
                          sourceCode.getShardId(request.getFileId(), index), offset, length)))
          .start();
    };
  }

  private CompletableFuture<byte[]> readFromReplicas(RangeRequest range, List<Integer> indexes) {
    CompletableFuture<byte[]> read = readSource(indexes.getFirst(), range);
    return indexes.size() == 1
        ? read
        : read.exceptionallyCompose(
            _ -> readFromReplicas(range, indexes.subList(1, indexes.size())));
  }

  private CompletableFuture<byte[]> readSource(int sourceIndex, RangeRequest range) {
    return Futures.invoke(
            () -> sourceReader.apply(Address.parse(request.getSourceAddresses(sourceIndex)), range))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                sourceIndexes.sort(Comparator.comparing(index -> index == sourceIndex));
              }
            });
  }

  private CompletableFuture<BuildResponse> verifyReplica(Replica replica) {
    RangeSource stored = (offset, length) -> replica.read(Priority.BULK_READ, offset, length);
    return replica
        .loadExtent(Priority.BULK_READ)
        .thenCompose(
            extent -> {
              if (extent.isDamaged()) {
                return Futures.fail(
                    ErrorCode.CORRUPTED, "replicaId=%d is damaged".formatted(getReplicaId()));
              }
              return request.hasShardIndex()
                  ? verifyShard(request.getShardIndex(), stored)
                  : verifyDataShards(sliceFile(stored));
            });
  }

  private CompletableFuture<BuildResponse> verifyDataShards(List<RangeSource> shards) {
    return Futures.awaitAll(
            IntStream.range(0, shards.size())
                .mapToObj(index -> verifyShard(index, shards.get(index)))
                .toList())
        .thenApply(_ -> BuildResponse.getDefaultInstance());
  }

  private CompletableFuture<BuildResponse> verifyShard(int shardIndex, RangeSource shard) {
    var digest = new ShardDigest();
    return forEachChunk(
            shardLength,
            chunk -> shard.readRange(chunk.offset(), chunk.length()).thenAccept(digest::addBytes))
        .thenApply(
            _ -> {
              BuildResponse response = digest.createResponse();
              if (!isConversion()) {
                checkChecksum(shardIndex, response.getChecksum());
              }
              return response;
            });
  }

  private void checkChecksum(int shardIndex, int checksum) {
    int expectedChecksum = request.getLayout().getChecksums(shardIndex);
    if (checksum != expectedChecksum) {
      throw new StoreException(
          ErrorCode.CORRUPTED,
          "shardIndex=%d of fileId=%d has checksum=%08x, expected %08x"
              .formatted(shardIndex, request.getFileId(), checksum, expectedChecksum));
    }
  }

  private CompletableFuture<Void> forEachChunk(
      long length, Function<RangeRequest, CompletableFuture<?>> action) {
    List<RangeRequest> chunks =
        LongStream.iterate(0, offset -> offset < length, offset -> offset + FileMethods.CHUNK_BYTES)
            .mapToObj(
                offset ->
                    new RangeRequest(
                        getReplicaId(),
                        offset,
                        (int) Math.min(FileMethods.CHUNK_BYTES, length - offset)))
            .toList();
    return AsyncLoops.forEach(environment.getEventLoop(), chunks, 1, action);
  }
}
