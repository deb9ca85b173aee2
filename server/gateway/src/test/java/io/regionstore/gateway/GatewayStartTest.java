package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.ReadRowsRequest;
import io.grpc.ManagedChannel;
import io.grpc.netty.NettyChannelBuilder;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class GatewayStartTest {
  private static final Address REGION_SERVER = Address.parse("127.0.0.1:7500");

  private final CountDownLatch remainingSeedResponses = new CountDownLatch(2);
  private final CompletableFuture<Address> lookupServer = new CompletableFuture<>();

  /** The seed responds once without region servers, once with one, and then refuses calls. */
  private final class FakeTransport implements Transport {
    @Override
    @SuppressWarnings("unchecked") // R is ClusterInfo for GET_CLUSTER_INFO.
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      if (method.id() == DataMethods.LOCATE.id()) {
        lookupServer.complete(address);
        return Futures.fail(ErrorCode.NOT_FOUND, "the table does not exist");
      }
      if (remainingSeedResponses.getCount() == 0) {
        return Futures.fail(ErrorCode.CONNECTION_REFUSED, "the master is down");
      }
      remainingSeedResponses.countDown();
      var info = ClusterInfo.newBuilder();
      if (remainingSeedResponses.getCount() == 0) {
        info.addRegionServerAddresses(REGION_SERVER.toString());
      }
      return CompletableFuture.completedFuture((R) info.build());
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}
  }

  @Test
  void locatesFirstCallAtRegionServerAfterSeedsHaveFailed() throws InterruptedException {
    var address = Address.parse("127.0.0.1:" + LocalPorts.reserveBlock());
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(new InetSocketAddress(address.host(), address.port()))
            .usePlaintext()
            .build();
    try (var runtime = NettyRuntime.create("gateway", 1, 1)) {
      var gateway =
          new Gateway(new Settings(Map.of()), address, runtime, List.of(new FakeTransport()), null);
      gateway.start().join();
      try {
        remainingSeedResponses.await();
        var request =
            ReadRowsRequest.newBuilder().setTableName("projects/p/instances/i/tables/t").build();

        assertThatThrownBy(() -> BigtableGrpc.newBlockingStub(channel).readRows(request).next())
            .hasMessageStartingWith("NOT_FOUND");
        assertThat(lookupServer).isCompletedWithValue(REGION_SERVER);
      } finally {
        channel.shutdownNow();
        gateway.stop().join();
      }
    }
  }
}
