package io.regionstore.region.core;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import org.jspecify.annotations.Nullable;

/** A well-formed increment does not apply to the stored value. */
public final class IncrementException extends StoreException {
  public IncrementException(String message, @Nullable Throwable cause) {
    super(ErrorCode.INVALID_ARGUMENT, message, cause);
  }
}
