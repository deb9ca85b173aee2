package io.regionstore.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final int SEED_COUNT = 2_000;

  private record Frame(int type, int subject, long callId, String bodyHex) {}

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);

  @Test
  void decodesTheSameFramesWhereverTheStreamIsSplit() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      List<Frame> expectedFrames = generateFrames(random);
      assertThat(decodeInRandomChunks(encodeFrames(expectedFrames), random))
          .as("seed %d", seed)
          .isEqualTo(expectedFrames);
    }
  }

  @Test
  void decodesCorruptedStreamsToAPrefixOfTheirBytes() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new Random(seed);
      byte[] stream = encodeFrames(generateFrames(random));
      for (int remaining = 1 + random.nextInt(8); remaining > 0; remaining--) {
        stream[random.nextInt(Math.min(stream.length, 1 << random.nextInt(4, 14)))] ^=
            (byte) (1 << random.nextInt(8));
      }
      List<Frame> frames = decodeInRandomChunks(stream, random);
      if (!frames.isEmpty()) {
        // A flipped bit can turn the version into another supported one.
        int version = Unpooled.wrappedBuffer(stream).getInt(Integer.BYTES);
        assertThat(version).as("seed %d", seed).isIn(1, 2, 3);
        byte[] expectedPrefix = encodeFrames(frames);
        Unpooled.wrappedBuffer(expectedPrefix).setInt(Integer.BYTES, version);
        assertThat(stream).as("seed %d", seed).startsWith(expectedPrefix);
      }
    }
  }

  @Test
  void allocatesNothingForAClaimedLength() throws ProtocolException {
    var decoder = new FrameDecoder(allocator, (type, subject, callId, body) -> {});
    decoder.decode(createPreamble().writeInt(Transport.MAX_MESSAGE_BYTES).writeZero(100));
    assertThat(getAllocatedBytes()).isBetween(100L, 1_000L);
  }

  static ByteBuf createPreamble() {
    return Unpooled.buffer().writeBytes("RGST".getBytes(StandardCharsets.US_ASCII)).writeInt(1);
  }

  /** Returns the frames before the first protocol error, and checks the decoder's memory use. */
  private List<Frame> decodeInRandomChunks(byte[] stream, Random random) {
    var frames = new ArrayList<Frame>();
    var decoder =
        new FrameDecoder(
            allocator,
            (type, subject, callId, body) ->
                frames.add(new Frame(type, subject, callId, ByteBufUtil.hexDump(body))));
    try {
      for (int offset = 0; offset < stream.length; ) {
        int length = Math.min(stream.length - offset, 1 + random.nextInt(1 << random.nextInt(12)));
        decoder.decode(Unpooled.wrappedBuffer(stream, offset, length));
        offset += length;
        assertThat(getAllocatedBytes()).isLessThanOrEqualTo(4L * offset);
      }
    } catch (ProtocolException exception) {
      assertThat(exception).hasMessageFindingMatch("protocol|the limit is");
    }
    decoder.release();
    assertThat(getAllocatedBytes()).isZero();
    return frames;
  }

  private long getAllocatedBytes() {
    return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
  }

  private static List<Frame> generateFrames(Random random) {
    var frames = new ArrayList<Frame>();
    for (int remaining = 1 + random.nextInt(10); remaining > 0; remaining--) {
      byte[] body = new byte[random.nextInt(1 << random.nextInt(12))];
      random.nextBytes(body);
      frames.add(
          new Frame(
              random.nextInt(1, 4),
              random.nextInt(1 << 16),
              random.nextLong(),
              ByteBufUtil.hexDump(body)));
    }
    return frames;
  }

  private static byte[] encodeFrames(List<Frame> frames) {
    ByteBuf stream = createPreamble();
    for (Frame frame : frames) {
      byte[] body = ByteBufUtil.decodeHexDump(frame.bodyHex());
      stream.writeInt(body.length).writeShort(frame.type()).writeShort(frame.subject());
      stream.writeLong(frame.callId()).writeBytes(body);
    }
    return ByteBufUtil.getBytes(stream);
  }
}
