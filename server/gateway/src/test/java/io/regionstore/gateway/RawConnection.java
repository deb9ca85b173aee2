package io.regionstore.gateway;

import io.grpc.MethodDescriptor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** An HTTP/2 connection with one call, whose frames the test chooses. */
final class RawConnection implements Closeable {
  private static final int STREAM_ID = 1;
  private static final byte UNKNOWN_FRAME_TYPE = 0x7f;

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  RawConnection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    input = new DataInputStream(socket.getInputStream());
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    writeFrame(Http2FrameTypes.SETTINGS, /* flags= */ 0, /* streamId= */ 0, new byte[0]);
  }

  void startCall(MethodDescriptor<?, ?> method) throws IOException, Http2Exception {
    ByteBuf block = Unpooled.buffer();
    new DefaultHttp2HeadersEncoder()
        .encodeHeaders(
            STREAM_ID,
            new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .authority("localhost")
                .path("/" + method.getFullMethodName())
                .add("content-type", "application/grpc")
                .add("te", "trailers"),
            block);
    writeFrame(
        Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, STREAM_ID, ByteBufUtil.getBytes(block));
  }

  void sendData(byte[] data, boolean isLast) throws IOException {
    writeFrame(Http2FrameTypes.DATA, isLast ? Http2Flags.END_STREAM : 0, STREAM_ID, data);
  }

  /** Sends frames of the largest default size, which the server discards. */
  void sendIgnoredFrames(int frameCount) throws IOException {
    var payload = new byte[Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE];
    for (int index = 0; index < frameCount; index++) {
      writeFrame(UNKNOWN_FRAME_TYPE, /* flags= */ 0, /* streamId= */ 0, payload);
    }
  }

  /** Returns once the server has acknowledged a ping that follows all frames. */
  void awaitProcessing() throws IOException {
    writeFrame(Http2FrameTypes.PING, /* flags= */ 0, /* streamId= */ 0, new byte[Long.BYTES]);
    output.flush();
    boolean isAcknowledged = false;
    while (!isAcknowledged) {
      int lengthAndType = input.readInt();
      byte flags = input.readByte();
      input.skipNBytes(Integer.BYTES + (long) (lengthAndType >>> Byte.SIZE));
      isAcknowledged = (byte) lengthAndType == Http2FrameTypes.PING && flags == Http2Flags.ACK;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void writeFrame(byte type, int flags, int streamId, byte[] payload) throws IOException {
    output.writeInt((payload.length << Byte.SIZE) | type);
    output.writeByte(flags);
    output.writeInt(streamId);
    output.write(payload);
  }
}
