package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.ConnectTimeoutException;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds whose connections time out or are not authenticated. */
class HandshakeFailureTest extends SimulatedClientTest {
  private static final Duration TRANSPORT_CONNECT_TIMEOUT = Duration.ofSeconds(2);

  @Test
  void awaitsSeedsBeyondConnectTimeoutOfTransport() {
    long resumeNanos = simulation.getNowNanos() + Duration.ofMillis(3_500).toNanos();
    startClientWithHandshake(
        (_, timeout) ->
            simulation.getNowNanos() < resumeNanos
                ? failAfterTimeout(timeout)
                : Futures.completedVoid());

    assertThat(await(table.get("row"))).isEmpty();
  }

  @Test
  void failsAtConnectTimeoutOfOptions() {
    startClientWithHandshake((_, timeout) -> failAfterTimeout(timeout));
    var read = table.get("row");

    runForMillis(4_900);
    assertThat(read).isNotDone();
    assertThatThrownBy(() -> awaitWithinMillis(read, 500))
        .hasMessageContaining("server0:1: no response within 5000 ms");
  }

  @ParameterizedTest
  @ValueSource(strings = {"server0", "server1"})
  void usesOtherSeedIfOneHasExpiredCertificate(String expiredHost) {
    cluster.moveRegion("row", 2);
    startClientWithHandshake(
        (server, _) ->
            server.host().equals(expiredHost)
                ? Futures.fail(ErrorCode.UNAUTHENTICATED, "expired")
                : Futures.completedVoid());

    assertThat(await(table.get("row"))).isEmpty();
  }

  @Test
  void reportsAuthenticationFailureOfAllSeedsAtOnce() {
    startClientWithHandshake((_, _) -> Futures.fail(ErrorCode.UNAUTHENTICATED, "expired"));

    assertThatThrownBy(() -> awaitWithinMillis(table.get("row"), 50))
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  private CompletableFuture<Void> failAfterTimeout(Duration timeout) {
    return Futures.sleep(
            clientProcess.getContext().environment().getEventLoop(),
            Collections.min(List.of(timeout, TRANSPORT_CONNECT_TIMEOUT)))
        .thenCompose(
            _ -> CompletableFuture.failedFuture(new ConnectTimeoutException("cannot connect")));
  }

  /** {@code handshake} receives the address and the timeout of each call, and precedes it. */
  private void startClientWithHandshake(
      BiFunction<Address, Duration, CompletableFuture<Void>> handshake) {
    var context = clientProcess.getContext();
    var transport =
        new Transport() {
          @Override
          public <Q, R> CompletableFuture<R> call(
              Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
            return handshake
                .apply(address, timeout)
                .thenCompose(_ -> context.transport().call(address, method, request, timeout));
          }

          @Override
          public <Q, R> void serve(
              RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            context.transport().serve(method, handler);
          }
        };
    client = RegionStoreClient.create(context.environment(), transport, OPTIONS);
    table = client.getAsyncTable(FakeCluster.TABLE_NAME);
  }
}
