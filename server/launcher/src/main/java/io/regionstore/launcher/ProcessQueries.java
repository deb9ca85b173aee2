package io.regionstore.launcher;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;

/** Blocking plaintext queries of a local process. The result is empty if it does not respond. */
public final class ProcessQueries {
  private static final int TIMEOUT_MILLIS = 1000;

  private ProcessQueries() {}

  /**
   * Returns ZooKeeper's response to {@code srvr}, which has a line such as {@code Mode: leader}.
   */
  public static String queryCoordinator(ProcessStatus coordinator) {
    try (var socket = new Socket(coordinator.address().host(), coordinator.address().port())) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write("srvr".getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
    } catch (IOException notListening) {
      return "";
    }
  }

  public static boolean isLeadingCoordinator(ProcessStatus coordinator) {
    return queryCoordinator(coordinator).contains("Mode: leader");
  }

  /** Returns the lines of {@code /metrics}. */
  public static List<String> scrapeMetrics(ProcessStatus process, Duration timeout) {
    URI uri =
        URI.create("http://%s/metrics".formatted(process.role().getHttpAddress(process.address())));
    try {
      URLConnection connection = uri.toURL().openConnection();
      connection.setConnectTimeout(Math.toIntExact(timeout.toMillis()));
      connection.setReadTimeout(Math.toIntExact(timeout.toMillis()));
      try (InputStream body = connection.getInputStream()) {
        return new String(body.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
      }
    } catch (IOException notResponding) {
      return List.of();
    }
  }
}
