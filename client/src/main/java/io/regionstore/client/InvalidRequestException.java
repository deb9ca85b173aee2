package io.regionstore.client;

import io.regionstore.runtime.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The request is wrong, had no effect, and would fail again. {@link #getCode} is {@code NOT_FOUND}
 * for an unknown table, region or server, {@code ALREADY_EXISTS} for a name conflict, {@code
 * PERMISSION_DENIED} for a missing right, {@code UNAUTHENTICATED} for a rejected certificate, and
 * {@code INVALID_ARGUMENT} otherwise.
 */
public final class InvalidRequestException extends RegionStoreException {
  InvalidRequestException(String message) {
    this(ErrorCode.INVALID_ARGUMENT, message, null);
  }

  InvalidRequestException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(code, message, cause);
  }

  @Override
  RegionStoreException copyWithMessage(String message) {
    return new InvalidRequestException(getCode(), message, this);
  }
}
