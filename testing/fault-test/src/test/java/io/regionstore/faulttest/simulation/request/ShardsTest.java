package io.regionstore.faulttest.simulation.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.ServerInfo;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.Rejection;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Region servers with three shards, each of which owns regions of the table. */
class ShardsTest {
  private static final int REGION_COUNT = 24;
  private static final List<String> KEYS =
      IntStream.range(0, REGION_COUNT).mapToObj("%02d"::formatted).toList();
  private static final List<byte[]> KEY_BYTES =
      KEYS.stream().map(key -> key.getBytes(StandardCharsets.UTF_8)).toList();

  private final ScriptedCluster script =
      new ScriptedCluster(
          new SimulatedCluster(
              new Simulation(1),
              Map.of("region.shard-count", "3", "master.balancer-enabled", "false")));
  private final List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);

  @BeforeEach
  void createOneRegionPerKey() {
    script.await(
        script.admin.createTable(
            ScriptedCluster.defineTable(), KEY_BYTES.subList(1, REGION_COUNT)));
  }

  @Test
  void rejectsRowOfSiblingShardWithItsLocation() {
    Node server = servers.getFirst();
    GetRequest request =
        GetRequest.newBuilder()
            .setTableId(script.getTableId())
            .setSchemaVersion(script.getSchema().getVersion())
            .addAllKeys(
                KEYS.stream()
                    .filter(key -> script.findOwner(key).equals(server))
                    .map(ByteString::copyFromUtf8)
                    .toList())
            .build();
    script.simulation.runFor(Duration.ofSeconds(1));

    GetResponse response = script.await(script.callServer(server, DataMethods.GET, request));

    assertThat(response.getRejectionsList())
        .allMatch(rejection -> rejection.getReason() == Rejection.Reason.NOT_SERVING)
        .map(Rejection::getLocation)
        .allMatch(location -> location.getAddress().equals(server.getAddress().toString()))
        .map(RegionLocation::getShardIndex)
        .containsOnly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "4"})
  void servesEveryRequestTypeDespiteStaleShardIndexes(String newShardCount) {
    AsyncTable table = script.table;
    script.await(table.getAll(KEY_BYTES));
    List<Node> formerOwners = KEYS.stream().map(script::findOwner).toList();
    for (Node server : servers) {
      server.getProcess().kill();
      server.overrideSetting(RegionSettings.SHARD_COUNT, newShardCount);
      server.start();
    }
    script.simulation.runFor(Duration.ofSeconds(10));
    for (int index = 0; index < REGION_COUNT; index++) {
      script.moveRegion(KEYS.get(index), formerOwners.get(index));
    }

    script.await(
        table.mutateBatch(
            KEYS.stream().map(key -> RowMutation.create(key).setCell("f", "q", key)).toList()));

    assertThat(script.await(table.getAll(KEY_BYTES)))
        .map(row -> ScriptedCluster.getValue(row.orElseThrow()))
        .isEqualTo(KEYS);
    assertThat(script.await(table.scanToList(Scan.ALL.withReverseOrder())))
        .map(ScriptedCluster::getValue)
        .isEqualTo(KEYS.reversed());
    assertThat(script.await(table.scanAll(KEYS.stream().map(Scan::forPrefix).toList())))
        .map(rows -> ScriptedCluster.getValue(rows.getFirst()))
        .isEqualTo(KEYS);
    assertThat(KEYS)
        .map(key -> script.await(table.increment(key, "f", "count", 7)))
        .containsOnly(7L);
  }

  @Test
  void reportsEachProcessOnce() {
    assertThat(script.await(script.admin.getClusterStatus()).regionServers())
        .allMatch(server -> server.regionCount() == REGION_COUNT / servers.size())
        .map(ServerInfo::name)
        .containsExactlyInAnyOrderElementsOf(servers.stream().map(Node::getName).toList());
  }

  @Test
  void keepsARegionOnItsShardWhenMovedToItsOwnProcess() {
    List<Long> expectedEpochs = listEpochs();

    KEYS.forEach(key -> script.moveRegion(key, script.findOwner(key)));

    assertThat(listEpochs()).isEqualTo(expectedEpochs);
  }

  @Test
  void drainsEachRegionToAnotherProcessInOneMove() {
    Node stopped = servers.getFirst();
    List<Long> expectedEpochs =
        script.listRegions().stream()
            .map(region -> region.epoch() + (region.serverName().equals(stopped.getName()) ? 1 : 0))
            .toList();

    stopped.stopGracefully();
    script.simulation.runUntil(() -> !stopped.getProcess().isAlive(), Duration.ofSeconds(10));

    assertThat(script.listRegions())
        .map(RegionInfo::serverName)
        .doesNotContain(stopped.getName(), "");
    assertThat(listEpochs()).isEqualTo(expectedEpochs);
  }

  @Test
  void reassignsAllShardsOfPausedProcessWithinPlainTimeout() {
    script.simulation.runFor(Duration.ofSeconds(5));
    Node paused = servers.getFirst();

    paused.getProcess().pause();
    script.simulation.runFor(Duration.ofSeconds(1));

    assertThat(script.listRegions())
        .hasSize(REGION_COUNT)
        .map(RegionInfo::serverName)
        .doesNotContain(paused.getName(), "");
  }

  private List<Long> listEpochs() {
    return script.listRegions().stream().map(RegionInfo::epoch).toList();
  }
}
