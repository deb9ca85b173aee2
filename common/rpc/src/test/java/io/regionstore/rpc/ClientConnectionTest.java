package io.regionstore.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ClientConnectionTest {
  private static final RpcMethod<String, String> METHOD =
      new RpcMethod<>(500, "Test", TrafficClass.DATA, WireFormat.TEXT_CODEC, WireFormat.TEXT_CODEC);

  private final Sockets sockets = new Sockets("test");

  @AfterEach
  void stopLoops() {
    sockets.getLoop().execute(sockets::shutDown);
    sockets.getLoop().terminationFuture().awaitUninterruptibly();
  }

  /** After a failed write, Netty closes the socket at once and reports that in a later task. */
  @Test
  void failsExpiredCallWhoseSocketIsAlreadyClosed() throws Exception {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Channel channel = callOnLoop(() -> sockets.openChannel(TrafficClass.DATA));
      ClientConnection connection = createConnection(channel, server, TrafficClass.DATA);
      CompletableFuture<String> call =
          callOnLoop(
              () -> {
                connection.installHandlers(null);
                connection.connect((InetSocketAddress) server.getLocalSocketAddress());
                return connection.sendCall(METHOD, "", Duration.ofSeconds(1), /* nowNanos= */ 0);
              });
      await().until(() -> callOnLoop(channel::isActive));

      callOnLoop(
          () -> {
            assertThat(channel.close().isSuccess()).isTrue();
            connection.expireCalls(Duration.ofSeconds(1).toNanos());
            return connection;
          });

      assertThatThrownBy(call::join)
          .extracting(StoreException::getCode)
          .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    }
  }

  /** The transfer loop completes a connect before the event loop learns of it. */
  @Test
  void sendsNoRequestThatFailsAsUnavailable() throws Exception {
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Channel channel = callOnLoop(() -> sockets.openChannel(TrafficClass.BULK));
      ClientConnection connection = createConnection(channel, server, TrafficClass.BULK);

      CompletableFuture<String> call =
          callOnLoop(
              () -> {
                connection.installHandlers(null);
                connection.connect((InetSocketAddress) server.getLocalSocketAddress());
                await().atMost(Duration.ofSeconds(50)).until(channel::isActive);
                CompletableFuture<String> result =
                    connection.sendCall(METHOD, "", Duration.ofMinutes(1), /* nowNanos= */ 0);
                connection.writer.flush();
                connection.expireCalls(connection.getEarliestDeadlineNanos());
                return result;
              });

      assertThatThrownBy(call::join)
          .extracting(StoreException::getCode)
          .isEqualTo(ErrorCode.UNAVAILABLE);
      try (Socket accepted = server.accept()) {
        assertThat(accepted.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Connection refused, true",
    "finishConnect(..) failed with error(-111): Verbindungsaufbau abgelehnt, true",
    "connect(..) failed with error(-99): Cannot assign requested address, false"
  })
  void recognizesConnectionRefusedInEveryLocale(String message, boolean expectedResult) {
    assertThat(ClientConnection.isConnectionRefused(new ConnectException(message)))
        .isEqualTo(expectedResult);
  }

  private ClientConnection createConnection(
      Channel channel, ServerSocket server, TrafficClass trafficClass) {
    var environment =
        new NettyEnvironment(
            sockets.getLoop(), Runnable::run, Runnable::run, Runnable::run, Runnable::run);
    return new ClientConnection(
        channel,
        new RpcClient(sockets, environment, Runnable::run, 1),
        new RpcClient.Route(
            new Address("127.0.0.1", server.getLocalPort()), trafficClass, WireFormat.VERSION),
        /* tls= */ null,
        /* nowNanos= */ 0);
  }

  private <T> T callOnLoop(Callable<T> task) throws Exception {
    return sockets.getLoop().submit(task).get();
  }
}
