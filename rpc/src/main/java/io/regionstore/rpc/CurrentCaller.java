package io.regionstore.rpc;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.Objects;

/** Describes the peer whose request the current thread is passing to a handler, for diagnostics. */
public final class CurrentCaller {
  private static final FastThreadLocal<String> DESCRIPTION = new FastThreadLocal<>();

  private CurrentCaller() {}

  /** Returns {@code [NAME@]HOST:PORT}, or an empty string once the handler has returned. */
  public static String getDescription() {
    return Objects.requireNonNullElse(DESCRIPTION.getIfExists(), "");
  }

  static void setDescription(String description) {
    DESCRIPTION.set(description);
  }
}
