package io.regionstore.rpc;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.Executor;

/**
 * Passes the events of a channel on the transfer loop, in order, to its connection on the event
 * loop. The queue between them holds only responses to calls in progress.
 */
final class LoopRelay extends ChannelInboundHandlerAdapter {
  private final Executor loop;
  private final ClientConnection connection;

  LoopRelay(Executor loop, ClientConnection connection) {
    this.loop = loop;
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    loop.execute(
        () -> {
          try {
            connection.channelRead(context, message);
          } catch (RuntimeException | Error failure) {
            connection.exceptionCaught(context, failure);
          }
        });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    loop.execute(() -> connection.channelInactive(context));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    loop.execute(() -> connection.exceptionCaught(context, failure));
  }
}
