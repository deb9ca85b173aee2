package io.regionstore.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A grant whose caller has given up does not undo a later revocation. */
class ExpiredGrantTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Grant GRANT = Policies.createGrant("contractor", "table", Right.READ);
  private static final PolicyChange ADDITION =
      PolicyChange.newBuilder().addAdditions(GRANT).build();
  private static final PolicyChange REMOVAL = PolicyChange.newBuilder().addRemovals(GRANT).build();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedProcess operator = simulation.startProcess("operator");
  private final CoordinationStore coordination = operator.getContext().coordinationStore();
  private final PolicyStore store = new PolicyStore(coordination);

  @Test
  void storesNoGrantAfterServerHasPausedBeyondItsDeadline() {
    SimulatedProcess server =
        simulation.startProcess(
            "server", new Settings(Map.of("coordinators", "first:1,second:1,third:1")));
    new PolicyService(
            server.getContext(), () -> CompletableFuture.completedFuture(Optional.empty()))
        .start();
    simulation.getCoordination().setLatency(Duration.ofMillis(20));
    CompletableFuture<Policy> call =
        operator
            .getContext()
            .transport()
            .call(server.getAddress(), PolicyMethods.CHANGE_POLICY, ADDITION, TIMEOUT);
    simulation.runFor(Duration.ofMillis(10));
    server.pause();
    simulation.awaitFailure(call, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.await(store.changePolicy(ADDITION, CallerIdentity.SELF), TIMEOUT);
    simulation.await(store.changePolicy(REMOVAL, CallerIdentity.SELF), TIMEOUT);

    server.resume();
    simulation.runFor(TIMEOUT);

    assertThat(simulation.await(store.readPolicy(), TIMEOUT).getGrantsList()).doesNotContain(GRANT);
  }

  @Test
  void revocationThatFindsNoGrantStopsWriteInFlight() {
    assertThat(
            simulation
                .awaitFailure(store.changePolicy(REMOVAL, CallerIdentity.SELF), TIMEOUT)
                .getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);

    byte[] grantingPolicy = Policies.applyChange(Policies.INITIAL, ADDITION).toByteArray();
    assertThat(simulation.await(coordination.create("/security/policy", grantingPolicy), TIMEOUT))
        .isFalse();
  }
}
