package io.regionstore.rpc;

import io.netty.channel.EventLoop;
import io.netty.channel.MultithreadEventLoopGroup;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;

/** Assigns channels to the event loops of existing shards, round-robin. It starts no thread. */
final class ShardLoopGroup extends MultithreadEventLoopGroup {
  ShardLoopGroup(List<NettyShard> shards) {
    super(shards.size(), (Executor) null, shards.iterator());
  }

  /** The superclass calls this from its constructor, before any field could be assigned. */
  @Override
  protected EventLoop newChild(Executor executor, Object... arguments) {
    return ((NettyShard) ((Iterator<?>) arguments[0]).next()).sockets.getLoop();
  }
}
