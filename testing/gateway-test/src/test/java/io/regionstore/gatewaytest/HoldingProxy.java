package io.regionstore.gatewaytest;

import io.regionstore.rpc.Address;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;

/** Forwards one TCP connection, and can hold the bytes that its client sends. */
final class HoldingProxy implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
  private final ByteArrayOutputStream heldBytes = new ByteArrayOutputStream();
  private final Socket server;
  private boolean isHolding;

  HoldingProxy(Address serverAddress) throws IOException {
    server = new Socket(serverAddress.host(), serverAddress.port());
    Thread.startVirtualThread(this::forwardConnection);
  }

  SocketAddress getAddress() {
    return listener.getLocalSocketAddress();
  }

  synchronized void holdRequests() {
    isHolding = true;
  }

  synchronized byte[] getHeldBytes() {
    return heldBytes.toByteArray();
  }

  synchronized byte[] removeHeldBytes() {
    byte[] bytes = heldBytes.toByteArray();
    heldBytes.reset();
    return bytes;
  }

  synchronized void sendBytes(byte[] bytes) throws IOException {
    server.getOutputStream().write(bytes);
  }

  synchronized void releaseRequests() throws IOException {
    isHolding = false;
    sendBytes(removeHeldBytes());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    server.close();
  }

  private synchronized void forwardRequestBytes(byte[] bytes, int length) throws IOException {
    OutputStream output = isHolding ? heldBytes : server.getOutputStream();
    output.write(bytes, 0, length);
  }

  private void forwardConnection() {
    try (Socket client = listener.accept()) {
      Thread.startVirtualThread(() -> forwardResponses(client));
      var buffer = new byte[64 << 10];
      for (int length; (length = client.getInputStream().read(buffer)) >= 0; ) {
        forwardRequestBytes(buffer, length);
      }
    } catch (IOException _) {
      // The client sees a closed connection.
    }
  }

  private void forwardResponses(Socket client) {
    try (client) {
      server.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException _) {
      // The client sees a closed connection.
    }
  }
}
