package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.RegisterRequest;
import io.regionstore.protocol.RegisterResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RegistrationTest {
  private final TestCluster cluster = new TestCluster(1, 3, Map.of());
  private final RegisterRequest request =
      RegisterRequest.newBuilder()
          .setName("absent")
          .setAddress(cluster.simulation.startProcess("absent").getAddress().toString())
          .setRequestId(1)
          .build();

  @Test
  void givesConcurrentAndLaterRetriesOneIncarnation() {
    cluster.getStatus();
    CompletableFuture<RegisterResponse> first = cluster.startCall(ClusterMethods.REGISTER, request);
    long serverId = registerServer(request);

    assertThat(cluster.await(first).getServerId()).isEqualTo(serverId);
    assertThat(registerServer(request)).isEqualTo(serverId);
  }

  @Test
  void givesAnotherRequestAnotherIncarnation() {
    long serverId = registerServer(request);

    assertThat(registerServer(request.toBuilder().setRequestId(2).build())).isGreaterThan(serverId);
  }

  @Test
  void givesRetryAnotherIncarnationOnceTheFirstIsDead() {
    long serverId = registerServer(request);
    cluster.simulation.runFor(Duration.ofSeconds(11));

    assertThat(registerServer(request)).isGreaterThan(serverId);
  }

  private long registerServer(RegisterRequest registration) {
    return cluster.callMaster(ClusterMethods.REGISTER, registration).getServerId();
  }
}
