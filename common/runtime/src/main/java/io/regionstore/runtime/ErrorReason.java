package io.regionstore.runtime;

/**
 * The cause of an {@link ErrorCode#UNAVAILABLE} error, where a caller acts on it.
 *
 * <p>An error frame has only a code and a message, and release 0.3.0 recognizes these reasons by
 * the end of the message. That suffix is therefore their wire encoding, and must not change.
 */
public enum ErrorReason {
  UNSPECIFIED(""),
  /** The server is available, but did not start a request whose caller had stopped waiting. */
  REQUEST_EXPIRED("the request's timeout passed before the server could start it"),
  /** The server has its maximum number of uploads, which is the start of the message. */
  UPLOAD_LIMIT(" files of restores are open"),
  /** The called server has rejected the version of the calls among servers. */
  OLD_CALLEE(
      " runs release 0.3.0 or earlier, whose servers cannot share a cluster with later ones: stop"
          + " every server, install one release on all machines, and start every server");

  private final String messageSuffix;

  ErrorReason(String messageSuffix) {
    this.messageSuffix = messageSuffix;
  }

  /** Returns the message of an error with this reason. */
  public String encodeMessage(String prefix) {
    return prefix + messageSuffix;
  }

  /** Returns the reason of an error that a transport has received. */
  public static ErrorReason decodeReason(ErrorCode code, String message) {
    if (code == ErrorCode.UNAVAILABLE) {
      for (ErrorReason reason : values()) {
        if (reason != UNSPECIFIED && message.endsWith(reason.messageSuffix)) {
          return reason;
        }
      }
    }
    return UNSPECIFIED;
  }
}
