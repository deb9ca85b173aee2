package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.MemberRequest;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.rpc.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeerPortProbeTest extends EnsembleFixture {
  @Test
  void probesOfHealthyMembersDoNotPreventFailover() {
    formEnsemble();
    for (int round = 0; round < 20; round++) {
      for (int index = 0; index < 3; index++) {
        assertThat(listUnreachablePorts(index, (index + 1) % 3)).isEmpty();
        assertThat(listUnreachablePorts(index, (index + 2) % 3)).isEmpty();
      }
    }

    ensemble.stopMembers(ensemble.findLeader());

    createRecord("/after-probes");
    assertRecordExists("/after-probes");
  }

  @Test
  void probesOfFollowerExceedBacklogOfItsQuorumPort() {
    formEnsemble();
    int leaderIndex = ensemble.findLeader();
    for (int probeIndex = 0; probeIndex < 100; probeIndex++) {
      assertThat(listUnreachablePorts(leaderIndex, (leaderIndex + 1) % 3)).isEmpty();
    }
  }

  @Test
  void reportsElectionPortThatRefusesConnections() {
    assertThat(probeStoppedFollower()).contains(2);
  }

  /** The peer confirms a listener that does not exist, as if a firewall were in front of it. */
  @Test
  void reportsQuorumPortThatRefusesConnections() {
    formEnsemble();
    int leaderIndex = ensemble.findLeader();
    int followerIndex = (leaderIndex + 1) % 3;
    ensemble.stopMembers(followerIndex);
    Address address = ensemble.getAddresses().get(followerIndex);

    ensemble.runResponder(
        followerIndex,
        CoordinatorAdmin.OPEN_QUORUM_PORT,
        CompletableFuture::completedFuture,
        () ->
            assertThat(listUnreachablePorts(leaderIndex, followerIndex))
                .contains(address.port() + 1));
  }

  @Test
  void acceptsRefusalOfPeerOfEarlierRelease() {
    formEnsemble();
    int leaderIndex = ensemble.findLeader();
    int followerIndex = (leaderIndex + 1) % 3;
    ensemble.stopMembers(followerIndex);
    Address address = ensemble.getAddresses().get(followerIndex);

    ensemble.runStatusResponder(
        followerIndex,
        _ -> new CompletableFuture<>(),
        () ->
            assertThat(listUnreachablePorts(leaderIndex, followerIndex))
                .containsExactly(address.port() + 2));
  }

  @Test
  void reportsQuorumPortThatAnotherProgramHolds() throws IOException {
    formEnsemble();
    int leaderIndex = ensemble.findLeader();
    int followerIndex = (leaderIndex + 1) % 3;
    Address address = ensemble.getAddresses().get(followerIndex);

    try (var socket =
        new ServerSocket(address.port() + 1, 1, InetAddress.getByName(address.host()))) {
      assertThat(listUnreachablePorts(leaderIndex, followerIndex))
          .containsExactly(socket.getLocalPort());
    }
  }

  /** Returns the offsets of the unreachable ports from the follower's client port. */
  private List<Integer> probeStoppedFollower() {
    formEnsemble();
    int leaderIndex = ensemble.findLeader();
    int followerIndex = (leaderIndex + 1) % 3;
    ensemble.stopMembers(followerIndex);
    int clientPort = ensemble.getAddresses().get(followerIndex).port();
    return listUnreachablePorts(leaderIndex, followerIndex).stream()
        .map(port -> port - clientPort)
        .toList();
  }

  private List<Integer> listUnreachablePorts(int sourceIndex, int targetIndex) {
    List<Address> addresses = ensemble.getAddresses();
    var request = MemberRequest.newBuilder().setAddress(addresses.get(targetIndex).toString());
    return CompletableFuture.completedFuture(request.build())
        .thenComposeAsync(
            message ->
                ensemble
                    .getClientTransport()
                    .call(
                        CoordinatorSettings.getRpcAddress(addresses.get(sourceIndex)),
                        CoordinatorAdmin.PROBE_PEER_PORTS,
                        message,
                        Duration.ofMinutes(1)),
            ensemble.getClientEnvironment().getEventLoop())
        .join()
        .getUnreachablePortsList();
  }
}
