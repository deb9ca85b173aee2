package io.regionstore.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int32Value;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedCoordination.UnknownOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final RpcMethod<Int32Value, Int32Value> ECHO =
      RpcMethod.ofProtobuf(
          500, "Echo", TrafficClass.DATA, Int32Value.parser(), Int32Value.parser());
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RUN_TIMEOUT = Duration.ofSeconds(10);

  private final List<Integer> receivedValues = new ArrayList<>();
  private Simulation simulation;
  private SimulatedProcess client;
  private SimulatedProcess server;

  @BeforeEach
  void startProcesses() {
    startProcesses(1);
  }

  private void startProcesses(long seed) {
    simulation = new Simulation(seed);
    client = simulation.startProcess("client");
    server = startServer();
  }

  private SimulatedProcess startServer() {
    SimulatedProcess process = simulation.startProcess("server");
    process
        .getContext()
        .transport()
        .serve(
            ECHO,
            request -> {
              receivedValues.add(request.getValue());
              process.getContext().environment().reachFailpoint(Failpoint.COMMIT_DURABLE);
              return completedFuture(request);
            });
    return process;
  }

  private CompletableFuture<Integer> callEcho(int value) {
    return client
        .getContext()
        .transport()
        .call(server.getAddress(), ECHO, Int32Value.of(value), CALL_TIMEOUT)
        .thenApply(Int32Value::getValue);
  }

  private void assertFailsWith(CompletableFuture<?> future, ErrorCode expectedCode) {
    assertThat(simulation.awaitFailure(future, RUN_TIMEOUT).getCode()).isEqualTo(expectedCode);
  }

  private long runCallsAndGetTraceHash(long seed) {
    startProcesses(seed);
    var calls = IntStream.range(0, 100).mapToObj(this::callEcho).toList();
    simulation.await(Futures.awaitAll(calls), RUN_TIMEOUT);
    return simulation.getTraceHash();
  }

  @Test
  void replaysSeedExactly() {
    assertThat(runCallsAndGetTraceHash(7))
        .isEqualTo(runCallsAndGetTraceHash(7))
        .isNotEqualTo(runCallsAndGetTraceHash(8));
  }

  @Test
  void deliversCallsOfOneConnectionInOrder() {
    runCallsAndGetTraceHash(7);
    assertThat(receivedValues).hasSize(100).isSorted();
  }

  @Test
  void refusesConnectionsUntilKilledProcessHasSuccessor() {
    simulation.setFailpointListener((process, failpoint) -> process.kill());
    assertFailsWith(callEcho(1), ErrorCode.OUTCOME_UNKNOWN);
    assertFailsWith(callEcho(2), ErrorCode.CONNECTION_REFUSED);
    simulation.setFailpointListener((process, failpoint) -> {});
    server = startServer();
    assertThat(simulation.await(callEcho(3), RUN_TIMEOUT)).isEqualTo(3);
    assertThat(receivedValues).containsExactly(1, 3);
  }

  @Test
  void holdsReplyOfProcessPausedAtFailpointUntilResume() {
    simulation.setFailpointListener((process, failpoint) -> process.pause());
    CompletableFuture<Integer> call = callEcho(1);
    simulation.runFor(Duration.ofMillis(500));
    assertThat(call).isNotDone();
    server.resume();
    assertThat(simulation.await(call, RUN_TIMEOUT)).isEqualTo(1);
  }

  @Test
  void deliversRequestButNoReplyAcrossOneWayPartition() {
    simulation.getNetwork().partitionOneWay(server.getAddress(), client.getAddress());
    assertFailsWith(callEcho(1), ErrorCode.OUTCOME_UNKNOWN);
    assertThat(receivedValues).containsExactly(1);
    simulation.getNetwork().healAll();
    assertThat(simulation.await(callEcho(2), RUN_TIMEOUT)).isEqualTo(2);
  }

  @Test
  void resetsAndThenRefusesConnectionsInOneDirection() {
    simulation.getNetwork().refuseConnections(server.getAddress(), client.getAddress());
    assertThat(simulation.await(callEcho(1), RUN_TIMEOUT)).isEqualTo(1);
    simulation.getNetwork().refuseConnections(client.getAddress(), server.getAddress());
    assertFailsWith(callEcho(2), ErrorCode.OUTCOME_UNKNOWN);
    assertFailsWith(callEcho(3), ErrorCode.CONNECTION_REFUSED);
    simulation.getNetwork().heal(client.getAddress());
    assertThat(simulation.await(callEcho(4), RUN_TIMEOUT)).isEqualTo(4);
    assertThat(receivedValues).containsExactly(1, 4);
  }

  @Test
  void dropsConnectionsInOneDirection() {
    simulation.getNetwork().dropConnections(server.getAddress(), client.getAddress());
    assertThat(simulation.await(callEcho(1), RUN_TIMEOUT)).isEqualTo(1);
    simulation.getNetwork().dropConnections(client.getAddress(), server.getAddress());
    assertFailsWith(callEcho(2), ErrorCode.OUTCOME_UNKNOWN);
    assertThat(receivedValues).containsExactly(1);
  }

  @Test
  void sharesBandwidthAmongSelectedLinks() {
    simulation.getNetwork().limitBandwidth((_, _) -> true, /* bytesPerSecond= */ 10);
    long startNanos = simulation.getNowNanos();
    // Each of the two requests and two replies has 2 bytes.
    simulation.await(Futures.awaitAll(List.of(callEcho(1), callEcho(2))), RUN_TIMEOUT);
    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isBetween(Duration.ofMillis(800), Duration.ofMillis(900));
  }

  @Test
  void deliversDelayedRequestAfterItsRetry() {
    simulation
        .getNetwork()
        .delayMessages(NetworkRule.matchRequests(ECHO), Duration.ofSeconds(5))
        .limitTo(1);
    assertFailsWith(callEcho(1), ErrorCode.OUTCOME_UNKNOWN);
    assertThat(simulation.await(callEcho(2), RUN_TIMEOUT)).isEqualTo(2);
    simulation.runFor(RUN_TIMEOUT);
    assertThat(receivedValues).containsExactly(2, 1);
  }

  @Test
  void failsRunWithSeedWhenTaskThrows() {
    client
        .getContext()
        .environment()
        .getBackgroundExecutor()
        .execute(
            () -> {
              throw new IllegalStateException("defect");
            });
    assertThatThrownBy(() -> simulation.runFor(RUN_TIMEOUT))
        .hasMessageContaining("seed=1")
        .hasRootCauseMessage("defect");
  }

  @Test
  void appliesCoordinationWriteWhoseOutcomeIsUnknown() {
    CoordinationStore store = client.getContext().coordinationStore();
    simulation.getCoordination().failNextWrite(path -> true, UnknownOutcome.APPLIED);
    assertFailsWith(store.create("/a/b", new byte[] {1}), ErrorCode.OUTCOME_UNKNOWN);
    assertThat(simulation.await(store.listChildren("/a"), RUN_TIMEOUT)).containsExactly("b");
    assertThat(simulation.await(store.compareAndSet("/a/b", 1, new byte[0]), RUN_TIMEOUT))
        .isFalse();
    assertThat(simulation.await(store.compareAndSet("/a/b", 0, new byte[0]), RUN_TIMEOUT)).isTrue();
    simulation.getCoordination().setAvailable(false);
    assertFailsWith(store.read("/a/b"), ErrorCode.UNAVAILABLE);
  }
}
