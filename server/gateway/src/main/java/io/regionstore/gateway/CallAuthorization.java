package io.regionstore.gateway;

import io.regionstore.client.AttemptGuard;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.Caller;
import io.regionstore.security.ClientRights;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the check of a request's rights before each attempt, since the cluster sees only the
 * gateway's credential, and retries may outlast a revocation.
 */
record CallAuthorization(Caller caller, Consumer<ClientRights> rightsCheck)
    implements AttemptGuard {
  void checkRights() {
    rightsCheck.accept(caller.getRights());
  }

  @Override
  public @Nullable StoreException findDenial() {
    try {
      checkRights();
      return null;
    } catch (StoreException denial) {
      return denial;
    }
  }
}
