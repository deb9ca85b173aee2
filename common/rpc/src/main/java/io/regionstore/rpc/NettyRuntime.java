package io.regionstore.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Environment} and {@link Transport} of a real process. One Netty event loop per shard
 * runs the protocol code and carries the {@link Sockets}. All threads are daemons. The methods of
 * this class may be called from any thread.
 */
public final class NettyRuntime implements AutoCloseable {
  private static final int MAX_CONNECTIONS_PER_DIRECTION = 1 << 16;

  /** One thread decodes a log, and keeps two others inserting its rows. */
  private static final int RECOVERY_THREAD_COUNT = 3;

  private static final int RESOLVER_THREAD_COUNT = 2;
  private static final long THREAD_IDLE_TIMEOUT_SECONDS = 60;

  private final List<ExecutorService> pools = new ArrayList<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final String threadNamePrefix;
  private final int maxConnectionCount;
  private final Executor resolverExecutor;
  private final List<Channel> listeningChannels = new CopyOnWriteArrayList<>();
  private final List<NettyShard> shards = new CopyOnWriteArrayList<>();

  /** Responds to {@link LivenessProbe}, and is not among {@link #shards}. */
  private volatile @Nullable NettyShard livenessShard;

  /** Makes the calls of {@link #offloadCalls}, and is not among {@link #shards}. */
  private volatile @Nullable NettyShard outboundShard;

  // The parts of shard 0, which accepts the connections.
  private final Sockets sockets;
  private final EventLoop loop;
  private final NettyEnvironment environment;

  NettyRuntime(
      String threadNamePrefix,
      int backgroundThreadCount,
      int diskThreadCount,
      int maxConnectionCount) {
    this.threadNamePrefix = threadNamePrefix;
    this.maxConnectionCount = maxConnectionCount;
    sockets = new Sockets(threadNamePrefix);
    loop = sockets.getLoop();
    environment =
        new NettyEnvironment(
            loop,
            createPool(
                threadNamePrefix + "-background", backgroundThreadCount, Thread.MIN_PRIORITY),
            createPool(threadNamePrefix + "-recovery", RECOVERY_THREAD_COUNT, Thread.NORM_PRIORITY),
            createPool("log-" + threadNamePrefix, 1, Thread.NORM_PRIORITY),
            createPool(threadNamePrefix + "-disk", diskThreadCount, Thread.NORM_PRIORITY));
    resolverExecutor =
        createPool(threadNamePrefix + "-resolver", RESOLVER_THREAD_COUNT, Thread.NORM_PRIORITY);
    shards.add(new NettyShard(sockets, environment, resolverExecutor, maxConnectionCount));
  }

