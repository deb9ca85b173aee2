package io.regionstore.faulttest.injection;

import io.regionstore.rpc.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Applies the plan's links to the connections that one coordinator opens to the others.
 *
 * <p>ZooKeeper opens its quorum and election connections with {@link Socket}, which asks the
 * default {@link ProxySelector}. This one names a SOCKS 5 relay (RFC 1928) in the same process,
 * which listens on the loopback interface and connects only to the cluster's coordinators.
 */
final class CoordinatorProxy extends ProxySelector {
  /** A coordinator's quorum and election ports follow its client port. */
  private static final int MAX_PORT_OFFSET = 2;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final int BUFFER_BYTES = 64 << 10;
  private static final byte[] NO_AUTHENTICATION_REPLY = {5, 0};
  private static final byte[] CONNECTED_REPLY = {5, 0, 0, 1, 0, 0, 0, 0, 0, 0};

  /** The version, command, reserved byte and address type, and an IPv4 address. */
  private static final int REQUEST_BYTES_BEFORE_PORT = 8;

  private final String ownNode;
  private final List<Address> coordinators;
  private final Supplier<FaultPlan> plan;
  private final ServerSocket listener;

  /** Starts the relay, whose threads do not keep the JVM alive. */
  CoordinatorProxy(Address ownAddress, List<Address> coordinators, Supplier<FaultPlan> plan)
      throws IOException {
    this.ownNode = ownAddress.toString();
    this.coordinators = coordinators;
    this.plan = plan;
    this.listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.ofVirtual().start(this::acceptConnections);
  }

  @Override
  public List<Proxy> select(URI uri) {
    return List.of(
        findCoordinator(uri.getPort()).isPresent()
            ? new Proxy(Proxy.Type.SOCKS, listener.getLocalSocketAddress())
            : Proxy.NO_PROXY);
  }

  /** The caller of {@link Socket#connect} receives the failure. */
  @Override
  public void connectFailed(URI uri, SocketAddress proxyAddress, IOException failure) {}

  /** All processes of a local cluster share one host, so the port identifies the coordinator. */
  private Optional<Address> findCoordinator(int port) {
    return coordinators.stream()
        .filter(address -> port > address.port() && port <= address.port() + MAX_PORT_OFFSET)
        .findAny();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.ofVirtual().start(() -> relayConnection(caller));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void relayConnection(Socket caller) {
    try (caller;
        var callee = new Socket(Proxy.NO_PROXY)) {
      int port = readRequestedPort(caller);
      Address peer = findCoordinator(port).orElseThrow(() -> new IOException("port=" + port));
      String peerNode = peer.toString();
      awaitDelivery(ownNode, peerNode);
      awaitDelivery(peerNode, ownNode);
      callee.connect(new InetSocketAddress(peer.host(), port));
      caller.getOutputStream().write(CONNECTED_REPLY);
      Thread.ofVirtual().start(() -> copyBytes(callee, peerNode, caller, ownNode));
      copyBytes(caller, ownNode, callee, peerNode);
    } catch (IOException _) {
      // The caller sees its connection closed.
    }
  }

  private static int readRequestedPort(Socket caller) throws IOException {
    var input = new DataInputStream(caller.getInputStream());
    input.skipNBytes(1);
    input.skipNBytes(input.readUnsignedByte());
    caller.getOutputStream().write(NO_AUTHENTICATION_REPLY);
    input.skipNBytes(REQUEST_BYTES_BEFORE_PORT);
    return input.readUnsignedShort();
  }

  /** The end of a stream travels over the link like its bytes, and then closes both sockets. */
  private void copyBytes(Socket source, String sourceNode, Socket target, String targetNode) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      while (true) {
        int length = source.getInputStream().read(buffer);
        awaitDelivery(sourceNode, targetNode);
        if (length < 0) {
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // Both ends see their connection closed.
    }
  }

  private void awaitDelivery(String sourceNode, String targetNode) {
    long sendNanos = System.nanoTime();
    while (System.nanoTime() - sendNanos
        < plan.get().findDelayMillis(sourceNode, targetNode) * 1_000_000L) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }
}
