package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.rpc.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards loopback connections to one member, and can discard their bytes as a partition does. */
final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private volatile boolean isPartitioned;

  Relay(Address member) throws IOException {
    var _ = threads.submit(() -> acceptConnections(CoordinatorSettings.getRpcAddress(member)));
  }

  /** Returns the entry for the setting {@code coordinators}. */
  Address getAddress() {
    return new Address("127.0.0.1", listener.getLocalPort() - CoordinatorSettings.RPC_PORT_OFFSET);
  }

  void startPartition() {
    isPartitioned = true;
  }

  /** The interrupt of a virtual thread closes the socket that it reads. */
  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private boolean acceptConnections(Address member) throws IOException {
    while (!listener.isClosed()) {
      Socket client = listener.accept();
      var server = new Socket(member.host(), member.port());
      var _ = threads.submit(() -> forwardBytes(client, server));
      var _ = threads.submit(() -> forwardBytes(server, client));
    }
    return true;
  }

  private boolean forwardBytes(Socket source, Socket target) throws IOException {
    try (target) {
      byte[] buffer = new byte[4096];
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        target.getOutputStream().write(buffer, 0, isPartitioned ? 0 : length);
      }
    }
    return true;
  }
}
