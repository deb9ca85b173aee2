package io.regionstore.gateway;

import io.grpc.HandlerRegistry;
import io.grpc.Server;
import io.grpc.ServerInterceptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * The gateway role: Cloud Bigtable's data and table administration services over the Java client.
 * It keeps no state between calls.
 *
 * <p>Each connection belongs to one {@link GatewayShard}. Its socket, its handlers and the shard's
 * client share an event loop, so a call crosses no thread. All mutable state in this package is
 * confined to one such loop, except for {@link GatewayMemory}.
 */
public final class Gateway implements Service {
  private static final int MAX_CALLS_PER_CONNECTION = 1_000;

  /** Google's clients ping every 30 s, and gRPC by default disconnects them for that. */
  private static final long MIN_PING_INTERVAL_SECONDS = 10;

  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  /** A strong reference, since java.util.logging would discard the logger with its filter. */
  private static final Logger TRANSPORT_LOGGER =
      Logger.getLogger("io.grpc.netty.NettyServerHandler");

  static {
    // gRPC logs a stack trace for each unsent frame of a stream that is reset.
    TRANSPORT_LOGGER.setFilter(
        record ->
            !(record.getThrown() instanceof Http2Exception failure
                && failure.error() == Http2Error.STREAM_CLOSED));
  }

  private final Address address;
  private final Executor blockingExecutor;
  private final NettyRuntime runtime;
  private final List<GatewayShard> shards = new ArrayList<>();
  private final Server server;

  /** Written on the blocking executor. */
  private volatile boolean isServing;

  /**
   * {@code transports} has one element per shard of {@code runtime}. {@code credential} is null for
   * plaintext connections without authentication.
   */
  public Gateway(
      Settings settings,
      Address address,
      NettyRuntime runtime,
      List<? extends Transport> transports,
      @Nullable Credential credential) {
    this.address = address;
    this.blockingExecutor = runtime.getEnvironment().getBackgroundExecutor();
    this.runtime = runtime;

    long clientTimeoutNanos = settings.get(GatewaySettings.CLIENT_TIMEOUT).toNanos();
    var channelFactory =
        new ReflectiveChannelFactory<ServerChannel>(runtime.getServerChannelClass());
    var pingerInstaller = new ConnectionPinger.Installer();
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(new InetSocketAddress(address.host(), address.port()))
            .channelFactory(
                () ->
                    pingerInstaller.trackConnections(
                        ResetCodeRewriter.addToConnections(channelFactory.newChannel())))
            .bossEventLoopGroup(runtime.getNettyEventLoop())
            .workerEventLoopGroup(runtime.createShardLoopGroup())
            .directExecutor()
            .addStreamTracerFactory(
                new CallTracerFactory(
                    runtime.getEnvironment().getEventLoop(), () -> getCurrentShard().getMetrics()))
            .addStreamTracerFactory(RequestTracer.FACTORY)
            .addTransportFilter(ConnectionUsage.FILTER)
            .addTransportFilter(pingerInstaller)
            // CallMemory enforces the limits, since clients retry gRPC's RESOURCE_EXHAUSTED.
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .keepAliveTime(clientTimeoutNanos, TimeUnit.NANOSECONDS)
            .keepAliveTimeout(clientTimeoutNanos, TimeUnit.NANOSECONDS)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .permitKeepAliveTime(MIN_PING_INTERVAL_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true);
    var interceptors = new ArrayList<ServerInterceptor>(List.of(new FeatureInterceptor()));
    if (credential != null) {
      builder.sslContext(
          credential.buildContext(
              () ->
                  GrpcSslContexts.configure(credential.configureServer())
                      .protocols(Credential.TLS_PROTOCOL)));
    }
    var callerInterceptor = new CallerInterceptor(credential);
    builder.addTransportFilter(callerInterceptor);
    interceptors.add(callerInterceptor);
    interceptors.add(new AuditInterceptor());
    interceptors.add(new ViewInterceptor());
    int readPermitCount =
        Math.ceilDiv(settings.get(GatewaySettings.MAX_READ_PAGES), transports.size());
    var shardLoops = runtime.createShardLoopGroup().iterator();
    var memory = new GatewayMemory(Runtime.getRuntime().maxMemory());
    for (int index = 0; index < transports.size(); index++) {
      shards.add(
          new GatewayShard(
              settings,
              runtime.getShards().get(index).getEnvironment(),
              transports.get(index),
              readPermitCount,
              memory,
              new RejectionInterceptor(
                  memory,
                  shardLoops.next(),
                  settings.get(GatewaySettings.CLIENT_TIMEOUT),
                  this::sumPendingBytes,
                  call -> getCurrentShard().admitCaller(CallerInterceptor.getCaller(call))),
              interceptors));
    }
    this.server = builder.fallbackHandlerRegistry(new ShardMethodRegistry()).build();
  }

  @Override
  public CompletableFuture<Void> start() {
    shards.forEach(GatewayShard::refreshServersPeriodically);
    return CompletableFuture.runAsync(this::bindServer, blockingExecutor);
  }

  /** Rejects new calls, and gives those in progress a few seconds to finish. */
  @Override
  public CompletableFuture<Void> stop() {
    return CompletableFuture.runAsync(this::drainServer, blockingExecutor);
  }

  @Override
  public Optional<String> findUnreadyReason() {
    if (!isServing) {
      return Optional.of("it is starting or stopping");
    }
    return shards.getFirst().findUnreadyReason();
  }

  /**
   * Sends {@code heartbeat} through the servers that it knows. Called on the first shard's loop.
   */
  public List<CompletableFuture<ConfigurationRecord>> sendHeartbeat(NodeHeartbeat heartbeat) {
    return shards.getFirst().sendHeartbeat(heartbeat);
  }

  /** Reports the calls of the shard on whose event loop it is called. */
  @Override
  public void reportMetrics(MetricSink sink) {
    getCurrentShard().getMetrics().reportMetrics(sink);
  }

  private GatewayShard getCurrentShard() {
    return shards.get(runtime.getCurrentShardIndex());
  }

  private long sumPendingBytes() {
    return shards.stream().mapToLong(GatewayShard::getPendingBytes).sum();
  }

  private void bindServer() {
    try {
      server.start();
      isServing = true;
    } catch (IOException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "cannot listen on " + address + ": " + cause.getMessage(),
          failure);
    }
  }

  private void drainServer() {
    isServing = false;
    try {
      server.shutdown().awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    } finally {
      shards.forEach(GatewayShard::close);
    }
  }

  /** With a direct executor, gRPC looks a method up on the event loop of the call's connection. */
  private final class ShardMethodRegistry extends HandlerRegistry {
    @Override
    public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
        String methodName, @Nullable String authority) {
      return getCurrentShard().findMethod(methodName);
    }
  }
}
