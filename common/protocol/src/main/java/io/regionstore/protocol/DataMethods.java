package io.regionstore.protocol;

import static io.regionstore.protocol.AdminMethods.defineMethod;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;

/** The calls that clients make to region servers, and to the master for the metadata table. */
public final class DataMethods {
  /** The table that the master hosts. It describes all other tables. */
  public static final String METADATA_TABLE_NAME = "regionstore.metadata";

  public static final long METADATA_TABLE_ID = 0;

  /** A write request of this size is bulk work, which small operations do not wait behind. */
  public static final int LARGE_WRITE_BYTES = 128 << 10;

  /** A read of more rows is bulk work. */
  public static final int MAX_SMALL_ROW_COUNT = 256;

  /** Served by every region server and master, active or not. Also a probe for liveness. */
  public static final RpcMethod<Empty, ClusterInfo> GET_CLUSTER_INFO =
      defineMethod(1, "GetClusterInfo", Empty.parser(), ClusterInfo.parser());

  /** Fails with {@code NOT_FOUND} only if the active master confirms that the table is absent. */
  public static final RpcMethod<LocateRequest, LocateResponse> LOCATE =
      defineMethod(2, "Locate", LocateRequest.parser(), LocateResponse.parser());

  public static final RpcMethod<WriteRequest, WriteResponse> WRITE =
      new RpcMethod<>(
          3,
          "Write",
          TrafficClass.DATA,
          WriteRequest.CODEC,
          Codec.forProtobuf(WriteResponse.parser()));

  /** {@link #WRITE} on a connection of its own, for at least {@link #LARGE_WRITE_BYTES}. */
  public static final RpcMethod<WriteRequest, WriteResponse> LARGE_WRITE =
      new RpcMethod<>(
          WRITE.id(),
          WRITE.name(),
          TrafficClass.LARGE_WRITE,
          WRITE.requestCodec(),
          WRITE.responseCodec());

  public static final RpcMethod<UpdateRequest, UpdateResponse> UPDATE =
      new RpcMethod<>(
          4,
          "Update",
          TrafficClass.DATA,
          new FieldLimitCodec<>(UpdateRequest.parser()),
          Codec.forProtobuf(UpdateResponse.parser()));
  public static final RpcMethod<GetRequest, GetResponse> GET =
      defineRead(5, "Get", new FieldLimitCodec<>(GetRequest.parser()), GetResponse.parser());
  public static final RpcMethod<ScanRequest, ScanResponse> SCAN =
      defineRead(6, "Scan", new FieldLimitCodec<>(ScanRequest.parser()), ScanResponse.parser());

  public static final RpcMethod<CompletedOperations, Empty> REPORT_COMPLETED_OPERATIONS =
      defineMethod(7, "SettleOperations", CompletedOperations.parser(), Empty.parser());

  public static final RpcMethod<MultiScanRequest, MultiScanResponse> MULTI_SCAN =
      defineRead(
          8,
          "MultiScan",
          new FieldLimitCodec<>(MultiScanRequest.parser()),
          MultiScanResponse.parser());

  public static final RpcMethod<DeleteRangeRequest, DeleteRangeResponse> DELETE_RANGE =
      defineMethod(9, "DeleteRange", DeleteRangeRequest.parser(), DeleteRangeResponse.parser());

  public static final RpcMethod<ReadChangesRequest, ReadChangesResponse> READ_CHANGES =
      defineMethod(10, "ReadChanges", ReadChangesRequest.parser(), ReadChangesResponse.parser());

  public static final RpcMethod<LoadRequest, LoadResponse> LOAD =
      new RpcMethod<>(
          11,
          "Load",
          TrafficClass.BULK,
          Codec.forProtobuf(LoadRequest.parser()),
          Codec.forProtobuf(LoadResponse.parser()));

  private static final int MAX_METHOD_ID = 99;

  private DataMethods() {}

  public static boolean isDataMethod(int methodId) {
    return methodId <= MAX_METHOD_ID;
  }

  private static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> defineRead(
      int id, String name, FieldLimitCodec<Q> requestCodec, Parser<R> responseParser) {
    return new RpcMethod<>(
        id, name, TrafficClass.DATA, requestCodec, Codec.forAliasedProtobuf(responseParser));
  }
}
