package io.regionstore.security;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.ClusterTransport;
import io.regionstore.rpc.ConnectTimeoutException;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** See journal/old-gateway-ignores-revocation.md. */
class OldGatewayTest {
  /** A gateway of 0.1.0 calls with a server's credential, and without a cluster id. */
  @Test
  @Tag("expected-failure")
  void rejectsReadOfGatewayThatCannotReadTheRights(@TempDir Path root) throws IOException {
    var directory = new SecurityDirectory(root);
    directory.initialize(List.of("127.0.0.1"), Duration.ofDays(1));
    Credential credential = Credential.load(directory.getServerDirectory("127.0.0.1"));
    ProcessContext context = new Simulation(1).startProcess("server").getContext();
    var accessControl =
        new AccessControl(
            context.environment(),
            context.settings(),
            credential,
            context.coordinationStore(),
            /* enforcers= */ null);
    Address address = LocalPorts.reserveAddress();
    try (var server = NettyRuntime.create("server", 1, 1);
        var gateway = NettyRuntime.create("gateway", 1, 1)) {
      var transport = new ClusterTransport(server.getTransport());
      transport.adoptClusterId(1);
      transport.serve(DataMethods.GET, _ -> completedFuture(GetResponse.getDefaultInstance()));
      server.listenWithTls(address, credential, accessControl::createGuard);
      gateway.callWithTls(credential);

      CompletableFuture<GetResponse> read =
          Futures.invokeOn(
              gateway.getEnvironment().getEventLoop(),
              () ->
                  Futures.retry(
                      gateway.getEnvironment(),
                      failure -> Futures.unwrap(failure) instanceof ConnectTimeoutException,
                      () ->
                          gateway
                              .getTransport()
                              .call(
                                  address,
                                  DataMethods.GET,
                                  GetRequest.getDefaultInstance(),
                                  Duration.ofMinutes(1))));
      Futures.awaitEnd(read).join();

      assertThatThrownBy(() -> assertThat(read).isCompletedExceptionally())
          .isInstanceOf(AssertionError.class);
    }
  }
}
