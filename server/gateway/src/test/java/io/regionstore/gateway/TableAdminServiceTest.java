package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.GatewayClient;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class TableAdminServiceTest {
  private static final String INSTANCE = "projects/p/instances/i";
  private static final String TABLE = INSTANCE + "/tables/t";

  private final List<String> calledMethodNames = new CopyOnWriteArrayList<>();
  private final CountDownLatch changeStarted = new CountDownLatch(1);
  private final CompletableFuture<Void> change = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(strings = {"createTable", "alterTable", "dropTable"})
  void passesDeadlineAndCancellationToClient(String methodName) throws Exception {
    var interceptor = new CallerInterceptor(/* credential= */ null);
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addTransportFilter(interceptor)
            .intercept(interceptor)
            .addService(new TableAdminService(createMock(GatewayClient.class)))
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress("127.0.0.1", server.getPort())
            .proxyDetector(_ -> null)
            .usePlaintext()
            .build();
    try {
      var stub = BigtableTableAdminGrpc.newFutureStub(channel).withDeadlineAfter(1, TimeUnit.HOURS);
      Future<?> call =
          switch (methodName) {
            case "createTable" ->
                stub.createTable(
                    CreateTableRequest.newBuilder().setParent(INSTANCE).setTableId("t").build());
            case "alterTable" ->
                stub.modifyColumnFamilies(
                    ModifyColumnFamiliesRequest.newBuilder()
                        .setName(TABLE)
                        .addModifications(
                            ModifyColumnFamiliesRequest.Modification.newBuilder()
                                .setId("f")
                                .setDrop(true))
                        .build());
            default -> stub.deleteTable(DeleteTableRequest.newBuilder().setName(TABLE).build());
          };
      changeStarted.await();

      call.cancel(true);

      assertThat(calledMethodNames).containsSequence("withDeadlineAfter", methodName);
      assertThatThrownBy(change::get).isInstanceOf(CancellationException.class);
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private <T> T createMock(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> {
              calledMethodNames.add(method.getName());
              if (method.getReturnType() == AsyncAdmin.class) {
                return createMock(AsyncAdmin.class);
              }
              changeStarted.countDown();
              return change;
            }));
  }
}
