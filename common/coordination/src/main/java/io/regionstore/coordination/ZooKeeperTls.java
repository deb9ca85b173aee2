package io.regionstore.coordination;

import static java.util.Objects.requireNonNull;

import io.regionstore.rpc.Credential;
import io.regionstore.rpc.PeerConnection;
import java.net.SocketAddress;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.jspecify.annotations.Nullable;

/**
 * Mutual TLS on ZooKeeper's client, quorum and election ports. They trust only the server
 * authority, so a client credential fails the handshake. A connection closes once its peer's
 * authority is removed.
 *
 * <p>ZooKeeper reads these options only from system properties, so they apply to the whole JVM.
 */
public final class ZooKeeperTls {
  private static volatile @Nullable SSLContext context;
  private static volatile @Nullable Credential serverCredential;

  /** A connection to the client port. The other ports use the sockets of {@link #context}. */
  private record ClientPortConnection(ServerCnxn connection) implements PeerConnection {
    @Override
    public @Nullable SocketAddress getRemoteAddress() {
      return connection.getRemoteSocketAddress();
    }

    @Override
    public boolean isClosed() {
      return connection.isStale();
    }

    @Override
    public void startClose() {
      connection.close(ServerCnxn.DisconnectReason.FAILED_HANDSHAKE);
      // The close waits until the peer has read all responses. This drops its requests meanwhile.
      connection.setInvalid();
    }
  }

  private ZooKeeperTls() {}

  /** Instantiated by ZooKeeper, which uses the context for both ends of its connections. */
  public static final class ContextSupplier implements Supplier<SSLContext> {
    @Override
    public SSLContext get() {
      return requireNonNull(context);
    }
  }

  /** ZooKeeper's own provider repeats the handshake's check, with the authorities of its start. */
  public static final class HandshakeAuthentication extends X509AuthenticationProvider {
    public HandshakeAuthentication() {
      super(/* trustManager= */ null, /* keyManager= */ null);
    }

    @Override
    public Code handleAuthentication(ServerCnxn connection, byte[] authData) {
      Certificate[] chain = connection.getClientCertificateChain();
      if (chain == null) {
        return Code.AUTHFAILED;
      }
      requireNonNull(serverCredential)
          .closeOnAuthorityRemoval(
              new ClientPortConnection(connection), (X509Certificate) chain[0]);
      return Code.OK;
    }
  }

  /** Must precede the creation of every {@code Coordinator} and {@link ZooKeeperStore}. */
  public static void enableTls(Credential credential) {
    serverCredential = credential;
    context = credential.buildJdkContext(credential::configureClient);
    for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
      Map.of(
              "context.supplier.class",
              ContextSupplier.class.getName(),
              "protocol",
              Credential.TLS_PROTOCOL,
              "enabledProtocols",
              Credential.TLS_PROTOCOL,
              "clientAuth",
              "need",
              // The source address of a connection need not be a name in the peer's certificate.
              "clientHostnameVerification",
              "false")
          .forEach((key, value) -> System.setProperty(prefix + key, value));
    }
    System.setProperty("zookeeper.authProvider.x509", HandshakeAuthentication.class.getName());
    System.setProperty(
        ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
    System.setProperty(
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    System.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
  }

  public static boolean isEnabled() {
    return Boolean.getBoolean(ZKClientConfig.SECURE_CLIENT);
  }
}
