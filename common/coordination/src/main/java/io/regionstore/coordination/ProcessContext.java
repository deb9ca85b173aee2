package io.regionstore.coordination;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.FeatureGate;
import io.regionstore.runtime.Settings;

/** What a server role is given, by the launcher or by a simulation. */
public record ProcessContext(
    String name,
    Address address,
    Settings settings,
    Environment environment,
    Transport transport,
    CoordinationStore coordinationStore,
    FeatureGate features) {
  /** Creates the context of a process in a new cluster, which has every feature. */
  public ProcessContext(
      String name,
      Address address,
      Settings settings,
      Environment environment,
      Transport transport,
      CoordinationStore coordinationStore) {
    this(
        name,
        address,
        settings,
        environment,
        transport,
        coordinationStore,
        new FeatureGate(Feature.SUPPORTED_LEVEL));
  }

  public ProcessContext withFeatures(FeatureGate newFeatures) {
    return new ProcessContext(
        name, address, settings, environment, transport, coordinationStore, newFeatures);
  }

  public ProcessContext withSettings(Settings newSettings) {
    return new ProcessContext(
        name, address, newSettings, environment, transport, coordinationStore, features);
  }
}
