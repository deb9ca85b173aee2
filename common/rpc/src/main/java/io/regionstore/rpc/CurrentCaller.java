package io.regionstore.rpc;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The peer whose request the current thread is passing to a handler.
 *
 * @param description {@code [NAME@]HOST:PORT}, which identifies the connection
 * @param timeoutNanos how long the peer waits for the response, or {@link #NO_TIMEOUT}
 */
public record CurrentCaller(String description, long timeoutNanos) {
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final CurrentCaller NONE = new CurrentCaller("", NO_TIMEOUT);
  private static final FastThreadLocal<CurrentCaller> CURRENT = new FastThreadLocal<>();

  /** Outside a handler, the result has an empty description and no timeout. */
  public static CurrentCaller getCaller() {
    return Objects.requireNonNullElse(CURRENT.getIfExists(), NONE);
  }

  /** Returns {@code action}, made to see the present caller on whichever thread runs it. */
  public static Runnable propagateCaller(Runnable action) {
    CurrentCaller caller = getCaller();
    return () ->
        caller.invokeHandler(
            () -> {
              action.run();
              return caller;
            });
  }

  /** Invokes {@code handler} with this as the current caller. */
  public <T> T invokeHandler(Supplier<T> handler) {
    CurrentCaller previous = getCaller();
    CURRENT.set(this);
    try {
      return handler.get();
    } finally {
      CURRENT.set(previous);
    }
  }
}
