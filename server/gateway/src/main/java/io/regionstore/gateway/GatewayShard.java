package io.regionstore.gateway;

import io.grpc.ServerInterceptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.RpcMetrics;
import io.regionstore.runtime.Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The client, services and metrics of one of a gateway's event loops. */
final class GatewayShard implements AutoCloseable {
  private final RegionStoreClient client;
  private final RpcMetrics metrics = new RpcMetrics();
  private final Map<String, ServerMethodDefinition<?, ?>> methodsByName = new HashMap<>();

  GatewayShard(
      Settings settings,
      Environment environment,
      Transport transport,
      int readPermitCount,
      List<ServerInterceptor> interceptors) {
    client =
        RegionStoreClient.create(
            environment,
            transport,
            ClientOptions.forSeeds(settings.get(GatewaySettings.SEEDS))
                .withOperationTimeout(settings.get(GatewaySettings.OPERATION_TIMEOUT)));
    var readPermits = new ReadPermits(environment.getEventLoop(), readPermitCount);
    for (ServerServiceDefinition service :
        List.of(
            new DataService(client, readPermits).bindService(),
            new TableAdminService(client).bindService())) {
      for (var method : RejectionInterceptor.wrapService(service, interceptors).getMethods()) {
        methodsByName.put(method.getMethodDescriptor().getFullMethodName(), method);
      }
    }
  }

  @Nullable ServerMethodDefinition<?, ?> findMethod(String fullMethodName) {
    return methodsByName.get(fullMethodName);
  }

  RpcMetrics getMetrics() {
    return metrics;
  }

  @Override
  public void close() {
    client.close();
  }
}
