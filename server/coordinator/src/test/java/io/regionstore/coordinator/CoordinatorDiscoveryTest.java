package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.regionstore.coordination.CoordinatorDiscovery;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ZooKeeperStore;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CoordinatorDiscoveryTest extends EnsembleFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private CoordinatorDiscovery discovery;
  private ZooKeeperStore store;

  @BeforeEach
  void connectStore() {
    formEnsemble();
    String memberText = new Ensemble(ensemble.getAddresses(), 0).formatMembers();
    discovery = new CoordinatorDiscovery(new Settings(Map.of("coordinators", memberText)));
    store = discovery.connectStore(ensemble.getClientEnvironment(), ensemble.getClientTransport());
    ensemble.callUntilDefinite(_ -> store.create("/record", new byte[] {1}));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void followsSuccessiveMovesOfEveryMember() {
    for (int index = 0; index < 3; index++) {
      moveMembers(index);
      await().atMost(TIMEOUT).until(this::getKnownMembers, ensemble.getAddresses()::equals);
    }

    var record = ensemble.callUntilDefinite(_ -> store.read("/record"));
    assertThat(record).isPresent();
  }

  @Test
  void learnsNothingFromCopyAtKnownAddress() {
    List<Address> originalMembers = getKnownMembers();
    moveMembers(0, 1);

    await()
        .during(Duration.ofSeconds(6))
        .atMost(TIMEOUT)
        .until(this::getKnownMembers, originalMembers::equals);
    assertThatThrownBy(() -> ensemble.call(_ -> store.read("/record")))
        .hasCauseInstanceOf(StoreException.class);
  }

  private List<Address> getKnownMembers() {
    return discovery.getSettings().get(CoordinatorSettings.COORDINATORS);
  }
}
