package io.regionstore.launcher;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** Probes TCP ports on the loopback address. */
public final class LocalPorts {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral(ProcessDefinition.HOST);

  // Below the ephemeral ports, which outgoing connections take. Some hosts start them at 16,384.
  private static final int MIN_RANDOM_PORT = 10_000;
  private static final int MAX_RANDOM_PORT = 16_384;
  private static final int RANGE_LENGTH = 64;
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  private LocalPorts() {}

  /** Returns the first of 64 random consecutive ports that are free now. */
  public static int findFreeBasePort() {
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPT_COUNT, MIN_RANDOM_PORT, MAX_RANDOM_PORT - RANGE_LENGTH)
        .filter(port -> findBindError(port, port + RANGE_LENGTH).isEmpty())
        .findFirst()
        .orElseThrow(
            () ->
                new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "found no %d consecutive free ports between %d and %d"
                        .formatted(RANGE_LENGTH, MIN_RANDOM_PORT, MAX_RANDOM_PORT)));
  }

  /** Describes the first port in [startPort, endPort) that cannot be bound. */
  static Optional<String> findBindError(int startPort, int endPort) {
    for (int port = startPort; port < endPort; port++) {
      try (var socket = new ServerSocket()) {
        socket.bind(new InetSocketAddress(LOOPBACK, port));
      } catch (IOException exception) {
        return Optional.of("cannot bind port %d: %s".formatted(port, exception.getMessage()));
      }
    }
    return Optional.empty();
  }

  static boolean isListening(int port) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(LOOPBACK, port), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException refusal) {
      return false;
    }
  }
}
