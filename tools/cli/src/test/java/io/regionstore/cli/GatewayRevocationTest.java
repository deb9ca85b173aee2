package io.regionstore.cli;

import static io.regionstore.cli.SecureTestCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A revocation ends the calls that a gateway is retrying with its own credential. */
class GatewayRevocationTest {
  private static final String TABLE_NAME = "projects/p/instances/i/tables/t";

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
  void endsRetriesOfAdmittedCalls() throws IOException {
    cluster.executeAs("admin", "table create t --family f").expectSuccess();
    cluster.createClient("revoked", "t write");
    cluster.executeAs("admin", "security grant revoked t admin").expectSuccess();
    // The gateway learns the addresses of the region servers while a master runs.
    cluster.callGateway(
        "revoked", channel -> BigtableGrpc.newBlockingStub(channel).mutateRow(createWrite()));
    String owner = cluster.executeAs("admin", "region list t").expectSuccess();
    for (Role role : List.of(Role.MASTER, Role.REGION_SERVER)) {
      for (ProcessStatus process : cluster.getProcesses().listProcesses()) {
        if (process.role() == role && (role == Role.MASTER || owner.contains(process.name()))) {
          cluster.getProcesses().signalProcess(process.name(), Signal.KILL);
        }
      }
    }

    cluster.callGateway("revoked", GatewayRevocationTest::assertRevocationEndsCalls);
  }

  private static void assertRevocationEndsCalls(Channel channel) {
    var admin = BigtableTableAdminGrpc.newFutureStub(channel);
    var ping = PingAndWarmRequest.getDefaultInstance();
    BigtableGrpc.newBlockingStub(channel).pingAndWarm(ping);
    List<Future<?>> calls =
        List.of(
            BigtableGrpc.newFutureStub(channel).mutateRow(createWrite()),
            admin.dropRowRange(
                DropRowRangeRequest.newBuilder()
                    .setName(TABLE_NAME)
                    .setDeleteAllDataFromTable(true)
                    .build()),
            admin.deleteTable(DeleteTableRequest.newBuilder().setName(TABLE_NAME).build()));
    // The gateway admits the small calls of a connection in order.
    BigtableGrpc.newBlockingStub(channel).pingAndWarm(ping);
    assertThat(calls).noneMatch(Future::isDone);

    cluster.executeAs("admin", "security revoke revoked").expectSuccess();

    // A call whose attempt is outstanding at the revocation must report an unknown outcome.
    String denial = "PERMISSION_DENIED: permission denied";
    for (Future<?> call : calls) {
      assertThat(call)
          .failsWithin(TIMEOUT)
          .withThrowableThat()
          .withMessageMatching(
              ".*(%s|DEADLINE_EXCEEDED: the outcome is unknown: permission denied).*"
                  .formatted(denial));
    }
    assertThat(calls)
        .anySatisfy(call -> assertThat(call.exceptionNow()).hasMessageContaining(denial));
  }

  private static MutateRowRequest createWrite() {
    MutateRowRequest.Builder request =
        MutateRowRequest.newBuilder()
            .setTableName(TABLE_NAME)
            .setRowKey(ByteString.copyFromUtf8("row"));
    request.addMutationsBuilder().getDeleteFromRowBuilder();
    return request.build();
  }
}
