package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.ReplicationStatus.State;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A slow link makes a replica slow, and no source delays the replicas of another. */
class ReplicaPageFlowTest extends ReplicationScenario {
  @Test
  void copiesManyRegionsOverSlowLinkWithoutFailure() {
    putLargeRows(/* rowCount= */ 60, /* valueBytes= */ 100 << 10);
    IntStream.range(101, 160).forEach(index -> source.splitAt("key-" + index));
    limitLinkBandwidth(/* bytesPerSecond= */ 100 << 10);

    assertCopyEndsWithoutFailure(/* rowCount= */ 60, /* timeoutSeconds= */ 90);
  }

  @Test
  void copiesRowsThatEachNeedLongerThanOrdinaryTimeout() {
    putLargeRows(/* rowCount= */ 3, /* valueBytes= */ 1500 << 10);
    limitLinkBandwidth(/* bytesPerSecond= */ 100 << 10);

    assertCopyEndsWithoutFailure(/* rowCount= */ 3, /* timeoutSeconds= */ 90);
  }

  @Test
  void followsHealthySourceBesideUnreachableOne() {
    IntStream.range(100, 400).forEach(index -> source.splitAt("key-" + index));
    createReplica();
    target.await(target.admin.createTable(TableDefinition.create("local").withFamily(FAMILY)));
    target.await(target.createClient().getAsyncTable("local").put("a", FAMILY, "q", "1"));
    simulation.runFor(SETTLING_TIME);
    source.cluster.partitionFrom(target.cluster);
    simulation.runFor(Duration.ofSeconds(12));

    source.await(
        target
            .cluster
            .createEndpoint("local-operator", "local")
            .createReplica(target.cluster.createEndpoint("copy-operator", "copy"), 2));
    simulation.runFor(SETTLING_TIME);

    assertThat(target.scanValues("copy")).containsExactly("1");
  }

  /** What the replica applies after it is cut off from the source has been in its memory. */
  @Test
  void holdsBoundedBytesOfPagesWhileTargetIsStalled() {
    int rowCount = 30;
    target.cluster.resizeRegionServers(1);
    IntStream.range(1, rowCount).forEach(index -> source.splitAt("key-" + (100 + index)));
    putLargeRows(rowCount, /* valueBytes= */ 5 << 20);
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    createReplica();
    NetworkRule stall =
        simulation
            .getNetwork()
            .delayMessages(
                message ->
                    message.source().host().startsWith("remote-region-server")
                        && message.destination().host().startsWith("remote-file-server"),
                Duration.ofSeconds(4));
    partition.remove();
    simulation.runFor(Duration.ofSeconds(3));
    source.cluster.partitionFrom(target.cluster);
    stall.remove();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(target.scanKeys(Scan.ALL)).hasSizeBetween(1, rowCount / 2);
  }

  private void assertCopyEndsWithoutFailure(int rowCount, int timeoutSeconds) {
    createReplica();
    var states = new ArrayList<State>();
    while (states.size() < timeoutSeconds && !states.contains(State.FOLLOWING)) {
      simulation.runFor(Duration.ofSeconds(1));
      states.add(getStatus(targetEndpoint).getState());
    }
    assertThat(states).endsWith(State.FOLLOWING).doesNotContain(State.FAILING);
    assertThat(target.scanKeys(Scan.ALL)).hasSize(rowCount);
  }
}
