package io.regionstore.rpc;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates Netty's event loop and its channels: epoll where it is available, and NIO elsewhere.
 *
 * <p>Outbound connections for large transfers are read and written by a second thread, the transfer
 * loop, which owns no other state. Their system calls would take an eighth of a busy event loop.
 */
final class Sockets {
  static final long CLOSE_TIMEOUT_SECONDS = 5;

  /** Tasks yield to socket reads after this time. Netty checks it only after every 64th task. */
  private static final long TASK_QUANTUM_MILLIS = 5;

  /** A server stops reading a connection above the high mark, and resumes below the low mark. */
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1 << 20, 4 << 20);

  /** Bounds the wait for a handshake, so that it ends before its client gives up. */
  private static final int TLS_BACKLOG = 512;

  private static final int MIN_READ_BYTES = 512;
  private static final int FIRST_READ_BYTES = 4 << 10;
  private static final int MAX_READ_BYTES = 64 << 10;

  /** For responses, and for the rest of a large request, which take little time to receive. */
  private static final int MAX_READS_PER_TURN = 8;

  private final boolean usesEpoll = Epoll.isAvailable();
  private final EventLoop loop;

  private final ThreadFactory transferThreadFactory;
  private final TransportMemory memory;

  /** Created on first use. Owned by the event loop. */
  private @Nullable EventLoop transferLoop;

  Sockets(String threadNamePrefix) {
    this(threadNamePrefix, TransportMemory.PROCESS);
  }

  Sockets(String threadNamePrefix, TransportMemory memory) {
    this.memory = memory;
    loop = createLoop(new DefaultThreadFactory(threadNamePrefix + "-loop", /* daemon= */ true));
    transferThreadFactory =
        new DefaultThreadFactory("transfer-" + threadNamePrefix, /* daemon= */ true);
  }

  TransportMemory getMemory() {
    return memory;
  }

  EventLoop getLoop() {
    return loop;
  }

  Class<? extends ServerChannel> getServerChannelClass() {
    return usesEpoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** Returns an unconnected channel that is registered with a loop. Called on the event loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, so connect fails.
  Channel openChannel(TrafficClass trafficClass) {
    Channel channel = usesEpoll ? new EpollSocketChannel() : new NioSocketChannel();
    configureChannel(channel);
    selectLoop(trafficClass).register(channel);
    return channel;
  }

  /** Stops the loops after the tasks that they have been given. Called on the event loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // terminationFuture() is the same future.
  void shutDown() {
    if (transferLoop == null) {
      shutDown(loop);
    } else {
      // The closing channels of the transfer loop still send events to the event loop.
      shutDown(transferLoop).addListener(unused -> shutDown(loop));
    }
  }

  private static Future<?> shutDown(EventLoop stoppedLoop) {
    return stoppedLoop.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private EventLoop selectLoop(TrafficClass trafficClass) {
    if (trafficClass != TrafficClass.BULK && trafficClass != TrafficClass.REPLAY) {
      return loop;
    }
    if (transferLoop == null) {
      transferLoop = createLoop(transferThreadFactory);
    }
    return transferLoop;
  }

  private EventLoop createLoop(ThreadFactory threadFactory) {
    return new MeteredEventLoop(
        threadFactory,
        usesEpoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
        TASK_QUANTUM_MILLIS);
  }

  /** Binds {@code address}, and passes each accepted channel to {@code acceptor} on the loop. */
  ChannelFuture bind(InetSocketAddress address, boolean usesTls, Consumer<Channel> acceptor) {
    return new ServerBootstrap()
        .group(loop)
        .channel(getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .option(ChannelOption.SO_BACKLOG, usesTls ? TLS_BACKLOG : NetUtil.SOMAXCONN)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                configureChannel(channel);
                acceptor.accept(channel);
              }
            })
        .bind(address);
  }

  /**
   * Limits an accepted channel's next turn to one read, and what completes a frame that lacks
   * {@code missingBytes}. A write waits for three turns, so they must be short. See
   * journal/decisions/cpu-scheduling.md.
   */
  static void limitRequestReads(Channel channel, int missingBytes) {
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(Math.min(MAX_READS_PER_TURN, 1 + missingBytes / MAX_READ_BYTES));
  }

  private static void configureChannel(Channel channel) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    channel
        .config()
        .setAllocator(PooledByteBufAllocator.DEFAULT)
        .setWriteBufferWaterMark(WATER_MARK)
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, FIRST_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(MAX_READS_PER_TURN));
  }
}
