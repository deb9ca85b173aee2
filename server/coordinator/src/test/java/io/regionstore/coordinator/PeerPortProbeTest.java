package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.MemberRequest;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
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
  void reportsElectionPortThatRefusesConnections() {
    assertThat(probeStoppedFollower()).contains(2);
  }

  /** A firewall's refusal on the quorum port equals that of a host without a listener. */
  @Test
  @Tag("expected-failure")
  void reportsQuorumPortThatRefusesConnections() {
    assertThat(probeStoppedFollower()).doesNotContain(1);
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
