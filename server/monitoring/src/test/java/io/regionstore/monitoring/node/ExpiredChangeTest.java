package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ChangeSettingsRequest;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.DeclareNodeLostRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LimitSubject;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.RateLimit;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server pauses between a request's first read and its write, until the caller has given up. */
class ExpiredChangeTest extends NodeClusterFixture {
  @Test
  void storesNoExpiredSettingsChange() {
    assertExpiredCallChangesNothing(
        OperatorMethods.CHANGE_SETTINGS, ChangeSettingsRequest.getDefaultInstance());
  }

  @Test
  void storesNoExpiredLimit() {
    LimitSubject subject =
        LimitSubject.newBuilder().setKind(LimitSubject.Kind.TABLE).setName("table").build();
    assertExpiredCallChangesNothing(
        OperatorMethods.CHANGE_RATE_LIMIT,
        RateLimit.newBuilder().setSubject(subject).setRequestsPerSecond(1).build());
  }

  @Test
  void startsNoExpiredFinalization() {
    supportedLevel++;
    NODE_NAMES.forEach(this::killNode);
    NODE_NAMES.forEach(this::startNode);
    runForSeconds(5);

    assertExpiredCallChangesNothing(OperatorMethods.FINALIZE_UPGRADE, Empty.getDefaultInstance());
  }

  @Test
  void storesNoExpiredDeclaration() {
    killNode("file-server-4");
    runForSeconds(5);

    pauseSeedDuringCall(
        AdminMethods.DECLARE_NODE_LOST,
        DeclareNodeLostRequest.newBuilder().setName("file-server-4").build());

    assertThat(listNodeNames()).contains("file-server-4");
  }

  private <Q> void assertExpiredCallChangesNothing(
      RpcMethod<Q, ConfigurationRecord> method, Q request) {
    ConfigurationRecord expectedRecord = readConfigurationRecord();

    pauseSeedDuringCall(method, request);

    assertThat(readConfigurationRecord()).isEqualTo(expectedRecord);
    assertThat(await(callSeed(method, request))).isNotEqualTo(expectedRecord);
  }

  private <Q, R> void pauseSeedDuringCall(RpcMethod<Q, R> method, Q request) {
    SimulatedProcess seed = processesByName.get("region-server-1");
    simulation.getCoordination().setLatency(Duration.ofMillis(20));
    CompletableFuture<R> call = callSeed(method.withStrictTimeout(), request);
    simulation.runFor(Duration.ofMillis(10));
    seed.pause();
    runForSeconds(20);
    assertThat(call).isCompletedExceptionally();
    seed.resume();
    runForSeconds(10);
  }
}
