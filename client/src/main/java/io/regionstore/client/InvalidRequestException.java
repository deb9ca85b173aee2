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
  /** Distinguishes causes that share the code {@code INVALID_ARGUMENT}. */
  public enum Reason {
    /** A mutation, update or selection names a family that the table lacks. */
    UNKNOWN_FAMILY,
    /** The stored value of an incremented column does not have 8 bytes, or would overflow. */
    FAILED_INCREMENT,
    /**
     * Changes after a token have been discarded, or it belongs to another table or an earlier
     * stream.
     */
    EXPIRED_CHANGE_TOKEN,
    OTHER
  }

  private final Reason reason;
  private final boolean isSpecificToRow;

  @InternalApi
  public InvalidRequestException(String message) {
    this(Reason.OTHER, message);
  }

  @InternalApi
  public InvalidRequestException(Reason reason, String message) {
    this(ErrorCode.INVALID_ARGUMENT, reason, message, null);
  }

  @InternalApi
  public InvalidRequestException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(code, Reason.OTHER, message, cause);
  }

  @InternalApi
  public InvalidRequestException(
      ErrorCode code, Reason reason, String message, @Nullable Throwable cause) {
    this(code, reason, message, cause, /* isSpecificToRow= */ false);
  }

  private InvalidRequestException(
      ErrorCode code,
      Reason reason,
      String message,
      @Nullable Throwable cause,
      boolean isSpecificToRow) {
    super(code, message, cause);
    this.reason = reason;
    this.isSpecificToRow = isSpecificToRow;
  }

  /** Returns a failure for which {@link #isSpecificToRow} is true. */
  @InternalApi
  public static InvalidRequestException createForRow(String message) {
    return new InvalidRequestException(
        ErrorCode.INVALID_ARGUMENT, Reason.OTHER, message, null, /* isSpecificToRow= */ true);
  }

  /**
   * Returns whether a server has rejected the content of one row. Any other failure may concern the
   * table, the request or the caller, and is no evidence that the row is invalid.
   */
  @InternalApi
  public boolean isSpecificToRow() {
    return isSpecificToRow;
  }

  public Reason getReason() {
    return reason;
  }

  @Override
  @InternalApi
  public RegionStoreException copyWithMessage(String message) {
    return new InvalidRequestException(getCode(), reason, message, this, isSpecificToRow);
  }
}
