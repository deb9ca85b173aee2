package io.regionstore.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallOptions;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.NetworkRule.Message;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls of one process to one address on one traffic class. */
final class Connection {
  private static final Duration RESET_DELAY_AFTER_LOSS = Duration.ofSeconds(10);

  private final Simulation simulation;
  private final SimulatedProcess client;
  private final Address destination;
  private final int shardIndex;
  private final Channel requests;
  private final Channel replies;
  private final Set<Call<?, ?>> pendingCalls = new LinkedHashSet<>();

  /** The process that accepted the connection. A successor at its address gets no request. */
  private @Nullable SimulatedProcess server;

  private boolean isClosed;

  /** Whether the requests that were in flight when the connection closed never arrive. */
  private boolean dropsRequests;

  Connection(Simulation simulation, SimulatedProcess client, Address shardAddress) {
    this.simulation = simulation;
    this.client = client;
    this.destination = shardAddress.withShardIndex(0);
    this.shardIndex = shardAddress.shardIndex();
    this.requests =
        new Channel(simulation, client.getAddress(), destination, /* isReplyChannel= */ false);
    this.replies =
        new Channel(simulation, destination, client.getAddress(), /* isReplyChannel= */ true);
  }

  /** Encodes {@code message} as the real transport does. */
  static <T> byte[] encode(Codec<T> codec, T message) {
    ByteBuf output = Unpooled.buffer(64);
    codec.encode(message, output);
    if (output.readableBytes() > Transport.MAX_MESSAGE_BYTES) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "message of %d bytes exceeds the limit of %d bytes"
              .formatted(output.readableBytes(), Transport.MAX_MESSAGE_BYTES));
    }
    return ByteBufUtil.getBytes(output);
  }

  Address getDestination() {
    return destination;
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isAcceptedBy(SimulatedProcess process) {
    return process.equals(server);
  }

  <Q, R> void startCall(
      RpcMethod<Q, R> method, byte[] request, Duration timeout, CompletableFuture<R> result) {
    var call = new Call<>(method, timeout, result);
    pendingCalls.add(call);
    simulation
        .getNetwork()
        .applyRules(
            new Message(client.getAddress(), destination, call.method, false, request.length))
        .ifPresentOrElse(delay -> call.sendRequest(request, delay), call::scheduleReset);
  }

  /** Closes the connection once the replies that are in flight have arrived. */
  void sendReset() {
    replies.send(Duration.ZERO, /* byteCount= */ 0, () -> client.deliverTask(this::close));
  }

  private void close() {
    isClosed = true;
    for (Call<?, ?> call : List.copyOf(pendingCalls)) {
      call.fail(ErrorCode.OUTCOME_UNKNOWN, "lost the connection to " + destination);
    }
  }

  /** Passes {@code bytes} to {@code reader} in a buffer that is valid until it is released. */
  private <T> T readBuffer(byte[] bytes, Function<ByteBuf, T> reader) {
    simulation.addToTrace(Arrays.hashCode(bytes));
    ByteBuf buffer = new PoisonedBuffer(bytes);
    try {
      return reader.apply(buffer);
    } finally {
      buffer.release();
    }
  }

  private final class Call<Q, R> {
    private final RpcMethod<Q, R> method;
    private final CompletableFuture<R> result;
    private final CallOptions options;
    private final long timeoutNanos;
    private final long callNanos = simulation.getNowNanos();
    private final long initialTransferNanos = replies.getTransferNanos();
    private EventLoop.ScheduledTask timer;
    private Duration extension = Duration.ZERO;
    private boolean isRequestInFlight;
    private boolean isDelayedByRule;

    Call(RpcMethod<Q, R> method, Duration timeout, CompletableFuture<R> result) {
      this.method = method.withOptions(CallOptions.DEFAULT);
      this.options = method.options();
      this.result = result;
      this.timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
      this.timer = simulation.schedule(timeout, () -> client.deliverTask(() -> expire(timeout)));
    }

    void sendRequest(byte[] request, Duration delay) {
      isRequestInFlight = true;
      isDelayedByRule = delay.isPositive();
      requests.send(delay, request.length, () -> receiveRequest(request));
    }

    /** TCP loses a message only together with its connection, so no call waits for it forever. */
    void scheduleReset() {
      simulation.schedule(
          RESET_DELAY_AFTER_LOSS,
          () -> {
            if (pendingCalls.contains(this)) {
              sendReset();
            }
          });
    }

    void fail(ErrorCode code, String message) {
      if (finish()) {
        result.completeExceptionally(
            new StoreException(code, ErrorReason.decodeReason(code, message), message, null));
      }
    }

    private boolean finish() {
      timer.cancel();
      return pendingCalls.remove(this);
    }

    private void expire(Duration timeout) {
      // As in the real transport, the time within responses extends the timeout.
      Duration credit =
          Collections.min(
              List.of(
                  options.maxExtension(),
                  Duration.ofNanos(replies.getTransferNanos() - initialTransferNanos)));
      if (credit.compareTo(extension) > 0) {
        timer =
            simulation.schedule(
                credit.minus(extension), () -> client.deliverTask(() -> expire(timeout)));
        extension = credit;
        return;
      }
      boolean replacesConnection = isRequestInFlight && !isClosed;
      if (replacesConnection) {
        isClosed = true;
        dropsRequests = simulation.getRandom().nextBoolean();
      }
      fail(
          ErrorCode.OUTCOME_UNKNOWN,
          "%s to %s timed out after %s".formatted(method.name(), destination, timeout));
      if (replacesConnection) {
        close();
      }
    }

    private void receiveRequest(byte[] request) {
      isRequestInFlight = false;
      if (dropsRequests && !isDelayedByRule) {
        return;
      }
      boolean isRefused = simulation.getNetwork().isRefused(client.getAddress(), destination);
      if (server == null && !isRefused) {
        server = simulation.getNetwork().findListener(destination);
      }
      SimulatedProcess receiver = server;
      if (receiver == null) {
        sendReply(() -> fail(ErrorCode.CONNECTION_REFUSED, "connection refused by " + destination));
      } else if (isRefused) {
        sendReset();
      } else if (shardIndex == LivenessProbe.SHARD_INDEX && receiver.isEventLoopBlocked()) {
        sendReply(() -> receiveResponse(new byte[0]));
      } else {
        // Released clients have no strict timeouts, so the network still delivers late duplicates.
        boolean isStrict = options.hasStrictTimeout() && getAgeNanos() < timeoutNanos;
        receiver.deliverTask(() -> handleRequest(receiver, request, isStrict));
      }
    }

    private long getAgeNanos() {
      return simulation.getNowNanos() - callNanos;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The caller receives the failure.
    private void handleRequest(SimulatedProcess receiver, byte[] request, boolean isStrict) {
      long nowNanos = receiver.getContext().environment().getEventLoop().getMonotonicNanos();
      var caller =
          new CurrentCaller(
              client.getAddress().toString(),
              options.caller(),
              options.clusterId(),
              isStrict ? nowNanos - getAgeNanos() : nowNanos,
              timeoutNanos,
              new ArrayScope());
      if (isStrict && caller.isExpired(nowNanos)) {
        receiver.emitEffect(() -> sendFailure(CurrentCaller.createExpiryError()));
        return;
      }
      Futures.invoke(
              () ->
                  readBuffer(
                      request,
                      input ->
                          caller.invokeHandler(
                              () ->
                                  receiver
                                      .getTransport()
                                      .getHandler(shardIndex, method)
                                      .apply(input))))
          .whenComplete((_, _) -> caller.arrays().releaseArrays())
          .whenComplete(
              (response, failure) ->
                  receiver.emitEffect(
                      () -> {
                        if (failure == null) {
                          sendReply(response.length, () -> receiveResponse(response));
                        } else {
                          sendFailure(Futures.unwrap(failure));
                        }
                      }));
    }

    private void sendFailure(Throwable failure) {
      if (failure instanceof StoreException exception) {
        sendReply(() -> fail(exception.getCode(), String.valueOf(exception.getMessage())));
      } else {
        simulation.failRun(
            "the handler of %s at %s threw %s".formatted(method.name(), destination, failure),
            failure);
      }
    }

    private void sendReply(Runnable completion) {
      sendReply(/* byteCount= */ 0, completion);
    }

    private void sendReply(int byteCount, Runnable completion) {
      Runnable send =
          () -> replies.send(Duration.ZERO, byteCount, () -> client.deliverTask(completion));
      simulation
          .getNetwork()
          .applyRules(new Message(destination, client.getAddress(), method, true, byteCount))
          .ifPresentOrElse(
              delay -> {
                if (delay.isZero()) {
                  send.run();
                } else {
                  simulation.schedule(delay, send);
                }
              },
              this::scheduleReset);
    }

    private void receiveResponse(byte[] response) {
      if (finish()) {
        result.complete(readBuffer(response, method.responseCodec()::decode));
      }
    }
  }
}
