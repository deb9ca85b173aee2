package io.regionstore.client.internal.core;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorMessages;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;

/** Maps the errors of attempts to the exception classes of the public API. */
public final class Failures {
  private Failures() {}

  /** Returns whether an attempt that failed with {@code code} may have taken effect. */
  public static boolean isAmbiguous(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT,
          NOT_FOUND,
          ALREADY_EXISTS,
          UNAVAILABLE,
          CONNECTION_REFUSED,
          PERMISSION_DENIED,
          UNAUTHENTICATED ->
          false;
      case OUTCOME_UNKNOWN, FENCED, CORRUPTED, INTERNAL -> true;
    };
  }

  /** Returns whether another attempt, perhaps at another server, may succeed. */
  public static boolean isRetryable(Throwable failure) {
    return Futures.isTransient(failure) || StoreException.getCode(failure) == ErrorCode.FENCED;
  }

  /**
   * As {@link #isRetryable}, for the failure of a call to one server. Its certificate or clock can
   * fail a handshake, so only a call to any of several servers reports that as final.
   */
  public static boolean isFailureOfServer(Throwable failure) {
    return isRetryable(failure) || StoreException.getCode(failure) == ErrorCode.UNAUTHENTICATED;
  }

  /** Returns whether the cluster rejects the client's credential or its rights. */
  public static boolean isDenial(ErrorCode code) {
    return code == ErrorCode.PERMISSION_DENIED || code == ErrorCode.UNAUTHENTICATED;
  }

  public static String getMessage(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return cause instanceof StoreException ? String.valueOf(cause.getMessage()) : cause.toString();
  }

  /** Returns {@code failure} with a bounded message, since a batch holds a failure per row. */
  public static RegionStoreException abbreviateFailure(RegionStoreException failure) {
    String message = ErrorMessages.abbreviateText(getMessage(failure));
    if (message.equals(failure.getMessage())) {
      return failure;
    }
    if (failure instanceof InvalidRequestException invalid) {
      return invalid.isSpecificToRow()
          ? InvalidRequestException.createForRow(message)
          : new InvalidRequestException(invalid.getCode(), invalid.getReason(), message, null);
    }
    return failure instanceof OutcomeUnknownException
        ? new OutcomeUnknownException(message, null)
        : new RequestRefusedException(failure.getCode(), message, null);
  }

  /**
   * Returns the final failure of an operation.
   *
   * @param mayHaveTakenEffect whether the operation has an effect and any attempt was ambiguous
   */
  public static RegionStoreException createFailure(
      boolean mayHaveTakenEffect, ErrorCode code, String message) {
    if (mayHaveTakenEffect) {
      return new OutcomeUnknownException("the outcome is unknown: " + message, null);
    }
    return switch (code) {
      case INVALID_ARGUMENT, NOT_FOUND, ALREADY_EXISTS, PERMISSION_DENIED, UNAUTHENTICATED ->
          new InvalidRequestException(code, message, null);
      case CORRUPTED, INTERNAL -> new RequestRefusedException(code, message, null);
      case UNAVAILABLE, CONNECTION_REFUSED, OUTCOME_UNKNOWN, FENCED ->
          new RequestRefusedException(message);
    };
  }
}
