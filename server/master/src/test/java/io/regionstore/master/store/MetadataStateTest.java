package io.regionstore.master.store;

import static io.regionstore.master.store.MetadataFixture.compact;
import static io.regionstore.master.store.MetadataFixture.createKey;
import static io.regionstore.master.store.MetadataFixture.flush;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MetadataStateTest {
  private final MetadataFixture metadata = new MetadataFixture();

  @Test
  void collectsLogOfDeadServerOnlyAfterBothDaughtersHaveFlushed() {
    metadata.replace(metadata.getFirstRegion(), metadata.split(metadata.getFirstRegion(), 5));
    metadata.barServer(1);
    long fileId = 7;
    for (RegionRecord daughter : metadata.listRegions()) {
      assertThat(metadata.listGarbageLogIds()).isEmpty();
      RegionRecord takenOver = RecordTransitions.takeOver(daughter, 2);
      metadata.putRegion(takenOver);
      RegionRecord opened = RecordTransitions.open(takenOver, 0);
      metadata.replace(takenOver, opened);
      metadata.replace(opened, flush(opened, fileId++));
    }
    assertThat(metadata.listGarbageLogIds()).containsExactly(1L);
  }

  /** HBASE-6160: the regions at each split depth are compacted, and collected, in any order. */
  @Property(tries = 50, seed = "1")
  void collectsSharedFileAndLineageWithTheLastReference(@ForAll long seed) {
    var fixture = new MetadataFixture();
    fixture.replace(fixture.getFirstRegion(), flush(fixture.getFirstRegion(), 7));
    for (int splitKey = 3; splitKey > 0; splitKey--) {
      fixture.replace(fixture.getFirstRegion(), fixture.split(fixture.getFirstRegion(), splitKey));
    }
    var regions = new ArrayList<>(fixture.listRegions());
    Collections.shuffle(regions, new Random(seed));
    long fileId = 8;
    for (RegionRecord region : regions) {
      assertThat(fixture.listGarbageFileIds()).isEmpty();
      assertThat(fixture.listSplitParentIds()).hasSize(3);
      fixture.replace(region, compact(region, fileId++));
    }
    assertThat(fixture.listGarbageFileIds()).containsExactly(7L);
    assertThat(fixture.listSplitParentIds()).isEmpty();
  }

  @Test
  void collectsFilesOfRemovedRegions() {
    metadata.replace(metadata.getFirstRegion(), flush(metadata.getFirstRegion(), 7));
    metadata.replace(metadata.getFirstRegion(), metadata.split(metadata.getFirstRegion(), 5));
    metadata.update(
        edit -> metadata.listRegions().forEach(record -> edit.removeRow(MetadataRows.of(record))));
    assertThat(metadata.listGarbageFileIds()).containsExactly(7L);
    assertThat(metadata.listGarbageLogIds()).isEmpty();
    assertThat(metadata.listSplitParentIds()).isEmpty();
  }

  @Property(tries = 200, seed = "2")
  void garbageRowsEqualRecountAfterEveryCommit(@ForAll long seed) {
    var history = new RandomHistory(seed);
    for (int step = 0; step < 150; step++) {
      history.runStep();
      history.assertInvariants();
    }
    var storedRows = new HashMap<String, MetadataRow>();
    for (RowChange change : history.metadata.changeLog) {
      storedRows.compute(change.key(), (key, row) -> change.isRemoval() ? null : change.newRow());
    }
    assertThat(Set.copyOf(storedRows.values()))
        .isEqualTo(Set.copyOf(history.metadata.state.getRows()));
  }

  /** Valid transitions, with requests that are delayed or delivered again. */
  private static final class RandomHistory {
    final MetadataFixture metadata = new MetadataFixture();
    private final Random random;
    private final List<CommitRequest> sentRequests = new ArrayList<>();
    private final Set<Long> committedFileIds = new HashSet<>();
    private final Set<Long> revokedIds = new HashSet<>();
    private long lastFileId;

    RandomHistory(long seed) {
      random = new Random(seed);
    }

    void runStep() {
      RegionRecord region = pickElement(metadata.listRegions());
      long serverId = pickElement(List.copyOf(metadata.state.getServers())).getServerId();
      int splitKey = random.nextInt(1, 10_000);
      if (revokedIds.contains(region.getOwnerId())) {
        metadata.putRegion(RecordTransitions.takeOver(region, serverId));
      } else if (!RecordTransitions.isOpenedByOwner(region)) {
        sendRequest(region, List.of(RecordTransitions.open(region, 0)));
      } else {
        switch (random.nextInt(12)) {
          case 0, 1, 2 -> sendRequest(region, List.of(flush(region, ++lastFileId)));
          case 3, 4 -> sendRequest(region, List.of(compact(region, ++lastFileId)));
          case 5 -> {
            if (region.getRedoPointsCount() == 1 && serverId != region.getOwnerId()) {
              sendRequest(metadata.createMoveRequest(region, serverId));
            }
          }
          case 6 -> metadata.putRegion(RecordTransitions.raiseEpoch(region));
          case 7 -> {
            revokedIds.add(serverId);
            metadata.barServer(serverId);
            metadata.registerServer();
          }
          default -> {
            if (KeyRange.of(region).contains(createKey(splitKey))
                && !region.getStartKey().equals(createKey(splitKey))) {
              sendRequest(region, metadata.split(region, splitKey));
            }
          }
        }
      }
      if (!sentRequests.isEmpty()) {
        deliverRequest(pickElement(sentRequests));
      }
    }

    void assertInvariants() {
      List<RegionRecord> regions = metadata.listRegions();
      assertThat(CommitRules.isTiling(KeyRange.ALL, regions)).isTrue();
      var expectedFileIds = new HashSet<>(committedFileIds);
      var expectedLogIds = new HashSet<>(revokedIds);
      for (RegionRecord region : regions) {
        expectedFileIds.removeAll(MetadataFixture.listFileIds(region));
        region.getRedoPointsList().forEach(redo -> expectedLogIds.remove(redo.getLogId()));
      }
      assertThat(metadata.listGarbageFileIds()).isEqualTo(expectedFileIds);
      assertThat(metadata.listGarbageLogIds()).isEqualTo(expectedLogIds);
    }

    private void sendRequest(RegionRecord expected, List<RegionRecord> replacements) {
      sendRequest(metadata.createRequest(expected, replacements));
    }

    private void sendRequest(CommitRequest request) {
      sentRequests.add(request);
      if (random.nextInt(5) > 0) {
        deliverRequest(sentRequests.getLast());
      }
    }

    private void deliverRequest(CommitRequest request) {
      if (!revokedIds.contains(request.getCommitterId())
          && metadata.commit(request).getIsCommitted()) {
        request
            .getReplacementsList()
            .forEach(record -> committedFileIds.addAll(MetadataFixture.listFileIds(record)));
      }
    }

    private <T> T pickElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }

  /** HBASE-6160. */
  @Test
  void collectsNestedSplitsInEveryOrderOfCompaction() {
    for (List<Integer> order :
        List.of(
            List.of(0, 1, 2),
            List.of(0, 2, 1),
            List.of(1, 0, 2),
            List.of(1, 2, 0),
            List.of(2, 0, 1),
            List.of(2, 1, 0))) {
      var lineage = new MetadataFixture();
      lineage.replace(
          lineage.getFirstRegion(), MetadataFixture.flush(lineage.getFirstRegion(), 10));
      lineage.replace(lineage.getFirstRegion(), lineage.split(lineage.getFirstRegion(), 500));
      lineage.replace(lineage.getFirstRegion(), lineage.split(lineage.getFirstRegion(), 250));
      for (int index : order) {
        assertThat(lineage.listGarbageFileIds()).isEmpty();
        assertThat(lineage.listSplitParentIds()).hasSize(2);
        RegionRecord region = lineage.listRegions().get(index);
        lineage.replace(region, MetadataFixture.compact(region, 20L + index));
      }
      assertThat(lineage.listGarbageFileIds()).containsExactly(10L);
      assertThat(lineage.listSplitParentIds()).isEmpty();
    }
  }
}
