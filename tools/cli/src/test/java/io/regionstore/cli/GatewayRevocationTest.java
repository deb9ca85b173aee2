package io.regionstore.cli;

import static io.regionstore.cli.SecureTestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.regionstore.launcher.Signal;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The servers deny the calls of a revoked client through a gateway that knows nothing of the
 * revocation.
 */
class GatewayRevocationTest {
  private static final String TABLE_NAME = "projects/p/instances/i/tables/t";

  private static final String REQUESTS =
      """
      MutateRow table_name: $T row_key: 'a' mutations { delete_from_row {} }
      MutateRow table_name: $T row_key: 'a' mutations { set_cell { family_name: 'absent' } }
      MutateRows table_name: $T entries { row_key: 'a' mutations { delete_from_row {} } }
      MutateRows table_name: $T entries { row_key: 'a' mutations {} }
      ReadRows table_name: $T
      ReadRows table_name: $T rows { row_keys: 'a' }
      ReadRows table_name: $T rows { row_ranges { start_key_open: 'a' end_key_open: 'a' } }
      CheckAndMutateRow table_name: $T row_key: 'a' true_mutations { delete_from_row {} }
      ReadModifyWriteRow table_name: $T row_key: 'a' rules { family_name: 'f' increment_amount: 1 }
      SampleRowKeys table_name: $T
      GetTable name: $T
      GenerateConsistencyToken name: $T
      CheckConsistency name: $T
      ModifyColumnFamilies name: $T modifications { id: 'g' create {} }
      DropRowRange name: $T row_key_prefix: 'a'
      DropRowRange name: $T delete_all_data_from_table: false
      DeleteTable name: $T
      CreateTable parent: 'projects/p/instances/i' table_id: 'new'
      """;

  private static SecureTestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SecureTestCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.getProcesses().destroy();
  }

  @Test
  void deniesCallsThatWaitInPausedGateway() throws IOException {
    cluster.executeAs("admin", "table create t --family f").expectSuccess();
    cluster.createClient("revoked", "t write");
    cluster.executeAs("admin", "security grant revoked t admin").expectSuccess();
    cluster.callGateway(
        "revoked",
        channel -> {
          var stub = BigtableGrpc.newBlockingStub(channel);
          stub.mutateRow(createWrite(TABLE_NAME));
          cluster.executeAs("admin", "put t row f:q=value").expectSuccess();
          var admin = BigtableTableAdminGrpc.newFutureStub(channel);
          signalGateway(Signal.STOP);
          List<Future<?>> calls =
              List.of(
                  BigtableGrpc.newFutureStub(channel).mutateRow(createWrite(TABLE_NAME)),
                  admin.dropRowRange(
                      DropRowRangeRequest.newBuilder()
                          .setName(TABLE_NAME)
                          .setDeleteAllDataFromTable(true)
                          .build()),
                  admin.deleteTable(DeleteTableRequest.newBuilder().setName(TABLE_NAME).build()));
          try {
            cluster.executeAs("admin", "security revoke revoked").expectSuccess();
          } finally {
            signalGateway(Signal.CONT);
          }

          for (Future<?> call : calls) {
            assertThat(call)
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("PERMISSION_DENIED: permission denied");
          }
        });
    assertThat(cluster.executeAs("admin", "get t row").expectSuccess()).contains("value");
  }

  /**
   * The caller has filled the gateway's caches for the table, and keeps a right on another table.
   */
  @Test
  void deniesEveryMethodAfterRevocation() throws IOException {
    String tableName = "projects/p/instances/i/tables/cached";
    cluster.executeAs("admin", "table create cached --family f").expectSuccess();
    cluster.createClient("former", "cached admin");
    cluster.executeAs("admin", "security grant former other admin").expectSuccess();

    cluster.callGateway(
        "former",
        channel -> {
          BigtableGrpc.newBlockingStub(channel).mutateRow(createWrite(tableName));
          cluster.executeAs("admin", "security revoke former cached").expectSuccess();
          REQUESTS
              .replace("$T", "'" + tableName + "'")
              .lines()
              .forEach(
                  line ->
                      assertThatThrownBy(() -> sendRequest(channel, line), "%s", line)
                          .hasMessageStartingWith("PERMISSION_DENIED"));
        });
  }

  @SuppressWarnings("unchecked") // Every request and response is a Message.
  private static void sendRequest(Channel channel, String methodAndRequest) throws IOException {
    String[] parts = methodAndRequest.split(" ", 2);
    var method =
        (MethodDescriptor<Message, Message>)
            Stream.of(
                    BigtableGrpc.getServiceDescriptor(),
                    BigtableTableAdminGrpc.getServiceDescriptor())
                .flatMap(service -> service.getMethods().stream())
                .filter(each -> parts[0].equals(each.getBareMethodName()))
                .findAny()
                .orElseThrow();
    Message.Builder request = method.parseRequest(InputStream.nullInputStream()).toBuilder();
    TextFormat.merge(parts[1], request);
    ClientCalls.blockingServerStreamingCall(
            channel, method, CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT), request.build())
        .forEachRemaining(_ -> {});
  }

  private static void signalGateway(Signal signal) {
    try {
      cluster.getProcesses().signalProcess("gateway-1", signal);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  static MutateRowRequest createWrite(String tableName) {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder()
            .setTableName(tableName)
            .setRowKey(ByteString.copyFromUtf8("row"));
    request.addMutationsBuilder().getDeleteFromRowBuilder();
    return request.build();
  }
}
