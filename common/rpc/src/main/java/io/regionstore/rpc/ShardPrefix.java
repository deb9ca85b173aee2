package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * The first bytes of a connection to any shard but shard 0: {@code magic:"RGSH" shardIndex:int32}.
 * They precede the TLS handshake, so that the channel changes its event loop before it has any
 * state. The index selects a thread and grants no access.
 */
final class ShardPrefix {
  private static final int MAGIC = 0x52475348;
  private static final int LENGTH_BYTES = 8;

  private ShardPrefix() {}

  /** Writes the prefix before the first bytes of an outbound channel. */
  static final class Encoder extends ChannelOutboundHandlerAdapter {
    private final int shardIndex;

    Encoder(int shardIndex) {
      this.shardIndex = shardIndex;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Netty closes the channel after a failed write.
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      context.write(context.alloc().ioBuffer(LENGTH_BYTES).writeInt(MAGIC).writeInt(shardIndex));
      context.write(message, promise);
      context.pipeline().remove(this);
    }
  }

  /** Takes over a channel whose prefix has been read. It must release {@code remainingInput}. */
  interface Listener {
    void handlePrefix(int shardIndex, ByteBuf remainingInput);
  }

  /** Reads the prefix of an accepted channel, if it has one, and then leaves the pipeline. */
  static final class Decoder extends ByteToMessageDecoder {
    private final Listener listener;

    Decoder(Listener listener) {
      this.listener = listener;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() >= Integer.BYTES && input.getInt(input.readerIndex()) != MAGIC) {
        context.pipeline().remove(this);
      } else if (input.readableBytes() >= LENGTH_BYTES) {
        int shardIndex = input.skipBytes(Integer.BYTES).readInt();
        ByteBuf remainingInput = input.readRetainedSlice(input.readableBytes());
        context.pipeline().remove(this);
        listener.handlePrefix(shardIndex, remainingInput);
      }
    }
  }
}
