package io.regionstore.coordination;

import io.regionstore.rpc.Credential;
import java.util.List;
import java.util.Map;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/**
 * Mutual TLS on ZooKeeper's client, quorum and election ports. They trust only the server
 * authority, so a client credential fails the handshake.
 *
 * <p>ZooKeeper reads these options only from system properties, so they apply to the whole JVM.
 */
public final class ZooKeeperTls {
  private ZooKeeperTls() {}

  /** Must precede the creation of every {@link Coordinator} and {@link ZooKeeperStore}. */
  public static void enableTls(Credential credential) {
    for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
      Map.of(
              "keyStore.location",
              credential.getIdentityFile().toString(),
              "keyStore.type",
              "PEM",
              "trustStore.location",
              credential.getServerAuthorityFile().toString(),
              "trustStore.type",
              "PEM",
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
    System.setProperty("zookeeper.authProvider.x509", X509AuthenticationProvider.class.getName());
    System.setProperty(
        ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, NettyServerCnxnFactory.class.getName());
    System.setProperty(
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    System.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
  }

  static boolean isEnabled() {
    return Boolean.getBoolean(ZKClientConfig.SECURE_CLIENT);
  }
}
