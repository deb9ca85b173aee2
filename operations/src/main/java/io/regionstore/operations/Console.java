package io.regionstore.operations;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.regionstore.master.ClusterSnapshot;
import io.regionstore.operations.HttpEndpoint.Response;
import io.regionstore.operations.HttpEndpoint.Route;
import io.regionstore.operations.HttpEndpoint.Sensitivity;
import io.regionstore.rpc.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The routes of the web console: a static page, and the JSON that it polls.
 *
 * @param snapshotSource blocks, and returns nothing on a standby
 * @param activeMasterSource blocks, and returns the active master's address if it is known
 */
record Console(
    String masterName,
    Supplier<Optional<ClusterSnapshot>> snapshotSource,
    Supplier<Optional<Address>> activeMasterSource) {
  /** A standby's answer. A master's HTTP port is the one after its address. */
  record StandbyView(String masterName, boolean standby, @Nullable String activeConsole) {}

  /** Defers the loading of Jackson to the first request. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }

  List<Route> createRoutes() {
    return List.of(
        createAssetRoute("/", "console.html", "text/html"),
        createAssetRoute("/console.css", "console.css", "text/css"),
        createAssetRoute("/console.js", "console.js", "text/javascript"),
        createAssetRoute("/icon.svg", "icon.svg", "image/svg+xml"),
        new Route("/console.json", Sensitivity.CONSOLE, this::createView));
  }

  private Response createView(Map<String, String> parameters) {
    ConsoleView.Query query = ConsoleView.Query.parse(parameters);
    Object view =
        snapshotSource
            .get()
            .<Object>map(snapshot -> ConsoleView.create(masterName, snapshot, query))
            .orElseGet(this::createStandbyView);
    try {
      return new Response(200, "application/json", Json.MAPPER.writeValueAsString(view));
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private StandbyView createStandbyView() {
    return new StandbyView(
        masterName,
        true,
        activeMasterSource
            .get()
            .map(address -> address.host() + ":" + (address.port() + 1))
            .orElse(null));
  }

  private static Route createAssetRoute(String path, String resourceName, String mediaType) {
    return new Route(
        path,
        Sensitivity.CONSOLE,
        _ -> new Response(200, mediaType + "; charset=utf-8", readResource(resourceName)));
  }

  private static String readResource(String name) {
    try (InputStream input = requireNonNull(Console.class.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
