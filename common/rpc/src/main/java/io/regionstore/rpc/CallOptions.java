package io.regionstore.rpc;

import java.time.Duration;

/**
 * What a call sends beside its request.
 *
 * @param clusterId the cluster that the call is meant for, or {@link #NO_CLUSTER_ID}
 * @param hasStrictTimeout whether the server counts the timeout from the call, and not from when it
 *     reads the request. It then passes no expired request to a handler
 * @param maxExtension how much longer than its timeout the caller waits while the request, the
 *     response, or a frame ahead of them is in transit and advances
 * @param transitAllowance the transit time that a strict timeout does not count
 * @param caller whose rights the server applies to the call
 */
public record CallOptions(
    long clusterId,
    boolean hasStrictTimeout,
    Duration maxExtension,
    Duration transitAllowance,
    CallerIdentity caller) {
  public static final long NO_CLUSTER_ID = 0;

  /** Marks a call for a cluster of release 0.2.0 or earlier. Later servers reject it. */
  public static final long OLD_RELEASE_CLUSTER_ID = -1;

  public static final CallOptions DEFAULT =
      new CallOptions(
          NO_CLUSTER_ID,
          /* hasStrictTimeout= */ false,
          Duration.ZERO,
          Duration.ZERO,
          CallerIdentity.SELF);

  boolean requiresClusterIdCheck() {
    return clusterId != NO_CLUSTER_ID && clusterId != OLD_RELEASE_CLUSTER_ID;
  }
}
