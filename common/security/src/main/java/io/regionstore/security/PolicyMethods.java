package io.regionstore.security;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.rpc.RpcMethod;

/** The calls that manage rights. Every process of a cluster that uses TLS serves them. */
final class PolicyMethods {
  static final RpcMethod<Empty, Policy> GET_POLICY =
      AdminMethods.defineMethod(190, "GetPolicy", Empty.parser(), Policy.parser());
  static final RpcMethod<PolicyChange, Policy> CHANGE_POLICY =
      AdminMethods.defineMethod(191, "ChangePolicy", PolicyChange.parser(), Policy.parser());

  private PolicyMethods() {}
}
