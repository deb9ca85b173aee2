package io.regionstore.runtime;

import org.jspecify.annotations.Nullable;

/** An operating error. Its code, reason and message cross process boundaries unchanged. */
public class StoreException extends RuntimeException {
  private final ErrorCode code;
  private final ErrorReason reason;

  public StoreException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public StoreException(ErrorCode code, String message, @Nullable Throwable cause) {
    this(code, ErrorReason.UNSPECIFIED, message, cause);
  }

  public StoreException(
      ErrorCode code, ErrorReason reason, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
    this.reason = reason;
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the code of {@code failure}, which a future may have wrapped. */
  public static ErrorCode getCode(Throwable failure) {
    return Futures.unwrap(failure) instanceof StoreException storeException
        ? storeException.code
        : ErrorCode.INTERNAL;
  }

  /** Returns whether {@code failure}, which a future may have wrapped, has {@code reason}. */
  public static boolean hasReason(Throwable failure, ErrorReason reason) {
    return Futures.unwrap(failure) instanceof StoreException storeException
        && storeException.reason == reason;
  }

  /** Throws {@code INVALID_ARGUMENT} with {@code message} unless {@code condition} holds. */
  public static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new StoreException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }
}
