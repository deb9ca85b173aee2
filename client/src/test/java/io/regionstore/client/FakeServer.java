package io.regionstore.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.regionstore.client.FakeCluster.DeduplicationRecord;
import io.regionstore.client.FakeCluster.Region;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AggregatePage;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.CheckAndMutate;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.protocol.UpdateResponse;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A region server of a {@link FakeCluster}, with injectable rejections and a stale map. */
public final class FakeServer {
  private static final int MAX_ROWS_PER_RESPONSE = 7;

  final SimulatedProcess process;
  final List<WriteRequest> writeRequests = new ArrayList<>();
  final List<UpdateRequest> updateRequests = new ArrayList<>();
  final List<ScanRequest> scanRequests = new ArrayList<>();

  /** Returns the reason for which a hosted key is rejected, or null. */
  Function<String, Rejection.Reason> rejectionInjector = key -> null;

  int requestIntervalMicros;

  /** The map that lookups see, or null for the current one. */
  List<Region> staleRegions;

  private final FakeCluster cluster;

  FakeServer(FakeCluster cluster, SimulatedProcess process) {
    this.cluster = cluster;
    this.process = process;
    serve(DataMethods.GET_CLUSTER_INFO, _ -> getClusterInfo());
    serve(DataMethods.LOCATE, this::locateRegions);
    serve(DataMethods.WRITE, this::writeRows);
    serve(DataMethods.UPDATE, this::updateRow);
    serve(DataMethods.GET, this::getRows);
    serve(DataMethods.SCAN, this::scanPage);
    serve(AdminMethods.DESCRIBE_TABLE, _ -> cluster.schema);
  }

  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, R> handler) {
    process
        .getContext()
        .transport()
        .serve(method, request -> Futures.invoke(() -> completedFuture(handler.apply(request))));
  }

  private ClusterInfo getClusterInfo() {
    var info = ClusterInfo.newBuilder().setMasterAddress(cluster.masterAddress);
    cluster.servers.forEach(
        server -> info.addRegionServerAddresses(server.process.getAddress().toString()));
    return info.build();
  }

  private LocateResponse locateRegions(LocateRequest request) {
    cluster.lookupCount++;
    if (!request.getTableName().equals(cluster.schema.getName())) {
      throw new StoreException(ErrorCode.NOT_FOUND, "no table '" + request.getTableName() + "'");
    }
    List<Region> regions = staleRegions == null ? cluster.regions : staleRegions;
    int first = FakeCluster.findRegionIndex(regions, request.getKey(), request.getIsReverse());
    int step = request.getIsReverse() ? -1 : 1;
    var response =
        LocateResponse.newBuilder()
            .setSchema(cluster.schema)
            .setClusterId(cluster.clusterId)
            .setUptimeMicros(cluster.getUptimeMicros());
    IntStream.iterate(first, index -> index >= 0 && index < regions.size(), index -> index + step)
        .limit(request.getMaxLocationCount())
        .forEach(index -> response.addLocations(cluster.encodeLocation(regions.get(index))));
    return response.build();
  }

  private Rejection.Builder checkKey(long tableId, int version, ByteString key, boolean isReverse) {
    Region region = cluster.findRegion(key, isReverse);
    var rejection = Rejection.newBuilder();
    if (tableId != cluster.schema.getTableId() || version != cluster.schema.getVersion()) {
      return rejection.setReason(Rejection.Reason.STALE_SCHEMA);
    }
    if (!region.owner().equals(this)) {
      return rejection
          .setReason(Rejection.Reason.NOT_SERVING)
          .setLocation(cluster.encodeLocation(region));
    }
    Rejection.Reason reason = rejectionInjector.apply(key.toStringUtf8());
    return reason == null
        ? null
        : rejection.setReason(reason).setRetryDelayMicros(1000).setMessage("injected");
  }

  private Rejection.Builder checkWrite(
      long tableId, int version, ByteString key, DeduplicationRecord deduplicationRecord) {
    return deduplicationRecord.timeNanos() > cluster.discardedTimeNanos
        ? checkKey(tableId, version, key, false)
        : Rejection.newBuilder()
            .setReason(Rejection.Reason.STALE_OPERATION_ID)
            .setDiscardedOperationTimeNanos(cluster.discardedTimeNanos);
  }

  private WriteResponse writeRows(WriteRequest request) {
    writeRequests.add(request);
    var response =
        WriteResponse.newBuilder()
            .setUptimeMicros(cluster.getUptimeMicros())
            .setRequestIntervalMicros(requestIntervalMicros);
    var entry = new RowEntryCursor();
    entry.reset(request.entries(), 0, request.length());
    for (int index = 0; entry.advance(); index++) {
      ByteString key = ByteString.copyFrom(entry.copyKey());
      var deduplicationRecord =
          new DeduplicationRecord(entry.getClientId(), entry.getOperationTimeNanos());
      var rejection =
          checkWrite(request.tableId(), request.schemaVersion(), key, deduplicationRecord);
      if (rejection == null) {
        ByteString cells =
            ByteString.copyFrom(
                entry.getArray(), entry.getMutationsOffset(), entry.getMutationsLength());
        cluster.applyOnce(deduplicationRecord, key, () -> cells);
      } else {
        response.addRejections(rejection.addRowIndexes(index));
      }
    }
    return response.build();
  }

  /** A condition holds if the row exists. An increment yields the row's number of cells. */
  private UpdateResponse updateRow(UpdateRequest request) {
    updateRequests.add(request);
    ByteString key = request.getKey();
    var deduplicationRecord =
        new DeduplicationRecord(request.getClientId(), request.getOperationTimeNanos());
    var rejection =
        checkWrite(request.getTableId(), request.getSchemaVersion(), key, deduplicationRecord);
    var response = UpdateResponse.newBuilder();
    if (rejection != null) {
      return response.setRejection(rejection).build();
    }
    if (request.hasCheckAndMutate()) {
      CheckAndMutate update = request.getCheckAndMutate();
      boolean isMatch = cluster.cellsByKey.containsKey(key);
      cluster.applyOnce(
          deduplicationRecord,
          key,
          isMatch ? update::getMutationsIfTrue : update::getMutationsIfFalse);
      return response.setResult(ByteString.copyFrom(new byte[] {(byte) (isMatch ? 1 : 0)})).build();
    }
    long count = cluster.listValues(key.toStringUtf8()).size() + 1L;
    var cell = new ByteWriter(0);
    PackedMutations.writeSetCell(
        cell, 1, new byte[0], 0, ByteBuffer.allocate(Long.BYTES).putLong(count).array());
    return response
        .setResult(cluster.applyOnce(deduplicationRecord, key, cell::toByteString))
        .build();
  }

  private GetResponse getRows(GetRequest request) {
    var response = GetResponse.newBuilder();
    for (int index = 0; index < Math.min(request.getKeysCount(), MAX_ROWS_PER_RESPONSE); index++) {
      ByteString key = request.getKeys(index);
      var rejection = checkKey(request.getTableId(), request.getSchemaVersion(), key, false);
      if (rejection == null) {
        response.addRows(selectCells(cluster.cellsByKey.get(key), request.getSelection()));
        if (request.getSelection().getIsKeysOnly() && cluster.cellsByKey.containsKey(key)) {
          response.addPresentRowIndexes(index);
        }
      } else {
        response.addRows(ByteString.EMPTY).addRejections(rejection.addRowIndexes(index));
      }
    }
    return response.build();
  }

  private ScanResponse scanPage(ScanRequest request) {
    scanRequests.add(request);
    boolean isReverse = request.getIsReverse();
    ByteString firstKey = isReverse ? request.getEndKey() : request.getStartKey();
    var rejection = checkKey(request.getTableId(), request.getSchemaVersion(), firstKey, isReverse);
    if (rejection != null) {
      return ScanResponse.newBuilder().setRejection(rejection).build();
    }
    var requested = new KeyRange(request.getStartKey(), request.getEndKey());
    KeyRange covered = requested.intersect(cluster.findRegion(firstKey, isReverse).range());
    ByteString resumeKey =
        covered.equals(requested) ? ByteString.EMPTY : isReverse ? covered.start() : covered.end();
    int maxRowCount =
        request.getMaxRowCount() == 0
            ? MAX_ROWS_PER_RESPONSE
            : Math.min(MAX_ROWS_PER_RESPONSE, request.getMaxRowCount());
    var rows = new ByteWriter(0);
    int rowCount = 0;
    for (var row : (isReverse ? cluster.cellsByKey.reversed() : cluster.cellsByKey).entrySet()) {
      if (covered.contains(row.getKey())) {
        rows.writeField(row.getKey().toByteArray());
        rows.writeField(selectCells(row.getValue(), request.getSelection()).toByteArray());
        if (++rowCount == maxRowCount) {
          resumeKey =
              isReverse ? row.getKey() : row.getKey().concat(ByteString.copyFrom(new byte[1]));
          break;
        }
      }
    }
    if (request.hasAggregate()) {
      AggregatePage.Builder count = AggregatePage.newBuilder().setRowCount(rowCount);
      if (rowCount > 0) {
        count.addGroupsBuilder().setRowCount(rowCount);
      }
      return ScanResponse.newBuilder().setAggregate(count).setResumeKey(resumeKey).build();
    }
    return ScanResponse.newBuilder().setRows(rows.toByteString()).setResumeKey(resumeKey).build();
  }

  private static ByteString selectCells(ByteString cells, CellSelection selection) {
    return cells == null || selection.getIsKeysOnly() ? ByteString.EMPTY : cells;
  }
}
