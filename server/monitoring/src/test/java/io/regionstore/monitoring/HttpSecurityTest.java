package io.regionstore.monitoring;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.monitoring.HttpEndpoint.Response;
import io.regionstore.monitoring.HttpEndpoint.Route;
import io.regionstore.monitoring.HttpEndpoint.Sensitivity;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.security.AccessControl;
import io.regionstore.security.SecurityDirectory;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpSecurityTest {
  private final Address address = LocalPorts.reserveAddress();
  private volatile boolean hasQuorum = true;

  @Test
  void showsNoRowKeysUnderGrantsThatMayBeRevoked(@TempDir Path root) throws Exception {
    var directory = new SecurityDirectory(root);
    directory.initialize(List.of(address.host()), Duration.ofDays(1));
    var server = Credential.load(directory.getServerDirectory(address.host()));
    var admin = Credential.load(directory.getClientDirectory("admin"));
    List<Route> routes =
        Stream.of(Sensitivity.values())
            .map(value -> new Route("/" + value, value, _ -> Response.ofText(200, "content")))
            .toList();
    try (var runtime = NettyRuntime.create("test", 1, 1);
        var _ =
            new HttpEndpoint(
                address,
                address.host(),
                routes,
                new AccessControl(
                    runtime.getEnvironment(),
                    new Settings(Map.of()),
                    server,
                    createEmptyStore()))) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> fetchStatus(admin, Sensitivity.CONSOLE) == 200);

      hasQuorum = false;

      assertThat(fetchStatus(admin, Sensitivity.CONSOLE)).isEqualTo(503);
      assertThat(fetchStatus(admin, Sensitivity.METRICS)).isEqualTo(200);
      assertThat(fetchStatus(server, Sensitivity.CONSOLE)).isEqualTo(200);
    }
  }

  /** Without a stored policy, the client "admin" has every right. */
  private CoordinationStore createEmptyStore() {
    return (CoordinationStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {CoordinationStore.class},
            (_, _, _) ->
                hasQuorum
                    ? completedFuture(Optional.empty())
                    : Futures.fail(ErrorCode.UNAVAILABLE, "no quorum"));
  }

  private int fetchStatus(Credential credential, Sensitivity sensitivity)
      throws IOException, InterruptedException {
    try (var client =
        HttpClient.newBuilder()
            .sslContext(credential.buildJdkContext(credential::configureClient))
            .build()) {
      URI uri = URI.create("https://" + address + "/" + sensitivity);
      return client
          .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
