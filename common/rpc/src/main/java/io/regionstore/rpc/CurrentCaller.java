package io.regionstore.rpc;

import io.netty.util.concurrent.FastThreadLocal;
import io.regionstore.runtime.ArrayScope;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The peer whose request the current thread is passing to a handler.
 *
 * @param description {@code [NAME@]HOST:PORT}, which identifies the connection
 * @param timeoutNanos how long the peer waits for the response, or {@link #NO_TIMEOUT}
 * @param arrays holds the arrays that the response may refer to, until the transport has encoded it
 */
public record CurrentCaller(String description, long timeoutNanos, ArrayScope arrays) {
  public static final long NO_TIMEOUT = Long.MAX_VALUE;

  private static final CurrentCaller NONE = new CurrentCaller("", NO_TIMEOUT, ArrayScope.UNPOOLED);
  private static final FastThreadLocal<CurrentCaller> CURRENT = new FastThreadLocal<>();

  /** Outside a handler, the result has an empty description and no timeout. */
  public static CurrentCaller getCaller() {
    return Objects.requireNonNullElse(CURRENT.getIfExists(), NONE);
  }

  /** Returns {@code action}, made to see the present caller on whichever thread runs it. */
  public static Runnable propagateCaller(Runnable action) {
    // Several threads may work for the call at once, so they cannot share its arrays.
    var caller =
        new CurrentCaller(getCaller().description, getCaller().timeoutNanos, ArrayScope.UNPOOLED);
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
