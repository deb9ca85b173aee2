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

  /** Returns {@code action}, made to see the present description on whichever thread runs it. */
  public static Runnable propagateDescription(Runnable action) {
    String description = getDescription();
    return () -> {
      setDescription(description);
      try {
        action.run();
      } finally {
        setDescription("");
      }
    };
  }

  static void setDescription(String description) {
    DESCRIPTION.set(description);
  }
}
