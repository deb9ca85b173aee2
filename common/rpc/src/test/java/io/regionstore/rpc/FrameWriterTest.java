package io.regionstore.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The ownership of payloads that are sent without a copy. */
class FrameWriterTest {
  private static final Codec<ByteBuf> PAYLOAD_CODEC =
      new Codec<>() {
        @Override
        public void encode(ByteBuf message, ByteBuf output) {
          output.writeBytes(message.duplicate());
        }

        @Override
        public ByteBuf encodeHead(ByteBuf message, ByteBuf output) {
          return message;
        }

        @Override
        public ByteBuf decode(ByteBuf input) {
          return input;
        }
      };

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final FrameWriter writer = new FrameWriter(channel, channel.eventLoop());

  @Test
  void sendsSharedAndCopiedPayloadsInOrder() throws ProtocolException {
    List<byte[]> expectedBodies =
        Stream.of(10, 100_000, 0, 20, 50_000, 60_000, 30).map(FrameWriterTest::createBody).toList();
    List<ByteBuf> payloads = expectedBodies.stream().map(this::writeAndRelease).toList();
    assertThat(payloads).map(ByteBuf::refCnt).containsExactly(0, 1, 0, 0, 1, 1, 0);

    writer.flush();

    assertThat(readBodies()).containsExactlyElementsOf(expectedBodies);
    assertThat(payloads).map(ByteBuf::refCnt).containsOnly(0);
  }

  @Test
  void countsUnsentPayloadsTowardItsBoundAndReleasesThem() {
    byte[] body = createBody(1 << 20);
    List<ByteBuf> payloads =
        Stream.generate(() -> writeAndRelease(body))
            .limit(FrameWriter.MAX_QUEUED_BYTES / body.length)
            .toList();
    assertThat(writer.isFull()).isTrue();

    writer.release();

    assertThat(payloads).map(ByteBuf::refCnt).containsOnly(0);
  }

  private ByteBuf writeAndRelease(byte[] body) {
    ByteBuf payload = Unpooled.buffer(body.length).writeBytes(body);
    writer.writeFrame(WireFormat.REQUEST, 500, 1, PAYLOAD_CODEC, payload);
    payload.release();
    return payload;
  }

  private List<byte[]> readBodies() throws ProtocolException {
    var bodies = new ArrayList<byte[]>();
    var decoder =
        new FrameDecoder(
            channel.alloc(),
            (type, subject, callId, body) -> bodies.add(ByteBufUtil.getBytes(body)));
    for (ByteBuf input = channel.readOutbound(); input != null; input = channel.readOutbound()) {
      decoder.decode(input);
      input.release();
    }
    return bodies;
  }

  private static byte[] createBody(int length) {
    byte[] body = new byte[length];
    new Random(length).nextBytes(body);
    return body;
  }
}
