package io.regionstore.coordination;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Settings;

/** What a server role is given, by the launcher or by a simulation. */
public record ProcessContext(
    String name,
    Address address,
    Settings settings,
    Environment environment,
    Transport transport,
    CoordinationStore coordinationStore) {
  public ProcessContext withTransport(Transport newTransport) {
    return new ProcessContext(
        name, address, settings, environment, newTransport, coordinationStore);
  }

  public ProcessContext withSettings(Settings newSettings) {
    return new ProcessContext(
        name, address, newSettings, environment, transport, coordinationStore);
  }
}
