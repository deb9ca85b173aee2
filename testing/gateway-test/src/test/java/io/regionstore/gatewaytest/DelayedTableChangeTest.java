package io.regionstore.gatewaytest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.BigtableTableAdminGrpc.BigtableTableAdminFutureStub;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network delays a destructive call until its caller has stopped waiting. */
@Timeout(120)
class DelayedTableChangeTest {
  private static final String TABLE_PREFIX = "projects/p/instances/i/tables/";

  @RegisterExtension static final GatewayExtension GATEWAY = new GatewayExtension(Map.of());

  private final HoldingProxy proxy = new HoldingProxy(GATEWAY.getAddress());
  private final ManagedChannel channel =
      NettyChannelBuilder.forAddress(proxy.getAddress())
          .proxyDetector(_ -> null)
          .usePlaintext()
          .build();
  private final BigtableTableAdminFutureStub stub = BigtableTableAdminGrpc.newFutureStub(channel);

  DelayedTableChangeTest() throws IOException {}

  @AfterEach
  void closeConnection() throws IOException {
    channel.shutdownNow();
    proxy.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DropRowRange", "DeleteTable", "ModifyColumnFamilies"})
  void startsNoChangeWhoseCancellationIsInTransit(String methodName) throws Exception {
    createTableWithRow(methodName);
    proxy.holdRequests();
    Future<?> call = startChange(stub, methodName, methodName);
    byte[] request = awaitHeldRequest(methodName);
    call.cancel(true);

    proxy.sendBytes(request);
    await().during(Duration.ofSeconds(2)).until(() -> hasRow(methodName));
    proxy.releaseRequests();

    describeTable(methodName);
    assertThat(hasRow(methodName)).isTrue();
  }

  /** The request may have been delayed for as long as the response to the ping. */
  @Test
  void countsRoundTripAgainstDeadline() throws Exception {
    createTableWithRow("slow-link");
    var headers = new Metadata();
    headers.put(Metadata.Key.of("grpc-timeout", Metadata.ASCII_STRING_MARSHALLER), "4S");
    proxy.holdRequests();
    Future<?> call =
        startChange(
            stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers)),
            "DropRowRange",
            "slow-link");

    proxy.sendBytes(awaitHeldRequest("slow-link"));
    Thread.sleep(Duration.ofSeconds(3));
    proxy.releaseRequests();

    assertThatThrownBy(call::get).hasMessageContaining("DEADLINE_EXCEEDED");
    assertThat(hasRow("slow-link")).isTrue();
  }

  @Test
  void appliesDelayedChangeWhoseCallerStillWaits() throws Exception {
    createTableWithRow("awaited");
    proxy.holdRequests();
    Future<?> call = startChange(stub, "DropRowRange", "awaited");

    proxy.sendBytes(awaitHeldRequest("awaited"));
    proxy.releaseRequests();

    call.get();
    assertThat(hasRow("awaited")).isFalse();
  }

  /**
   * Only changes of tables wait for a ping. A row's write should not apply after its cancellation.
   */
  @Test
  @Tag("expected-failure")
  void appliesRowWriteWhoseCancellationIsInTransit() throws Exception {
    createTableWithRow("late-write");
    MutateRowRequest.Builder delete =
        MutateRowRequest.newBuilder()
            .setTableName(TABLE_PREFIX + "late-write")
            .setRowKey(ByteString.copyFromUtf8("row"));
    delete.addMutationsBuilder().getDeleteFromRowBuilder();
    proxy.holdRequests();
    Future<?> call = BigtableGrpc.newFutureStub(channel).mutateRow(delete.build());
    byte[] request = awaitHeldRequest("late-write");
    call.cancel(true);
    GATEWAY.getClient().getTable("late-write").put("row", "f", "q", "later value");

    proxy.sendBytes(request);

    await().atMost(Duration.ofMinutes(1)).until(() -> !hasRow("late-write"));
  }

  private void createTableWithRow(String tableName) throws Exception {
    var client = GATEWAY.getClient();
    client
        .getAdmin()
        .createTable(TableDefinition.create(tableName).withFamily("f").withFamily("other"));
    client.getTable(tableName).mutate(RowMutation.create("row").setCell("f", "q", "value"));
    describeTable(tableName);
  }

  private void describeTable(String tableName) throws Exception {
    stub.getTable(GetTableRequest.newBuilder().setName(TABLE_PREFIX + tableName).build()).get();
  }

  private byte[] awaitHeldRequest(String tableName) {
    await()
        .until(
            () -> new String(proxy.getHeldBytes(), ISO_8859_1).contains(TABLE_PREFIX + tableName));
    return proxy.removeHeldBytes();
  }

  private static boolean hasRow(String tableName) {
    return GATEWAY.getClient().getTable(tableName).get("row").isPresent();
  }

  private static Future<?> startChange(
      BigtableTableAdminFutureStub stub, String methodName, String tableName) {
    String name = TABLE_PREFIX + tableName;
    return switch (methodName) {
      case "DropRowRange" ->
          stub.dropRowRange(
              DropRowRangeRequest.newBuilder()
                  .setName(name)
                  .setDeleteAllDataFromTable(true)
                  .build());
      case "DeleteTable" -> stub.deleteTable(DeleteTableRequest.newBuilder().setName(name).build());
      default ->
          stub.modifyColumnFamilies(
              ModifyColumnFamiliesRequest.newBuilder()
                  .setName(name)
                  .addModifications(
                      ModifyColumnFamiliesRequest.Modification.newBuilder()
                          .setId("f")
                          .setDrop(true))
                  .build());
    };
  }
}
