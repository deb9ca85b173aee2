package io.regionstore.region.replication;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The clients for the source of each replica. Owned by the event loop. */
public final class SourceClients {
  /** After this long, an unreachable source becomes an error in the status. Attempts continue. */
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

  private record ClientKey(SourceConnection connection, Duration operationTimeout) {}

  private final Environment environment;
  private final Supplier<Transport> transportFactory;
  private final Map<ClientKey, OperatorClient> clientsByKey = new LinkedHashMap<>();
  private @Nullable Transport transport;

  /** {@code transportFactory} is called on first use, and again if it has thrown. */
  public SourceClients(Environment environment, Supplier<Transport> transportFactory) {
    this.environment = environment;
    this.transportFactory = transportFactory;
  }

  public OperatorClient getClient(ReplicaSource source) {
    return getClient(source, OPERATION_TIMEOUT);
  }

  /** Returns a client for pages that need longer on their link than {@link #getClient} waits. */
  OperatorClient getLongTimeoutClient(ReplicaSource source) {
    return getClient(source, Limits.MAX_RETRY_WINDOW);
  }

  private OperatorClient getClient(ReplicaSource source, Duration operationTimeout) {
    var key = new ClientKey(SourceConnection.fromSource(source), operationTimeout);
    OperatorClient cached = clientsByKey.get(key);
    if (cached != null) {
      return cached;
    }
    if (transport == null) {
      transport = transportFactory.get();
    }
    ClientOptions options =
        ClientOptions.forSeeds(String.join(",", source.getSeedsList()))
            .withOperationTimeout(operationTimeout);
    OperatorClient client =
        OperatorClient.fromClient(RegionStoreClient.create(environment, transport, options));
    clientsByKey.put(key, client);
    return client;
  }

  /** Closes the clients of all other connections. */
  public void retainClients(Set<SourceConnection> connections) {
    for (ClientKey key : List.copyOf(clientsByKey.keySet())) {
      if (!connections.contains(key.connection)) {
        requireNonNull(clientsByKey.remove(key)).close();
      }
    }
  }
}
