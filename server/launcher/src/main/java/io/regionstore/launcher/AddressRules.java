package io.regionstore.launcher;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ListenAddress;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The rules for a process's addresses. Checking them resolves host names, and blocks. */
final class AddressRules {
  private static final int MAX_PORT = 65_535;

  private AddressRules() {}

  /** Throws {@code INVALID_ARGUMENT} if a process of {@code role} cannot use {@code address}. */
  static void checkAddress(Role role, Address address, Settings settings) {
    InetAddress[] hostAddresses =
        resolveAllowedAddress(ServerSettings.ADDRESS, role, address, settings);
    resolveAllowedAddress(
        ListenAddress.SETTING, role, ListenAddress.selectAddress(settings, address), settings);
    if (Arrays.stream(hostAddresses).anyMatch(InetAddress::isAnyLocalAddress)) {
      throw createError(
          address, "other processes connect to this address, so it cannot be a wildcard");
    }
    // The process binds the first address. A gateway advertises none, and may serve only its host.
    if (hostAddresses[0].isLoopbackAddress() && role != Role.GATEWAY) {
      checkCoordinatorsAreLocal(address, hostAddresses[0], settings);
    }
  }

  private static InetAddress[] resolveAllowedAddress(
      Setting<?> setting, Role role, Address address, Settings settings) {
    if (role.getHttpAddress(address).port() > MAX_PORT) {
      throw createError(
          setting, address, "a %s needs %d consecutive ports".formatted(role, role.getPortCount()));
    }
    InetAddress[] hostAddresses;
    try {
      hostAddresses = InetAddress.getAllByName(address.host());
    } catch (UnknownHostException exception) {
      throw createError(
          setting, address, "the host name does not resolve: " + exception.getMessage());
    }
    if (settings.get(ServerSettings.SECURITY_MODE).equals(ServerSettings.LOOPBACK_SECURITY_MODE)
        && !Arrays.stream(hostAddresses).allMatch(InetAddress::isLoopbackAddress)) {
      throw createError(
          setting,
          address,
          "it is not a loopback address. Connections are neither authenticated nor encrypted;"
              + " set security.mode=tls, or security.mode=none to accept that on a trusted network");
    }
    return hostAddresses;
  }

  /**
   * Returns the name of a process without {@code server.name}. Gateways on different machines may
   * have the same loopback address, and would share one record.
   */
  static String createDefaultName(Role role, Address address, Settings settings) {
    if (!isAddressAmbiguous(role, address, settings)) {
      return address.toString();
    }
    try {
      return address + "@" + readHostName();
    } catch (IOException unknownHostName) {
      throw createError(address, "other machines have it too, so set " + ServerSettings.NAME.key());
    }
  }

  private static boolean isAddressAmbiguous(Role role, Address address, Settings settings) {
    return role == Role.GATEWAY
        && ServerSettings.usesTls(settings)
        && isLoopback(address)
        && settings.values().containsKey(CoordinatorSettings.COORDINATORS.key())
        && !settings.get(CoordinatorSettings.COORDINATORS).stream()
            .allMatch(AddressRules::isLoopback);
  }

  private static String readHostName() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
  }

  private static void checkCoordinatorsAreLocal(
      Address address, InetAddress loopbackAddress, Settings settings) {
    if (!settings.values().containsKey(CoordinatorSettings.COORDINATORS.key())) {
      return;
    }
    for (Address coordinator : settings.get(CoordinatorSettings.COORDINATORS)) {
      if (isKnownToBeRemote(coordinator)) {
        throw createError(
            address,
            ("%s is a loopback address, but the coordinator %s is on another machine. Set it to"
                    + " an address at which the cluster's other machines reach this one")
                .formatted(loopbackAddress.getHostAddress(), coordinator));
      }
    }
  }

  private static boolean isLoopback(Address address) {
    try {
      return InetAddress.getByName(address.host()).isLoopbackAddress();
    } catch (UnknownHostException lookupFailure) {
      return false;
    }
  }

  private static boolean isKnownToBeRemote(Address address) {
    try {
      InetAddress host = InetAddress.getByName(address.host());
      return !host.isLoopbackAddress()
          && !host.isAnyLocalAddress()
          && NetworkInterface.getByInetAddress(host) == null;
    } catch (UnknownHostException | SocketException lookupFailure) {
      return false; // The name may resolve later: a process waits for its coordinators.
    }
  }

  private static StoreException createError(Address address, String reason) {
    return createError(ServerSettings.ADDRESS, address, reason);
  }

  private static StoreException createError(Setting<?> setting, Address address, String reason) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "invalid setting %s=%s: %s".formatted(setting.key(), address, reason));
  }
}