  /** Starts the event loop. A pool starts its threads, at least one, when it is given tasks. */
  public static NettyRuntime create(
      String threadNamePrefix, int backgroundThreadCount, int diskThreadCount) {
    return new NettyRuntime(
        threadNamePrefix, backgroundThreadCount, diskThreadCount, MAX_CONNECTIONS_PER_DIRECTION);
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Sets the source of {@link Environment#readBootClock} in all shards. The JDK has none. */
  public void setBootClock(Supplier<BootClockReading> bootClock) {
    environment.setBootClock(bootClock);
  }

  public Transport getTransport() {
    return shards.get(0).getTransport();
  }

  /**
   * Returns a further transport on the same event loop, with outbound connections of its own. They
   * use mutual TLS unless {@code credential} is null.
   */
  public Transport createTransport(@Nullable Credential credential) {
    return shards.get(0).createTransport(credential);
  }

  /**
   * Starts a further event loop, which has the next shard index and shares the thread pools. It
   * must precede {@link #listen}, {@link #listenWithTls} and {@link #callWithTls}.
   */
  public void addShard() {
    shards.add(createShard("shard-" + shards.size() + "-" + threadNamePrefix));
  }

  /** Starts the thread that responds to {@link LivenessProbe}. It must precede {@link #listen}. */
  public void serveLivenessProbes() {
    NettyShard shard = createShard("liveness-" + threadNamePrefix);
    shard.getTransport().serve(LivenessProbe.METHOD, CompletableFuture::completedFuture);
    livenessShard = shard;
  }

  /**
   * Starts a thread that makes the calls of shard 0 whose method ids match. Their messages must be
   * immutable, and they keep no order with other calls. It must precede {@link #callWithTls} and
   * {@link #getTransport}.
   */
  public void offloadCalls(IntPredicate isOffloadedMethodId) {
    NettyShard shard = createShard("outbound-" + threadNamePrefix);
    shards
        .get(0)
        .wrapTransport(it -> new OffloadingTransport(it, environment, shard, isOffloadedMethodId));
    outboundShard = shard;
  }

  private List<NettyShard> listLoopOwners() {
    return Stream.of(
            shards.stream(), Stream.ofNullable(livenessShard), Stream.ofNullable(outboundShard))
        .flatMap(Function.identity())
        .toList();
  }

  private NettyShard createShard(String namePrefix) {
    var shardSockets = new Sockets(namePrefix);
    NettyEnvironment shardEnvironment =
        environment.createShardEnvironment(
            shardSockets.getLoop(), createPool("log-" + namePrefix, 1, Thread.NORM_PRIORITY));
    return new NettyShard(shardSockets, shardEnvironment, resolverExecutor, maxConnectionCount);
  }

  /** Returns the shards in index order. The other getters return the parts of shard 0. */
  public List<NettyShard> getShards() {
    return List.copyOf(shards);
  }

  /** Returns Netty's view of the event loop, for a server of another protocol that shares it. */
  public EventLoop getNettyEventLoop() {
    return loop;
  }

  /** Returns the event loops of all shards, for the connections of such a server. */
  public EventLoopGroup createShardLoopGroup() {
    return new ShardLoopGroup(getShards());
  }

  /** Returns the index of the shard whose event loop is the calling thread. */
  public int getCurrentShardIndex() {
    for (int index = 0; index < shards.size(); index++) {
      if (shards.get(index).sockets.getLoop().inEventLoop()) {
        return index;
      }
    }
    throw new IllegalStateException(
        "thread %s is not an event loop".formatted(Thread.currentThread().getName()));
  }

  /** Returns the class of the listening channels that the event loop accepts. */
  public Class<? extends ServerChannel> getServerChannelClass() {
    return sockets.getServerChannelClass();
  }

  /**
   * Accepts connections at {@code address} until {@link #close}. Blocks until the port is bound, so
   * it must not be called on the event loop.
   *
   * @throws StoreException if the host is unknown or the port cannot be bound
   */
  public void listen(Address address) {
    bindPort(address, null);
  }

  /**
   * As {@link #listen}, with mutual TLS.
   *
   * @param guardFactory called on the event loop with the verified certificate of each peer
   */
  public void listenWithTls(
      Address address, Credential credential, Function<X509Certificate, CallGuard> guardFactory) {
    bindPort(
        address,
        new ServerTls(
            credential, credential.buildContext(credential::configureServer), guardFactory));
  }

  /** Makes outbound connections use mutual TLS. It must precede the first call. */
  public void callWithTls(Credential credential) {
    listLoopOwners().forEach(shard -> shard.callWithTls(credential));
  }

  /** A caller may know a {@code shardIndex} of an earlier process that had more shards. */
  private RpcServer selectServer(int shardIndex) {
    NettyShard responder = livenessShard;
    return shardIndex == LivenessProbe.SHARD_INDEX && responder != null
        ? responder.server
        : shards.get(Math.floorMod(shardIndex, shards.size())).server;
  }

  private void bindPort(Address address, @Nullable ServerTls tls) {
    var socketAddress = new InetSocketAddress(address.host(), address.port());
    if (socketAddress.isUnresolved()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "cannot listen on " + address + ": unknown host");
    }
    ChannelFuture binding =
        sockets.bind(
            socketAddress,
            /* usesTls= */ tls != null,
            channel -> selectServer(0).acceptConnection(channel, tls, this::selectServer));
    Throwable failure = binding.awaitUninterruptibly().cause();
    if (failure != null) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "cannot listen on " + address + ": " + failure.getMessage(),
          failure);
    }
    listeningChannels.add(binding.channel());
  }

  /**
   * Closes the ports and the accepted connections. Blocks, so it must not be called on an event
   * loop.
   */
  public void stopListening() {
    for (Channel channel : listeningChannels) {
      channel.close().awaitUninterruptibly(Sockets.CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    for (NettyShard shard : listLoopOwners()) {
      shard
          .sockets
          .getLoop()
          .submit(shard.server::close)
          .awaitUninterruptibly(Sockets.CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  /**
   * Fails the pending calls, closes every socket and stops the threads. Off the event loop, it
   * returns when the ports are free. The executors reject tasks afterwards.
   */
  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      listLoopOwners().forEach(shard -> shard.sockets.getLoop().execute(() -> closeShard(shard)));
    }
    if (shards.stream().noneMatch(shard -> shard.sockets.getLoop().inEventLoop())) {
      for (NettyShard shard : listLoopOwners()) {
        shard
            .sockets
            .getLoop()
            .terminationFuture()
            .awaitUninterruptibly(Sockets.CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
    }
  }

  private void closeShard(NettyShard shard) {
    try {
      shard.closeConnections();
    } finally {
      pools.forEach(ExecutorService::shutdown);
      shard.sockets.shutDown();
    }
  }

  /** The queue has no bound of its own: each submitter limits its outstanding tasks. */
  private Executor createPool(String name, int threadCount, int priority) {
    int poolSize = Math.max(1, threadCount);
    var pool =
        new ThreadPoolExecutor(
            poolSize,
            poolSize,
            THREAD_IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, /* daemon= */ true, priority));
    pool.allowCoreThreadTimeOut(true);
    pools.add(pool);
    return pool;
  }
}
