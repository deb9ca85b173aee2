package io.regionstore.protocol;

import com.google.protobuf.BoolValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UInt64Value;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;

/** The calls among the active master and the region servers. */
public final class ClusterMethods {
  // Served by the active master.
  public static final RpcMethod<RegisterRequest, RegisterResponse> REGISTER =
      defineMethod(200, "Register", RegisterRequest.parser(), RegisterResponse.parser());
  public static final RpcMethod<CommitRequest, CommitResponse> COMMIT =
      defineMethod(201, "Commit", CommitRequest.parser(), CommitResponse.parser());

  /**
   * Succeeds only on the active master, after a read barrier on its log. If the request is true, it
   * also needs the disk space for a commit.
   */
  public static final RpcMethod<BoolValue, Empty> PROBE_MASTER =
      defineMethod(202, "ProbeMaster", BoolValue.parser(), Empty.parser());

  /** Returns once the master and each unfenced region server have read the stored policy. */
  public static final RpcMethod<Empty, Empty> PROPAGATE_POLICY =
      defineMethod(250, "PropagatePolicy", Empty.parser(), Empty.parser());

  // Served by region servers.
  public static final RpcMethod<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
      new RpcMethod<>(
          210,
          "Heartbeat",
          TrafficClass.CONTROL,
          new HeartbeatCodec(),
          Codec.forProtobuf(HeartbeatResponse.parser()));
  public static final RpcMethod<ProbePeerRequest, ProbePeerResponse> PROBE_PEER =
      defineMethod(292, "ProbePeer", ProbePeerRequest.parser(), ProbePeerResponse.parser());
  public static final RpcMethod<OpenRegionsRequest, Empty> OPEN_REGIONS =
      defineMethod(211, "OpenRegions", OpenRegionsRequest.parser(), Empty.parser());
  public static final RpcMethod<ReleaseRegionRequest, Empty> RELEASE_REGION =
      defineMethod(212, "ReleaseRegion", ReleaseRegionRequest.parser(), Empty.parser());
  public static final RpcMethod<SplitAtKeyRequest, Empty> SPLIT_AT_KEY =
      defineMethod(213, "SplitAtKey", SplitAtKeyRequest.parser(), Empty.parser());
  public static final RpcMethod<MaintainTableRequest, MaintainTableResponse> MAINTAIN_TABLE =
      defineMethod(
          214, "MaintainTable", MaintainTableRequest.parser(), MaintainTableResponse.parser());

  /** Release 0.4.0 lacks this method. */
  public static final RpcMethod<ReassignRegionRequest, Empty> REASSIGN_REGION =
      defineMethod(217, "ReassignRegion", ReassignRegionRequest.parser(), Empty.parser());

  // Served by region servers. The active master forwards them to the request's server.
  public static final RpcMethod<PrefetchRegionsRequest, Empty> PREFETCH_REGIONS =
      defineMethod(215, "PrefetchRegions", PrefetchRegionsRequest.parser(), Empty.parser());
  public static final RpcMethod<HandOverRequest, Empty> HAND_OVER =
      defineMethod(216, "HandOver", HandOverRequest.parser(), Empty.parser());

  // Served by region servers.
  public static final RpcMethod<SetFollowersRequest, Empty> SET_FOLLOWERS =
      defineMethod(225, "SetFollowers", SetFollowersRequest.parser(), Empty.parser());
  public static final RpcMethod<PrepareTakeoverRequest, FollowedRanges> PREPARE_TAKEOVER =
      defineMethod(
          226, "PrepareTakeover", PrepareTakeoverRequest.parser(), FollowedRanges.parser());
  public static final RpcMethod<ShipRowsRequest, Empty> SHIP_ROWS =
      new RpcMethod<>(
          227,
          "ShipRows",
          TrafficClass.BULK,
          Codec.forAliasedProtobuf(ShipRowsRequest.parser()),
          Codec.forProtobuf(Empty.parser()));
  public static final RpcMethod<MergeRegionsRequest, Empty> MERGE_HOSTED =
      defineMethod(230, "MergeHosted", MergeRegionsRequest.parser(), Empty.parser());

  /** Returns once the incarnation with the given id has read the stored policy. */
  public static final RpcMethod<UInt64Value, Empty> REFRESH_POLICY =
      defineMethod(251, "RefreshPolicy", UInt64Value.parser(), Empty.parser());

  /** A region server asks the master which file a client may read for a backup. */
  public static final RpcMethod<SnapshotFileHandle, FileReference> GET_SNAPSHOT_FILE =
      RpcMethod.ofProtobuf(
          240,
          "GetSnapshotFile",
          TrafficClass.DATA,
          SnapshotFileHandle.parser(),
          FileReference.parser());

  /** A region server asks the master for the creator id of a restore's files. */
  public static final RpcMethod<SnapshotHandle, FileCreator> GET_FILE_CREATOR =
      RpcMethod.ofProtobuf(
          241, "GetFileCreator", TrafficClass.DATA, SnapshotHandle.parser(), FileCreator.parser());

  /** The master has a region server transfer a file. It responds at the end, or after a second. */
  public static final RpcMethod<PollBackupTaskRequest, PollBackupTaskResponse> POLL_BACKUP_TASK =
      RpcMethod.ofProtobuf(
          242,
          "PollBackupTask",
          TrafficClass.DATA,
          PollBackupTaskRequest.parser(),
          PollBackupTaskResponse.parser());

  /** From the master to the owners of a replica's regions. */
  public static final RpcMethod<ReplicaReportRequest, ReplicaReports> GET_REPLICA_REPORTS =
      AdminMethods.defineMethod(
          270, "GetReplicaReports", ReplicaReportRequest.parser(), ReplicaReports.parser());

  private ClusterMethods() {}

  private static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> defineMethod(
      int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {
    return RpcMethod.ofProtobuf(id, name, TrafficClass.CONTROL, requestParser, responseParser);
  }
}
