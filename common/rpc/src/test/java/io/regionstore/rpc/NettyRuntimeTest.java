package io.regionstore.rpc;

import static io.regionstore.rpc.FrameDecoderTest.createPreamble;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class NettyRuntimeTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(50);
  private static final RpcMethod<BytesValue, BytesValue> ECHO =
      defineMethod(500, TrafficClass.DATA);
  private static final RpcMethod<BytesValue, BytesValue> CUSTOM =
      defineMethod(501, TrafficClass.DATA);
  private static final RpcMethod<BytesValue, BytesValue> CONTROL =
      defineMethod(502, TrafficClass.CONTROL);
  private static final BytesValue PAYLOAD = createPayload(10);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private NettyRuntime client = register(NettyRuntime.create("client", 1, 1));
  private NettyRuntime server;
  private Address address;

  @BeforeEach
  void startServer() {
    address = LocalPorts.reserveAddress();
    startServer(NettyRuntime.create("server", 1, 1));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DATA", "BULK"})
  void deliversPipelinedCallsOfAnySizeInOrder(TrafficClass trafficClass) {
    RpcMethod<BytesValue, BytesValue> method = defineMethod(503, trafficClass);
    var receivedRequests = new ArrayList<BytesValue>();
    server
        .getTransport()
        .serve(
            method,
            request -> {
              receivedRequests.add(request);
              return completedFuture(request);
            });
    var random = new Random(1);
    List<BytesValue> requests =
        IntStream.range(0, 2_000)
            .mapToObj(
                index ->
                    createPayload(index == 7 ? 20 << 20 : random.nextInt(1 << random.nextInt(18))))
            .toList();
    var responses =
        runOnClient(
            () ->
                Futures.collectAll(
                    requests.stream()
                        .map(
                            request ->
                                client.getTransport().call(address, method, request, LONG_TIMEOUT))
                        .toList()));
    assertThat(responses.join()).isEqualTo(requests);
    assertThat(receivedRequests).isEqualTo(requests);
  }

  @Test
  void failsCallsAfterItStopsListening() {
    Supplier<CompletableFuture<BytesValue>> call =
        () -> client.getTransport().call(address, ECHO, PAYLOAD, LONG_TIMEOUT);
    assertThat(runOnClient(call).join()).isEqualTo(PAYLOAD);

    server.stopListening();

    // The first call may still use the closed connection.
    assertThat(runOnClient(call).handle((response, failure) -> failure).join()).isNotNull();
    assertThat(
            runOnClient(call).handle((response, failure) -> StoreException.getCode(failure)).join())
        .isEqualTo(ErrorCode.CONNECTION_REFUSED);
  }

  @Test
  void reportsTheTransferLoopsFailuresOnTheEventLoop() {
    RpcMethod<BytesValue, BytesValue> method = defineMethod(503, TrafficClass.BULK);
    var arrival = new CompletableFuture<BytesValue>();
    server
        .getTransport()
        .serve(
            method,
            request -> {
              arrival.complete(request);
              return new CompletableFuture<>();
            });
    CompletableFuture<Boolean> failedOnLoop =
        runOnClient(
            () ->
                client
                    .getTransport()
                    .call(address, method, PAYLOAD, LONG_TIMEOUT)
                    .handle(
                        (response, failure) ->
                            failure != null
                                && client.getEnvironment().getEventLoop().isCurrentThread()));
    arrival.join();

    server.close();

    assertThat(failedOnLoop.join()).isTrue();
    assertFailure(sendCall(address, method), ErrorCode.CONNECTION_REFUSED, "cannot connect");
  }

  @Test
  void resolvesHostNames() {
    assertThat(sendCall(new Address("localhost", address.port()), ECHO).join()).isEqualTo(PAYLOAD);
  }

  @Test
  void reportsHandlerFailuresAndKeepsServing() {
    assertFailure(sendCall(address, CUSTOM), ErrorCode.UNAVAILABLE, "does not serve methodId=501");
    server.getTransport().serve(CUSTOM, request -> Futures.fail(ErrorCode.FENCED, "log 7"));
    assertFailure(sendCall(address, CUSTOM), ErrorCode.FENCED, "log 7");
    server
        .getTransport()
        .serve(CUSTOM, request -> Futures.fail(ErrorCode.CONNECTION_REFUSED, "other"));
    assertFailure(sendCall(address, CUSTOM), ErrorCode.UNAVAILABLE, "other");
    server
        .getTransport()
        .serve(
            CUSTOM,
            request -> {
              throw new AssertionError("defect");
            });
    assertFailure(sendCall(address, CUSTOM), ErrorCode.INTERNAL, "defect");
    server
        .getEnvironment()
        .getEventLoop()
        .execute(
            () -> {
              throw new AssertionError("defect");
            });
    assertEchoSucceeds();
  }

  @Test
  void failsOnlyTheCallWhoseMessageIsMalformedOrOversized() {
    var textMethod =
        new RpcMethod<>(
            ECHO.id(), "Text", TrafficClass.DATA, WireFormat.TEXT_CODEC, WireFormat.TEXT_CODEC);
    assertFailure(
        runOnClient(() -> client.getTransport().call(address, textMethod, "\7", LONG_TIMEOUT)),
        ErrorCode.INVALID_ARGUMENT,
        "malformed Test500 request");
    assertFailure(
        sendCall(address, ECHO, createPayload(Transport.MAX_MESSAGE_BYTES), LONG_TIMEOUT),
        ErrorCode.INVALID_ARGUMENT,
        "the limit is 167772160");
    assertEchoSucceeds();
  }

  @Test
  void reportsLossAndConnectionRefusedThenReachesARestartedServer() {
    var received = new CompletableFuture<Void>();
    server
        .getTransport()
        .serve(
            CUSTOM,
            request -> {
              received.complete(null);
              return new CompletableFuture<>();
            });
    var pendingCall = sendCall(address, CUSTOM);
    received.join();
    server.close();
    assertFailure(pendingCall, ErrorCode.OUTCOME_UNKNOWN, address.toString());
    assertFailure(sendCall(address, ECHO), ErrorCode.CONNECTION_REFUSED, address.toString());
    startServer(NettyRuntime.create("restarted", 1, 1));
    assertEchoSucceeds();
  }

  @Test
  void namesABusyAddress() {
    assertThatThrownBy(() -> client.listen(address))
        .isInstanceOf(StoreException.class)
        .hasMessageContaining("cannot listen on " + address);
  }

  @Test
  void deliversASlowResponseOnARetiredConnection() {
    var slowResponse = new CompletableFuture<BytesValue>();
    server.getTransport().serve(CUSTOM, request -> slowResponse);
    var slowCall = sendCall(address, CUSTOM);
    assertFailure(
        sendCall(address, CUSTOM, PAYLOAD, Duration.ofMillis(600)),
        ErrorCode.OUTCOME_UNKNOWN,
        "no response within 600 ms");
    slowResponse.complete(PAYLOAD);
    assertThat(slowCall.join()).isEqualTo(PAYLOAD);
  }

  @Test
  void reconnectsAfterATimeoutOnAUnresponsiveConnection() throws IOException {
    ServerSocket unresponsiveServer = register(bindSocket());
    var unresponsiveAddress = new Address("127.0.0.1", unresponsiveServer.getLocalPort());
    var firstCall = sendCall(unresponsiveAddress, ECHO, PAYLOAD, Duration.ofMillis(600));
    register(unresponsiveServer.accept());
    assertFailure(firstCall, ErrorCode.OUTCOME_UNKNOWN, "no response");
    var secondCall = sendCall(unresponsiveAddress, ECHO);
    sendEmptyResponse(register(unresponsiveServer.accept()));
    assertThat(secondCall.join()).isEqualTo(BytesValue.getDefaultInstance());
  }

  @Test
  void passesTheTimeoutOfACallToItsHandler() {
    var timeoutNanos = new AtomicLong();
    server
        .getTransport()
        .serve(
            ECHO,
            request -> {
              timeoutNanos.set(CurrentCaller.getCaller().timeoutNanos());
              return completedFuture(request);
            });
    sendCall(address, ECHO, PAYLOAD, LONG_TIMEOUT).join();
    assertThat(timeoutNanos).hasValue(LONG_TIMEOUT.toNanos());
    sendCall(address, ECHO, PAYLOAD, Duration.ofDays(1)).join();
    assertThat(timeoutNanos).hasValue(CurrentCaller.NO_TIMEOUT);
  }

  @Test
  void discountsAPauseOfTheCallersLoop() {
    assertEchoSucceeds();
    var response =
        runOnClient(
            () -> {
              var call = client.getTransport().call(address, ECHO, PAYLOAD, Duration.ofSeconds(1));
              LockSupport.parkNanos(Duration.ofMillis(1_200).toNanos());
              return call;
            });
    assertThat(response.join()).isEqualTo(PAYLOAD);
  }

  @Test
  void rejectsCallsAtTheQueueBoundOfOneTrafficClassOnly() {
    BytesValue request = createPayload((int) FrameWriter.MAX_QUEUED_BYTES);
    var calls =
        runOnClient(
                () ->
                    completedFuture(
                        Stream.of(ECHO, ECHO, CONTROL)
                            .map(
                                method ->
                                    client
                                        .getTransport()
                                        .call(address, method, request, LONG_TIMEOUT))
                            .toList()))
            .join();
    assertFailure(calls.get(1), ErrorCode.UNAVAILABLE, "is full");
    assertThat(calls.get(0).join()).isEqualTo(request);
    assertThat(calls.get(2).join()).isEqualTo(request);
    assertEchoSucceeds();
  }

  @Test
  void stopsReadingFromAPeerThatDoesNotRead() throws IOException {
    var handledCount = new AtomicInteger();
    BytesValue response = createPayload(32 << 20);
    server
        .getTransport()
        .serve(
            CUSTOM,
            request -> {
              handledCount.incrementAndGet();
              return completedFuture(response);
            });
    Socket socket = register(new Socket(address.host(), address.port()));
    ByteBuf requests = createPreamble();
    for (int callId = 1; callId <= 2; callId++) {
      requests.writeInt(0).writeShort(1).writeShort(CUSTOM.id()).writeLong(callId);
      requests.readBytes(socket.getOutputStream(), requests.readableBytes());
      // Each echo takes a turn of the server's loop, which would also read this socket.
      assertEchoSucceeds();
      await().until(() -> socket.getInputStream().available() > 0);
    }
    assertEchoSucceeds();
    assertThat(handledCount).hasValue(1);
    socket.getInputStream().skipNBytes(response.getSerializedSize());
    await().until(() -> handledCount.get() == 2);
  }

  @Test
  void explainsAProtocolViolationAndClosesOnlyThatConnection() throws IOException {
    assertEchoSucceeds();
    Map<String, Socket> socketsByError =
        Map.of(
            "not the regionstore protocol",
                sendBytes("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8)),
            "unsupported protocol version 9",
                sendBytes(ByteBufUtil.getBytes(createPreamble().setInt(4, 9))),
            "claims 4294967295 bytes",
                sendBytes(ByteBufUtil.getBytes(createPreamble().writeInt(-1).writeZero(12))),
            "expected a request frame",
                sendBytes(ByteBufUtil.getBytes(createPreamble().writeZero(16))));
    for (Map.Entry<String, Socket> entry : socketsByError.entrySet()) {
      byte[] reply = entry.getValue().getInputStream().readAllBytes();
      assertThat(new String(reply, StandardCharsets.UTF_8)).contains(entry.getKey());
    }
    assertEchoSucceeds();
  }

  @Test
  void reportsAForeignServer() throws IOException {
    ServerSocket foreignServer = register(bindSocket());
    var call = sendCall(new Address("127.0.0.1", foreignServer.getLocalPort()), ECHO);
    register(foreignServer.accept())
        .getOutputStream()
        .write("HTTP/1.1 400".getBytes(StandardCharsets.UTF_8));
    assertFailure(call, ErrorCode.UNAVAILABLE, "not the regionstore protocol");
  }

  @Test
  void rejectsInboundConnectionsAboveTheLimit() {
    server.close();
    startServer(new NettyRuntime("limited", 1, 1, /* maxConnectionCount= */ 1));
    assertEchoSucceeds();
    assertFailure(sendCall(address, CONTROL), ErrorCode.UNAVAILABLE, "limit of 1 connections");
  }

  @Test
  void evictsOnlyIdleOutboundConnections() {
    client = register(new NettyRuntime("limited", 1, 1, /* maxConnectionCount= */ 1));
    assertThat(sendCall(address, CONTROL).join()).isEqualTo(PAYLOAD);
    assertEchoSucceeds();
    server.getTransport().serve(CUSTOM, request -> new CompletableFuture<>());
    var pendingCall = sendCall(address, CUSTOM);
    assertFailure(sendCall(address, CONTROL), ErrorCode.UNAVAILABLE, "connections are busy");
    client.close();
    assertFailure(pendingCall, ErrorCode.OUTCOME_UNKNOWN, "the transport is closed");
  }

  @Test
  void closesAnIdleConnectionAndOpensANewOne() throws IOException {
    var sockets = new Sockets("test");
    register(() -> sockets.getLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS).sync());
    var loop =
        new NettyEnvironment(
            sockets.getLoop(), Runnable::run, Runnable::run, Runnable::run, Runnable::run);
    var rpcClient = new RpcClient(sockets, loop, loop, /* maxConnectionCount= */ 1);
    ServerSocket peer = register(bindSocket());
    var peerAddress = new Address("127.0.0.1", peer.getLocalPort());
    for (int connectionIndex = 0; connectionIndex < 2; connectionIndex++) {
      var call =
          completedFuture(PAYLOAD)
              .thenComposeAsync(
                  request -> rpcClient.sendCall(peerAddress, ECHO, request, LONG_TIMEOUT), loop);
      Socket socket = register(peer.accept());
      sendEmptyResponse(socket);
      call.join();
      for (int second = 0; second < ClientConnection.IDLE_TIMEOUT_SECONDS; second++) {
        loop.execute(rpcClient::closeIdleConnections);
      }
      assertThat(socket.getInputStream().readAllBytes()).endsWith(PAYLOAD.toByteArray());
    }
  }

  private static void sendEmptyResponse(Socket socket) throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(WireFormat.PREAMBLE_BYTES + WireFormat.CALL_ID_OFFSET);
    ByteBuf response =
        createPreamble().writeInt(0).writeShort(2).writeShort(0).writeLong(input.readLong());
    socket.getOutputStream().write(ByteBufUtil.getBytes(response));
  }

  private void startServer(NettyRuntime runtime) {
    server = register(runtime);
    server.getTransport().serve(ECHO, CompletableFuture::completedFuture);
    server.getTransport().serve(CONTROL, CompletableFuture::completedFuture);
    server.listen(address);
  }

  private Socket sendBytes(byte[] bytes) throws IOException {
    Socket socket = register(new Socket(address.host(), address.port()));
    socket.getOutputStream().write(bytes);
    return socket;
  }

  private CompletableFuture<BytesValue> sendCall(
      Address target, RpcMethod<BytesValue, BytesValue> method) {
    return sendCall(target, method, PAYLOAD, LONG_TIMEOUT);
  }

  private CompletableFuture<BytesValue> sendCall(
      Address target,
      RpcMethod<BytesValue, BytesValue> method,
      BytesValue request,
      Duration timeout) {
    return runOnClient(() -> client.getTransport().call(target, method, request, timeout));
  }

  private <T> CompletableFuture<T> runOnClient(Supplier<CompletableFuture<T>> action) {
    return Futures.invokeOn(client.getEnvironment().getEventLoop(), action);
  }

  private void assertEchoSucceeds() {
    assertThat(sendCall(address, ECHO).join()).isEqualTo(PAYLOAD);
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }

  private static void assertFailure(
      CompletableFuture<?> call, ErrorCode expectedCode, String expectedText) {
    assertThatThrownBy(call::join)
        .hasMessageContaining(expectedText)
        .extracting(StoreException::getCode)
        .isEqualTo(expectedCode);
  }

  private static RpcMethod<BytesValue, BytesValue> defineMethod(int id, TrafficClass trafficClass) {
    return RpcMethod.ofProtobuf(
        id, "Test" + id, trafficClass, BytesValue.parser(), BytesValue.parser());
  }

  private static BytesValue createPayload(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return BytesValue.of(UnsafeByteOperations.unsafeWrap(bytes));
  }

  private static ServerSocket bindSocket() throws IOException {
    return new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  }
}
