package io.regionstore.coordination;

import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.AuthenticationHelper;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.auth.AuthenticationProvider;
import org.apache.zookeeper.server.auth.ProviderRegistry;

/**
 * Separates the coordination store from servers of release 0.3.0 and earlier, which would misread
 * and overwrite its records. A member rejects every request of a session that has not announced
 * this authentication scheme, and a member of those releases closes a session that announces it.
 * The scheme has no secret, and does not replace TLS.
 */
public final class ReleaseAuthentication implements AuthenticationProvider {
  /** ZooKeeper logs this name when it rejects a session. */
  static final String SCHEME = "regionstore-release-after-0.3.0";

  private static final String PROVIDER_PROPERTY =
      ProviderRegistry.AUTHPROVIDER_PROPERTY_PREFIX + "release";

  /** Must precede the first request of {@code client}. */
  public static void announceRelease(ZooKeeper client) {
    client.addAuthInfo(SCHEME, new byte[0]);
  }

  /** Applies to every member that starts in this JVM afterwards. */
  public static void requireAnnouncement() {
    System.setProperty(PROVIDER_PROPERTY, ReleaseAuthentication.class.getName());
    ProviderRegistry.addOrUpdateProvider(PROVIDER_PROPERTY);
    System.setProperty(AuthenticationHelper.ENFORCE_AUTH_SCHEMES, SCHEME);
    System.setProperty(AuthenticationHelper.ENFORCE_AUTH_ENABLED, "true");
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public Code handleAuthentication(ServerCnxn connection, byte[] authData) {
    connection.addAuthInfo(new Id(SCHEME, ""));
    return Code.OK;
  }

  // No access control list may name this scheme, since it identifies no user.

  @Override
  public boolean matches(String id, String aclExpression) {
    return false;
  }

  @Override
  public boolean isAuthenticated() {
    return false;
  }

  @Override
  public boolean isValid(String id) {
    return false;
  }
}
