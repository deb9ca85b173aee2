package io.regionstore.regionserver.traffic;

import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.LoadResponse;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReadChangesResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.protocol.UpdateResponse;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import java.util.List;

/**
 * How the calls of one data method are counted, shortened and rejected. Clients merge operations
 * into calls, so each row or scan page of a call counts as a request.
 */
public abstract class CallAccounting<Q, R> {
  public static final CallAccounting<WriteRequest, WriteResponse> WRITE = new Write();
  public static final CallAccounting<UpdateRequest, UpdateResponse> UPDATE = new Update();
  public static final CallAccounting<LoadRequest, LoadResponse> LOAD = new Load();
  public static final CallAccounting<GetRequest, GetResponse> GET = new Get();
  public static final CallAccounting<ScanRequest, ScanResponse> SCAN = new Scan();
  public static final CallAccounting<MultiScanRequest, MultiScanResponse> MULTI_SCAN =
      new MultiScan();
  public static final CallAccounting<ReadChangesRequest, ReadChangesResponse> READ_CHANGES =
      new ReadChanges();

  /** The first {@code requestCount} requests of a call, which has {@code excessCount} more. */
  record Prefix<Q>(Q call, int requestCount, long writtenBytes, int excessCount) {}

  private final boolean isWrite;

  private CallAccounting(boolean isWrite) {
    this.isWrite = isWrite;
  }

  public final boolean isWrite() {
    return isWrite;
  }

  abstract long getTableId(Q call);

  abstract CallKind getKind(Q call);

  /** Returns the requests up to the one that reaches either bound. Both bounds are positive. */
  abstract Prefix<Q> selectPrefix(Q call, int maxRequestCount, double maxBytes);

  /** Returns the response to a {@code call} that no handler receives. */
  abstract R rejectCall(Q call, Rejection rejection);

  /** Rejects the requests after {@code prefix}. A client repeats unanswered reads by itself. */
  R rejectExcess(R response, Prefix<Q> prefix, Rejection rejection) {
    return response;
  }

  /** Returns how many of a call's {@code requestCount} requests {@code response} has served. */
  abstract int countServed(R response, int requestCount);

  long getReturnedBytes(R response) {
    return 0;
  }

  /** A page has at least one row, whatever its size limit. */
  private static ScanRequest limitPageSize(ScanRequest scan, double maxBytes) {
    int pageBytes = scan.getMaxPageBytes() > 0 ? scan.getMaxPageBytes() : Integer.MAX_VALUE;
    return maxBytes < pageBytes
        ? scan.toBuilder().setMaxPageBytes((int) Math.ceil(maxBytes)).build()
        : scan;
  }

  /** A rejection without indexes applies to the whole call. */
  private static int subtractRejected(int requestCount, List<Rejection> rejections) {
    int servedCount = requestCount;
    for (Rejection rejection : rejections) {
      servedCount -=
          rejection.getRowIndexesCount() == 0 ? requestCount : rejection.getRowIndexesCount();
    }
    return Math.max(0, servedCount);
  }

  private static final class Write extends CallAccounting<WriteRequest, WriteResponse> {
    Write() {
      super(/* isWrite= */ true);
    }

    @Override
    CallKind getKind(WriteRequest call) {
      return CallKind.WRITE;
    }

    @Override
    long getTableId(WriteRequest call) {
      return call.tableId();
    }

    @Override
    Prefix<WriteRequest> selectPrefix(WriteRequest call, int maxRequestCount, double maxBytes) {
      var entry = new RowEntryCursor();
      entry.reset(call.entries(), 0, call.length());
      int rowCount = 0;
      int length = 0;
      int excessCount = 0;
      while (entry.advance()) {
        if (rowCount < maxRequestCount && length < maxBytes) {
          rowCount++;
          length += entry.getLength();
        } else {
          excessCount++;
        }
      }
      return new Prefix<>(
          new WriteRequest(
              call.tableId(), call.schemaVersion(), call.entries(), length, call.isPooled()),
          rowCount,
          length,
          excessCount);
    }

