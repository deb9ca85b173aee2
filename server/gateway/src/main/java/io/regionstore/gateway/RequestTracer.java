package io.regionstore.gateway;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Passes a stream's deadline, and the sizes of its arriving data, to its {@link BoundedCall}.
 *
 * <p>It removes the timeout header, so gRPC does not enforce the deadline. gRPC would reset the
 * stream without a status, which Google's Node client takes for the end of the rows.
 */
final class RequestTracer extends ServerStreamTracer {
  static final Factory FACTORY =
      new Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
          return new RequestTracer(removeDeadline(headers));
        }
      };

  private static final Context.Key<RequestTracer> CURRENT_TRACER = Context.key("request-tracer");
  private static final Metadata.Key<String> TIMEOUT_HEADER =
      Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER);
  private static final Pattern TIMEOUT_FORMAT = Pattern.compile("([0-9]{1,8})([HMSmun])");

  private final @Nullable Deadline deadline;
  private LongConsumer dataListener = _ -> {};
  private Context.@Nullable CancellableContext streamContext;
  private @Nullable ConnectionUsage connectionUsage;

  private RequestTracer(@Nullable Deadline deadline) {
    this.deadline = deadline;
  }

  static RequestTracer getCurrentTracer() {
    return requireNonNull(CURRENT_TRACER.get());
  }

  /** Returns a child of the current context that is cancelled at the caller's deadline. */
  Context.CancellableContext createCallContext(ScheduledExecutorService scheduler) {
    return deadline == null
        ? Context.current().withCancellation()
        : Context.current().withDeadline(deadline, scheduler);
  }

  ConnectionUsage getConnectionUsage() {
    return requireNonNull(connectionUsage);
  }

  /**
   * Sends RST_STREAM, and discards the unsent responses and status. gRPC does that only for a
   * context that is cancelled by a timeout.
   */
  void resetStream() {
    requireNonNull(streamContext).cancel(new TimeoutException("the caller reads no response"));
  }

  void setDataListener(LongConsumer dataListener) {
    this.dataListener = dataListener;
  }

  @Override
  public Context filterContext(Context context) {
    streamContext = context.withValue(CURRENT_TRACER, this).withCancellation();
    return streamContext;
  }

  @Override
  public void serverCallStarted(ServerCallInfo<?, ?> call) {
    connectionUsage = call.getAttributes().get(ConnectionUsage.ATTRIBUTE);
  }

  @Override
  public void inboundWireSize(long bytes) {
    dataListener.accept(bytes);
  }

  /** Leaves a malformed header to gRPC. */
  private static @Nullable Deadline removeDeadline(Metadata headers) {
    Matcher timeout =
        TIMEOUT_FORMAT.matcher(Objects.requireNonNullElse(headers.get(TIMEOUT_HEADER), ""));
    if (!timeout.matches()) {
      return null;
    }
    headers.discardAll(TIMEOUT_HEADER);
    return Deadline.after(
        Long.parseLong(timeout.group(1)),
        switch (timeout.group(2)) {
          case "H" -> TimeUnit.HOURS;
          case "M" -> TimeUnit.MINUTES;
          case "S" -> TimeUnit.SECONDS;
          case "m" -> TimeUnit.MILLISECONDS;
          case "u" -> TimeUnit.MICROSECONDS;
          default -> TimeUnit.NANOSECONDS;
        });
  }
}
