package io.regionstore.rpc;

/**
 * What a call sends beside its request.
 *
 * @param clusterId the cluster that the call is meant for, or {@link #NO_CLUSTER_ID}
 * @param hasStrictTimeout whether the server counts the timeout from the call, and not from when it
 *     reads the request. It then passes no expired request to a handler
 */
public record CallOptions(long clusterId, boolean hasStrictTimeout) {
  public static final long NO_CLUSTER_ID = 0;
  public static final CallOptions DEFAULT =
      new CallOptions(NO_CLUSTER_ID, /* hasStrictTimeout= */ false);
}
