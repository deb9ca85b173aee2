package io.regionstore.regionserver;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One shard's transport. It forwards the rows of a client's request to the shards of this process
 * that own them, so a client may send any request to any shard.
 *
 * <p>It routes by this shard's copy of the cluster map, which is a hint: the receiving shard checks
 * ownership as usual, and never forwards again. Unknown keys stay on this shard, which rejects
 * them.
 */
final class ShardRouter implements Transport {
  private final Transport delegate;
  private final EventLoop loop;
  private final int shardIndex;
  private final List<ShardRouter> routers;
  private final LongFunction<RangeIndex<RegionLocation>> locationsByTableId;

  /** The handlers without routing. Confined to {@link #loop}. */
  private final Map<Integer, Function<?, ?>> localHandlersByMethodId = new HashMap<>();

  private final Map<Integer, Function<?, ?>> routingHandlersByMethodId = new HashMap<>();

  /** {@code routers} must have those of all shards, in index order, before any shard starts. */
  ShardRouter(
      ProcessContext context,
      List<ShardRouter> routers,
      LongFunction<RangeIndex<RegionLocation>> locationsByTableId) {
    delegate = context.transport();
    loop = context.environment().getEventLoop();
    shardIndex = context.address().shardIndex();
    this.routers = routers;
    this.locationsByTableId = locationsByTableId;
    addRoutingHandler(DataMethods.WRITE, this::routeWrite);
    addRoutingHandler(DataMethods.GET, this::routeGet);
    addRoutingHandler(DataMethods.MULTI_SCAN, this::routeMultiScan);
    addRoutingHandler(
        DataMethods.SCAN,
        scan -> callShard(findScanOwner(scan.getTableId(), scan), DataMethods.SCAN, scan));
    addRoutingHandler(
        DataMethods.UPDATE,
        update ->
            callShard(findOwner(update.getTableId(), update.getKey()), DataMethods.UPDATE, update));
    addRoutingHandler(
        DataMethods.DELETE_RANGE,
        request ->
            callShard(
                findOwner(request.getTableId(), request.getStartKey()),
                DataMethods.DELETE_RANGE,
                request));
    addRoutingHandler(DataMethods.REPORT_COMPLETED_OPERATIONS, this::broadcastCompletedOperations);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return delegate.call(address, method, request, timeout);
  }

