package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.BigtableGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LimitCommandsTest {
  private static SecureTestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new SecureTestCluster(directory);
    cluster.executeAs("admin", "table create t --family f").expectSuccess();
    cluster.createClient("noisy", "t write");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.getProcesses().destroy();
  }

  @Test
  void limitsOneClientNativelyAndThroughGateway() throws IOException {
    assertThat(
            cluster
                .executeAs("admin", "limit set --client noisy --bytes 1 --format json")
                .expectSuccess())
        .contains("\"name\":\"noisy\"", "\"bytes_per_second\":1");
    cluster.executeAs("noisy", "put t row f:q=" + "v".repeat(1_000)).expectSuccess();

    writeThroughGateway("admin", SecureTestCluster.TIMEOUT);
    assertThatThrownBy(() -> writeThroughGateway("noisy", Duration.ofSeconds(5)))
        .hasMessageStartingWith("UNAVAILABLE")
        .hasMessageContaining("client 'noisy' exceeds its rate limit");

    cluster.executeAs("admin", "limit remove --client noisy").expectSuccess();
    writeThroughGateway("noisy", SecureTestCluster.TIMEOUT);
    assertThat(cluster.executeAs("admin", "limit list").expectSuccess()).isEmpty();
  }

  @Test
  void rejectsInvalidAndUnauthorizedChanges() {
    assertThat(cluster.executeAs("noisy", "limit remove --client noisy").toString())
        .contains("permission denied");
    assertThat(cluster.executeAs("admin", "limit set --table absent --requests 1").exitStatus())
        .isEqualTo(1);
    assertThat(cluster.executeAs("admin", "limit set --table t --requests 0").exitStatus())
        .isEqualTo(2);
    assertThat(cluster.executeAs("admin", "limit set --table t").exitStatus()).isEqualTo(2);
    assertThat(cluster.executeAs("admin", "limit list").expectSuccess()).isEmpty();
  }

  private static void writeThroughGateway(String clientName, Duration timeout) throws IOException {
    cluster.callGateway(
        clientName,
        channel ->
            BigtableGrpc.newBlockingStub(channel)
                .withDeadlineAfter(timeout)
                .mutateRow(GatewayRevocationTest.createWrite("projects/p/instances/i/tables/t")));
  }
}
