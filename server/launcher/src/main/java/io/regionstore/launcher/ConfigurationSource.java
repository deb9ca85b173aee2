package io.regionstore.launcher;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorDiscovery;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ZooKeeperStore;
import io.regionstore.coordinator.Coordinator;
import io.regionstore.monitoring.configuration.ConfigurationReplica;
import io.regionstore.monitoring.configuration.ConfigurationStore;
import io.regionstore.monitoring.configuration.RegisteringStore;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.NodeRelease;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's {@link ConfigurationReplica} current. A coordinator reads its own tree, a
 * gateway takes the record from its seeds, and the other roles read the coordination store.
 */
final class ConfigurationSource {
  private final String nodeName;
  private final CoordinatorDiscovery discovery;
  private final boolean isCoordinator;
  private final ConfigurationReplica replica;
  private volatile @Nullable RegisteringStore firstShardStore;

  ConfigurationSource(ServerConfiguration configuration, Consumer<StoreException> refusalHandler) {
    nodeName = configuration.name();
    NodeRelease release =
        NodeRelease.newBuilder()
            .setVersion(ServerProcess.getVersion())
            .setSupportedFeatureLevel(Feature.SUPPORTED_LEVEL)
            .build();
    var liveSettings = new LiveSettings(configuration.settings());
    discovery = new CoordinatorDiscovery(liveSettings.createView());
    isCoordinator = configuration.role() == Role.COORDINATOR;
    replica = new ConfigurationReplica(release, liveSettings, refusalHandler);
  }

  /** Returns the settings of the file, with the current cluster-wide values and coordinators. */
  Settings getSettings() {
    return discovery.getSettings();
  }

  /** A coordinator's own list defines its ensemble, so only the other roles follow changes. */
  CoordinationStore connectStore(Environment environment, Transport transport) {
    return isCoordinator
        ? new ZooKeeperStore(
            environment,
            transport,
            getSettings().watchValue(CoordinatorSettings.COORDINATORS),
            ZooKeeperStore.CALL_TIMEOUT)
        : discovery.connectStore(environment, transport);
  }

  ConfigurationReplica getReplica() {
    return replica;
  }

  CoordinationStore wrapStore(int shardIndex, CoordinationStore store) {
    var registeringStore = new RegisteringStore(store, nodeName, replica);
    if (shardIndex == 0) {
      firstShardStore = registeringStore;
    }
    return registeringStore;
  }

  /** Returns a record of revision 0 unless {@code coordinator} serves and has one. */
  static ConfigurationRecord readLocalRecord(Coordinator coordinator) {
    return coordinator
        .findLocalValue(ConfigurationStore.PATH)
        .map(ConfigurationStore::parseRecord)
        .orElse(ConfigurationRecord.getDefaultInstance());
  }

  /** Called on the first shard's loop. */
  void refreshRecord(Service service) {
    RegisteringStore store = firstShardStore;
    if (store != null) {
      store.refreshRecord();
    } else if (service instanceof Coordinator coordinator) {
      ConfigurationRecord record = readLocalRecord(coordinator);
      if (record.getRevision() != 0) {
        replica.applyRecord(record);
      }
    }
  }
}
