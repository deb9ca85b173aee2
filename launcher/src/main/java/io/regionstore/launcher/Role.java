package io.regionstore.launcher;

import io.regionstore.rpc.Address;
import java.util.Arrays;

/** What a server process does. */
public enum Role {
  MASTER("master", 1),
  REGION_SERVER("region-server", 1),
  FILE_SERVER("file-server", 1),
  COORDINATOR("coordinator", 4),
  GATEWAY("gateway", 1);

  private final String label;

  /** The ports before the HTTP port. */
  private final int portCount;

  Role(String label, int portCount) {
    this.label = label;
    this.portCount = portCount;
  }

  /** Returns the role that {@link #toString} spells as {@code text}. */
  public static Role parse(String text) {
    return Arrays.stream(values())
        .filter(role -> role.label.equals(text))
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
    return this == FILE_SERVER || this == COORDINATOR;
  }

  /** Returns whether the role hosts regions, which makes its address a seed for clients. */
  public boolean hostsRegions() {
    return this == MASTER || this == REGION_SERVER;
  }

  /** Returns the address at which a process with {@code address} serves remote calls. */
  public Address getRpcAddress(Address address) {
    return new Address(address.host(), address.port() + portCount - 1);
  }

  /** Returns the address of the health endpoints, the metrics and a master's console. */
  public Address getHttpAddress(Address address) {
    return new Address(address.host(), address.port() + portCount);
  }

  @Override
  public String toString() {
    return label;
  }
}
