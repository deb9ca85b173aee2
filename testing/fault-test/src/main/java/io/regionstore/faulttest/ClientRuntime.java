package io.regionstore.faulttest;

import io.regionstore.client.Admin;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.faulttest.injection.FaultPlan;
import io.regionstore.faulttest.injection.FaultyNetwork;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One event loop for all clients of a run. Its methods are called on other threads. */
final class ClientRuntime implements AutoCloseable {
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(20);

  private final NettyRuntime runtime = NettyRuntime.create("fault-test", 1, 1);
  private final Transport transport;
  private final ClientOptions options;
  private final RegionStoreClient adminClient;

  ClientRuntime(List<Address> seeds, Supplier<FaultPlan> plan) {
    this(seeds, plan, null);
  }

  ClientRuntime(List<Address> seeds, Supplier<FaultPlan> plan, @Nullable Credential credential) {
    if (credential != null) {
      runtime.callWithTls(credential);
    }
    transport =
        new FaultyNetwork(FaultPlan.CLIENTS, getEnvironment().getEventLoop(), plan)
            .wrapTransport(runtime.getTransport());
    options = ClientOptions.forSeeds(seeds).withAdminTimeout(ADMIN_TIMEOUT);
    adminClient = createClient();
  }

  Environment getEnvironment() {
    return runtime.getEnvironment();
  }

  List<Address> getSeeds() {
    return options.seeds();
  }

  Admin getAdmin() {
    return adminClient.getAdmin();
  }

  RegionStoreClient createClient() {
    return createClient(options.operationTimeout());
  }

  RegionStoreClient createClient(Duration operationTimeout) {
    return RegionStoreClient.create(
        getEnvironment(), transport, options.withOperationTimeout(operationTimeout));
  }

  <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> action) {
    return Futures.invokeOn(getEnvironment().getEventLoop(), action);
  }

  @Override
  public void close() {
    runtime.close();
  }
}
