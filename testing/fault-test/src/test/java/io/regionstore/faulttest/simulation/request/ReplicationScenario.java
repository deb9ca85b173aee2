package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.PromoteReplicaRequest;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ReplicationStatus;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The two clusters and the steps of the tests of replication. */
abstract class ReplicationScenario {
  static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  final ScriptedCluster source;
  final Simulation simulation;
  final ScriptedCluster target;
  final ReplicationEndpoint sourceEndpoint;
  final ReplicationEndpoint targetEndpoint;

  ReplicationScenario() {
    this(Map.of());
  }

  ReplicationScenario(Map<String, String> settings) {
    source = new ScriptedCluster(1, ScriptedCluster.defineTable(), settings);
    simulation = source.simulation;
    target = new ScriptedCluster(new SimulatedCluster(simulation, "remote-", settings, 3));
    sourceEndpoint = source.cluster.createEndpoint("operator", TABLE);
    targetEndpoint = target.cluster.createEndpoint("operator", TABLE);
  }

  /** Drops the messages from the source's owner of {@code key} to the target cluster. */
  NetworkRule dropMessagesFromOwner(String key) {
    return dropMessagesFromOwner(source, key);
  }

  NetworkRule dropMessagesFromOwner(ScriptedCluster sender, String key) {
    String ownerHost = sender.findOwner(key).getAddress().host();
    return simulation
        .getNetwork()
        .dropMessages(
            sender
                .cluster
                .matchMessagesWith(target.cluster)
                .and(message -> message.source().host().equals(ownerHost)));
  }

  /** Limits the messages from the source's region servers to the target cluster. */
  void limitLinkBandwidth(long bytesPerSecond) {
    List<String> serverHosts =
        source.cluster.getNodes(Node.Role.REGION_SERVER).stream()
            .map(node -> node.getAddress().host())
            .toList();
    simulation
        .getNetwork()
        .limitBandwidth(
            (sender, receiver) ->
                serverHosts.contains(sender.host()) && receiver.host().startsWith("remote-"),
            bytesPerSecond);
  }

  /** Writes the rows {@code key-100}, {@code key-101} and so on. */
  void putLargeRows(int rowCount, int valueBytes) {
    for (int index = 0; index < rowCount; index++) {
      source.await(
          source.table.mutate(
              RowMutation.create("key-" + (100 + index))
                  .setCell(FAMILY, "q", new byte[valueBytes])));
    }
  }

  void stepClocks(ScriptedCluster script, Duration offset) {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(offset));
    simulation.runFor(Duration.ofSeconds(12));
  }

  long createReplica() {
    return source.await(sourceEndpoint.createReplica(targetEndpoint, 1));
  }

  void alterSource(TableChange change) {
    source.await(source.admin.alterTable(TABLE, List.of(change)));
  }

  static CompletableFuture<ReplicationStatus> promoteTable(ReplicationEndpoint endpoint) {
    return endpoint
        .client()
        .callMaster(
            ReplicationMethods.PROMOTE_REPLICA,
            PromoteReplicaRequest.newBuilder().setTableName(endpoint.tableName()).build(),
            true);
  }

  ReplicationStatus getStatus(ReplicationEndpoint endpoint) {
    return source
        .await(
            endpoint
                .client()
                .callMaster(
                    ReplicationMethods.LIST_REPLICATIONS, Empty.getDefaultInstance(), false))
        .getReplicationsList()
        .stream()
        .filter(status -> status.getTableName().equals(endpoint.tableName()))
        .findFirst()
        .orElseThrow();
  }

  void assertEqualTables() {
    simulation.runFor(SETTLING_TIME);
    assertThat(describeRows(target)).isNotEmpty().isEqualTo(describeRows(source));
  }

  static List<String> describeRows(ScriptedCluster script) {
    return script
        .await(script.table.scanToList(Scan.ALL.withSelection(Selection.NEWEST.withAllVersions())))
        .stream()
        .flatMap(row -> row.getCells().stream().map(cell -> row.getKeyAsString() + " " + cell))
        .toList();
  }
}
