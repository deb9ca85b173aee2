package io.regionstore.gatewaytest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Checks how the gateway ends the calls of clients that are late, stalled or unreachable. */
class GatewayTimeoutTest {
  private static final int END_STREAM_FLAG = 1;
  private static final int END_HEADERS_FLAG = 4;

  @RegisterExtension
  static final GatewayExtension GATEWAY =
      new GatewayExtension(Map.of("gateway.client-timeout", "4s"));

  @BeforeAll
  static void createTable() {
    LargeRows.createTable(GATEWAY.getClient());
  }

  /**
   * The client has no timer of its own, and sends no request, so only the gateway ends the call.
   */
  @Test
  void sendsStatusAtDeadline() throws IOException, Http2Exception {
    try (Socket socket = openSocket()) {
      startReadRows(socket, "100m");

      assertThat(readStreamEnd(socket)).contains("grpc-status: 4,");
    }
  }

  @Test
  void closesUnresponsiveConnectionWithoutCancelCode() throws IOException, Http2Exception {
    try (Socket socket = openSocket()) {
      startReadRows(socket, "1H");
      sendRequest(socket, LargeRows.createRequest(1).build());

      assertThat(readStreamEnd(socket)).isEqualTo("INTERNAL_ERROR");
    }
  }

  /** The pool of pages holds four of these rows, so the fifth read needs the memory of another. */
  @Test
  void failsStalledReadWhileOthersWaitForMemory() {
    ReadRowsRequest request = LargeRows.createRequest(16).setRowsLimit(1).build();
    var stalledReads = new ArrayList<Iterator<ReadRowsResponse>>();

    while (stalledReads.size() < 5) {
      stalledReads.add(GATEWAY.createStub().readRows(request));
      stalledReads.getLast().next();
    }

    assertThatThrownBy(() -> stalledReads.forEach(LargeRows::collectKeys))
        .hasMessageStartingWith("UNAVAILABLE: the caller has read no response");
  }

  private static Socket openSocket() throws IOException {
    var socket = new Socket(Proxy.NO_PROXY);
    socket.connect(new InetSocketAddress(GATEWAY.getAddress().host(), GATEWAY.getAddress().port()));
    socket.setSoTimeout(120_000);
    return socket;
  }

  /** Returns the trailers, the code of a reset, or "EOF" if the connection closes first. */
  private static String readStreamEnd(Socket socket) throws IOException, Http2Exception {
    InputStream input = socket.getInputStream();
    while (true) {
      byte[] header = input.readNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH);
      if (header.length == 0) {
        return "EOF";
      }
      int lengthAndType = ByteBuffer.wrap(header).getInt();
      ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> Byte.SIZE));
      if ((byte) lengthAndType == Http2FrameTypes.RST_STREAM) {
        return Http2Error.valueOf(payload.readInt()).name();
      } else if ((byte) lengthAndType == Http2FrameTypes.HEADERS
          && (header[Integer.BYTES] & END_STREAM_FLAG) != 0) {
        return new DefaultHttp2HeadersDecoder().decodeHeaders(1, payload).toString();
      }
    }
  }

  private static void startReadRows(Socket socket, String timeout) throws IOException {
    var output = new DataOutputStream(socket.getOutputStream());
    var headerBlock = new StringBuilder();
    for (String header :
        List.of(
            ":method=POST",
            ":scheme=http",
            ":authority=gateway",
            ":path=/google.bigtable.v2.Bigtable/ReadRows",
            "content-type=application/grpc",
            "te=trailers",
            "grpc-timeout=" + timeout)) {
      headerBlock.append('\0'); // An HPACK literal without indexing.
      for (String part : header.split("=", 2)) {
        headerBlock.append((char) part.length()).append(part);
      }
    }
    output.writeBytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    writeFrame(output, Http2FrameTypes.SETTINGS, 0, 0, "");
    writeFrame(output, Http2FrameTypes.HEADERS, END_HEADERS_FLAG, 1, headerBlock.toString());
  }

  private static void sendRequest(Socket socket, ReadRowsRequest request) throws IOException {
    byte[] message = request.toByteArray();
    byte[] payload =
        ByteBuffer.allocate(1 + Integer.BYTES + message.length)
            .put((byte) 0)
            .putInt(message.length)
            .put(message)
            .array();
    writeFrame(
        new DataOutputStream(socket.getOutputStream()),
        Http2FrameTypes.DATA,
        END_STREAM_FLAG,
        1,
        new String(payload, StandardCharsets.ISO_8859_1));
  }

  private static void writeFrame(
      DataOutputStream output, byte type, int flags, int streamId, String payload)
      throws IOException {
    output.writeInt((payload.length() << Byte.SIZE) | type);
    output.writeByte(flags);
    output.writeInt(streamId);
    output.writeBytes(payload);
  }
}
