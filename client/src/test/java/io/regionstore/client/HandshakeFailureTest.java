package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.TableList;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.ConnectTimeoutException;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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
    startClientWithExpiredHosts(Set.of(expiredHost));

    assertThat(await(table.get("row"))).isEmpty();
  }

  @Test
  void leavesCachedOwnerWhoseCertificateHasExpired() {
    var expiredHosts = new HashSet<String>();
    startClientWithExpiredHosts(expiredHosts);
    await(putValue("row", "first"));

    expiredHosts.add("server0");
    var write = putValue("row", "second");
    runForMillis(6_000);
    cluster.moveRegion("row", 2);

    awaitWithinMillis(write, 2_000);
    assertThat(cluster.listValues("row")).containsExactly("first", "second");
  }

  @Test
  void awaitsSuccessorOfMasterWhoseCertificateHasExpired() {
    cluster.masterAddress = "server0:1";
    cluster.servers.get(1).serve(AdminMethods.LIST_TABLES, _ -> TableList.getDefaultInstance());
    startClientWithExpiredHosts(Set.of("server0"));

    var tables = client.getAsyncAdmin().listTables();
    runForMillis(6_000);
    cluster.masterAddress = "server1:1";

    assertThat(awaitWithinMillis(tables, 2_000)).isEmpty();
  }

  @Test
  void outlastsOutageOfAllServersButOneWithExpiredCertificate() {
    cluster.moveRegion("row", 2);
    var isDown = new AtomicBoolean();
    startClientWithHandshake(
        (server, _) ->
            server.host().equals("server0")
                ? Futures.fail(ErrorCode.UNAUTHENTICATED, "expired")
                : isDown.get()
                    ? Futures.fail(ErrorCode.CONNECTION_REFUSED, "down")
                    : Futures.completedVoid());
    await(putValue("row", "first"));

    isDown.set(true);
    var write = putValue("row", "second");
    runForMillis(6_000);
    isDown.set(false);

    awaitWithinMillis(write, 2_000);
    assertThat(cluster.listValues("row")).containsExactly("first", "second");
  }

  @Test
  void reportsOwnExpiredCertificateAtOnce() {
    var expiredHosts = new HashSet<String>();
    startClientWithExpiredHosts(expiredHosts);
    await(putValue("row", "first"));

    expiredHosts.addAll(List.of("server0", "server1", "server2"));

    assertThatThrownBy(() -> awaitWithinMillis(putValue("row", "second"), 200))
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void reportsAuthenticationFailureOfAllSeedsAtOnce() {
    startClientWithHandshake((_, _) -> Futures.fail(ErrorCode.UNAUTHENTICATED, "expired"));

    assertThatThrownBy(() -> awaitWithinMillis(table.get("row"), 50))
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  private void startClientWithExpiredHosts(Set<String> expiredHosts) {
    startClientWithHandshake(
        (server, _) ->
            expiredHosts.contains(server.host())
                ? Futures.fail(ErrorCode.UNAUTHENTICATED, "expired")
                : Futures.completedVoid());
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
