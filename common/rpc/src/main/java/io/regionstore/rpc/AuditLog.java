package io.regionstore.rpc;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs administrative changes with their clients. */
public final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);

  private AuditLog() {}

  /**
   * Returns {@code handler}, with a log of each call by the {@link CurrentCaller} and of its
   * failure.
   */
  public static <Q extends Message, R> Function<Q, CompletableFuture<R>> wrapHandler(
      RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    return request -> {
      String client = CurrentCaller.getCaller().description();
      logRequest(client, method.name(), request);
      return Futures.invoke(() -> handler.apply(request))
          .whenComplete(
              (result, failure) -> {
                if (failure != null) {
                  logFailure(client, method.name(), StoreException.getCode(failure));
                }
              });
    };
  }

  /** Call it before the change, so that a crash cannot leave a change unlogged. */
  public static void logRequest(String client, String methodName, Message request) {
    LOGGER.info("client={} requests {} {}", client, methodName, formatRequest(request));
  }

  public static void logFailure(String client, String methodName, Enum<?> errorCode) {
    LOGGER.info("client={} failed in {} with {}", client, methodName, errorCode);
  }

  /** Returns one line of bounded length. The text format escapes control characters. */
  static String formatRequest(Message request) {
    var abbreviator = new MessageAbbreviator();
    String text =
        TextFormat.printer()
            .emittingSingleLine(true)
            .printToString(abbreviator.abbreviateMessage(request))
            .strip();
    long omittedCount = abbreviator.getOmittedElementCount();
    return omittedCount == 0 ? text : text + " (" + omittedCount + " list elements are omitted)";
  }
}
