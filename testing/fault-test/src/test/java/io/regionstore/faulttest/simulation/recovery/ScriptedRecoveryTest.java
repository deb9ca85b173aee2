package io.regionstore.faulttest.simulation.recovery;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.simulation.NetworkRule;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries whose input is hard to read, or that leave files behind. */
class ScriptedRecoveryTest {
  /** The server resumes after the sweep that its failure caused, and its log tries to roll. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void collectsFileThatAReplacedServerCreatesAfterALongPause(int seed) {
    var script = new ScriptedCluster(seed, defineTable(), Map.of());
    script.put("row", "old");
    Node owner = script.findOwner("row");
    owner.getProcess().pause();
    script.put("row", "value");
    script.simulation.runFor(Duration.ofSeconds(25));
    owner.getProcess().resume();
    script.simulation.runFor(Duration.ofSeconds(1));

    Node fileServer = script.cluster.getNodes(Node.Role.FILE_SERVER).getFirst();
    fileServer.losePower();
    fileServer.getDisk().wipe();
    fileServer.start();

    new GarbageInspector(script.cluster).awaitGarbageDrained();
    assertThat(script.get("row")).contains("value");
  }

  /** Accumulo 608 and 2322: the master derives all references to files from this one scan. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void masterTakesNoFailedReadForTheEndOfTheMetadata(int successfulReadCount) {
    var script =
        new ScriptedCluster(
            1,
            defineTable(),
            Map.of(
                "region.flush-size",
                "2KiB",
                "storage.block-size",
                "256B",
                "storage.scan-page-size",
                "512B"));
    List<String> keys = IntStream.range(10, 40).mapToObj(String::valueOf).toList();
    keys.forEach(key -> script.put(key, key));
    keys.forEach(script::splitAt);
    script.await(script.admin.flushTable(TABLE));
    script.simulation.runFor(Duration.ofSeconds(1));
    int[] readCount = {0};
    NetworkRule failedReads =
        script
            .simulation
            .getNetwork()
            .dropMessages(
                message ->
                    message.source().host().startsWith("master")
                        && message.method().name().equals("ReadSmallRange")
                        && ++readCount[0] > successfulReadCount);

    script.cluster.getActiveMaster().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(25));
    assertThat(failedReads.getMatchCount()).isPositive();
    failedReads.remove();
    script.simulation.runFor(Duration.ofSeconds(25));
    script.cluster.getNodes().forEach(Node::losePower);
    script.cluster.healAll();

    assertThat(script.scanKeys(Scan.ALL)).isEqualTo(keys);
  }

  /**
   * Each of these small deletes logs the 8 MiB cell that remains. No row reaches its size limit.
   */
  @Test
  void replaysARequestWhoseDeletesExpandInTheLog() {
    var script =
        new ScriptedCluster(
            1,
            TableDefinition.create(TABLE).withFamily(FAMILY, Retention.keepVersions(2)),
            Map.of(
                "region.flush-size",
                "1GiB",
                "region.log-max-size",
                "1GiB",
                "log.segment-size",
                "32MiB"));
    String value = "x".repeat(8 << 20);
    List<String> keys = List.of("a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k");
    for (String key : keys) {
      script.await(script.table.mutate(RowMutation.create(key).setCell(FAMILY, "q", 100, value)));
    }
    var delete = new ByteWriter(0);
    PackedMutations.writeDeleteColumn(delete, 1, new byte[] {'q'}, 1, 2);
    var entries = new ByteWriter(0);
    for (int count = 0; count < 21; count++) {
      RowEntryCursor.writeEntry(
          entries,
          keys.get(count % keys.size()).getBytes(StandardCharsets.UTF_8),
          RowEntryCursor.NO_CLIENT_ID,
          0,
          new byte[0],
          delete);
    }

    WriteResponse response =
        script.await(
            script.callServer(
                script.findOwner("a"),
                DataMethods.WRITE,
                new WriteRequest(script.getTableId(), 1, entries.getArray(), entries.getLength())));
    script.crashOwner("a");

    assertThat(keys).allMatch(key -> script.get(key).equals(Optional.of(value)));
    assertThat(response.getRejectionsList())
        .extracting(Rejection::getReason, Rejection::getMessage)
        .containsExactly(
            tuple(
                Rejection.Reason.OVERLOADED,
                "earlier rows of the request have filled its log entry"));
  }
}
