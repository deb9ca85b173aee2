package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableChange;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ReplicationStatus.State;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.storage.row.RowSizeLimit;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The source's compactions keep a row small, while the replica's erase none of its cells. */
class ReplicaRowSizeTest extends ReplicationScenario {
  private static final int ROUND_COUNT = 10;

  ReplicaRowSizeTest() {
    super(
        Map.of(
            FileServiceSettings.JOURNAL_FILE_SIZE.key(),
            "8MiB",
            RegionSettings.AUTOMATIC_COMPACTION.key(),
            "false"));
  }

  @Test
  void copiesRowThatOutgrowsStoredRowLimit() {
    String key = "m".repeat(Limits.MAX_KEY_BYTES);
    alterSource(new TableChange.AddFamily("recent", Retention.keepFor(Duration.ofSeconds(1))));
    createReplica();
    source.put(key, "permanent");
    assertEqualTables();
    // The replica's cells do not expire by this time.
    stepClocks(target, Duration.ofHours(-1));
    ChangeToken token =
        target.await(target.table.getOldestChangeToken(new byte[] {'n'}, new byte[0]));
    byte[] value = new byte[8 << 20];

    for (int round = 0; round < ROUND_COUNT; round++) {
      source.await(
          source.table.mutate(RowMutation.create(key).setCell("recent", "q" + round, value)));
      source.put("a", "lower-" + round);
      source.put("z", "upper-" + round);
      simulation.runFor(Duration.ofSeconds(2));
      source.await(source.admin.compactTable(TABLE));
    }
    source.put(key, "last");
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(
            target.readMetadataRows().stream()
                .mapToInt(row -> row.getRegion().getReplicaSegmentsCount())
                .sum())
        .isEqualTo(1);
    assertThat(getStatus(targetEndpoint).getState()).isEqualTo(State.FOLLOWING);
    assertThat(countChanges(token)).isEqualTo(ROUND_COUNT);
    target.crashOwner(key);
    var cells = target.await(target.table.get(key)).orElseThrow().getCells();
    assertThat(cells.stream().mapToLong(cell -> cell.value().length).sum())
        .isLessThan(RowSizeLimit.MAX_STORED_ROW_BYTES);
    assertThat(target.get(key)).contains("last");
    assertThat(target.get("a")).isEqualTo(source.get("a"));
  }

  private int countChanges(ChangeToken token) {
    var reader = target.table.newChangeReader(token);
    int changeCount = 0;
    ChangeBatch batch;
    do {
      batch = target.await(reader.readNextBatch());
      changeCount += batch.changes().size();
    } while (!batch.isCaughtUp());
    return changeCount;
  }
}
