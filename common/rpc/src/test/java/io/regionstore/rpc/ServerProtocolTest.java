package io.regionstore.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A socket sends the bytes of an earlier release. */
@Timeout(60)
class ServerProtocolTest {
  private final NettyRuntime runtime = NettyRuntime.create("server", 1, 1);
  private final Address address = LocalPorts.reserveAddress();

  @AfterEach
  void closeRuntime() {
    runtime.close();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, request",
    "1, 199, request",
    "2, 459, the calling server runs release 0.3.0 or earlier",
    "1, 200, the calling server runs release 0.3.0 or earlier",
    "1, 499, the calling server runs release 0.3.0 or earlier"
  })
  void servesOnlyClientMethodsToOldRelease(int version, int methodId, String expectedBody)
      throws IOException {
    runtime.getTransport().serve(defineMethod(methodId), CompletableFuture::completedFuture);
    runtime.listen(address);
    try (var socket = new Socket(address.host(), address.port())) {
      sendPreamble(socket, version);
      sendFrame(socket, WireFormat.REQUEST, methodId, /* callId= */ 1, "request");
      var input = new DataInputStream(socket.getInputStream());
      assertThat(readVersion(input)).isEqualTo(1);
      int bodyLength = input.readInt();
      input.skipNBytes(WireFormat.HEADER_BYTES - Integer.BYTES);
      assertThat(new String(input.readNBytes(bodyLength), UTF_8)).startsWith(expectedBody);
    }
  }

  @Test
  void callsServerMethodWithPreambleThatOldReleaseRejects() throws IOException {
    try (var listener = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<String> call = sendCall(defineMethod(200), "request");
      try (Socket socket = listener.accept()) {
        assertThat(readVersion(new DataInputStream(socket.getInputStream()))).isEqualTo(3);
        sendPreamble(socket, 1);
        sendFrame(
            socket,
            WireFormat.ERROR,
            ErrorCode.INVALID_ARGUMENT.getNumber(),
            WireFormat.CONNECTION_CALL_ID,
            "unsupported protocol version 3, expected 1 or 2");
        assertThatThrownBy(call::join)
            .hasMessageContaining("the called server runs release 0.3.0 or earlier")
            .extracting(StoreException::getCode)
            .isEqualTo(ErrorCode.UNAVAILABLE);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void sendsOnlyCallsWithoutClusterIdToOldRelease(boolean hasStrictTimeout, boolean isConnected)
      throws IOException {
    RpcMethod<String, String> method =
        hasStrictTimeout ? defineMethod(1).withStrictTimeout() : defineMethod(1);
    try (var listener = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<String> firstCall =
          isConnected ? sendCall(method, "no cluster id") : CompletableFuture.completedFuture("");
      CompletableFuture<String> call =
          firstCall.thenCompose(unused -> sendCall(method.withClusterId(1), "cluster id"));
      List<String> expectedRequests = isConnected ? List.of("no cluster id") : List.of();
      try (Socket socket = listener.accept()) {
        assertThat(serveAsOldRelease(socket, expectedRequests.size() + 1))
            .isEqualTo(expectedRequests);
      }
      assertThat(firstCall).isCompleted();
      assertThatThrownBy(call::join)
          .hasMessageContaining("runs release 0.2.0 or earlier")
          .extracting(StoreException::getCode)
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsCallForOldReleaseToOldRelease(boolean hasStrictTimeout) throws IOException {
    RpcMethod<String, String> method =
        hasStrictTimeout ? defineMethod(1).withStrictTimeout() : defineMethod(1);
    try (var listener = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<String> call =
          sendCall(method.withClusterId(CallOptions.OLD_RELEASE_CLUSTER_ID), "request");
      try (Socket socket = listener.accept()) {
        assertThat(serveAsOldRelease(socket, 1)).containsExactly("request");
        assertThat(call.join()).isEqualTo("request");
      }
    }
  }

  private CompletableFuture<String> sendCall(RpcMethod<String, String> method, String request) {
    return Futures.invokeOn(
        runtime.getEnvironment().getEventLoop(),
        () -> runtime.getTransport().call(address, method, request, Duration.ofSeconds(50)));
  }

  /** Rejects control frames. Returns the requests up to {@code maxRequestCount} or end of input. */
  private static List<String> serveAsOldRelease(Socket socket, int maxRequestCount)
      throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    assertThat(readVersion(input)).isEqualTo(1);
    sendPreamble(socket, 1);
    var requests = new ArrayList<String>();
    while (requests.size() < maxRequestCount) {
      var header = ByteBuffer.wrap(input.readNBytes(WireFormat.HEADER_BYTES));
      if (!header.hasRemaining()) {
        break;
      }
      String body = new String(input.readNBytes(header.getInt()), UTF_8);
      long callId = header.getLong(WireFormat.CALL_ID_OFFSET);
      if (callId == WireFormat.CONTROL_CALL_ID) {
        sendFrame(socket, WireFormat.ERROR, ErrorCode.UNAVAILABLE.getNumber(), callId, "unserved");
      } else {
        requests.add(body);
        sendFrame(socket, WireFormat.RESPONSE, /* subject= */ 0, callId, body);
      }
    }
    return requests;
  }

  private static RpcMethod<String, String> defineMethod(int methodId) {
    return new RpcMethod<>(
        methodId, "Echo", TrafficClass.CONTROL, WireFormat.TEXT_CODEC, WireFormat.TEXT_CODEC);
  }

  private static int readVersion(DataInputStream input) throws IOException {
    assertThat(input.readInt()).isEqualTo(WireFormat.MAGIC);
    return input.readInt();
  }

  private static void sendPreamble(Socket socket, int version) throws IOException {
    var buffer = ByteBuffer.allocate(WireFormat.PREAMBLE_BYTES);
    socket.getOutputStream().write(buffer.putInt(WireFormat.MAGIC).putInt(version).array());
  }

  private static void sendFrame(Socket socket, int type, int subject, long callId, String text)
      throws IOException {
    byte[] body = text.getBytes(UTF_8);
    var buffer = ByteBuffer.allocate(WireFormat.HEADER_BYTES + body.length);
    buffer.putInt(body.length).putShort((short) type).putShort((short) subject).putLong(callId);
    socket.getOutputStream().write(buffer.put(body).array());
  }
}
