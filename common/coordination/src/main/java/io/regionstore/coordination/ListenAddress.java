package io.regionstore.coordination;

import io.regionstore.rpc.Address;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Where a process binds its ports, which may differ from the address that it advertises. */
public final class ListenAddress {
  /** The value maps the advertised address to the one to bind. */
  public static final Setting<UnaryOperator<Address>> SETTING =
      new Setting<>(
          "server.listen-address",
          "",
          "Where the process listens, as `HOST` or `HOST:PORT`, if that differs from `server.address`, as [in a container](../guides/deployment.md#containers-and-address-translation). `0.0.0.0` is every interface.",
          ListenAddress::parseText);

  private static final Pattern HOST = Pattern.compile("[^\\s,:]+|\\[[^\\s,]+]");

  private ListenAddress() {}

  public static Address selectAddress(Settings settings, Address advertisedAddress) {
    return settings.get(SETTING).apply(advertisedAddress);
  }

  private static UnaryOperator<Address> parseText(String text) {
    if (text.isBlank()) {
      return UnaryOperator.identity();
    }
    if (HOST.matcher(text.strip()).matches()) {
      return advertised -> new Address(text.strip(), advertised.port());
    }
    Address address = Address.parse(text);
    return _ -> address;
  }
}