  @Override
  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    localHandlersByMethodId.put(method.id(), handler);
    delegate.serve(method, getHandler(routingHandlersByMethodId, method, handler));
  }

  private CompletableFuture<WriteResponse> routeWrite(WriteRequest request) {
    RangeIndex<RegionLocation> locations = locationsByTableId.apply(request.tableId());
    IntStream.Builder owners = IntStream.builder();
    var entry = new RowEntryCursor();
    entry.reset(request.entries(), 0, request.length());
    for (int rowCount = 1; entry.advance(); rowCount++) {
      Limits.checkElementCount("rows in a write request", rowCount);
      owners.add(
          getOwner(locations.find(entry.getArray(), entry.getKeyOffset(), entry.getKeyLength())));
    }
    return routeBatch(
        DataMethods.WRITE,
        request,
        owners.build().toArray(),
        BatchPartition::selectRows,
        BatchPartition::mergeWrites);
  }

  private CompletableFuture<GetResponse> routeGet(GetRequest request) {
    var owners = new int[request.getKeysCount()];
    Arrays.setAll(owners, index -> findOwner(request.getTableId(), request.getKeys(index)));
    return routeBatch(
        DataMethods.GET, request, owners, BatchPartition::selectKeys, BatchPartition::mergeGets);
  }

  private CompletableFuture<MultiScanResponse> routeMultiScan(MultiScanRequest request) {
    var owners = new int[request.getScansCount()];
    Arrays.setAll(owners, index -> findScanOwner(request.getTableId(), request.getScans(index)));
    return routeBatch(
        DataMethods.MULTI_SCAN,
        request,
        owners,
        BatchPartition::selectScans,
        BatchPartition::mergeScans);
  }

  private CompletableFuture<Empty> broadcastCompletedOperations(CompletedOperations completed) {
    for (int index = 0; index < routers.size(); index++) {
      // A lost report costs only the space of its deduplication records.
      var _ = callShard(index, DataMethods.REPORT_COMPLETED_OPERATIONS, completed);
    }
    return completedFuture(Empty.getDefaultInstance());
  }

  /** Sends each shard its part of {@code request}, and responds after all of them have. */
  private <Q, R> CompletableFuture<R> routeBatch(
      RpcMethod<Q, R> method,
      Q request,
      int[] owners,
      BiFunction<Q, List<Integer>, Q> partSelector,
      BiFunction<BatchPartition, List<CompletableFuture<R>>, R> responseMerger) {
    if (hasSingleOwner(owners)) {
      return callShard(owners.length == 0 ? shardIndex : owners[0], method, request);
    }
    var partition = new BatchPartition(owners);
    List<CompletableFuture<R>> responses =
        partition.getParts().stream()
            .map(
                part ->
                    callShard(
                        part.shardIndex(),
                        method,
                        partSelector.apply(request, part.elementIndexes())))
            .toList();
    return Futures.awaitEnd(Futures.awaitAll(responses))
        .thenApply(_ -> responseMerger.apply(partition, responses));
  }

  /** Runs the handler of the shard at {@code targetIndex}, and completes on this shard's loop. */
  private <Q, R> CompletableFuture<R> callShard(
      int targetIndex, RpcMethod<Q, R> method, Q request) {
    if (targetIndex == shardIndex) {
      return Futures.invoke(() -> handleLocally(method, request));
    }
    ShardRouter target = routers.get(targetIndex);
    var response = new CompletableFuture<R>();
    target.loop.execute(
        CurrentCaller.propagateCaller(
            () ->
                Futures.handleOutcome(
                    Futures.invoke(() -> target.handleLocally(method, request)),
                    value -> loop.execute(() -> response.complete(value)),
                    failure -> loop.execute(() -> response.completeExceptionally(failure)))));
    return response;
  }

  private <Q, R> CompletableFuture<R> handleLocally(RpcMethod<Q, R> method, Q request) {
    return getHandler(
            localHandlersByMethodId,
            method,
            _ -> Futures.fail(ErrorCode.UNAVAILABLE, "the shard is starting"))
        .apply(request);
  }

  private int findOwner(long tableId, ByteString key) {
    return getOwner(locationsByTableId.apply(tableId).find(key.toByteArray(), 0, key.size()));
  }

  private int findScanOwner(long tableId, ScanRequest scan) {
    return scan.getIsReverse()
        ? getOwner(locationsByTableId.apply(tableId).findBelow(scan.getEndKey().toByteArray()))
        : findOwner(tableId, scan.getStartKey());
  }

  /** A location may name a shard of an earlier process that had more shards. */
  private int getOwner(@Nullable RegionLocation location) {
    return location == null || location.getShardIndex() >= routers.size()
        ? shardIndex
        : location.getShardIndex();
  }

  private static boolean hasSingleOwner(int[] owners) {
    for (int owner : owners) {
      if (owner != owners[0]) {
        return false;
      }
    }
    return true;
  }

  private <Q, R> void addRoutingHandler(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    routingHandlersByMethodId.put(method.id(), handler);
  }

  @SuppressWarnings("unchecked") // A method id determines the request and response types.
  private static <Q, R> Function<Q, CompletableFuture<R>> getHandler(
      Map<Integer, Function<?, ?>> handlersByMethodId,
      RpcMethod<Q, R> method,
      Function<Q, CompletableFuture<R>> defaultHandler) {
    return (Function<Q, CompletableFuture<R>>)
        handlersByMethodId.getOrDefault(method.id(), defaultHandler);
  }
}