    @Override
    WriteResponse rejectCall(WriteRequest call, Rejection rejection) {
      call.releaseEntries();
      return WriteResponse.newBuilder().addRejections(rejection).build();
    }

    @Override
    WriteResponse rejectExcess(
        WriteResponse response, Prefix<WriteRequest> prefix, Rejection rejection) {
      Rejection.Builder excess = rejection.toBuilder();
      for (int index = 0; index < prefix.excessCount(); index++) {
        excess.addRowIndexes(prefix.requestCount() + index);
      }
      return response.toBuilder().addRejections(excess).build();
    }

    @Override
    int countServed(WriteResponse response, int requestCount) {
      return subtractRejected(requestCount, response.getRejectionsList());
    }
  }

  private static final class Update extends CallAccounting<UpdateRequest, UpdateResponse> {
    Update() {
      super(/* isWrite= */ true);
    }

    @Override
    CallKind getKind(UpdateRequest call) {
      return CallKind.WRITE;
    }

    @Override
    long getTableId(UpdateRequest call) {
      return call.getTableId();
    }

    @Override
    Prefix<UpdateRequest> selectPrefix(UpdateRequest call, int maxRequestCount, double maxBytes) {
      return new Prefix<>(call, 1, call.getSerializedSize(), 0);
    }

    @Override
    UpdateResponse rejectCall(UpdateRequest call, Rejection rejection) {
      return UpdateResponse.newBuilder().setRejection(rejection).build();
    }

    @Override
    int countServed(UpdateResponse response, int requestCount) {
      return response.hasRejection() ? 0 : 1;
    }

    @Override
    long getReturnedBytes(UpdateResponse response) {
      return response.getResult().size();
    }
  }

  private static final class Load extends CallAccounting<LoadRequest, LoadResponse> {
    Load() {
      super(/* isWrite= */ true);
    }

    @Override
    CallKind getKind(LoadRequest call) {
      return CallKind.LOAD;
    }

    @Override
    long getTableId(LoadRequest call) {
      return call.getTableId();
    }

    @Override
    Prefix<LoadRequest> selectPrefix(LoadRequest call, int maxRequestCount, double maxBytes) {
      return new Prefix<>(call, 1, call.getFile().size(), 0);
    }

    @Override
    LoadResponse rejectCall(LoadRequest call, Rejection rejection) {
      return LoadResponse.newBuilder().setRejection(rejection).build();
    }

    @Override
    int countServed(LoadResponse response, int requestCount) {
      return response.hasRejection() ? 0 : 1;
    }
  }

  private static final class Get extends CallAccounting<GetRequest, GetResponse> {
    Get() {
      super(/* isWrite= */ false);
    }

    @Override
    CallKind getKind(GetRequest call) {
      return CallKind.GET;
    }

    @Override
    long getTableId(GetRequest call) {
      return call.getTableId();
    }

    @Override
    Prefix<GetRequest> selectPrefix(GetRequest call, int maxRequestCount, double maxBytes) {
      int keyCount = call.getKeysCount();
      if (keyCount <= maxRequestCount) {
        return new Prefix<>(call, keyCount, 0, 0);
      }
      GetRequest shortened =
          call.toBuilder()
              .clearKeys()
              .addAllKeys(call.getKeysList().subList(0, maxRequestCount))
              .build();
      return new Prefix<>(shortened, maxRequestCount, 0, keyCount - maxRequestCount);
    }

    @Override
    GetResponse rejectCall(GetRequest call, Rejection rejection) {
      return GetResponse.newBuilder().addRejections(rejection).build();
    }

    @Override
    int countServed(GetResponse response, int requestCount) {
      return subtractRejected(response.getRowsCount(), response.getRejectionsList());
    }

    @Override
    long getReturnedBytes(GetResponse response) {
      return response.getSerializedSize();
    }
  }

