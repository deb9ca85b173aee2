package io.regionstore.client;

import io.regionstore.runtime.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The operation certainly had no effect, and is safe to repeat. A valid read fails only with this
 * class. {@link #getCode} is {@code UNAVAILABLE}, or {@code CORRUPTED} or {@code INTERNAL} if a
 * read met such an error.
 */
public final class RequestRefusedException extends RegionStoreException {
  @InternalApi
  public RequestRefusedException(String message) {
    this(ErrorCode.UNAVAILABLE, message, null);
  }

  @InternalApi
  public RequestRefusedException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(code, message, cause);
  }

  @Override
  @InternalApi
  public RegionStoreException copyWithMessage(String message) {
    return new RequestRefusedException(getCode(), message, this);
  }
}
