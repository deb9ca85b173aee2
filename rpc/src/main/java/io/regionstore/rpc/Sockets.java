package io.regionstore.rpc;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/** Creates Netty's event loop and its channels: epoll where it is available, and NIO elsewhere. */
final class Sockets {
  /** Tasks yield to socket reads after this time. Netty checks it only after every 64th task. */
  private static final long TASK_QUANTUM_MILLIS = 5;

  /** A server stops reading a connection above the high mark, and resumes below the low mark. */
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 4 << 20);

  private static final int MIN_READ_BYTES = 512;
  private static final int FIRST_READ_BYTES = 4 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** Bounds the time for which one busy connection delays the others. */
  private static final int MAX_READS_PER_TURN = 2;

  /** On a busy loop, a replay would otherwise take one long turn for each 512 KiB of the log. */
  private static final int MAX_REPLAY_READS_PER_TURN = 32;

  private final boolean usesEpoll = Epoll.isAvailable();
  private final EventLoop loop;

  Sockets(ThreadFactory threadFactory) {
    loop =
        new SingleThreadIoEventLoop(
            null,
            threadFactory,
            usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_QUANTUM_MILLIS);
  }

  EventLoop getLoop() {
    return loop;
  }

  Class<? extends ServerChannel> getServerChannelClass() {
    return usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Returns an unconnected channel that is registered with the loop. Called on the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, so connect fails.
  Channel openChannel(Lane lane) {
    Channel channel = usesEpoll ? new EpollSocketChannel() : new NioSocketChannel();
    configureChannel(channel, lane == Lane.REPLAY ? MAX_REPLAY_READS_PER_TURN : MAX_READS_PER_TURN);
    loop.register(channel);
    return channel;
  }

  /** Binds {@code address}, and passes each accepted channel to {@code acceptor} on the loop. */
  ChannelFuture bind(InetSocketAddress address, Consumer<Channel> acceptor) {
    return new ServerBootstrap()
        .group(loop)
        .channel(getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                configureChannel(channel, MAX_READS_PER_TURN);
                acceptor.accept(channel);
              }
            })
        .bind(address);
  }

  private static void configureChannel(Channel channel, int maxReadsPerTurn) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel
        .config()
        .setAllocator(PooledByteBufAllocator.DEFAULT)
        .setWriteBufferWaterMark(WATER_MARK)
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, FIRST_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(maxReadsPerTurn));
  }
}
