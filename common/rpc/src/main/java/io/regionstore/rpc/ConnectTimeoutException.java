package io.regionstore.rpc;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** A call was not sent, because its server neither accepted nor refused the connection in time. */
public final class ConnectTimeoutException extends StoreException {
  public ConnectTimeoutException(String message) {
    super(ErrorCode.UNAVAILABLE, message);
  }
}
