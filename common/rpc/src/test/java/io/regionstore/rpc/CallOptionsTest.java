package io.regionstore.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class CallOptionsTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(50);
  private static final RpcMethod<String, String> ECHO =
      new RpcMethod<>(500, "Echo", TrafficClass.DATA, WireFormat.TEXT_CODEC, WireFormat.TEXT_CODEC);
  private static final RpcMethod<String, String> STRICT_ECHO = ECHO.withStrictTimeout();

  private final NettyRuntime client = NettyRuntime.create("client", 1, 1);
  private final NettyRuntime server = NettyRuntime.create("server", 1, 1);
  private final Address address = LocalPorts.reserveAddress();
  private final List<String> handledRequests = new CopyOnWriteArrayList<>();

  @BeforeEach
  void startServer() {
    var transport = new ClusterTransport(server.getTransport());
    transport.adoptClusterId(1);
    transport.serve(
        ECHO,
        request -> {
          handledRequests.add(request);
          return completedFuture(request);
        });
    server.listen(address);
  }

  @AfterEach
  void closeRuntimes() {
    client.close();
    server.close();
  }

  @Test
  void rejectsOnlyCallsForAnotherClusterOnSharedConnection() {
    sendCall(ECHO.withClusterId(1), "same cluster", LONG_TIMEOUT).join();
    assertThatThrownBy(sendCall(ECHO.withClusterId(2), "other cluster", LONG_TIMEOUT)::join)
        .hasMessageContaining("belongs to another cluster")
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.UNAVAILABLE);
    sendCall(ECHO, "no cluster id", LONG_TIMEOUT).join();

    assertThat(handledRequests).containsExactly("same cluster", "no cluster id");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsServerPauseAgainstStrictTimeout(boolean isConnected) {
    if (isConnected) {
      sendCall(STRICT_ECHO, "first", LONG_TIMEOUT).join();
    }
    var paused = new CompletableFuture<Boolean>();
    var resumed = new CompletableFuture<Boolean>();
    server
        .getNettyEventLoop()
        .execute(
            () -> {
              paused.complete(true);
              resumed.join();
            });
    paused.join();
    Futures.awaitEnd(sendCall(STRICT_ECHO, "expired", Duration.ofMillis(50))).join();
    resumed.complete(true);
    sendCall(STRICT_ECHO, "last", LONG_TIMEOUT).join();

    assertThat(handledRequests).contains("last").doesNotContain("expired");
  }

  @Test
  void keepsOrderOfCallsThatWaitForClockOffset() {
    List<String> requests = IntStream.range(0, 100).mapToObj(Integer::toString).toList();
    Futures.invokeOn(
            client.getEnvironment().getEventLoop(),
            () ->
                Futures.collectAll(
                    IntStream.range(0, requests.size())
                        .mapToObj(
                            index ->
                                client
                                    .getTransport()
                                    .call(
                                        address,
                                        index % 2 == 0 ? ECHO : STRICT_ECHO,
                                        requests.get(index),
                                        LONG_TIMEOUT))
                        .toList()))
        .join();

    assertThat(handledRequests).isEqualTo(requests);
  }

  private CompletableFuture<String> sendCall(
      RpcMethod<String, String> method, String request, Duration timeout) {
    return Futures.invokeOn(
        client.getEnvironment().getEventLoop(),
        () -> client.getTransport().call(address, method, request, timeout));
  }
}
