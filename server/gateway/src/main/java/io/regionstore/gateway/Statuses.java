package io.regionstore.gateway;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorMessages;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CancellationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps failures to gRPC statuses. */
final class Statuses {
  private static final Logger LOGGER = LoggerFactory.getLogger(Statuses.class);

  private Statuses() {}

  /** {@code UNAVAILABLE} means no effect, and {@code DEADLINE_EXCEEDED} an unknown outcome. */
  static Status convertFailure(Throwable failure) {
    Status status = selectStatus(failure);
    String description = status.getDescription();
    return description == null
        ? status
        : status.withDescription(ErrorMessages.abbreviateText(description));
  }

  private static Status selectStatus(Throwable failure) {
    return switch (Futures.unwrap(failure)) {
      case StatusRuntimeException exception -> exception.getStatus();
      case CancellationException _ -> Status.CANCELLED;
      case InvalidRequestException exception ->
          convertReason(exception).withDescription(exception.getMessage());
      case StoreException exception ->
          convertCode(exception.getCode()).withDescription(exception.getMessage());
      case Throwable defect -> {
        LOGGER.error("a call failed unexpectedly", defect);
        yield Status.INTERNAL.withDescription(defect.toString());
      }
    };
  }

  static StatusRuntimeException createInvalidArgument(String message) {
    return Status.INVALID_ARGUMENT.withDescription(message).asRuntimeException();
  }

  static StatusRuntimeException createUnimplemented(String feature) {
    return Status.UNIMPLEMENTED.withDescription(feature + " is not supported").asRuntimeException();
  }

  static void checkSupported(boolean isSupported, String feature) {
    if (!isSupported) {
      throw createUnimplemented(feature);
    }
  }

  private static Status convertReason(InvalidRequestException exception) {
    return switch (exception.getReason()) {
      case UNKNOWN_FAMILY -> Status.NOT_FOUND;
      case FAILED_INCREMENT -> Status.FAILED_PRECONDITION;
      case EXPIRED_CHANGE_TOKEN, OTHER -> convertCode(exception.getCode());
    };
  }

  private static Status convertCode(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT -> Status.INVALID_ARGUMENT;
      case NOT_FOUND -> Status.NOT_FOUND;
      case ALREADY_EXISTS -> Status.ALREADY_EXISTS;
      case UNAVAILABLE, CONNECTION_REFUSED -> Status.UNAVAILABLE;
      case OUTCOME_UNKNOWN, FENCED -> Status.DEADLINE_EXCEEDED;
      case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
      case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
      case CORRUPTED -> Status.DATA_LOSS;
      case INTERNAL -> Status.INTERNAL;
    };
  }
}
