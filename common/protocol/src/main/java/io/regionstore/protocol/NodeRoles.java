package io.regionstore.protocol;

import java.util.Locale;

/** The properties of a {@link NodeRole}. */
public final class NodeRoles {
  private NodeRoles() {}

  /** Returns the spelling that commands use, such as {@code file-server}. */
  public static String formatRole(NodeRole role) {
    return role.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns whether the role keeps state on its local disk. */
  public static boolean hasDataDirectory(NodeRole role) {
    return role == NodeRole.FILE_SERVER || role == NodeRole.COORDINATOR;
  }

  /** Returns whether the role hosts regions, which makes its address a seed for clients. */
  public static boolean hostsRegions(NodeRole role) {
    return role == NodeRole.MASTER || role == NodeRole.REGION_SERVER;
  }
}
