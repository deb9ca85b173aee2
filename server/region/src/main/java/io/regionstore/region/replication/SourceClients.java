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

  private record ClientKey(long replicationId, Duration operationTimeout) {}

  private record SeededClient(List<String> seeds, OperatorClient client) {}

  private final Environment environment;
  private final Supplier<Transport> transportFactory;
  private final Map<ClientKey, SeededClient> clientsByKey = new LinkedHashMap<>();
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
    var key = new ClientKey(source.getReplicationId(), operationTimeout);
    SeededClient cached = clientsByKey.get(key);
    if (cached != null && cached.seeds.equals(source.getSeedsList())) {
      return cached.client;
    }
    if (transport == null) {
      transport = transportFactory.get();
    }
    ClientOptions options =
        ClientOptions.forSeeds(String.join(",", source.getSeedsList()))
            .withOperationTimeout(operationTimeout);
    OperatorClient client =
        OperatorClient.fromClient(RegionStoreClient.create(environment, transport, options));
    clientsByKey.put(key, new SeededClient(source.getSeedsList(), client));
    if (cached != null) {
      cached.client.close();
    }
    return client;
  }

  /** Closes the clients of all other replications. */
  public void retainClients(Set<Long> replicationIds) {
    for (ClientKey key : List.copyOf(clientsByKey.keySet())) {
      if (!replicationIds.contains(key.replicationId)) {
        requireNonNull(clientsByKey.remove(key)).client.close();
      }
    }
  }
}
