package io.regionstore.gateway;

import io.grpc.ServerInterceptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.GatewayClient;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.RpcMetrics;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The client, services and metrics of one of a gateway's event loops. */
final class GatewayShard implements AutoCloseable {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);
  private static final Duration REFRESH_RETRY_DELAY = Duration.ofMillis(250);

  private final GatewayClient client;
  private final EventLoop loop;
  private final CallerAdmission callerAdmission;
  private final RpcMetrics metrics = new RpcMetrics();
  private final Map<String, ServerMethodDefinition<?, ?>> methodsByName = new HashMap<>();
  private volatile boolean isClosed;

  /** Null once a seed has responded. */
  private volatile @Nullable String seedFailureMessage = "no response yet";

  GatewayShard(
      Settings settings,
      Environment environment,
      Transport transport,
      int readPermitCount,
      GatewayMemory memory,
      RejectionInterceptor rejectionInterceptor,
      List<ServerInterceptor> interceptors) {
    loop = environment.getEventLoop();
    client =
        GatewayClient.createClient(
            environment,
            transport,
            ClientOptions.forSeeds(settings.get(GatewaySettings.SEEDS))
                // RejectionInterceptor rejects writes well before this limit would reject reads
                // too.
                .withMaxPendingBytes(2 * memory.maxPendingBytes)
                .withOperationTimeout(settings.get(GatewaySettings.OPERATION_TIMEOUT)));
    callerAdmission = new CallerAdmission(loop, client::checkAnyRight);
    var readResources =
        new ReadResources(
            loop,
            new ReadPermits(loop, readPermitCount),
            memory,
            settings.get(GatewaySettings.CLIENT_TIMEOUT));
    for (ServerServiceDefinition service :
        List.of(
            new DataService(client, readResources, new SqlPlanCache(environment)).bindService(),
            new TableAdminService(client).bindService())) {
      for (var method : rejectionInterceptor.wrapService(service, interceptors).getMethods()) {
        methodsByName.put(method.getMethodDescriptor().getFullMethodName(), method);
      }
    }
  }

  @Nullable ServerMethodDefinition<?, ?> findMethod(String fullMethodName) {
    return methodsByName.get(fullMethodName);
  }

  CompletableFuture<Void> admitCaller(CallerIdentity identity) {
    return callerAdmission.admitCaller(identity);
  }

  /** Keeps a shard without calls independent of the seeds, which may be only the masters. */
  void refreshServersPeriodically() {
    if (!isClosed) {
      loop.execute(
          () ->
              Futures.handleOutcome(
                  client.refreshServers(),
                  hasServers -> {
                    seedFailureMessage = null;
                    loop.schedule(
                        hasServers ? REFRESH_INTERVAL : REFRESH_RETRY_DELAY,
                        this::refreshServersPeriodically);
                  },
                  failure -> {
                    if (seedFailureMessage != null) {
                      seedFailureMessage = String.valueOf(Futures.unwrap(failure).getMessage());
                    }
                    loop.schedule(REFRESH_RETRY_DELAY, this::refreshServersPeriodically);
                  }));
    }
  }

  /** Thread-safe. */
  Optional<String> findUnreadyReason() {
    return Optional.ofNullable(seedFailureMessage)
        .map(
            message ->
                "it has not reached its cluster through %s: %s"
                    .formatted(GatewaySettings.SEEDS.key(), message));
  }

  List<CompletableFuture<ConfigurationRecord>> sendHeartbeat(NodeHeartbeat heartbeat) {
    return client.sendHeartbeat(heartbeat);
  }

  /** Thread-safe. */
  long getPendingBytes() {
    return client.getPendingBytes();
  }

  RpcMetrics getMetrics() {
    return metrics;
  }

  @Override
  public void close() {
    isClosed = true;
    client.close();
  }
}
