package io.regionstore.client;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import org.jspecify.annotations.Nullable;

/** The failure of a client operation. The subclass states whether the operation took effect. */
public abstract sealed class RegionStoreException extends StoreException
    permits InvalidRequestException, RequestRefusedException, OutcomeUnknownException {
  RegionStoreException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(code, message, cause);
  }

  /** Returns an exception of the same class and code, with the calling thread's stack trace. */
  @InternalApi
  public abstract RegionStoreException copyWithMessage(String message);
}
