package io.regionstore.security;

import io.regionstore.protocol.Empty;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;

/** The calls that manage rights. Every process of a cluster that uses TLS serves them. */
final class PolicyMethods {
  static final RpcMethod<Empty, Policy> GET_POLICY =
      RpcMethod.ofProtobuf(190, "GetPolicy", TrafficClass.DATA, Empty.parser(), Policy.parser());
  static final RpcMethod<PolicyChange, Policy> CHANGE_POLICY =
      RpcMethod.ofProtobuf(
          191, "ChangePolicy", TrafficClass.DATA, PolicyChange.parser(), Policy.parser());

  private PolicyMethods() {}
}
