package io.regionstore.rpc;

import io.netty.util.NetUtil;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves and probes TCP ports on the loopback address. Any thread may call these methods.
 *
 * <p>A free port can be taken before its server binds it, or while that server restarts. So ports
 * are reserved in aligned blocks, and the first port of a block is its lock, which stays bound
 * until this JVM exits. No other user of this class gets or probes the ports of a locked block.
 */
public final class LocalPorts {
  private static final String HOST = "127.0.0.1";
  private static final InetAddress LOOPBACK = NetUtil.LOCALHOST4;
  private static final int BLOCK_LENGTH = 64;
  private static final int MIN_PORT = 10_240;

  // Below the ephemeral ports, which outgoing connections take. Some hosts start them at 16,384.
  private static final int END_PORT = 16_384;
  private static final int BLOCK_COUNT = (END_PORT - MIN_PORT) / BLOCK_LENGTH;
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  // The class's monitor guards these fields.
  private static final List<ServerSocket> blockLocks = new ArrayList<>();
  private static int nextPort;
  private static int blockEndPort;

  private LocalPorts() {}

  /** Reserves one port. */
  public static Address reserveAddress() {
    return new Address(HOST, reservePorts(1));
  }

  /** Reserves the 63 ports of a whole block, and returns the first. */
  public static int reserveBlock() {
    return reservePorts(BLOCK_LENGTH - 1);
  }

  /** Reserves from 1 to 63 consecutive ports, and returns the first. */
  public static synchronized int reservePorts(int portCount) {
    StoreException.checkArgument(
        portCount > 0 && portCount < BLOCK_LENGTH,
        "portCount=%d is not between 1 and %d".formatted(portCount, BLOCK_LENGTH - 1));
    if (nextPort + portCount > blockEndPort) {
      int lockPort = lockFreeBlock();
      nextPort = lockPort + 1;
      blockEndPort = lockPort + BLOCK_LENGTH;
    }
    nextPort += portCount;
    return nextPort - portCount;
  }

  /** Describes the first port in [startPort, endPort) that cannot be bound. */
  public static Optional<String> findBindError(int startPort, int endPort) {
    for (int port = startPort; port < endPort; port++) {
      try {
        bindPort(port).close();
      } catch (IOException exception) {
        return Optional.of("cannot bind port %d: %s".formatted(port, exception.getMessage()));
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code port} accepts a connection. */
  public static boolean isListening(int port) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(LOOPBACK, port), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException rejection) {
      return false;
    }
  }

  private static int lockFreeBlock() {
    int firstIndex = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
    for (int index = firstIndex; index < firstIndex + BLOCK_COUNT; index++) {
      int lockPort = MIN_PORT + index % BLOCK_COUNT * BLOCK_LENGTH;
      if (tryLockBlock(lockPort)) {
        return lockPort;
      }
    }
    throw new StoreException(
        ErrorCode.UNAVAILABLE,
        "found no %d consecutive free ports between %d and %d"
            .formatted(BLOCK_LENGTH, MIN_PORT, END_PORT));
  }

  private static boolean tryLockBlock(int lockPort) {
    try {
      ServerSocket lock = bindPort(lockPort);
      if (findBindError(lockPort + 1, lockPort + BLOCK_LENGTH).isPresent()) {
        lock.close();
        return false;
      }
      blockLocks.add(lock);
      return true;
    } catch (IOException lockIsHeld) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, LOOPBACK);
  }
}
