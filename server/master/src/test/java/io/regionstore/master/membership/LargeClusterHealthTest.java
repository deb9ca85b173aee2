package io.regionstore.master.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.TestCluster;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.HeartbeatResponse;
import io.regionstore.protocol.ProbePeerResponse;
import io.regionstore.protocol.RegisterRequest;
import io.regionstore.protocol.ShardStatus;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The verdicts at the design point, where heartbeats are sent in turns. Durations are simulated.
 */
class LargeClusterHealthTest {
  private static final int SERVER_COUNT = 600;

  private final TestCluster cluster =
      new TestCluster(1, 0, Map.of("master.balancer-enabled", "false"));

  @Test
  void revokesExactlyTwelveSilentServersWithin600Millis() {
    List<SimulatedProcess> servers =
        IntStream.range(0, SERVER_COUNT).mapToObj(this::startStubServer).toList();
    cluster.await(
        Futures.awaitAll(
            servers.stream()
                .map(
                    server ->
                        cluster.startCall(
                            ClusterMethods.REGISTER,
                            RegisterRequest.newBuilder()
                                .setName(server.getName())
                                .setAddress(server.getAddress().toString())
                                .build()))
                .toList()));
    cluster.simulation.runFor(Duration.ofSeconds(2));
    List<SimulatedProcess> silentServers =
        IntStream.range(0, 12).mapToObj(index -> servers.get(49 * index)).toList();

    silentServers.forEach(SimulatedProcess::pause);
    cluster.simulation.runFor(Duration.ofMillis(600));

    assertThat(cluster.listMetadataRows())
        .filteredOn(MetadataRow::hasServer)
        .extracting(row -> row.getServer().getName())
        .hasSize(SERVER_COUNT - silentServers.size())
        .doesNotContainAnyElementsOf(
            silentServers.stream().map(SimulatedProcess::getName).toList());
  }

  /** Responds to heartbeats and acts as a witness. Complete servers would not fit the heap. */
  private SimulatedProcess startStubServer(int index) {
    SimulatedProcess process = cluster.simulation.startProcess("stub-" + index);
    Transport transport = process.getContext().transport();
    transport.serve(
        ClusterMethods.HEARTBEAT,
        request -> completedFuture(createHeartbeatResponse(process, request)));
    transport.serve(
        ClusterMethods.PROBE_PEER,
        request ->
            LivenessProbe.sendProbe(
                    transport,
                    Address.parse(request.getAddress()),
                    Duration.ofMillis(request.getTimeoutMillis()))
                .handle(
                    (_, failure) ->
                        ProbePeerResponse.newBuilder().setHasResponded(failure == null).build()));
    return process;
  }

  private static HeartbeatResponse createHeartbeatResponse(
      SimulatedProcess process, HeartbeatRequest request) {
    return HeartbeatResponse.newBuilder()
        .setWallClockMicros(process.getContext().environment().getWallClockMicros())
        .setMapVersion(request.getMapUpdate().getVersion())
        .addShards(
            ShardStatus.newBuilder()
                .setIncarnation(ShardStatus.Incarnation.JOINED)
                .setMapVersion(request.getMapUpdate().getVersion()))
        .build();
  }
}
