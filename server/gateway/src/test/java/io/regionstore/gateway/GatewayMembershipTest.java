package io.regionstore.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Where a gateway's heartbeats go, and when it is ready. */
@Timeout(60)
class GatewayMembershipTest {
  private static final Settings SETTINGS = new Settings(Map.of());
  private static final Address SEED = SETTINGS.get(GatewaySettings.SEEDS).getFirst();
  private static final Address REGION_SERVER = Address.parse("127.0.0.1:7500");
  private static final long SEED_CLUSTER_ID = 1;

  private final NettyRuntime runtime = NettyRuntime.create("gateway", 1, 1);

  private final List<Address> heartbeatReceivers = new CopyOnWriteArrayList<>();

  private Gateway gateway;

  /** Servers of the cluster {@link #SEED_CLUSTER_ID}. */
  private final class FakeTransport implements Transport {
    @Override
    @SuppressWarnings("unchecked") // R is ClusterInfo for GET_CLUSTER_INFO.
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      if (method.id() == NodeMethods.RECORD_NODE_HEARTBEAT.id()) {
        heartbeatReceivers.add(address);
      }
      return method.id() == DataMethods.GET_CLUSTER_INFO.id()
          ? completedFuture(
              (R)
                  ClusterInfo.newBuilder()
                      .setClusterId(SEED_CLUSTER_ID)
                      .addRegionServerAddresses(REGION_SERVER.toString())
                      .build())
          : new CompletableFuture<>();
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}
  }

  @AfterEach
  void stopGateway() {
    gateway.stop().join();
    runtime.close();
  }

  @Test
  void sendsHeartbeatsToSeedsAndDiscoveredServers() throws InterruptedException {
    startGateway();
    waitUntil(() -> gateway.findUnreadyReason().isEmpty());

    sendHeartbeat();

    assertThat(heartbeatReceivers).containsExactlyInAnyOrder(SEED, REGION_SERVER);
  }

  private void startGateway() {
    var address = Address.parse("127.0.0.1:" + LocalPorts.reserveBlock());
    gateway =
        new Gateway(
            SETTINGS, address, runtime, List.of(new FakeTransport()), /* credential= */ null);
    gateway.start().join();
  }

  private void sendHeartbeat() {
    runOnLoop(() -> gateway.sendHeartbeat(NodeHeartbeat.getDefaultInstance()));
  }

  private void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, runtime.getEnvironment().getEventLoop()).join();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
