package io.regionstore.protocol;

import io.regionstore.rpc.Codec;
import io.regionstore.rpc.Lane;
import io.regionstore.rpc.RpcMethod;

/** The calls that clients make to region servers, and to the master for the metadata table. */
public final class DataMethods {
  /** The table that the master hosts. It describes all other tables. */
  public static final String METADATA_TABLE_NAME = "regionstore.metadata";

  public static final long METADATA_TABLE_ID = 0;

  /** Served by every region server and master, active or not. Also a probe for liveness. */
  public static final RpcMethod<Empty, ClusterInfo> GET_CLUSTER_INFO =
      RpcMethod.ofProtobuf(1, "GetClusterInfo", Lane.DATA, Empty.parser(), ClusterInfo.parser());

  /** Fails with {@code NOT_FOUND} only if the active master confirms that the table is absent. */
  public static final RpcMethod<LocateRequest, LocateResponse> LOCATE =
      RpcMethod.ofProtobuf(2, "Locate", Lane.DATA, LocateRequest.parser(), LocateResponse.parser());

  public static final RpcMethod<WriteRequest, WriteResponse> WRITE =
      new RpcMethod<>(
          3, "Write", Lane.DATA, WriteRequest.CODEC, Codec.forProtobuf(WriteResponse.parser()));
  public static final RpcMethod<UpdateRequest, UpdateResponse> UPDATE =
      RpcMethod.ofProtobuf(4, "Update", Lane.DATA, UpdateRequest.parser(), UpdateResponse.parser());
  public static final RpcMethod<GetRequest, GetResponse> GET =
      RpcMethod.ofProtobuf(5, "Get", Lane.DATA, GetRequest.parser(), GetResponse.parser());
  public static final RpcMethod<ScanRequest, ScanResponse> SCAN =
      RpcMethod.ofProtobuf(6, "Scan", Lane.DATA, ScanRequest.parser(), ScanResponse.parser());

  public static final RpcMethod<SettledOperations, Empty> SETTLE_OPERATIONS =
      RpcMethod.ofProtobuf(
          7, "SettleOperations", Lane.DATA, SettledOperations.parser(), Empty.parser());

  private DataMethods() {}
}
