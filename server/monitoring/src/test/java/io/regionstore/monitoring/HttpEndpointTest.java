package io.regionstore.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpEndpointTest {
  private Address address;
  private HttpEndpoint endpoint;

  @BeforeEach
  void startEndpoint() throws IOException {
    address = LocalPorts.reserveAddress();
    var console = new Console(new MockConsoleSource()::createState);
    endpoint = new HttpEndpoint(address, address.host(), console.createRoutes(), null);
  }

  @AfterEach
  void closeEndpoint() {
    endpoint.close();
  }

  @ParameterizedTest
  @CsvSource({
    "GET /console.json,            localhost:9,  200, van-000001",
    "GET /console.json?start=ff&end=00, localhost, 200, '\"groups\":[]'",
    "HEAD /,                       127.0.0.1,    200, default-src 'self'",
    "GET /console.json,            foreign.test, 403, Host header",
    "POST /console.json,           localhost,    405, GET or HEAD",
    "GET /absent,                  localhost,    404, /console.json",
    "GET /console.json?start=xy,   localhost,    400, hexadecimal",
    "GET /console.json?minutes=61, localhost,    400, from 1 to 60",
    "GET /console.json?splitPage=-1, localhost,  400, splitPage",
    "GET /console.json?order=name, localhost,    400, order=load"
  })
  void respondsToRequest(String request, String host, int expectedStatus, String expectedText)
      throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket
          .getOutputStream()
          .write(
              "%s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
                  .formatted(request, host)
                  .getBytes(StandardCharsets.UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("HTTP/1.1 " + expectedStatus)
          .contains(expectedText);
    }
  }

  @Test
  void unavailableResponseRequestsRefresh() throws IOException {
    endpoint.close();
    address = LocalPorts.reserveAddress();
    var route =
        new HttpEndpoint.Route(
            "/",
            HttpEndpoint.Sensitivity.CONSOLE,
            _ -> HttpEndpoint.Response.ofText(503, "not ready"));
    endpoint = new HttpEndpoint(address, address.host(), List.of(route), null);

    var connection =
        (HttpURLConnection)
            URI.create("http://" + address + "/").toURL().openConnection(Proxy.NO_PROXY);
    assertThat(connection.getResponseCode()).isEqualTo(503);
    String refreshHeader = connection.getHeaderField("Refresh");
    connection.disconnect();

    assertThat(refreshHeader).isEqualTo("2; url=/");
  }

  @Test
  void busyPortIsNamed() {
    assertThatThrownBy(() -> new HttpEndpoint(address, address.host(), List.of(), null))
        .hasMessageContaining("cannot listen for HTTP on " + address);
  }
}
