package io.regionstore.security;

import io.regionstore.rpc.CallerIdentity;

/** An authenticated peer. Thread-safe. */
public sealed interface Caller {
  /**
   * Returns the caller's rights at this moment. Throws {@code UNAUTHENTICATED} if its certificate
   * has expired since the handshake, and {@code UNAVAILABLE} if no policy has been read yet.
   */
  ClientRights getRights();

  /**
   * As {@link #getRights}, but until a policy has been read, the coordinators' copies of it decide.
   * They may be stale, so this is only for diagnosing and ending a wait for a quorum.
   */
  default ClientRights getRecoveryRights() {
    return getRights();
  }

  /** A process of the cluster. It has every right. */
  record Server() implements Caller {
    @Override
    public ClientRights getRights() {
      return ClientRights.UNRESTRICTED;
    }
  }

  /** The holder of a client credential, which may be behind a gateway. */
  record Client(AccessControl accessControl, CallerIdentity identity) implements Caller {
    String getName() {
      return identity.clientName();
    }

    @Override
    public ClientRights getRights() {
      return accessControl.getRights(this);
    }

    @Override
    public ClientRights getRecoveryRights() {
      return accessControl.getRecoveryRights(this);
    }
  }
}
