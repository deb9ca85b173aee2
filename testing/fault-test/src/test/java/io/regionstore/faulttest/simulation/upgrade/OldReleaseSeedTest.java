package io.regionstore.faulttest.simulation.upgrade;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A client's only seed sends no cluster id, and names the servers of an upgraded cluster. */
class OldReleaseSeedTest {
  private static final Address SEED = Address.parse("old-seed:7400");

  private final ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of());
  private final AsyncTable table = openTableThroughSeed();
  private boolean isSeedUpgraded;

  @Test
  void changesNothingInUpgradedClusterThatTheSeedNames() {
    script.put("row", "original");

    assertThat(
            script.simulation.awaitFailure(
                table.put("row", FAMILY, "q", "copy"), Duration.ofMinutes(1)))
        .hasMessageContaining("belongs to another cluster");

    assertThat(script.scanValues(TABLE)).containsExactly("original");
  }

  @Test
  void continuesOnceTheSeedIsUpgraded() {
    CompletableFuture<Void> put = table.put("row", FAMILY, "q", "upgraded");
    script.simulation.runFor(Duration.ofSeconds(5));
    assertThat(put).isNotDone();

    isSeedUpgraded = true;
    script.await(put);

    assertThat(script.scanValues(TABLE)).containsExactly("upgraded");
  }

  private AsyncTable openTableThroughSeed() {
    var context = script.cluster.startClientProcess("client-of-old-seed").getContext();
    return RegionStoreClient.create(
            context.environment(),
            new SeedTransport(context.transport(), script.findOwner("row").getAddress()),
            ClientOptions.forSeeds(List.of(SEED)))
        .getAsyncTable(TABLE);
  }

  /** Serves the calls of {@link #SEED} from {@code server}. */
  private final class SeedTransport implements Transport {
    private final Transport delegate;
    private final Address server;

    SeedTransport(Transport delegate, Address server) {
      this.delegate = delegate;
      this.server = server;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      return address.equals(SEED)
          ? delegate
              .call(server, method, request, timeout)
              .thenApply(response -> isSeedUpgraded ? response : clearClusterId(response))
          : delegate.call(address, method, request, timeout);
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      delegate.serve(method, handler);
    }

    @SuppressWarnings("unchecked") // The copy has the type of response.
    private static <R> R clearClusterId(R response) {
      return switch (response) {
        case ClusterInfo info -> (R) info.toBuilder().clearClusterId().build();
        case LocateResponse locations -> (R) locations.toBuilder().clearClusterId().build();
        default -> response;
      };
    }
  }
}
