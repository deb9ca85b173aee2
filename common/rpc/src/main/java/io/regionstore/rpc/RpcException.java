package io.regionstore.rpc;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.StoreException;

/** A remote or network error. It has no stack trace, which would show only the event loop. */
final class RpcException extends StoreException {
  RpcException(ErrorCode code, String message) {
    super(code, ErrorReason.decodeReason(code, message), message, null);
  }

  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // It touches no state.
  public Throwable fillInStackTrace() {
    return this;
  }
}
