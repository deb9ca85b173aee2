package io.regionstore.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsExchange;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.AccessControl;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's read-only HTTP server. Each request runs on a virtual thread of its own.
 *
 * <p>{@link #createServer} is the only code that opens the port, and {@link #checkAccess} is the
 * only code that decides who may make a request.
 */
final class HttpEndpoint implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpEndpoint.class);

  /** The console probes the health route of other masters, to find the next one. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; connect-src 'self' *:*/health/live;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final Pattern LITERAL_HOST =
      Pattern.compile("localhost|[0-9.]+|\\[[0-9a-f:.]+\\]");

  /** What a route reveals. */
  enum Sensitivity {
    /** Whether the process runs. */
    HEALTH,
    /** Counts, and the names of tables. */
    METRICS,
    /** Row keys too. */
    CONSOLE
  }

  record Route(
      String path, Sensitivity sensitivity, Function<Map<String, String>, Response> handler) {}

  record Response(int status, String contentType, String body) {
    static Response ofText(int status, String message) {
      return new Response(status, "text/plain; charset=utf-8", message + "\n");
    }
  }

  private final String advertisedHost;
  private final Map<String, Route> routesByPath;
  private final @Nullable HttpSecurity security;
  private final HttpServer server;

  /** Bounds the heap that requests use, since a master aggregates every region for each. */
  private final Semaphore handlerPermits = new Semaphore(2, /* fair= */ true);

  HttpEndpoint(
      Address address,
      String advertisedHost,
      List<Route> routes,
      @Nullable AccessControl accessControl) {
    this.security = accessControl == null ? null : new HttpSecurity(accessControl);
    this.advertisedHost = advertisedHost;
    routesByPath = routes.stream().collect(Collectors.toMap(Route::path, route -> route));
    server = createServer(address, security);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handleExchange);
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer createServer(Address address, @Nullable HttpSecurity security) {
    // By default the JDK bounds neither the connections nor the seconds that a peer may take.
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "128");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxReqTime", "10");
    System.getProperties().putIfAbsent("sun.net.httpserver.maxRspTime", "30");
    try {
      var socketAddress = new InetSocketAddress(address.host(), address.port());
      return security == null
          ? HttpServer.create(socketAddress, 0)
          : security.createServer(socketAddress);
    } catch (IOException exception) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "cannot listen for HTTP on %s: %s".formatted(address, exception.getMessage()));
    }
  }

  /** Returns the rejection of a request, if it is not allowed. */
  private Optional<Response> checkAccess(HttpExchange exchange, Route route) {
    if (security != null) {
      return security.findRejection((HttpsExchange) exchange, route.sensitivity());
    }
    // A foreign name in the Host header is how a web page reaches this port by DNS rebinding.
    String host =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Host"), "")
            .replaceFirst(":[0-9]+$", "")
            .toLowerCase(Locale.ROOT);
    if (route.sensitivity() == Sensitivity.CONSOLE
        && !host.equalsIgnoreCase(advertisedHost)
        && !LITERAL_HOST.matcher(host).matches()) {
      return Optional.of(
          Response.ofText(
              403,
              "expected the Host header to be %s, localhost or an IP address"
                  .formatted(advertisedHost)));
    }
    return Optional.empty();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = createResponse(exchange);
      var headers = exchange.getResponseHeaders();
      headers.set("Allow", "GET, HEAD");
      headers.set("Content-Type", response.contentType());
      headers.set("Cache-Control", "no-store");
      headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
      headers.set("X-Content-Type-Options", "nosniff");
      if (response.status() == 503) {
        // A browser that shows this plain text runs no script that could retry. Without a URL,
        // it would only scroll to the page's fragment. The path is that of a route.
        headers.set("Refresh", "2; url=" + exchange.getRequestURI().getPath());
      }
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
      } else {
        byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(response.status(), body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private Response createResponse(HttpExchange exchange) {
    if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      return Response.ofText(405, "expected the method GET or HEAD");
    }
    Route route = routesByPath.get(exchange.getRequestURI().getPath());
    if (route == null) {
      return Response.ofText(
          404, "expected one of the paths " + new TreeSet<>(routesByPath.keySet()));
    }
    try {
      return checkAccess(exchange, route)
          .orElseGet(() -> runHandler(route, parseQuery(exchange.getRequestURI().getRawQuery())));
    } catch (IllegalArgumentException exception) {
      return Response.ofText(400, "invalid query: " + exception.getMessage());
    } catch (StoreException exception) {
      return Response.ofText(503, String.valueOf(exception.getMessage()));
    } catch (RuntimeException defect) {
      LOGGER.error("the request for path={} failed", route.path(), defect);
      return Response.ofText(500, "internal error: see the log of this process");
    }
  }

  private Response runHandler(Route route, Map<String, String> parameters) {
    if (route.sensitivity() == Sensitivity.HEALTH) {
      return route.handler().apply(parameters);
    }
    handlerPermits.acquireUninterruptibly();
    try {
      return route.handler().apply(parameters);
    } finally {
      handlerPermits.release();
    }
  }

  private static Map<String, String> parseQuery(@Nullable String query) {
    var parameters = new HashMap<String, String>();
    for (String pair : Objects.requireNonNullElse(query, "").split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length == 2) {
        parameters.put(parts[0], URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
      }
    }
    return parameters;
  }
}
