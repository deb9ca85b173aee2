package io.regionstore.rpc;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * Gives each connection the context of a credential's current content. A reload replaces the whole
 * context, and not its key and trust managers, because a resumed session would bypass both.
 */
final class ReloadingSslContext extends SslContext {
  private final Supplier<SslContext> contextSupplier;

  ReloadingSslContext(Supplier<SslContext> contextSupplier) {
    this.contextSupplier = contextSupplier;
  }

  /**
   * The supplied contexts must use the JDK's provider. The result adds its sockets to {@code
   * connections}.
   */
  SSLContext createJdkContext(PeerConnections connections) {
    SSLContext context = getJdkContext();
    return new SSLContext(
        new JdkAdapter(connections), context.getProvider(), context.getProtocol()) {};
  }

  @Override
  public boolean isClient() {
    return contextSupplier.get().isClient();
  }

  @Override
  public List<String> cipherSuites() {
    return contextSupplier.get().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // The method is abstract.
  public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return contextSupplier.get().applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return contextSupplier.get().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String host, int port) {
    return contextSupplier.get().newEngine(allocator, host, port);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return contextSupplier.get().sessionContext();
  }

  private SSLContext getJdkContext() {
    return ((JdkSslContext) contextSupplier.get()).context();
  }

  private final class JdkAdapter extends SSLContextSpi {
    private final PeerConnections connections;

    JdkAdapter(PeerConnections connections) {
      this.connections = connections;
    }

    @Override
    protected void engineInit(
        KeyManager[] keyManagers, TrustManager[] trustManagers, SecureRandom random) {
      throw new UnsupportedOperationException("the context is initialized by its credential");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      return new TrackingSocketFactory(getJdkContext().getSocketFactory(), connections);
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      return getJdkContext().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return getJdkContext().createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return getJdkContext().createSSLEngine(host, port);
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return getJdkContext().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return getJdkContext().getClientSessionContext();
    }
  }
}
