package io.regionstore.s3;

import io.regionstore.backup.S3Location;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** Sends the requests for one location, and translates their errors. Thread-safe. */
record S3Bucket(Supplier<S3Client> clientSupplier, S3Location location) {
  private static final int FORBIDDEN = 403;
  private static final int REQUEST_TIMEOUT = 408;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final int INTERNAL_SERVER_ERROR = 500;
  private static final int NOT_IMPLEMENTED = 501;
  private static final String ABSENT_ERROR_CODE = "no error code";

  /** The errors with a status of 400 or 404 after which a new upload can succeed. */
  private static final Set<String> TRANSIENT_ERROR_CODES =
      Set.of(
          "BadDigest",
          "ExpiredToken",
          "IncompleteBody",
          "InternalError",
          "InvalidPart",
          "NoSuchUpload",
          "RequestTimeout",
          "XAmzContentSHA256Mismatch");

  String getName() {
    return location.bucket();
  }

  String resolveKey(String key) {
    return location.keyPrefix() + key;
  }

  String relativizeKey(String bucketKey) {
    return bucketKey.substring(location.keyPrefix().length());
  }

  String formatUrl(String key) {
    return location + "/" + key;
  }

  /**
   * Runs {@code request}, which blocks. A failure has neither the response's text nor the SDK's
   * exception as its cause, because some stores quote the request's access key and session token.
   */
  @SuppressWarnings("UnusedException")
  <T> T sendRequest(String operation, String key, Function<S3Client, T> request) {
    try {
      return request.apply(clientSupplier.get());
    } catch (AwsServiceException failure) {
      throw createError(
          classifyFailure(failure),
          operation,
          key,
          "%.60s (HTTP status %d)".formatted(getErrorCode(failure), failure.statusCode()));
    } catch (SdkException | UncheckedIOException failure) {
      throw createError(ErrorCode.UNAVAILABLE, operation, key, describeIoFailure(failure));
    }
  }

  /**
   * As {@link #sendRequest}, but returns nothing after an error that {@code isExpected} accepts.
   */
  <T> Optional<T> trySendRequest(
      String operation,
      String key,
      Predicate<AwsServiceException> isExpected,
      Function<S3Client, T> request) {
    return sendRequest(
        operation,
        key,
        client -> {
          try {
            return Optional.of(request.apply(client));
          } catch (AwsServiceException failure) {
            if (isExpected.test(failure)) {
              return Optional.empty();
            }
            throw failure;
          }
        });
  }

  StoreException createError(ErrorCode code, String operation, String key, String cause) {
    return new StoreException(
        code, "%s of '%s' failed: %s".formatted(operation, formatUrl(key), cause));
  }

  static boolean isMissingKey(AwsServiceException failure) {
    return getErrorCode(failure).equals("NoSuchKey");
  }

  static boolean isMissingUpload(AwsServiceException failure) {
    return getErrorCode(failure).equals("NoSuchUpload");
  }

  /** Returns whether a conditional request lost to another, or to its own earlier attempt. */
  static boolean isFailedCondition(AwsServiceException failure) {
    return failure.statusCode() == PRECONDITION_FAILED || failure.statusCode() == CONFLICT;
  }

  private static ErrorCode classifyFailure(AwsServiceException failure) {
    int status = failure.statusCode();
    if ((status >= INTERNAL_SERVER_ERROR && status != NOT_IMPLEMENTED)
        || status == REQUEST_TIMEOUT
        || failure.isThrottlingException()
        || isFailedCondition(failure)
        // The connection can break before the body, which has the code.
        || (status < INTERNAL_SERVER_ERROR
            && status != FORBIDDEN
            && getErrorCode(failure).equals(ABSENT_ERROR_CODE))
        || TRANSIENT_ERROR_CODES.contains(getErrorCode(failure))) {
      return ErrorCode.UNAVAILABLE;
    }
    return status == FORBIDDEN ? ErrorCode.PERMISSION_DENIED : ErrorCode.INVALID_ARGUMENT;
  }

  private static String getErrorCode(AwsServiceException failure) {
    return Optional.ofNullable(failure.awsErrorDetails())
        .map(details -> details.errorCode())
        .orElse(ABSENT_ERROR_CODE);
  }

  private static String describeIoFailure(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(IOException.class::isInstance)
        .map(Throwable::toString)
        .findFirst()
        .orElse(failure.getClass().getSimpleName());
  }
}
