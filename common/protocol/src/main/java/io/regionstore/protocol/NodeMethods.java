package io.regionstore.protocol;

import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;

/** The calls by which servers learn which nodes exist and run. They need no quorum. */
public final class NodeMethods {
  /**
   * Masters and region servers forward it, because a gateway may know no coordinator. The response
   * is empty unless the receiver has another revision of the record than the sender.
   */
  public static final RpcMethod<NodeHeartbeat, ConfigurationRecord> RECORD_NODE_HEARTBEAT =
      RpcMethod.ofProtobuf(
          450,
          "RecordNodeHeartbeat",
          TrafficClass.CONTROL,
          NodeHeartbeat.parser(),
          ConfigurationRecord.parser());

  public static final RpcMethod<Empty, NodeHeartbeatList> LIST_NODE_HEARTBEATS =
      RpcMethod.ofProtobuf(
          451,
          "ListNodeHeartbeats",
          TrafficClass.CONTROL,
          Empty.parser(),
          NodeHeartbeatList.parser());

  /** Served by every master. It returns the copy of the registry that the master read last. */
  public static final RpcMethod<Empty, NodeRegistryRecord> GET_CACHED_NODE_REGISTRY =
      RpcMethod.ofProtobuf(
          452,
          "GetCachedNodeRegistry",
          TrafficClass.CONTROL,
          Empty.parser(),
          NodeRegistryRecord.parser());

  /** A region server asks the master for its shares of the rate limits. */
  public static final RpcMethod<LimitDemands, LimitShares> ALLOCATE_LIMIT_SHARES =
      RpcMethod.ofProtobuf(
          455,
          "AllocateLimitShares",
          TrafficClass.CONTROL,
          LimitDemands.parser(),
          LimitShares.parser());

  /** A starting server verifies that a coordinator accepts its credential and its release. */
  public static final RpcMethod<Empty, Empty> PROBE_COORDINATOR =
      RpcMethod.ofProtobuf(
          459, "ProbeCoordinator", TrafficClass.CONTROL, Empty.parser(), Empty.parser());

  private NodeMethods() {}
}
