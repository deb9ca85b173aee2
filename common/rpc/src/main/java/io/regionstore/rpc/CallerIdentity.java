package io.regionstore.rpc;

/**
 * On whose behalf a call is made. A holder of a server credential states it, so that a gateway's
 * calls get the rights of the gateway's clients.
 *
 * @param clientName the common name in the client's certificate
 * @param expiryMillis the end of that certificate's validity, since the Unix epoch
 */
public record CallerIdentity(String clientName, long expiryMillis) {
  /** The peer of the connection calls for itself. No certificate has this expiry. */
  public static final CallerIdentity SELF = new CallerIdentity("", Long.MIN_VALUE);
}
