package io.regionstore.region.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.simulation.Simulation;
import io.regionstore.storage.LsmStorageEngine;
import io.regionstore.storage.StorageEngine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RegionIndexTest {
  private final RegionIndex index = new RegionIndex();
  private final ProcessContext process = new Simulation(1).startProcess("server").getContext();
  private final StorageEngine engine =
      new LsmStorageEngine(
          process.environment(),
          new StoreFileAccess(new FileServiceClient(process), 1),
          process.settings());
  private long lastRegionId;

  @Test
  void keepsRangesCurrentThroughAdditionsAndRemovals() {
    var random = new Random(1);
    for (int step = 0; step < 5000; step++) {
      int startKey = random.nextInt(200);
      KeyRange range = createRange(startKey, startKey + 1 + random.nextInt(8));
      List<Region> expectedRegions =
          listSorted().stream().filter(region -> region.getRange().overlaps(range)).toList();
      assertThat(index.listOverlapping(1, range)).isEqualTo(expectedRegions);

      expectedRegions.forEach(index::remove);
      addRegion(range);

      if (random.nextInt(4) == 0) {
        assertThat(index.getRanges(1).getValues()).isEqualTo(listSorted());
      }
    }
  }

  @Test
  void visitsEachRegionOncePerRotationInBoundedSteps() {
    for (int key = 0; key < 2500; key++) {
      addRegion(createRange(key, key + 1));
    }
    var cursor = new RegionCursor(index);

    List<List<Region>> steps = Stream.generate(cursor::takeNextRegions).limit(4).toList();

    assertThat(steps).extracting(List::size).containsExactly(1000, 1000, 500, 1000);
    assertThat(steps.stream().limit(3).flatMap(List::stream).toList()).isEqualTo(index.listAll());
  }

  @Test
  void endsAStepAtTheLimitOnRecordBytes() {
    for (int key = 0; key < 5; key++) {
      addRegion(createRange(key, key + 1));
    }
    var cursor = new RegionCursor(index);
    long recordBytes = index.listAll().getFirst().getRecord().getSerializedSize();

    assertThat(cursor.takeNextRegions(3 * recordBytes)).isEqualTo(index.listAll().subList(0, 3));
    assertThat(cursor.takeNextRegions(1)).isEqualTo(index.listAll().subList(3, 4));
  }

  @Test
  void notifiesListenersOfRemoval() {
    var removedRegions = new ArrayList<Region>();
    index.addRemovalListener(removedRegions::add);
    addRegion(createRange(1, 2));
    Region region = index.listAll().getFirst();

    index.remove(region);
    index.remove(region);

    assertThat(removedRegions).containsExactly(region);
  }

  @Test
  void allocatesNoEntryForTableWithoutRegions() {

    assertThat(index.getRanges(1).getValues()).isEmpty();
    assertThat(index.getRanges(2)).isSameAs(index.getRanges(1));
  }

  private void addRegion(KeyRange range) {
    RegionRecord record = RecordTransitions.createRegion(1, ++lastRegionId, range, 1);
    index.add(
        new Region(engine, index.getSharedFileUsage(), record, engine.createMemtable(), new Job()));
  }

  private List<Region> listSorted() {
    return index.listAll().stream()
        .sorted(Comparator.comparing(region -> region.getRange().start(), KeyRange.KEY_ORDER))
        .toList();
  }

  private static KeyRange createRange(int startKey, int endKey) {
    return new KeyRange(
        ByteString.copyFromUtf8("%04d".formatted(startKey)),
        ByteString.copyFromUtf8("%04d".formatted(endKey)));
  }
}
