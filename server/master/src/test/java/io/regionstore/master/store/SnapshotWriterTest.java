package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.status.ConsistencyChecker;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotWriterTest {
  private static final int BATCH_REGION_COUNT = 2_000;

  private final MetadataFixture fixture = new MetadataFixture();

  @Test
  void copiesEachKeyOnceDespiteMergeAcrossEndOfBatch() {
    TableSchema schema = TableSchema.newBuilder().setTableId(MetadataFixture.TABLE_ID).build();
    fixture.update(
        edit -> edit.putRow(MetadataRows.of(TableRecord.newBuilder().setSchema(schema).build())));
    for (int key = 1; key <= BATCH_REGION_COUNT; key++) {
      RegionRecord parent = fixture.listRegions().getLast();
      fixture.replace(parent, fixture.split(parent, key));
    }
    var term =
        new MasterTerm(
            new Simulation(1).startProcess("master", new Settings(Map.of())).getContext(), 1);
    var store = new MetadataStore(term, fixture.state, new MergingStorage());

    SnapshotSummary summary =
        new SnapshotWriter(term, store, () -> 0)
            .writeSnapshot(MetadataFixture.TABLE_ID, (snapshot, _) -> snapshot.getSummary())
            .join();

    assertThat(summary.getRegionCount()).isEqualTo(BATCH_REGION_COUNT - 1);
    assertThat(
            fixture
                .state
                .getSnapshots()
                .streamRegionRecords(summary.getSnapshotId(), 0)
                .map(KeyRange::of)
                .toList())
        .isEqualTo(fixture.listRegions().stream().map(KeyRange::of).toList());
  }

  @Test
  void checkReportsGapAndGarbageFileOfSnapshot() {
    RegionRecord record =
        MetadataFixture.flush(fixture.getFirstRegion(), 7).toBuilder()
            .setEndKey(MetadataFixture.createKey(1))
            .build();
    fixture.update(
        edit -> {
          edit.putRow(
              MetadataRows.of(
                  SnapshotRecord.newBuilder()
                      .setSummary(SnapshotSummary.newBuilder().setSnapshotId(1).setName("saved"))
                      .build()));
          edit.putRow(
              MetadataRows.of(
                  SnapshotRegion.newBuilder()
                      .setSnapshotId(1)
                      .setRecord(record.toByteString())
                      .build()));
          edit.putRow(MetadataRows.ofGarbageFile(7));
        });

    assertThat(ConsistencyChecker.findViolations(fixture.state, List.of()))
        .contains("TILING: the regions of snapshot 'saved' have a gap or an overlap")
        .anyMatch(
            violation ->
                violation.endsWith("in snapshot 'saved' names fileId=7, which is garbage"));
  }

  @Test
  void hidesSnapshotFromHandleWithOtherTableName() {
    SnapshotIndex snapshots = fixture.state.getSnapshots();
    snapshots.addSnapshot(
        SnapshotRecord.newBuilder()
            .setSummary(SnapshotSummary.newBuilder().setSnapshotId(1).setTableName("private"))
            .build());
    SnapshotHandle.Builder handle = SnapshotHandle.newBuilder().setSnapshotId(1);

    assertThat(snapshots.findByHandle(handle.setTableName("private").build())).isPresent();
    assertThat(snapshots.findByHandle(handle.setTableName("owned").build())).isEmpty();
  }

  /**
   * Merges the last three regions during the write of the first batch, which has copied two of
   * them.
   */
  private final class MergingStorage implements MetadataStorage {
    @Override
    public CompletableFuture<Void> writeChanges(List<RowChange> changes) {
      if (changes.size() == BATCH_REGION_COUNT) {
        List<RegionRecord> parents =
            fixture.listRegions().subList(BATCH_REGION_COUNT - 2, BATCH_REGION_COUNT + 1);
        fixture.update(
            edit -> {
              parents.forEach(parent -> edit.removeRow(MetadataRows.of(parent)));
              edit.putRow(MetadataRows.of(parents.getFirst().toBuilder().clearEndKey().build()));
            });
      }
      return Futures.completedVoid();
    }

    @Override
    public CompletableFuture<Void> awaitReadBarrier() {
      return Futures.completedVoid();
    }
  }
}
