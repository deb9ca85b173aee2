package io.regionstore.coordination;

import static java.util.Objects.requireNonNull;

import io.regionstore.rpc.Credential;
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
 * authority, so a client credential fails the handshake.
 *
 * <p>ZooKeeper reads these options only from system properties, so they apply to the whole JVM.
 */
public final class ZooKeeperTls {
  private static volatile @Nullable SSLContext context;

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
      return connection.getClientCertificateChain() == null ? Code.AUTHFAILED : Code.OK;
    }
  }

  /** Must precede the creation of every {@code Coordinator} and {@link ZooKeeperStore}. */
  public static void enableTls(Credential credential) {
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
