package io.regionstore.region;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import org.jspecify.annotations.Nullable;

/** A well-formed increment does not apply to the stored value. */
final class IncrementException extends StoreException {
  IncrementException(String message, @Nullable Throwable cause) {
    super(ErrorCode.INVALID_ARGUMENT, message, cause);
  }
}
