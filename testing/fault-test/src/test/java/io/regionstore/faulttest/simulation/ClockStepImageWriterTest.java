package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.TableRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code -Dclock-images.output=DIRECTORY}, saves the images of {@link ClockStepImages}. */
class ClockStepImageWriterTest {
  @ParameterizedTest
  @ValueSource(strings = {"downtime", "jump"})
  void storesProvisionalRuleChange(String stepKind, @TempDir Path directory) throws IOException {
    Map<String, String> settings =
        Map.of("region.automatic-compaction", "false", "master.balancer-enabled", "false");
    var script = new ScriptedCluster(new SimulatedCluster(new Simulation(1), settings, 3));
    AsyncTable counters = createTable(script, "counters");
    script.await(counters.increment("row", FAMILY, "q", 3));
    for (String tableName : List.of("relaxed", "unchanged")) {
      AsyncTable table = createTable(script, tableName);
      script.await(table.put("age-0h", FAMILY, "q", "age-0h"));
      long nowMicros =
          script.await(table.get("age-0h")).orElseThrow().getCells().getFirst().timestampMicros();
      for (int ageHours : List.of(18, 24)) {
        String value = "age-" + ageHours + "h";
        long timestampMicros =
            nowMicros - TimeUnit.HOURS.toMicros(ageHours) + TimeUnit.SECONDS.toMicros(30);
        script.await(
            table.mutate(RowMutation.create(value).setCell(FAMILY, "q", timestampMicros, value)));
      }
      script.await(script.admin.flushTable(tableName));
      assertThat(script.scanValues(tableName)).hasSize(3);
    }
    script.simulation.runFor(Duration.ofMinutes(3));
    assertThat(script.scanValues("relaxed")).containsExactly("age-0h", "age-18h");
    if (stepKind.equals("downtime")) {
      script.cluster.getNodes().forEach(Node::losePower);
      script.simulation.runFor(Duration.ofMinutes(1));
      script.cluster.getNodes().forEach(Node::start);
    }
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofHours(12)));
    script.simulation.runFor(Duration.ofSeconds(30));
    script.await(
        script.admin.alterTable(
            "relaxed", List.of(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL))));
    script.await(script.admin.createSnapshot("relaxed", "snapshot"));
    script.await(script.admin.createBackup("relaxed", directory, BackupOptions.DEFAULT));
    assertThat(script.await(counters.increment("row", FAMILY, "q", 4))).isEqualTo(7);
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.scanValues("relaxed")).containsExactly("age-0h");
    TableSchema schema =
        script.await(
            script.callServer(
                script.cluster.getActiveMaster(),
                AdminMethods.DESCRIBE_TABLE,
                TableRequest.newBuilder().setTableName("relaxed").build()));
    assertThat(schema.getRetiredRules(0).hasMinRetiredAtMicros()).isTrue();
    assertThat(
            schema.getRetiredRules(0).getRetiredAtMicros()
                - schema.getRetiredRules(0).getMinRetiredAtMicros())
        .isGreaterThan(TimeUnit.HOURS.toMicros(11));
    script.cluster.getNodes().forEach(Node::losePower);
    ClusterImage image = ClusterImage.capture(script.cluster);
    image.addBackups(directory);
    String outputDirectory = System.getProperty("clock-images.output");
    if (outputDirectory != null) {
      image.write(Path.of(outputDirectory, "0.3.0-pending-" + stepKind + ".zip"));
    }
  }

  private static AsyncTable createTable(ScriptedCluster script, String tableName) {
    script.await(
        script.admin.createTable(
            TableDefinition.create(tableName)
                .withFamily(FAMILY, Retention.keepFor(Duration.ofHours(24)))));
    return script.createClient().getAsyncTable(tableName);
  }
}
