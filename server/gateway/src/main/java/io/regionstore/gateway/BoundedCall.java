package io.regionstore.gateway;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the deadline and the memory limits of one call, whose messages are still encoded. The
 * handler receives the request once its parsed form fits in memory.
 *
 * <p>A status follows the responses, so a call that has ended holds them until its caller reads.
 * When their pool fills, its stream is reset instead.
 */
final class BoundedCall extends SimpleForwardingServerCall<InputStream, InputStream> {
  private static final int DECOMPRESSION_STEP_BYTES = 64 << 10;

  /** The responses of running reads may need the rest of the pool. */
  private static final double MAX_POOL_USAGE_AFTER_FAILURE = 0.125;

  private final RequestLimits limits;
  private final CallMemory memory;
  private final GatewayMemory gatewayMemory;
  private final ScheduledExecutorService loop;
  private final Duration clientTimeout;
  private final RequestTracer tracer = RequestTracer.getCurrentTracer();
  private final Runnable admissionCheck;
  private final Context.CancellableContext context;
  private Listener<InputStream> handler = new Listener<>() {};
  private @Nullable ByteString request;
  private @Nullable Future<?> unreadResponseCheck;
  private long receivedBytes;
  private long unsentBytes;
  private boolean isClosed;

  /** {@code admissionCheck} runs before the request is parsed, and throws to reject it. */
  BoundedCall(
      ServerCall<InputStream, InputStream> call,
      RequestLimits limits,
      GatewayMemory gatewayMemory,
      ScheduledExecutorService loop,
      Duration clientTimeout,
      Runnable admissionCheck) {
    super(call);
    this.limits = limits;
    this.gatewayMemory = gatewayMemory;
    this.memory = new CallMemory(gatewayMemory, limits, tracer.getConnectionUsage());
    this.clientTimeout = clientTimeout;
    this.loop = loop;
    this.admissionCheck = admissionCheck;
    this.context = tracer.createCallContext(loop);
  }

  /** Requests no data, and reserves no memory, until {@code admission} has succeeded. */
  Listener<InputStream> startCall(
      ServerCallHandler<InputStream, InputStream> next,
      Metadata headers,
      CompletableFuture<Void> admission) {
    tracer.setDataListener(this::recordReceivedBytes);
    // It precedes the listeners of the handler, which would report CANCELLED.
    context.addListener(_ -> handleCancellation(), Runnable::run);
    Futures.handleOutcome(
        admission,
        _ ->
            runStep(
                () -> {
                  memory.reserveUnparsedBytes(0);
                  handler = next.startCall(this, headers);
                  // A second message shows that the call is malformed.
                  super.request(2);
                }),
        denial -> {
          Status status = Statuses.convertFailure(denial);
          AuditInterceptor.logDenial(this, status);
          abortCall(status);
        });
    return new TransportListener();
  }

  /** Has no effect, since a buffered request would be delivered before the handler has started. */
  @Override
  public void request(int messageCount) {}

