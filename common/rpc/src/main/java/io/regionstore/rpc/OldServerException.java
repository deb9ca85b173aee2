package io.regionstore.rpc;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/**
 * A handler's rejection of a server of release 0.2.0 or earlier. It reaches that server as {@code
 * UNAUTHENTICATED}, the only code at which it exits and prints the message.
 */
public final class OldServerException extends StoreException {
  public OldServerException() {
    super(ErrorCode.UNAUTHENTICATED, ServerProtocol.OLD_CALLER_MESSAGE);
  }
}
