package io.regionstore.rpc;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.util.concurrent.EventExecutor;
import io.regionstore.runtime.ErrorCode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An outbound connection and the calls that await a response on it. Times are those of the {@link
 * TimeoutClock}.
 */
final class ClientConnection extends Connection {
  static final int IDLE_TIMEOUT_SECONDS = 60;
  static final int MAX_PENDING_CALLS = 1 << 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);
  private static final long NEVER = TimeoutClock.NEVER;

  /** Admits one retransmitted SYN, so that a new SYN leaves every second during a partition. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /**
   * A TLS handshake outlives the calls that wait for it. A new one would join the end of a busy
   * server's queue, and the server would still spend its time on the abandoned one.
   */
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  /** A timeout after this long without a response retires the connection. */
  private static final long MAX_UNRESPONSIVE_NANOS = Duration.ofMillis(500).toNanos();

  private enum State {
    /** Calls are buffered, and none has been sent. */
    CONNECTING,
    OPEN,
    /** Takes no new call, and closes after its last one: a slow response is still delivered. */
    RETIRED,
    CLOSED
  }

  private record PendingCall<R>(
      RpcMethod<?, R> method,
      Duration timeout,
      CallDeadline deadline,
      CompletableFuture<R> result) {}

  private final RpcClient client;
  private final RpcClient.Route route;
  private final @Nullable ClientTls tls;
  private final CallWriter callWriter;
  private final Map<Long, PendingCall<?>> callsById = new LinkedHashMap<>();
  private final long handshakeDeadlineNanos;
  private long connectDeadlineNanos;
  private State state = State.CONNECTING;
  private long callCount;

  /** At or before every deadline of this connection. */
  private long earliestDeadlineNanos;

  /** When the first call after the last read was made. */
  private long unresponsiveSinceNanos = NEVER;

  /** See {@link CallDeadline}. */
  private long receiveNanos;

  private long lastReadNanos;

  /**
   * The last call whose request the server reported twice as in transit. If it expires, new calls
   * must not queue behind the rest of that request.
   */
  private long uploadCallId;

  private long lastReportedCallId;

  ClientConnection(
      Channel channel,
      RpcClient client,
      RpcClient.Route route,
      @Nullable ClientTls tls,
      long nowNanos) {
    super(channel, client.getLoop(), client.getMemory(), client.getMemory().partialResponses());
    this.tls = tls;
    // A channel on the transfer loop is active before this connection has left CONNECTING.
    writer.setSuspended(true);
    writer.setVersion(route.version());
    this.client = client;
    this.route = route;
    this.callWriter = new CallWriter(writer, route.version(), tls);
    this.connectDeadlineNanos = nowNanos + CONNECT_TIMEOUT.toNanos();
    this.handshakeDeadlineNanos = nowNanos + HANDSHAKE_TIMEOUT.toNanos();
    this.earliestDeadlineNanos = connectDeadlineNanos;
  }

  RpcClient.Route getRoute() {
    return route;
  }

  /** Returns whether the connect or a call can still time out. */
  boolean isBusy() {
    return state == State.CONNECTING || !callsById.isEmpty();
  }

  long getEarliestDeadlineNanos() {
    return earliestDeadlineNanos;
  }

  void connect(InetSocketAddress socketAddress) {
    channel
        .connect(socketAddress)
        .addListener(
            attempt -> {
              // TCP connects a socket to itself if its ephemeral port is the destination port.
              boolean isSelfConnected =
                  channel.isActive() && channel.localAddress().equals(channel.remoteAddress());
              runOnLoop(client.getLoop(), () -> finishConnect(attempt.cause(), isSelfConnected));
            });
  }

  @Override
  ChannelHandler createInboundHandler() {
    return channel.eventLoop().equals(client.getLoop())
        ? this
        : new LoopRelay(client.getLoop(), this);
  }

  <Q, R> CompletableFuture<R> sendCall(
      RpcMethod<Q, R> method, Q request, Duration timeout, long nowNanos) {
    if (callWriter.isFull() || callsById.size() >= MAX_PENDING_CALLS) {
      return failedFuture(
          new RpcException(
              ErrorCode.UNAVAILABLE, "the request queue to " + route.address() + " is full"));
    }
    long callId = WireFormat.encodeCallId(++callCount, timeout);
    try {
      callWriter.writeCall(method, callId, request);
    } catch (RuntimeException exception) {
      return failedFuture(exception);
    }
    var deadline =
        new CallDeadline(
            timeout, method.options().maxExtension(), nowNanos, getReceiveNanos(nowNanos));
    long deadlineNanos = deadline.getDeadlineNanos(receiveNanos);
    var result = new CompletableFuture<R>();
    earliestDeadlineNanos = Math.min(isBusy() ? earliestDeadlineNanos : NEVER, deadlineNanos);
    callsById.put(callId, new PendingCall<>(method, timeout, deadline, result));
    unresponsiveSinceNanos = Math.min(unresponsiveSinceNanos, nowNanos);
    idleSeconds = 0;
    return result;
  }

  /**
   * Fails the calls whose deadline has passed, and retires the connection if it is unresponsive.
   */
  void expireCalls(long nowNanos) {
    if (state == State.CONNECTING && nowNanos >= connectDeadlineNanos) {
      expireConnect(nowNanos);
      return;
    }
    boolean wasUploadPending = callsById.containsKey(uploadCallId);
    earliestDeadlineNanos = state == State.CONNECTING ? connectDeadlineNanos : NEVER;
    var expiredCalls = new ArrayList<PendingCall<?>>();
    for (Iterator<PendingCall<?>> calls = callsById.values().iterator(); calls.hasNext(); ) {
      PendingCall<?> call = calls.next();
      long deadlineNanos = call.deadline().getDeadlineNanos(receiveNanos);
      if (deadlineNanos <= nowNanos) {
        calls.remove();
        expiredCalls.add(call);
      } else {
        earliestDeadlineNanos = Math.min(earliestDeadlineNanos, deadlineNanos);
      }
    }
    boolean hasExpiredUpload = wasUploadPending && !callsById.containsKey(uploadCallId);
    if (state == State.OPEN
        && !expiredCalls.isEmpty()
        && (nowNanos - MAX_UNRESPONSIVE_NANOS >= unresponsiveSinceNanos || hasExpiredUpload)) {
      state = State.RETIRED;
      client.removeRoute(this);
      // A reset at close keeps the kernel from retransmitting calls that have timed out.
      enableResetOnClose();
    }
    closeIfDrained();
    for (PendingCall<?> call : expiredCalls) {
      failCall(
          call,
          ErrorCode.OUTCOME_UNKNOWN,
          "no response within " + call.timeout().toMillis() + " ms");
    }
  }

  /** Closes the connection after its calls have ended. Returns false while it is connecting. */
  boolean tryRetire() {
    if (state == State.OPEN) {
      state = State.RETIRED;
      client.removeRoute(this);
      closeIfDrained();
    }
    return state != State.CONNECTING;
  }

  /** Closes the connection and fails its calls. */
  void close(String reason) {
    close(state == State.CONNECTING ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN, reason);
  }

  @Override
  void closeIfIdle() {
    if (callsById.isEmpty() && ++idleSeconds >= IDLE_TIMEOUT_SECONDS) {
      close("the connection is idle");
    } else if (checkForStall(/* hasUnsentResponses= */ false)) {
      close(
          "a response has stalled for " + STALL_TIMEOUT_SECONDS + " s, and others need its memory");
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    unresponsiveSinceNanos = NEVER;
    long nowNanos = client.getClockNanos();
    receiveNanos = getReceiveNanos(nowNanos);
    lastReadNanos = nowNanos;
    super.channelRead(context, message);
    if (state == State.CONNECTING && decoder.hasPreamble()) {
      markOpen();
    }
    closeIfDrained();
  }

  @Override
  public boolean admitFrame(int type, int errorNumber, long callId, int bodyBytes) {
    if (type != WireFormat.RESPONSE || callId == WireFormat.CONTROL_CALL_ID) {
      return true;
    }
    PendingCall<?> call = callsById.get(callId);
    if (call != null
        && !TransportMemory.isResponseExempt(call.method())
        && !tryReserveFrame(bodyBytes)) {
      markFrameOverBudget();
      return false;
    }
    return call != null;
  }

  @Override
  void handleFrameOverBudget(long callId) {
    PendingCall<?> call = callsById.remove(callId);
    if (call != null) {
      failCall(
          call,
          ErrorCode.OUTCOME_UNKNOWN,
          "this process is overloaded: its memory for responses in transit is full");
    }
  }

  @Override
  public void handleFrame(int type, int errorNumber, long callId, ByteBuf body)
      throws ProtocolException {
    if (type != WireFormat.RESPONSE && type != WireFormat.ERROR) {
      throw new ProtocolException("expected a response or error frame, got type=" + type);
    }
    if (callId == WireFormat.CONTROL_CALL_ID) {
      if (type == WireFormat.RESPONSE && errorNumber == WireFormat.REPORT_PROGRESS) {
        restartTimeoutsFrom(WireFormat.LONG_CODEC.decode(body));
      } else if (type == WireFormat.ERROR && tls != null && tls.hasServerCredential()) {
        // This precedes every response, so a gateway learns of no server to which it could send a
        // table call.
        close("the server runs release 0.2.0 or earlier, and would ignore the stated caller");
      } else if (state != State.CLOSED && !callWriter.tryFinishClockProbe(type, body)) {
        rejectOldServer();
      }
      return;
    }
    PendingCall<?> call = callsById.remove(callId);
    if (type == WireFormat.ERROR) {
      ErrorCode code = ErrorCode.fromNumber(errorNumber);
      String message = WireFormat.TEXT_CODEC.decode(body);
      if (code == ErrorCode.UNAVAILABLE) {
        // An offset that is too low makes the server reject requests as expired.
        callWriter.invalidateClockOffset();
      }
      if (call != null) {
        call.result().completeExceptionally(new RpcException(code, message));
      } else if (callId == WireFormat.CONNECTION_CALL_ID
          && message.startsWith(ServerProtocol.PREAMBLE_REJECTION)) {
        close(ErrorCode.UNAVAILABLE, ServerProtocol.OLD_CALLEE_MESSAGE);
      } else if (callId == WireFormat.CONNECTION_CALL_ID) {
        boolean isUnhandled = code == ErrorCode.UNAVAILABLE || code == ErrorCode.UNAUTHENTICATED;
        close(isUnhandled ? code : ErrorCode.OUTCOME_UNKNOWN, message);
      }
    } else if (call != null) {
      completeCall(call, body);
    }
  }

  @Override
  void handleProtocolError(String description) {
    close(decoder.hasPreamble() ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, description);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("the connection was closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (tls != null && state == State.CONNECTING) {
      tls.describeHandshakeFailure(failure)
          .ifPresent(
              reason -> close(ErrorCode.UNAUTHENTICATED, "the TLS handshake failed: " + reason));
    }
    if (state != State.CLOSED && !(failure instanceof IOException)) {
      LOGGER.error("The connection to {} failed", route.address(), failure);
    }
    close("the connection was lost: " + failure.getMessage());
  }

  /** Returns what {@link #receiveNanos} would be after a read at {@code nowNanos}. */
  private long getReceiveNanos(long nowNanos) {
    return receiveNanos + (decoder.getMissingBytes() > 0 ? nowNanos - lastReadNanos : 0);
  }

  /** The server is receiving the request of {@code firstCallId}, and later ones wait behind it. */
  private void restartTimeoutsFrom(long firstCallId) {
    uploadCallId = firstCallId == lastReportedCallId ? firstCallId : WireFormat.CONNECTION_CALL_ID;
    lastReportedCallId = firstCallId;
    callsById.forEach(
        (callId, call) -> {
          if (WireFormat.decodeSequence(callId) >= WireFormat.decodeSequence(firstCallId)) {
            call.deadline().restartTimeout(lastReadNanos, receiveNanos);
          }
        });
  }

  /** Closes the connection, which has sent no request with a cluster id. */
  private void rejectOldServer() {
    String reason =
        "the server runs release 0.2.0 or earlier, and cannot check the caller's cluster id";
    List<PendingCall<?>> calls = removeAllCalls();
    close(reason);
    for (PendingCall<?> call : calls) {
      boolean isUnsent = call.method().options().requiresClusterIdCheck();
      failCall(call, isUnsent ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN, reason);
    }
  }

  /** Fails the buffered calls, and closes the connection unless its handshake may continue. */
  private void expireConnect(long nowNanos) {
    List<PendingCall<?>> calls = removeAllCalls();
    String reason = "cannot connect: no response within " + CONNECT_TIMEOUT.toMillis() + " ms";
    if (tls != null && channel.isActive() && nowNanos < handshakeDeadlineNanos) {
      callWriter.resetStream();
      connectDeadlineNanos = nowNanos + CONNECT_TIMEOUT.toNanos();
      earliestDeadlineNanos = connectDeadlineNanos;
    } else {
      close(reason);
    }
    for (PendingCall<?> call : calls) {
      call.result()
          .completeExceptionally(new ConnectTimeoutException(describeFailure(call, reason)));
    }
  }

  private void finishConnect(@Nullable Throwable failure, boolean isSelfConnected) {
    if (state != State.CONNECTING) {
      return;
    }
    if (failure != null) {
      failConnect(
          isConnectionRefused(failure) ? ErrorCode.CONNECTION_REFUSED : ErrorCode.UNAVAILABLE,
          String.valueOf(failure.getMessage()));
    } else if (isSelfConnected) {
      enableResetOnClose();
      failConnect(ErrorCode.CONNECTION_REFUSED, "no process listens there");
    } else if (tls == null) {
      markOpen();
    }
  }

  /**
   * {@link ConnectException} also represents local errors, such as a lack of ephemeral ports. The C
   * library translates the text, and only the epoll transport adds the number of ECONNREFUSED.
   */
  static boolean isConnectionRefused(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return failure instanceof ConnectException
        && (message.contains("error(-111)") || message.contains("refused"));
  }

  /**
   * Netty fires {@code channelInactive} in a later task than it closes the socket. In between, an
   * option would fail, or would change another socket that has taken the file descriptor.
   */
  private void enableResetOnClose() {
    runOnLoop(
        channel.eventLoop(),
        () -> {
          if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
          }
        });
  }

  private static void runOnLoop(EventExecutor loop, Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  private void markOpen() {
    state = State.OPEN;
    writer.setSuspended(false);
    writer.sendPreamble();
  }

  private void failConnect(ErrorCode code, String reason) {
    close(code, "cannot connect: " + reason);
  }

  private void closeIfDrained() {
    if (state == State.RETIRED && callsById.isEmpty()) {
      close("the connection was replaced");
    }
  }

  private void close(ErrorCode code, String reason) {
    if (state == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    client.removeConnection(this);
    closeChannel();
    removeAllCalls().forEach(call -> failCall(call, code, reason));
  }

  private List<PendingCall<?>> removeAllCalls() {
    callWriter.discardDeferredCalls();
    List<PendingCall<?>> calls = List.copyOf(callsById.values());
    callsById.clear();
    return calls;
  }

  private <R> void completeCall(PendingCall<R> call, ByteBuf body) {
    try {
      call.result().complete(call.method().responseCodec().decode(body));
    } catch (RuntimeException exception) {
      failCall(call, ErrorCode.INTERNAL, "malformed response: " + exception.getMessage());
    }
  }

  private void failCall(PendingCall<?> call, ErrorCode code, String reason) {
    call.result().completeExceptionally(new RpcException(code, describeFailure(call, reason)));
  }

  private String describeFailure(PendingCall<?> call, String reason) {
    return call.method().name() + " to " + route.address() + ": " + reason;
  }
}
