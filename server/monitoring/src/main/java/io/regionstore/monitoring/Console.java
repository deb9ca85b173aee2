package io.regionstore.monitoring;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.regionstore.monitoring.HttpEndpoint.Response;
import io.regionstore.monitoring.HttpEndpoint.Route;
import io.regionstore.monitoring.HttpEndpoint.Sensitivity;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The routes of the web console: a static page, and the JSON that it polls.
 *
 * @param stateSource blocks
 */
record Console(Supplier<ConsoleState> stateSource) {
  /** Defers the loading of Jackson to the first request. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();
  }

  List<Route> createRoutes() {
    return List.of(
        createAssetRoute("/", "console.html", "text/html"),
        createAssetRoute("/console.css", "console.css", "text/css"),
        createAssetRoute("/console.js", "console.js", "text/javascript"),
        createAssetRoute("/charts.js", "charts.js", "text/javascript"),
        createAssetRoute("/dom.js", "dom.js", "text/javascript"),
        createAssetRoute("/format.js", "format.js", "text/javascript"),
        createAssetRoute("/lists.js", "lists.js", "text/javascript"),
        createAssetRoute("/maps.js", "maps.js", "text/javascript"),
        createAssetRoute("/icon.svg", "icon.svg", "image/svg+xml"),
        new Route("/console.json", Sensitivity.CONSOLE, this::createView));
  }

  private Response createView(Map<String, String> parameters) {
    ConsoleQuery query = ConsoleQuery.parse(parameters);
    ConsoleView view = ConsoleView.create(stateSource.get(), query);
    try {
      return new Response(200, "application/json", Json.MAPPER.writeValueAsString(view));
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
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
