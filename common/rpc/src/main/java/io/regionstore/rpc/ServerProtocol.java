package io.regionstore.rpc;

import io.regionstore.runtime.ErrorReason;

/**
 * The version of the calls among servers. They have connections of their own, whose preamble has
 * {@link #VERSION}. Releases up to 0.3.0 reject that preamble, and this release rejects such a call
 * without it. Later releases keep the version, and put new calls behind a feature level. The calls
 * of clients keep {@link WireFormat#VERSION}.
 */
final class ServerProtocol {
  static final int VERSION = 3;

  static final String OLD_CALLER_MESSAGE =
      ErrorReason.OLD_CALLEE.encodeMessage("the calling server");
  static final String OLD_CALLEE_MESSAGE =
      ErrorReason.OLD_CALLEE.encodeMessage("the called server");

  /** The start of the error with which releases up to 0.3.0 respond to {@link #VERSION}. */
  static final String PREAMBLE_REJECTION = "unsupported protocol version 3, expected 1";

  private static final int MIN_METHOD_ID = 200;
  private static final int MAX_METHOD_ID = 499;

  private ServerProtocol() {}

  static boolean isServerMethod(int methodId) {
    return methodId >= MIN_METHOD_ID && methodId <= MAX_METHOD_ID;
  }

  static int selectVersion(int methodId) {
    return isServerMethod(methodId) ? VERSION : WireFormat.VERSION;
  }
}
