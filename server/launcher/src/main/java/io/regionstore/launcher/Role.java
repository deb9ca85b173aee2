package io.regionstore.launcher;

import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.rpc.Address;
import java.util.Arrays;

/** What a server process does. */
public enum Role {
  MASTER(NodeRole.MASTER, 1),
  REGION_SERVER(NodeRole.REGION_SERVER, 1),
  FILE_SERVER(NodeRole.FILE_SERVER, 1),
  COORDINATOR(NodeRole.COORDINATOR, 4),
  GATEWAY(NodeRole.GATEWAY, 1);

  private final NodeRole nodeRole;

  /** The ports before the HTTP port. */
  private final int portCount;

  Role(NodeRole nodeRole, int portCount) {
    this.nodeRole = nodeRole;
    this.portCount = portCount;
  }

  /** Returns the role that {@link #toString} spells as {@code text}. */
  public static Role parse(String text) {
    return Arrays.stream(values())
        .filter(role -> role.toString().equals(text))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "expected one of %s, got '%s'".formatted(Arrays.toString(values()), text)));
  }

  /** Returns the number of consecutive ports that a process uses, starting at its address. */
  public int getPortCount() {
    return portCount + 1;
  }

  /** Returns whether the role keeps state on its local disk. */
  public boolean hasDataDirectory() {
    return NodeRoles.hasDataDirectory(nodeRole);
  }

  /** Returns whether the role hosts regions, which makes its address a seed for clients. */
  public boolean hostsRegions() {
    return NodeRoles.hostsRegions(nodeRole);
  }

  /** Returns the address at which a process with {@code address} serves remote calls. */
  public Address getRpcAddress(Address address) {
    return new Address(address.host(), address.port() + portCount - 1);
  }

  /** Returns the address of the health endpoints, the metrics and a master's console. */
  public Address getHttpAddress(Address address) {
    return new Address(address.host(), address.port() + portCount);
  }

  NodeRole getNodeRole() {
    return nodeRole;
  }

  @Override
  public String toString() {
    return NodeRoles.formatRole(nodeRole);
  }
}
