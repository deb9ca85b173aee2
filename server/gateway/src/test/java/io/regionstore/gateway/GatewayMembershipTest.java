package io.regionstore.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallOptions;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.security.AccessControl;
import io.regionstore.security.PolicyEnforcers;
import io.regionstore.security.SecurityDirectory;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which cluster a gateway calls, where its heartbeats go, and when it is ready. */
@Timeout(60)
class GatewayMembershipTest {
  private static final Settings SETTINGS = new Settings(Map.of());
  private static final Address SEED = SETTINGS.get(GatewaySettings.SEEDS).getFirst();
  private static final Address REGION_SERVER = Address.parse("127.0.0.1:7500");
  private static final long SEED_CLUSTER_ID = 1;

  private final NettyRuntime runtime = NettyRuntime.create("gateway", 1, 1);
  private final CompletableFuture<Long> deploymentId = new CompletableFuture<>();
  private final List<Address> heartbeatReceivers = new CopyOnWriteArrayList<>();
  private final List<Integer> acceptedMethodIds = new CopyOnWriteArrayList<>();
  private Gateway gateway;

  /** Servers of the cluster {@link #SEED_CLUSTER_ID}. */
  private final class FakeTransport implements Transport {
    @Override
    @SuppressWarnings("unchecked") // R is ClusterInfo for GET_CLUSTER_INFO.
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      long clusterId = method.options().clusterId();
      if (clusterId != CallOptions.NO_CLUSTER_ID && clusterId != SEED_CLUSTER_ID) {
        return Futures.fail(ErrorCode.UNAVAILABLE, "the server belongs to another cluster");
      }
      acceptedMethodIds.add(method.id());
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

  private final class FakeEnforcers implements PolicyEnforcers {
    @Override
    public CompletableFuture<Long> registerProcess() {
      return deploymentId;
    }

    @Override
    public CompletableFuture<Void> deregisterProcess() {
      throw new AssertionError("only the launcher deregisters a process");
    }

    @Override
    public CompletableFuture<Void> awaitVersion(long policyVersion, Duration timeout) {
      throw new AssertionError("these tests do not change the policy");
    }
  }

  @AfterEach
  void stopGateway() {
    gateway.stop().join();
    runtime.close();
  }

  @Test
  void sendsHeartbeatsToSeedsAndDiscoveredServers() throws InterruptedException {
    startGateway(/* accessControl= */ null);
    waitUntil(() -> gateway.findUnreadyReason().isEmpty());

    sendHeartbeat();

    assertThat(heartbeatReceivers).containsExactlyInAnyOrder(SEED, REGION_SERVER);
  }

  @Test
  void isUnreadyUntilItHasReadRights(@TempDir Path directory)
      throws IOException, InterruptedException {
    startGateway(startAccessControl(directory));
    assertThat(gateway.findUnreadyReason())
        .contains("it has not yet read the rights from the coordinators");

    runOnLoop(() -> deploymentId.complete(SEED_CLUSTER_ID));

    waitUntil(() -> gateway.findUnreadyReason().isEmpty());
  }

  @Test
  void sendsNoCallToSeedsOfAnotherCluster(@TempDir Path directory)
      throws IOException, InterruptedException {
    startGateway(startAccessControl(directory));
    sendHeartbeat();
    assertThat(acceptedMethodIds).isEmpty();

    runOnLoop(() -> deploymentId.complete(SEED_CLUSTER_ID + 1));
    waitUntil(() -> gateway.findUnreadyReason().orElseThrow().contains("another cluster"));
    sendHeartbeat();

    assertThat(acceptedMethodIds).isEmpty();
  }

  private AccessControl startAccessControl(Path directory) throws IOException {
    var securityDirectory = new SecurityDirectory(directory);
    securityDirectory.initialize(List.of("127.0.0.1"), Duration.ofDays(1));
    var emptyStore =
        (CoordinationStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {CoordinationStore.class},
                (_, _, _) -> completedFuture(Optional.empty()));
    var accessControl =
        new AccessControl(
            runtime.getEnvironment(),
            SETTINGS,
            Credential.load(securityDirectory.getServerDirectory("127.0.0.1")),
            emptyStore,
            new FakeEnforcers());
    runOnLoop(() -> accessControl.start(new FakeTransport()));
    return accessControl;
  }

  private void startGateway(AccessControl accessControl) {
    var address = Address.parse("127.0.0.1:" + LocalPorts.reserveBlock());
    gateway = new Gateway(SETTINGS, address, runtime, List.of(new FakeTransport()), accessControl);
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