  @Override
  public void sendHeaders(Metadata headers) {
    if (!isClosed) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public void sendMessage(InputStream response) {
    runStep(
        () -> {
          unsentBytes = (isReady() ? 0 : unsentBytes) + response.available();
          memory.reserveUnsentBytes(unsentBytes);
          super.sendMessage(response);
        });
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (!isClosed) {
      isClosed = true;
      request = null;
      memory.releaseRequest();
      if (unsentBytes > CallMemory.CALL_OVERHEAD_BYTES) {
        long timeoutNanos = clientTimeout.toNanos();
        unreadResponseCheck =
            loop.scheduleWithFixedDelay(
                this::resetStreamIfMemoryIsScarce,
                timeoutNanos,
                timeoutNanos,
                TimeUnit.NANOSECONDS);
      }
      boolean isBlocked = unsentBytes > 0 && !isReady();
      super.close(status, trailers);
      if (isBlocked
          && !status.isOk()
          && gatewayMemory.unsentResponses.getUsedFraction() > MAX_POOL_USAGE_AFTER_FAILURE) {
        tracer.resetStream();
      }
    }
  }

  private void resetStreamIfMemoryIsScarce() {
    if (gatewayMemory.isNearlyExhausted()) {
      tracer.resetStream();
    }
  }

  private void releaseResources() {
    memory.releaseAll();
    if (unreadResponseCheck != null) {
      unreadResponseCheck.cancel(/* mayInterruptIfRunning= */ false);
    }
  }

  private void recordReceivedBytes(long sizeBytes) {
    receivedBytes += sizeBytes;
    runStep(() -> memory.reserveUnparsedBytes(receivedBytes));
  }

  private void handleCancellation() {
    if (context.cancellationCause() instanceof TimeoutException) {
      abortCall(Status.DEADLINE_EXCEEDED.withDescription("the deadline of the call has passed"));
    }
  }

  /** Runs {@code step} unless the call has ended, and ends the call if it throws. */
  private void runStep(CallStep step) {
    if (isClosed) {
      return;
    }
    Context previous = context.attach();
    try {
      step.runStep();
    } catch (IOException malformed) {
      abortCall(createMalformedStatus(malformed));
    } catch (RuntimeException rejection) {
      abortCall(
          rejection.getCause() instanceof InvalidProtocolBufferException malformed
              ? createMalformedStatus(malformed)
              : Statuses.convertFailure(rejection));
    } finally {
      context.detach(previous);
    }
  }

  private static Status createMalformedStatus(IOException cause) {
    return Status.INVALID_ARGUMENT.withDescription("malformed request: " + cause.getMessage());
  }

  private void abortCall(Status status) {
    if (!isClosed) {
      close(status, new Metadata());
      cancelHandler();
    }
  }

  private void cancelHandler() {
    context.close();
    Listener<InputStream> cancelledHandler = handler;
    handler = new Listener<>() {};
    cancelledHandler.onCancel();
  }

  private ByteString readRequest(InputStream input) throws IOException {
    if (input instanceof KnownLength) {
      var bytes = new byte[input.available()];
      return UnsafeByteOperations.unsafeWrap(bytes, 0, input.readNBytes(bytes, 0, bytes.length));
    }
    ByteString decompressed = ByteString.EMPTY;
    byte[] part;
    do {
      part = input.readNBytes(DECOMPRESSION_STEP_BYTES);
      decompressed = decompressed.concat(UnsafeByteOperations.unsafeWrap(part));
      receivedBytes = Math.max(receivedBytes, decompressed.size());
      memory.reserveUnparsedBytes(receivedBytes);
    } while (part.length > 0);
    return decompressed;
  }

  private void admitRequest() {
    if (request == null) {
      throw Statuses.createInvalidArgument("the call has no request message");
    }
    if (TableAdminService.isChange(getMethodDescriptor())) {
      confirmCaller();
    } else {
      acquireRequestMemory();
    }
  }

  /**
   * gRPC's timeout is relative, so a request that was delayed in transit gets a late deadline. A
   * caller that has stopped waiting has reset the stream, and the reset precedes its response to a
   * ping. The round trip also estimates the request's delay.
   */
  private void confirmCaller() {
    long startNanos = System.nanoTime();
    CompletableFuture<Void> response =
        Objects.requireNonNull(getAttributes().get(ConnectionPinger.ATTRIBUTE)).sendPing();
    Futures.handleOutcome(
        Calls.cancelWithCall(response),
        _ -> runStep(() -> admitConfirmedRequest(System.nanoTime() - startNanos)),
        _ -> {});
  }

  private void admitConfirmedRequest(long roundTripNanos) {
    Deadline deadline = context.getDeadline();
    if (deadline != null && deadline.timeRemaining(TimeUnit.NANOSECONDS) <= roundTripNanos) {
      abortCall(
          Status.DEADLINE_EXCEEDED.withDescription(
              "the change was not started: a round trip of %d ms exceeds the remaining timeout"
                  .formatted(TimeUnit.NANOSECONDS.toMillis(roundTripNanos))));
    } else {
      acquireRequestMemory();
    }
  }

  private void acquireRequestMemory() {
    ByteString encodedRequest = Objects.requireNonNull(request);
    memory.acquireParsedBytes(
        encodedRequest.size(),
        limits.countFields(encodedRequest),
        loop,
        () -> runStep(this::deliverRequest));
  }

  private void deliverRequest() {
    admissionCheck.run();
    handler.onMessage(Objects.requireNonNull(request).newInput());
    request = null;
    handler.onHalfClose();
  }

  private interface CallStep {
    void runStep() throws IOException;
  }

  private final class TransportListener extends Listener<InputStream> {
    @Override
    public void onMessage(InputStream message) {
      runStep(
          () -> {
            StoreException.checkArgument(
                request == null, "the call has more than one request message");
            request = readRequest(message);
          });
    }

    @Override
    public void onHalfClose() {
      runStep(BoundedCall.this::admitRequest);
    }

    @Override
    public void onReady() {
      runStep(
          () -> {
            if (unsentBytes > 0 && isReady()) {
              unsentBytes = 0;
              memory.reserveUnsentBytes(0);
            }
            handler.onReady();
          });
    }

    @Override
    public void onCancel() {
      isClosed = true;
      releaseResources();
      cancelHandler();
    }

    @Override
    public void onComplete() {
      releaseResources();
      context.close();
      handler.onComplete();
    }
  }
}
