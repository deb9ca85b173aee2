package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The wire format. Numbers are big-endian.
 *
 * <pre>
 * stream   = preamble frame*                   in each direction
 * preamble = magic:"RGST" version:int32
 * frame    = bodyLength:int32 type:uint16 subject:uint16 callId:int64 body
 * callId   = hasTimeout:1 timeoutMillis:23 sequence:40     bits, most significant first
 *
 * type        sender  subject       body
 * 1 REQUEST   client  method id     the encoded request
 * 2 RESPONSE  server  0             the encoded response
 * 3 ERROR     server  error number  the message, in UTF-8
 * </pre>
 *
 * A {@link ShardPrefix} may precede the client's stream. The version is 1, except in the stream of
 * a caller of the {@link ServerProtocol}.
 *
 * <p>A client numbers its calls from 1, and the server echoes the whole call id. The timeout is how
 * long the client waits for the response. Version 0.1 neither sets nor reads it. An error with call
 * id 0 is the last frame of a connection, and its code is {@code UNAVAILABLE} only if the server
 * handled none of the connection's requests.
 *
 * <p>Requests with {@link #CONTROL_CALL_ID} configure the connection. Each but the last has one
 * int64 as its body. Versions 0.1 and 0.2 send none, and respond to each with an error.
 *
 * <pre>
 * method id             body                                              response
 * 900 SET_CLUSTER_ID    the cluster id of all later requests, or 0        none
 * 901 READ_CLOCK        0                                                 monotonic nanoseconds
 * 902 SET_CLOCK_OFFSET  at most the server's clock minus the client's     none
 * 903 SET_CALL_TIME     the client's clock at the call in the next frame     none
 * 905 SET_CALLER        expiryMillis:int64 clientName, of later requests  none
 * </pre>
 *
 * <p>The call time includes the {@link CallOptions#transitAllowance}. After each second in which it
 * has received a part of a request or has made it wait for memory, the server sends a response with
 * {@link #CONTROL_CALL_ID}, the subject {@link #REPORT_PROGRESS}, and the request's call id as its
 * body. Versions 0.1 and 0.2 ignore it.
 *
 * <p>Inside TLS, the server sends its preamble when it has accepted the client's certificate, and
 * the client sends nothing before that. So a failed handshake leaves no call with an unknown
 * outcome. A TLS port responds to a plaintext client with an {@code UNAUTHENTICATED} connection
 * error. The holder of a server credential states a {@link CallerIdentity} before its first call
 * outside the {@link ServerProtocol}.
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

  /** No call has its sequence number of 0. */
  static final long CONTROL_CALL_ID = Long.MIN_VALUE;

  static final int SET_CLUSTER_ID = 900;
  static final int READ_CLOCK = 901;
  static final int SET_CLOCK_OFFSET = 902;
  static final int SET_CALL_TIME = 903;
  static final int REPORT_PROGRESS = 904;
  static final int SET_CALLER = 905;

  static final int MAX_CONTROL_BYTES = 512;

  static final Codec<CallerIdentity> CALLER_CODEC =
      new Codec<>() {
        @Override
        public void encode(CallerIdentity caller, ByteBuf output) {
          TEXT_CODEC.encode(caller.clientName(), output.writeLong(caller.expiryMillis()));
        }

        @Override
        public CallerIdentity decode(ByteBuf input) {
          long expiryMillis = input.readLong();
          return new CallerIdentity(TEXT_CODEC.decode(input), expiryMillis);
        }
      };

  static final Codec<Long> LONG_CODEC =
      new Codec<>() {
        @Override
        public void encode(Long value, ByteBuf output) {
          output.writeLong(value);
        }

        @Override
        public Long decode(ByteBuf input) {
          return input.readLong();
        }
      };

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

  private static final int SEQUENCE_BITS = 40;
  private static final long MAX_SEQUENCE = (1L << SEQUENCE_BITS) - 1;
  private static final long MAX_TIMEOUT_MILLIS = Long.MAX_VALUE >> SEQUENCE_BITS;
  private static final long HAS_TIMEOUT_FLAG = Long.MIN_VALUE;

  private WireFormat() {}

  /** Rounds {@code timeout} up, and omits one of over 2.3 hours. {@code callNumber} is positive. */
  static long encodeCallId(long callNumber, Duration timeout) {
    long sequence = (callNumber - 1) % MAX_SEQUENCE + 1;
    long timeoutMillis =
        TimeUnit.NANOSECONDS.toMillis(Math.max(1, TimeUnit.NANOSECONDS.convert(timeout)) - 1) + 1;
    return timeoutMillis > MAX_TIMEOUT_MILLIS
        ? sequence
        : HAS_TIMEOUT_FLAG | (timeoutMillis << SEQUENCE_BITS) | sequence;
  }

  static long decodeSequence(long callId) {
    return callId & MAX_SEQUENCE;
  }

  static long decodeTimeoutNanos(long callId) {
    return (callId & HAS_TIMEOUT_FLAG) == 0
        ? CurrentCaller.NO_TIMEOUT
        : TimeUnit.MILLISECONDS.toNanos((callId >> SEQUENCE_BITS) & MAX_TIMEOUT_MILLIS);
  }
}
