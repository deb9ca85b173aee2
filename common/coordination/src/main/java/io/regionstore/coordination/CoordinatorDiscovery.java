package io.regionstore.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process's setting {@code coordinators} equal to that of the coordinators themselves. It
 * reads the list from a leader that has passed {@link ClusterIdCheck} and {@link DeploymentCheck},
 * so it learns nothing from another cluster or a copy. Thread-safe.
 */
public final class CoordinatorDiscovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorDiscovery.class);
  private static final Duration READ_INTERVAL = Duration.ofSeconds(5);

  private final Settings configuredSettings;
  private final AtomicBoolean isStarted = new AtomicBoolean();
  private volatile Settings currentSettings;

  public CoordinatorDiscovery(Settings configuredSettings) {
    this.configuredSettings = configuredSettings;
    currentSettings = configuredSettings;
  }

  /** Returns a view of the configured settings, with the current addresses of the coordinators. */
  public Settings getSettings() {
    return Settings.createView(() -> currentSettings);
  }

  /** Returns a store that uses the current addresses. The first store also reads them. */
  public ZooKeeperStore connectStore(Environment environment, Transport transport) {
    var store =
        new ZooKeeperStore(
            environment,
            transport,
            getSettings().watchValue(CoordinatorSettings.COORDINATORS),
            ZooKeeperStore.CALL_TIMEOUT);
    if (!isStarted.getAndSet(true)) {
      environment
          .getEventLoop()
          .execute(
              () ->
                  PeriodicTasks.repeatAtInterval(
                      environment.getEventLoop(),
                      READ_INTERVAL,
                      () -> true,
                      () -> readMembers(store)));
    }
    return store;
  }

  private void readMembers(CoordinationStore store) {
    Futures.handleOutcome(
        store.read(DeploymentCheck.MEMBERS_PATH),
        stored -> stored.ifPresent(record -> adoptMembers(new String(record.value(), UTF_8))),
        _ -> {});
  }

  private void adoptMembers(String memberText) {
    List<Address> members = Address.parseList(memberText);
    List<Address> knownMembers = currentSettings.get(CoordinatorSettings.COORDINATORS);
    // A list without any address of a member names proxies, which the process must keep using.
    if (!members.equals(knownMembers) && !Collections.disjoint(members, knownMembers)) {
      LOGGER.warn("Using coordinators={}. Put that into the configuration file", memberText);
      currentSettings = configuredSettings.withValue(CoordinatorSettings.COORDINATORS, memberText);
    }
  }
}
