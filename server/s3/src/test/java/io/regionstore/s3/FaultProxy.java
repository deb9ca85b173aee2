package io.regionstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LocalPorts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Forwards requests to an object store, and injects faults into selected ones. */
final class FaultProxy implements AutoCloseable {
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("connection", "content-length", "expect", "host", "transfer-encoding", "upgrade");

  private record Fault(Pattern requestLine, AtomicInteger remainingCount, HttpHandler handler) {}

  private final String targetEndpoint;
  private final Address address = LocalPorts.reserveAddress();
  private final HttpServer server;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<Fault> faults = new CopyOnWriteArrayList<>();

  FaultProxy(String targetEndpoint) throws IOException {
    this.targetEndpoint = targetEndpoint;
    server =
        HttpServer.create(
            new InetSocketAddress(address.host(), address.port()), 0, "/", this::handleRequest);
    server.start();
  }

  String getEndpoint() {
    return "http://" + address;
  }

  /**
   * Applies {@code handler} to the next {@code count} requests whose "METHOD URI" match {@code
   * regex}.
   */
  void injectFault(String regex, int count, HttpHandler handler) {
    faults.add(new Fault(Pattern.compile(regex), new AtomicInteger(count), handler));
  }

  boolean hasUnusedFault() {
    return faults.stream().anyMatch(fault -> fault.remainingCount.get() > 0);
  }

  /** Like some stores, it quotes the request's credential in the message. */
  static HttpHandler respondWithError(int status, String errorCode) {
    return exchange ->
        respondWithXml(
                status,
                "<Error><Code>%s</Code><Message>%s</Message></Error>"
                    .formatted(errorCode, exchange.getRequestHeaders().getFirst("Authorization")))
            .handle(exchange);
  }

  static HttpHandler respondWithXml(int status, String xml) {
    return exchange -> {
      exchange.getRequestBody().readAllBytes();
      byte[] body = xml.getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    };
  }

  /** The response keeps the Content-Length of its original body. */
  HttpHandler forwardRequest(
      UnaryOperator<byte[]> requestMapper, UnaryOperator<byte[]> responseMapper) {
    return exchange -> {
      HttpResponse<byte[]> response = sendRequest(exchange, requestMapper);
      copyHeaders(response.headers().map(), exchange.getResponseHeaders()::add);
      exchange.sendResponseHeaders(
          response.statusCode(), response.body().length == 0 ? -1 : response.body().length);
      if (response.body().length > 0) {
        exchange.getResponseBody().write(responseMapper.apply(response.body()));
        exchange.getResponseBody().flush();
      }
    };
  }

  HttpHandler forwardRequestWithoutResponse() {
    return exchange -> sendRequest(exchange, UnaryOperator.identity());
  }

  @Override
  public void close() {
    server.stop(0);
    client.close();
  }

  private HttpResponse<byte[]> sendRequest(
      HttpExchange exchange, UnaryOperator<byte[]> requestMapper) throws IOException {
    var request =
        HttpRequest.newBuilder(URI.create(targetEndpoint + exchange.getRequestURI()))
            .header("X-Forwarded-Host", address.toString())
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(
                    requestMapper.apply(exchange.getRequestBody().readAllBytes())));
    copyHeaders(exchange.getRequestHeaders(), request::header);
    return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String requestLine = exchange.getRequestMethod() + " " + exchange.getRequestURI();
    try (exchange) {
      faults.stream()
          .filter(
              fault ->
                  fault.requestLine.matcher(requestLine).find()
                      && fault.remainingCount.getAndDecrement() > 0)
          .map(Fault::handler)
          .findFirst()
          .orElse(forwardRequest(UnaryOperator.identity(), UnaryOperator.identity()))
          .handle(exchange);
    }
  }

  private static void copyHeaders(
      Map<String, List<String>> headers, BiConsumer<String, String> target) {
    headers.forEach(
        (name, values) -> {
          if (!CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
            values.forEach(value -> target.accept(name, value));
          }
        });
  }
}
