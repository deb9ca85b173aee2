package io.regionstore.runtime;

import org.jspecify.annotations.Nullable;

/** An operating error. Its code and message cross process boundaries unchanged. */
public class StoreException extends RuntimeException {
  private final ErrorCode code;

  public StoreException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public StoreException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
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

  /** Throws {@code INVALID_ARGUMENT} with {@code message} unless {@code condition} holds. */
  public static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new StoreException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }
}
