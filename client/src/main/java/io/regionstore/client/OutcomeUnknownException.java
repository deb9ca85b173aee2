package io.regionstore.client;

import io.regionstore.runtime.ErrorCode;
import org.jspecify.annotations.Nullable;

/** The operation took effect once or not at all, and may still take effect later. */
public final class OutcomeUnknownException extends RegionStoreException {
  @InternalApi
  public OutcomeUnknownException(String message, @Nullable Throwable cause) {
    super(ErrorCode.OUTCOME_UNKNOWN, message, cause);
  }

  @Override
  @InternalApi
  public RegionStoreException copyWithMessage(String message) {
    return new OutcomeUnknownException(message, this);
  }
}
