package io.regionstore.protocol;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;

/**
 * The calls that clients make to the active master. A standby rejects them with {@code
 * UNAVAILABLE}. Each is safe to repeat, and returns once its effect is visible on every live
 * server.
 */
public final class AdminMethods {
  /** Twice the limit of the split keys, so that the master names that limit to most callers. */
  private static final int MAX_CREATION_BYTES = 16 << 20;

  public static final RpcMethod<CreateTableRequest, TableSchema> CREATE_TABLE =
      defineMethod(
          100,
          "CreateTable",
          CreateTableRequest.parser(),
          TableSchema.parser(),
          MAX_CREATION_BYTES);
  public static final RpcMethod<AlterTableRequest, TableSchema> ALTER_TABLE =
      defineMethod(101, "AlterTable", AlterTableRequest.parser(), TableSchema.parser());
  public static final RpcMethod<DropTableRequest, Empty> DROP_TABLE =
      defineMethod(102, "DropTable", DropTableRequest.parser(), Empty.parser());
  public static final RpcMethod<Empty, TableList> LIST_TABLES =
      defineMethod(103, "ListTables", Empty.parser(), TableList.parser());
  public static final RpcMethod<TableRequest, TableSchema> DESCRIBE_TABLE =
      defineMethod(104, "DescribeTable", TableRequest.parser(), TableSchema.parser());
  public static final RpcMethod<TableRequest, Empty> FLUSH_TABLE =
      defineMethod(105, "FlushTable", TableRequest.parser(), Empty.parser());
  public static final RpcMethod<CompactTableRequest, Empty> COMPACT_TABLE =
      defineMethod(106, "CompactTable", CompactTableRequest.parser(), Empty.parser());
  public static final RpcMethod<TableRequest, RegionList> LIST_REGIONS =
      defineMethod(107, "ListRegions", TableRequest.parser(), RegionList.parser());
  public static final RpcMethod<SplitRegionRequest, Empty> SPLIT_REGION =
      defineMethod(108, "SplitRegion", SplitRegionRequest.parser(), Empty.parser());
  public static final RpcMethod<MoveRegionRequest, Empty> MOVE_REGION =
      defineMethod(109, "MoveRegion", MoveRegionRequest.parser(), Empty.parser());
  public static final RpcMethod<Empty, ClusterStatus> GET_CLUSTER_STATUS =
      defineMethod(110, "GetClusterStatus", Empty.parser(), ClusterStatus.parser());
  public static final RpcMethod<Empty, CheckReport> CHECK =
      defineMethod(111, "Check", Empty.parser(), CheckReport.parser());
  public static final RpcMethod<MergeRegionsRequest, Empty> MERGE_REGIONS =
      defineMethod(112, "MergeRegions", MergeRegionsRequest.parser(), Empty.parser());

  public static final RpcMethod<Empty, ClockStatus> GET_CLOCK_STATUS =
      defineMethod(118, "GetClockStatus", Empty.parser(), ClockStatus.parser());
  public static final RpcMethod<ConfirmClockRequest, ClockStatus> CONFIRM_CLOCK =
      defineMethod(119, "ConfirmClock", ConfirmClockRequest.parser(), ClockStatus.parser());

  public static final RpcMethod<CreateSnapshotRequest, SnapshotSummary> CREATE_SNAPSHOT =
      defineMethod(140, "CreateSnapshot", CreateSnapshotRequest.parser(), SnapshotSummary.parser());
  public static final RpcMethod<ListSnapshotsRequest, SnapshotList> LIST_SNAPSHOTS =
      defineMethod(141, "ListSnapshots", ListSnapshotsRequest.parser(), SnapshotList.parser());
  public static final RpcMethod<CloneSnapshotRequest, TableSchema> CLONE_SNAPSHOT =
      defineMethod(142, "CloneSnapshot", CloneSnapshotRequest.parser(), TableSchema.parser());
  public static final RpcMethod<SnapshotHandle, Empty> DROP_SNAPSHOT =
      defineMethod(143, "DropSnapshot", SnapshotHandle.parser(), Empty.parser());
  public static final RpcMethod<ReadSnapshotRequest, SnapshotPage> READ_SNAPSHOT =
      defineMethod(144, "ReadSnapshot", ReadSnapshotRequest.parser(), SnapshotPage.parser());

  // Every master and region server serves these, also without an active master or a quorum.
  public static final RpcMethod<Empty, NodeList> LIST_NODES =
      defineMethod(120, "ListNodes", Empty.parser(), NodeList.parser());
  public static final RpcMethod<Empty, NodeWaitList> LIST_NODE_WAITS =
      defineMethod(121, "ListNodeWaits", Empty.parser(), NodeWaitList.parser());
  public static final RpcMethod<DeclareNodeLostRequest, Empty> DECLARE_NODE_LOST =
      defineMethod(122, "DeclareNodeLost", DeclareNodeLostRequest.parser(), Empty.parser());

  private AdminMethods() {}

  /** Returns a method that clients may call, with a bound on the size of its request. */
  public static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> defineMethod(
      int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {
    return defineMethod(
        id, name, requestParser, responseParser, FieldLimitCodec.MAX_SMALL_REQUEST_BYTES);
  }

  static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> defineMethod(
      int id, String name, Parser<Q> requestParser, Parser<R> responseParser, int maxRequestBytes) {
    return new RpcMethod<>(
        id,
        name,
        TrafficClass.DATA,
        new FieldLimitCodec<>(Codec.forProtobuf(requestParser), maxRequestBytes),
        Codec.forProtobuf(responseParser));
  }
}