  private static final class Scan extends CallAccounting<ScanRequest, ScanResponse> {
    Scan() {
      super(/* isWrite= */ false);
    }

    @Override
    CallKind getKind(ScanRequest call) {
      return call.hasAggregate() ? CallKind.AGGREGATE : CallKind.SCAN;
    }

    @Override
    long getTableId(ScanRequest call) {
      return call.getTableId();
    }

    @Override
    Prefix<ScanRequest> selectPrefix(ScanRequest call, int maxRequestCount, double maxBytes) {
      return new Prefix<>(limitPageSize(call, maxBytes), 1, 0, 0);
    }

    @Override
    ScanResponse rejectCall(ScanRequest call, Rejection rejection) {
      return ScanResponse.newBuilder().setRejection(rejection).build();
    }

    @Override
    int countServed(ScanResponse response, int requestCount) {
      return response.hasRejection() ? 0 : 1;
    }

    @Override
    long getReturnedBytes(ScanResponse response) {
      return response.getSerializedSize() + response.getAggregate().getInputBytes();
    }
  }

  private static final class MultiScan extends CallAccounting<MultiScanRequest, MultiScanResponse> {
    MultiScan() {
      super(/* isWrite= */ false);
    }

    @Override
    CallKind getKind(MultiScanRequest call) {
      return CallKind.SCAN;
    }

    @Override
    long getTableId(MultiScanRequest call) {
      return call.getTableId();
    }

    @Override
    Prefix<MultiScanRequest> selectPrefix(
        MultiScanRequest call, int maxRequestCount, double maxBytes) {
      int scanCount = Math.min(call.getScansCount(), maxRequestCount);
      if (scanCount == call.getScansCount() && maxBytes == Double.POSITIVE_INFINITY) {
        return new Prefix<>(call, scanCount, 0, 0);
      }
      MultiScanRequest.Builder shortened = call.toBuilder().clearScans();
      for (ScanRequest scan : call.getScansList().subList(0, scanCount)) {
        shortened.addScans(limitPageSize(scan, maxBytes / scanCount));
      }
      return new Prefix<>(shortened.build(), scanCount, 0, call.getScansCount() - scanCount);
    }

    @Override
    MultiScanResponse rejectCall(MultiScanRequest call, Rejection rejection) {
      return MultiScanResponse.newBuilder().addRejections(rejection).build();
    }

    @Override
    int countServed(MultiScanResponse response, int requestCount) {
      return subtractRejected(response.getPagesCount(), response.getRejectionsList());
    }

    @Override
    long getReturnedBytes(MultiScanResponse response) {
      long sizeBytes = response.getSerializedSize();
      for (ScanResponse page : response.getPagesList()) {
        sizeBytes += page.getAggregate().getInputBytes();
      }
      return sizeBytes;
    }
  }

  private static final class ReadChanges
      extends CallAccounting<ReadChangesRequest, ReadChangesResponse> {
    ReadChanges() {
      super(/* isWrite= */ false);
    }

    @Override
    CallKind getKind(ReadChangesRequest call) {
      return CallKind.READ_CHANGES;
    }

    @Override
    long getTableId(ReadChangesRequest call) {
      return call.getTableId();
    }

    @Override
    Prefix<ReadChangesRequest> selectPrefix(
        ReadChangesRequest call, int maxRequestCount, double maxBytes) {
      return new Prefix<>(call, 1, 0, 0);
    }

    @Override
    ReadChangesResponse rejectCall(ReadChangesRequest call, Rejection rejection) {
      return ReadChangesResponse.newBuilder().addRejections(rejection).build();
    }

    @Override
    int countServed(ReadChangesResponse response, int requestCount) {
      return response.getResultsCount() == 0 ? 0 : 1;
    }

    @Override
    long getReturnedBytes(ReadChangesResponse response) {
      return response.getSerializedSize();
    }
  }
}
