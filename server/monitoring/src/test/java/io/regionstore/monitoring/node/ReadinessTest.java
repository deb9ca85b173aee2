package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.Master;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A process is ready only while it can do its work. All durations are simulated. */
class ReadinessTest extends NodeClusterFixture {
  private String activeName;
  private Master standby;

  @BeforeEach
  void findMasters() {
    activeName = await(admin.getClusterStatus()).masterName();
    standby = mastersByName.get(activeName.equals("master-1") ? "master-2" : "master-1");
    assertThat(standby.findUnreadyReason()).isEmpty();
  }

  @Test
  void standbyIsUnreadyOnceItsProbeIsRefused() {
    removeQuorum();
    killNode(activeName);
    simulation.runFor(Duration.ofMillis(300));

    assertThat(standby.findUnreadyReason()).contains("it knows of no active master");
  }

  @Test
  void noMasterIsReadyAfterTheActiveOneResignsWithoutQuorum() {
    removeQuorum();
    runForSeconds(20);

    assertThat(mastersByName.values()).allMatch(master -> master.findUnreadyReason().isPresent());
  }

  @Test
  void standbyIsUnreadyWhileTheActiveMasterIsPaused() {
    removeQuorum();
    processesByName.get(activeName).pause();
    runForSeconds(2);
    assertThat(standby.findUnreadyReason()).isPresent();

    processesByName.get(activeName).resume();
    runForSeconds(1);
    assertThat(standby.findUnreadyReason()).isEmpty();
  }

  @Test
  void regionServerIsUnreadyWhileItsLogHasNoQuorum() {
    List<String> fileServerNames = List.of("file-server-1", "file-server-2", "file-server-3");
    fileServerNames.forEach(this::killNode);
    runForSeconds(10);
    assertThat(getNode("region-server-1").state()).isEqualTo("unready");

    fileServerNames.forEach(this::startNode);
    runForSeconds(10);
    assertThat(getNode("region-server-1").state()).isEqualTo("live");
  }
}
