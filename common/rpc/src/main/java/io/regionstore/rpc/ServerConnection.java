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

  /** Longer than the client's, so that a live client closes first and no request races a close. */
  private static final int IDLE_TIMEOUT_SECONDS = 3 * ClientConnection.IDLE_TIMEOUT_SECONDS;

  private final RpcServer server;
  private final @Nullable ServerTls tls;
  private int runningCallCount;
  private long callerClusterId = CallOptions.NO_CLUSTER_ID;
  private long clockOffsetNanos;
  private boolean isOldCallerLogged;

  /**
   * When the call in the next frame was made, by this process's clock, if its timeout is strict.
   */
  private OptionalLong nextCallNanos = OptionalLong.empty();

  private @Nullable String callerDescription;

  /** Null on a TLS port until the peer has been authenticated. */
  private @Nullable CallGuard guard;

  ServerConnection(Channel channel, RpcServer server, @Nullable ServerTls tls) {
    super(channel, channel.eventLoop());
    this.server = server;
    this.tls = tls;
    this.guard = tls == null ? CallGuard.UNRESTRICTED : null;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (tls == null || !(event instanceof SslHandshakeCompletionEvent handshake)) {
      return;
    }
    if (handshake.isSuccess()) {
      guard = tls.createGuard(channel);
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
    Sockets.limitRequestReads(channel, decoder.getMissingBytes());
  }

  @Override
  public void handleFrame(int type, int methodId, long callId, ByteBuf body)
      throws ProtocolException {
    if (type != WireFormat.REQUEST || callId == WireFormat.CONNECTION_CALL_ID) {
      throw new ProtocolException(
          "expected a request frame, got type=%d callId=%d".formatted(type, callId));
    }
    OptionalLong callNanos = nextCallNanos;
    nextCallNanos = OptionalLong.empty();
    if (callId == WireFormat.CONTROL_CALL_ID) {
      handleControlFrame(methodId, body);
      return;
    }
    try {
      requireNonNull(guard).checkMethod(methodId);
    } catch (StoreException denial) {
      requireNonNull(guard).recordDenial(describeCaller(), methodId, denial.getCode());
      sendError(callId, denial.getCode(), String.valueOf(denial.getMessage()));
      return;
    }
    RpcServer.Endpoint<?, ?> endpoint = server.findEndpoint(methodId);
    if (ServerProtocol.isServerMethod(methodId) && decoder.getVersion() != ServerProtocol.VERSION) {
      sendError(callId, ErrorCode.UNAVAILABLE, ServerProtocol.OLD_CALLER_MESSAGE);
      logOldCaller();
    } else if (endpoint == null) {
      sendError(callId, ErrorCode.UNAVAILABLE, "this process does not serve methodId=" + methodId);
    } else if (writer.isFull()) {
      sendError(callId, ErrorCode.UNAVAILABLE, "the connection's response queue is full");
    } else {
      runHandler(endpoint, callId, callNanos, body);
    }
  }

  private void logOldCaller() {
    if (!isOldCallerLogged) {
      isOldCallerLogged = true;
      LOGGER.warn("Rejecting {}: {}", describeCaller(), ServerProtocol.OLD_CALLER_MESSAGE);
    }
  }

  private void handleControlFrame(int methodId, ByteBuf body) throws ProtocolException {
    if (body.readableBytes() != Long.BYTES) {
      throw new ProtocolException(
          "expected a control frame of 8 bytes, got " + body.readableBytes());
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
    boolean isWaitingForHandler = runningCallCount > 0 && !isDiscardingInput();
    idleSeconds = isWaitingForHandler ? 0 : idleSeconds + 1;
    if (idleSeconds >= getIdleTimeoutSeconds()) {
      closeChannel();
    }
  }

  /** Stops reading requests from a peer that does not read its responses. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeChannel();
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
            callerClusterId,
            callNanos.orElse(nowNanos),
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
      sendError(
          callId,
          ErrorCode.INVALID_ARGUMENT,
          "malformed %s request: %s".formatted(method.name(), exception.getMessage()));
      return;
    }
    runningCallCount++;
    try {
      caller
          .invokeHandler(
              () -> requireNonNull(guard).invokeHandler(method, request, endpoint.handler()))
          .whenComplete(
              (response, failure) -> finishCall(method, callId, arrays, response, failure));
    } catch (RuntimeException | Error failure) {
      finishCall(method, callId, arrays, null, failure);
    }
  }

  private String describeCaller() {
    if (callerDescription == null) {
      callerDescription =
          CurrentCaller.describePeer(
              requireNonNull(guard).getClientName(), channel.remoteAddress());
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
        writer.writeFrame(
            WireFormat.RESPONSE, 0, callId, method.responseCodec(), requireNonNull(response));
      } catch (RuntimeException | OutOfMemoryError encodingFailure) {
        sendDefect(method, callId, encodingFailure);
      }
    }
    arrays.releaseArrays();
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
