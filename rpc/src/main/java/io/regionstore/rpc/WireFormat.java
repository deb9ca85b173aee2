package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;

/**
 * The wire format. Numbers are big-endian.
 *
 * <pre>
 * stream   = preamble frame*                   in each direction
 * preamble = magic:"RGST" version:int32
 * frame    = bodyLength:int32 type:uint16 subject:uint16 callId:int64 body
 *
 * type        sender  subject       body
 * 1 REQUEST   client  method id     the encoded request
 * 2 RESPONSE  server  0             the encoded response
 * 3 ERROR     server  error number  the message, in UTF-8
 * </pre>
 *
 * A {@link ShardPrefix} may precede the client's stream.
 *
 * <p>A client numbers its calls from 1. An error with call id 0 is the last frame of a connection,
 * and its code is {@code UNAVAILABLE} only if the server handled none of the connection's requests.
 *
 * <p>Inside TLS, the server sends its preamble when it has accepted the client's certificate, and
 * the client sends nothing before that. So a failed handshake leaves no call with an unknown
 * outcome. A TLS port answers a plaintext client with an {@code UNAUTHENTICATED} connection error.
 */
final class WireFormat {
  static final int MAGIC = 0x52475354;
  static final int VERSION = 1;
  static final int PREAMBLE_BYTES = 8;
  static final int HEADER_BYTES = 16;
  static final int TYPE_OFFSET = 4;
  static final int SUBJECT_OFFSET = 6;
  static final int CALL_ID_OFFSET = 8;

  static final int REQUEST = 1;
  static final int RESPONSE = 2;
  static final int ERROR = 3;
  static final long CONNECTION_CALL_ID = 0;

  static final Codec<String> TEXT_CODEC =
      new Codec<>() {
        @Override
        public void encode(String text, ByteBuf output) {
          output.writeCharSequence(text, StandardCharsets.UTF_8);
        }

        @Override
        public String decode(ByteBuf input) {
          return input.toString(StandardCharsets.UTF_8);
        }
      };

  private WireFormat() {}
}
