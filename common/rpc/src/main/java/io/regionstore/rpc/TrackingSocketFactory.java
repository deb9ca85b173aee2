package io.regionstore.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.security.cert.X509Certificate;
import javax.net.ssl.HandshakeCompletedEvent;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds each socket to {@link PeerConnections} after its handshake, a resumed one included. */
final class TrackingSocketFactory extends SSLSocketFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrackingSocketFactory.class);

  private record SocketConnection(SSLSocket socket) implements PeerConnection {
    @Override
    public @Nullable SocketAddress getRemoteAddress() {
      return socket.getRemoteSocketAddress();
    }

    @Override
    public boolean isClosed() {
      return socket.isClosed();
    }

    @Override
    public void startClose() {
      var thread = new Thread(this::closeSocket, "untrusted-close");
      thread.setDaemon(true);
      thread.start();
    }

    private void closeSocket() {
      try (socket) {
        socket.setSoLinger(true, 0); // The close must not wait for a blocked write.
      } catch (IOException exception) {
        LOGGER.debug("Cannot close socket={}", socket, exception);
      }
    }
  }

  private final SSLSocketFactory delegate;
  private final PeerConnections connections;

  TrackingSocketFactory(SSLSocketFactory delegate, PeerConnections connections) {
    this.delegate = delegate;
    this.connections = connections;
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return delegate.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return delegate.getSupportedCipherSuites();
  }

  @Override
  public Socket createSocket() throws IOException {
    return trackSocket(delegate.createSocket());
  }

  @Override
  public Socket createSocket(Socket socket, InputStream consumedInput, boolean autoClose)
      throws IOException {
    return trackSocket(delegate.createSocket(socket, consumedInput, autoClose));
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean autoClose)
      throws IOException {
    return trackSocket(delegate.createSocket(socket, host, port, autoClose));
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return trackSocket(delegate.createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return trackSocket(delegate.createSocket(host, port, localHost, localPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return trackSocket(delegate.createSocket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return trackSocket(delegate.createSocket(host, port, localHost, localPort));
  }

  private Socket trackSocket(Socket socket) {
    ((SSLSocket) socket).addHandshakeCompletedListener(this::addConnection);
    return socket;
  }

  private void addConnection(HandshakeCompletedEvent handshake) {
    try {
      connections.addConnection(
          new SocketConnection(handshake.getSocket()),
          (X509Certificate) handshake.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException noCertificate) {
      // A peer without a certificate has no access that depends on an authority.
    }
  }
}
