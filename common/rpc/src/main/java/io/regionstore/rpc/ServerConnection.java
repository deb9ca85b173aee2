package io.regionstore.rpc;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An accepted connection: runs the handler of each request and sends its result. */
final class ServerConnection extends Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerConnection.class);
  private static final int PREAMBLE_TIMEOUT_SECONDS = 10;
  private static final int REJECTION_TIMEOUT_SECONDS = 2;
  private static final int MAX_ERROR_LENGTH = 16 << 10;

  /** A queue of this size needs no reservation. Errors would take as much as its responses. */
  private static final int MAX_UNRESERVED_BYTES = 4 << 10;

  /** Longer than the client's, so that a live client closes first and no request races a close. */
  private static final int IDLE_TIMEOUT_SECONDS = 3 * ClientConnection.IDLE_TIMEOUT_SECONDS;

  /** Paces the retries of a caller, which would otherwise repeat a large read every 32 ms. */
  private static final long MIN_OVERLOAD_DELAY_MILLIS = 250;

  private static final long MAX_OVERLOAD_DELAY_MILLIS = 4_000;

  private final RpcServer server;
  private final MemoryBudget.Account responseAccount;
  private final WaitingRequest waitingRequest;
  private final @Nullable ServerTls tls;
  private int runningCallCount;
  private long callerClusterId = CallOptions.NO_CLUSTER_ID;
  private long clockOffsetNanos;
  private boolean isOldCallerLogged;
  private boolean hasUnreportedInput;

  /** Doubles with each rejection, and falls by its minimum each second. */
  private long overloadDelayMillis = MIN_OVERLOAD_DELAY_MILLIS;

  /**
   * When the call in the next frame was made, by this process's clock, if its timeout is strict.
   */
  private OptionalLong nextCallNanos = OptionalLong.empty();

  private @Nullable String callerDescription;

  /** Null on a TLS port until the peer has been authenticated. */
  private @Nullable CallGuard peerGuard;

  /** {@link #peerGuard}, or the guard of the caller that the peer has stated last. */
  private @Nullable CallGuard guard;

  ServerConnection(
      Channel channel, RpcServer server, TransportMemory memory, @Nullable ServerTls tls) {
    super(channel, channel.eventLoop(), memory, memory.partialFrames());
    this.responseAccount = memory.unsentResponses().createAccount();
    this.waitingRequest = new WaitingRequest(this, memory.waitingRequests());
    this.server = server;
    this.tls = tls;
    this.peerGuard = tls == null ? CallGuard.UNRESTRICTED : null;
    this.guard = peerGuard;
    writer.setWriteListener(
        () -> {
          recordProgress();
          updateResponseAccount();
        });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (tls == null || !(event instanceof SslHandshakeCompletionEvent handshake)) {
      return;
    }
    if (handshake.isSuccess()) {
      peerGuard = tls.admitPeer(channel);
      guard = peerGuard;
      writer.sendPreamble();
    } else if (handshake.cause() instanceof SSLException failure) {
      LOGGER.warn(
          "The TLS handshake with {} failed: {}", channel.remoteAddress(), failure.toString());
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (guard == null && !isDiscardingInput()) {
      reject(
          ErrorCode.UNAUTHENTICATED,
          "the server requires TLS (security.mode=tls), and the caller has no credential");
    }
    super.channelRead(context, message);
    waitingRequest.reserveBuffer();
    hasUnreportedInput = true;
    Sockets.limitRequestReads(channel, decoder.getMissingBytes());
  }

  @Override
  public boolean admitFrame(int type, int methodId, long callId, int bodyBytes)
      throws ProtocolException {
    checkHeader(type, methodId, callId, bodyBytes);
    if (callId == WireFormat.CONTROL_CALL_ID) {
      return true;
    }
    RpcServer.Endpoint<?, ?> endpoint = admitRequest(methodId, callId, bodyBytes);
    if (endpoint == null) {
      nextCallNanos = OptionalLong.empty();
      return false;
    }
    if (!TransportMemory.isRequestExempt(endpoint.method()) && !tryReserveFrame(bodyBytes)) {
      waitingRequest.startWait(bodyBytes);
    }
    return true;
  }

  @Override
  void handleFrameOverBudget(long callId) {
    nextCallNanos = OptionalLong.empty();
    sendOverloadError(
        callId,
        ErrorCode.UNAVAILABLE,
        "the server is overloaded: its memory for requests in transit is full");
  }

  @Override
  public void handleFrame(int type, int methodId, long callId, ByteBuf body)
      throws ProtocolException {
    checkHeader(type, methodId, callId, body.readableBytes());
    waitingRequest.endWait();
    OptionalLong callNanos = nextCallNanos;
    nextCallNanos = OptionalLong.empty();
    if (callId == WireFormat.CONTROL_CALL_ID) {
      handleControlFrame(methodId, body);
      return;
    }
    RpcServer.Endpoint<?, ?> endpoint = admitRequest(methodId, callId, body.readableBytes());
    if (endpoint != null) {
      runHandler(endpoint, callId, callNanos, body);
    }
  }

  private static void checkHeader(int type, int methodId, long callId, int bodyBytes)
      throws ProtocolException {
    if (type != WireFormat.REQUEST || callId == WireFormat.CONNECTION_CALL_ID) {
      throw new ProtocolException(
          "expected a request frame, got type=%d callId=%d".formatted(type, callId));
    }
    int maxBytes = methodId == WireFormat.SET_CALLER ? WireFormat.MAX_CONTROL_BYTES : Long.BYTES;
    if (callId == WireFormat.CONTROL_CALL_ID && (bodyBytes < Long.BYTES || bodyBytes > maxBytes)) {
      throw new ProtocolException(
          "expected a control frame of 8 to %d bytes, got %d".formatted(maxBytes, bodyBytes));
    }
  }

  /** Returns the endpoint of a request, or sends an error and returns null. */
  private RpcServer.@Nullable Endpoint<?, ?> admitRequest(
      int methodId, long callId, int bodyBytes) {
    try {
      requireNonNull(guard).checkMethod(methodId);
    } catch (StoreException denial) {
      sendDenial(methodId, callId, denial);
      return null;
    }
    RpcServer.Endpoint<?, ?> endpoint = server.findEndpoint(methodId);
    if (ServerProtocol.isServerMethod(methodId) && decoder.getVersion() != ServerProtocol.VERSION) {
      // The only code at which a starting server of release 0.3.0 exits and prints the message.
      sendError(callId, ErrorCode.UNAUTHENTICATED, ServerProtocol.OLD_CALLER_MESSAGE);
      logOldCaller();
    } else if (endpoint == null) {
      sendError(callId, ErrorCode.UNAVAILABLE, "this process does not serve methodId=" + methodId);
    } else if (writer.isFull()) {
      sendError(callId, ErrorCode.UNAVAILABLE, "the connection's response queue is full");
    } else {
      try {
        endpoint.method().requestCodec().checkEncodedBytes(bodyBytes);
        return endpoint;
      } catch (StoreException exception) {
        sendMalformedError(endpoint.method(), callId, exception);
      }
    }
    return null;
  }

  private void sendDenial(int methodId, long callId, StoreException denial) {
    CallGuard callGuard = requireNonNull(guard);
    String caller = describeCaller();
    Consumer<StoreException> sender =
        error -> {
          callGuard.recordDenial(caller, methodId, error.getCode());
          sendError(callId, error.getCode(), String.valueOf(error.getMessage()));
        };
    CompletableFuture<StoreException> confirmation = callGuard.confirmDenial(methodId, denial);
    if (confirmation.isDone()) {
      sender.accept(confirmation.join());
    } else {
      Futures.logFailure(
          confirmation.thenAcceptAsync(sender, channel.eventLoop()), "Sending a denial");
    }
  }

  private void logOldCaller() {
    if (!isOldCallerLogged) {
      isOldCallerLogged = true;
      LOGGER.warn("Rejecting {}: {}", describeCaller(), ServerProtocol.OLD_CALLER_MESSAGE);
    }
  }

  private void handleControlFrame(int methodId, ByteBuf body) throws ProtocolException {
    if (methodId == WireFormat.SET_CALLER) {
      guard = requireNonNull(peerGuard).createDelegatedGuard(WireFormat.CALLER_CODEC.decode(body));
      callerDescription = null;
      return;
    }
    long value = WireFormat.LONG_CODEC.decode(body);
    switch (methodId) {
      case WireFormat.SET_CLUSTER_ID -> callerClusterId = value;
      case WireFormat.READ_CLOCK ->
          writer.writeFrame(
              WireFormat.RESPONSE,
              0,
              WireFormat.CONTROL_CALL_ID,
              WireFormat.LONG_CODEC,
              System.nanoTime());
      case WireFormat.SET_CLOCK_OFFSET -> clockOffsetNanos = value;
      case WireFormat.SET_CALL_TIME -> nextCallNanos = OptionalLong.of(value + clockOffsetNanos);
      default -> throw new ProtocolException("unknown control frame with methodId=" + methodId);
    }
  }

  @Override
  void handleProtocolError(String description) {
    reject(ErrorCode.INVALID_ARGUMENT, description);
  }

  /**
   * Sends a last error. The socket stays open until the peer closes it or a timeout passes, because
   * a close with unread input resets the connection, which can discard the error.
   */
  void reject(ErrorCode code, String description) {
    LOGGER.warn("Closing the connection from {}: {}", channel.remoteAddress(), description);
    sendError(WireFormat.CONNECTION_CALL_ID, code, description);
    discardInput();
  }

  @Override
  void closeIfIdle() {
    overloadDelayMillis =
        Math.max(MIN_OVERLOAD_DELAY_MILLIS, overloadDelayMillis - MIN_OVERLOAD_DELAY_MILLIS);
    boolean isWaitingForHandler = runningCallCount > 0 && !isDiscardingInput();
    idleSeconds = isWaitingForHandler ? 0 : idleSeconds + 1;
    if (idleSeconds >= getIdleTimeoutSeconds()) {
      closeChannel();
    } else if (checkForStall(responseAccount.getHeldBytes() > 0)) {
      LOGGER.warn(
          "Closing the connection from {}: its transfer has stalled for {} s, and others need its memory",
          channel.remoteAddress(),
          STALL_TIMEOUT_SECONDS);
      closeChannel();
    } else {
      reportProgress();
      waitingRequest.checkTimeout();
    }
  }

  /** The sender cannot see the progress of the bytes in its socket buffer, or in a proxy. */
  private void reportProgress() {
    OptionalLong callId = decoder.getPartialCallId();
    if ((hasUnreportedInput || waitingRequest.isWaiting())
        && !isDiscardingInput()
        && callId.isPresent()
        && callId.getAsLong() != WireFormat.CONTROL_CALL_ID) {
      writer.writeFrame(
          WireFormat.RESPONSE,
          WireFormat.REPORT_PROGRESS,
          WireFormat.CONTROL_CALL_ID,
          WireFormat.LONG_CODEC,
          callId.getAsLong());
    }
    hasUnreportedInput = false;
  }

  private void updateResponseAccount() {
    responseAccount.setHeldBytes(channel.isOpen() ? writer.getQueuedBytes() : 0);
  }

  /** Stops reading requests from a peer that does not read its responses. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
  }

  void updateAutoRead() {
    channel.config().setAutoRead(channel.isWritable() && !waitingRequest.isWaiting());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeChannel();
    updateResponseAccount();
    waitingRequest.endWait();
    server.removeConnection(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException || failure.getCause() instanceof SSLException)) {
      LOGGER.error("The connection from {} failed", channel.remoteAddress(), failure);
    }
    closeChannel();
  }

  private int getIdleTimeoutSeconds() {
    if (isDiscardingInput()) {
      return REJECTION_TIMEOUT_SECONDS;
    }
    return decoder.hasPreamble() ? IDLE_TIMEOUT_SECONDS : PREAMBLE_TIMEOUT_SECONDS;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The caller receives the failure.
  private <Q, R> void runHandler(
      RpcServer.Endpoint<Q, R> endpoint, long callId, OptionalLong callNanos, ByteBuf body) {
    RpcMethod<Q, R> method = endpoint.method();
    long nowNanos = System.nanoTime();
    var arrays = new ArrayScope();
    var caller =
        new CurrentCaller(
            describeCaller(),
            requireNonNull(guard).getIdentity(),
            callerClusterId,
            // A transit allowance can put the call time in the future.
            nowNanos + Math.min(0, callNanos.orElse(nowNanos) - nowNanos),
            WireFormat.decodeTimeoutNanos(callId),
            arrays);
    if (caller.isExpired(nowNanos)) {
      sendFailure(method, callId, CurrentCaller.createExpiryError());
      return;
    }
    Q request;
    try {
      request = method.requestCodec().decode(body);
    } catch (RuntimeException exception) {
      sendMalformedError(method, callId, exception);
      return;
    }
    runningCallCount++;
    try {
      invokeGuardedHandler(requireNonNull(guard), caller, endpoint, request)
          .whenComplete(
              (response, failure) -> finishCall(method, callId, arrays, response, failure));
    } catch (RuntimeException | Error failure) {
      finishCall(method, callId, arrays, null, failure);
    }
  }

  private <Q, R> CompletableFuture<R> invokeGuardedHandler(
      CallGuard callGuard, CurrentCaller caller, RpcServer.Endpoint<Q, R> endpoint, Q request) {
    Supplier<CompletableFuture<R>> handler =
        () -> callGuard.invokeHandler(endpoint.method(), request, endpoint.handler());
    CompletableFuture<Void> preparation = callGuard.prepareCall(endpoint.method().id());
    return preparation == null
        ? caller.invokeHandler(handler)
        : preparation.thenComposeAsync(
            prepared ->
                caller.isExpired(System.nanoTime())
                    ? CompletableFuture.failedFuture(CurrentCaller.createExpiryError())
                    : caller.invokeHandler(handler),
            channel.eventLoop());
  }

  private String describeCaller() {
    if (callerDescription == null) {
      callerDescription =
          CurrentCaller.describePeer(
              requireNonNull(guard).getIdentity().clientName(), channel.remoteAddress());
    }
    return callerDescription;
  }

  private <R> void finishCall(
      RpcMethod<?, R> method,
      long callId,
      ArrayScope arrays,
      @Nullable R response,
      @Nullable Throwable failure) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> finishCall(method, callId, arrays, response, failure));
      return;
    }
    runningCallCount--;
    if (failure != null) {
      sendFailure(method, callId, Futures.unwrap(failure));
    } else if (writer.isFull()) {
      sendError(callId, ErrorCode.OUTCOME_UNKNOWN, "the response was dropped: its queue is full");
    } else if (!isDiscardingInput()) {
      try {
        sendResponse(method, callId, requireNonNull(response));
      } catch (RuntimeException | OutOfMemoryError encodingFailure) {
        sendDefect(method, callId, encodingFailure);
      }
    }
    updateResponseAccount();
    arrays.releaseArrays();
  }

  private <R> void sendResponse(RpcMethod<?, R> method, long callId, R response) {
    long frameBytes =
        WireFormat.HEADER_BYTES + (long) method.responseCodec().getEncodedBytes(response);
    if (TransportMemory.isResponseExempt(method)
        || writer.getQueuedBytes() + frameBytes <= MAX_UNRESERVED_BYTES
        || responseAccount.tryReserveBytes(frameBytes)) {
      writer.writeFrame(WireFormat.RESPONSE, 0, callId, method.responseCodec(), response);
    } else {
      sendOverloadError(
          callId,
          ErrorCode.OUTCOME_UNKNOWN,
          "the server is overloaded: its memory for unsent responses is full");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task does nothing after a close.
  private void sendOverloadError(long callId, ErrorCode code, String message) {
    channel
        .eventLoop()
        .schedule(
            () -> sendError(callId, code, message), overloadDelayMillis, TimeUnit.MILLISECONDS);
    overloadDelayMillis = Math.min(MAX_OVERLOAD_DELAY_MILLIS, 2 * overloadDelayMillis);
  }

  private void sendMalformedError(RpcMethod<?, ?> method, long callId, RuntimeException cause) {
    sendError(
        callId,
        ErrorCode.INVALID_ARGUMENT,
        "malformed %s request: %s".formatted(method.name(), cause.getMessage()));
  }

  private void sendFailure(RpcMethod<?, ?> method, long callId, Throwable failure) {
    if (failure instanceof OldServerException rejection) {
      sendError(callId, rejection.getCode(), ServerProtocol.OLD_CALLER_MESSAGE);
    } else if (failure instanceof StoreException exception) {
      // Relayed, these codes would tell the caller that this process is dead or rejects it.
      ErrorCode code =
          exception.getCode() == ErrorCode.CONNECTION_REFUSED
                  || exception.getCode() == ErrorCode.UNAUTHENTICATED
              ? ErrorCode.UNAVAILABLE
              : exception.getCode();
      sendError(callId, code, String.valueOf(exception.getMessage()));
    } else {
      sendDefect(method, callId, failure);
    }
  }

  private void sendDefect(RpcMethod<?, ?> method, long callId, Throwable failure) {
    LOGGER.error("The handler of {} failed", method.name(), failure);
    sendError(callId, ErrorCode.INTERNAL, method.name() + " failed: " + failure);
  }

  private void sendError(long callId, ErrorCode code, String message) {
    if (!isDiscardingInput()) {
      String text = message.substring(0, Math.min(message.length(), MAX_ERROR_LENGTH));
      writer.writeFrame(WireFormat.ERROR, code.getNumber(), callId, WireFormat.TEXT_CODEC, text);
    }
  }
}
