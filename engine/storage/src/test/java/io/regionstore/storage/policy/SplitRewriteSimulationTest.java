package io.regionstore.storage.policy;

import static io.regionstore.protocol.FileReferences.sumSizes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.CompactionPlan;
import io.regionstore.storage.TestData;
import io.regionstore.storage.row.Retention;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the policy and the guards on the file references of one busy server, whose regions grow and
 * split. Keys are uniform in [0, 1). The sizes are those of the main job at 400,000 rows a second.
 */
final class SplitRewriteSimulationTest {
  private static final long FLUSH_BYTES = 48 << 20;
  private static final int INITIAL_REGION_COUNT = 16;
  private static final int MAX_DEFERRED_REFERENCE_COUNT = 128;

  private record Region(KeyRange range, List<FileReference> files) {
    SplitGuards createGuards() {
      return new SplitGuards(
          files, quantile -> encodeKey(decodeKey(range.start()) + quantile * getWidth(range)));
    }
  }

  private final TableSchema schema =
      TestData.createSchema(8, TestData.KEEP_ALL).toBuilder()
          .setMaxRegionSizeBytes(FLUSH_BYTES)
          .build();
  private final CompactionPolicy policy =
      new CompactionPolicy(new Retention(schema, 0), 0, 1 << 30);

  /** Oldest first. */
  private final List<Region> regions = new ArrayList<>();

  private long lastFileId;
  private long rewrittenBytes;

  @ParameterizedTest
  @CsvSource({"70, 1", "130, 1.3", "200, 1.7"})
  void mergesAByteAboutOnceWithBoundedReferences(int flushCount, double maxRewriteCount) {
    for (double index = 0; index < INITIAL_REGION_COUNT; index++) {
      var range =
          new KeyRange(
              encodeKey(Math.pow(2, index / INITIAL_REGION_COUNT) - 1),
              encodeKey(Math.pow(2, (index + 1) / INITIAL_REGION_COUNT) - 1));
      regions.add(new Region(range, new ArrayList<>()));
    }

    for (int count = 0; count < flushCount; count++) {
      for (Region region : List.copyOf(regions)) {
        long sizeBytes = (long) (FLUSH_BYTES * getWidth(region.range));
        region.files.add(describeFile(region.range, sizeBytes).setPackedAtMicros(0).build());
        if (sumSizes(region.files) > schema.getMaxRegionSizeBytes()) {
          splitRegion(region);
        }
      }
      regions.forEach(region -> drainCompactions(region, MAX_DEFERRED_REFERENCE_COUNT));

      assertThat(countReferences()).isLessThanOrEqualTo(MAX_DEFERRED_REFERENCE_COUNT);
      assertThat(listFiles()).hasSizeLessThan(25 * regions.size());
    }

    assertThat((double) rewrittenBytes / (flushCount * FLUSH_BYTES)).isLessThan(maxRewriteCount);
    regions.forEach(region -> drainCompactions(region, 0));
    assertThat(countReferences()).isZero();
  }

  private void splitRegion(Region parent) {
    ByteString key = parent.createGuards().selectMedian();
    regions.remove(parent);
    for (KeyRange range :
        List.of(new KeyRange(parent.range.start(), key), new KeyRange(key, parent.range.end()))) {
      var daughter = new Region(range, new ArrayList<>());
      parent.files.stream()
          .filter(file -> range.overlaps(KeyRange.of(file)))
          .forEach(file -> daughter.files.add(narrowReference(file, range)));
      regions.add(daughter);
    }
  }

  private static FileReference narrowReference(FileReference file, KeyRange range) {
    KeyRange bounds = range.intersect(KeyRange.of(file));
    double share = getWidth(bounds) / getWidth(KeyRange.of(file));
    return file.toBuilder()
        .setLowerBound(bounds.start())
        .setUpperBound(bounds.end())
        .setIsPartial(file.getIsPartial() || share < 1)
        .setSizeEstimateBytes((long) (share * file.getSizeEstimateBytes()))
        .build();
  }

  private void drainCompactions(Region region, int maxReferenceCount) {
    while (true) {
      Optional<CompactionPlan> plan =
          policy.planCompaction(region.files, _ -> true, /* isBusy= */ true);
      if (plan.isEmpty() || (plan.get().isDeferrable() && countReferences() <= maxReferenceCount)) {
        return;
      }
      runCompaction(region, plan.get());
    }
  }

  private void runCompaction(Region region, CompactionPlan plan) {
    ByteString startKey =
        plan.inputs().stream()
            .map(FileReference::getLowerBound)
            .min(KeyRange.KEY_ORDER)
            .orElseThrow();
    ByteString endKey =
        plan.inputs().stream()
            .map(FileReference::getUpperBound)
            .max(KeyRange.KEY_ORDER)
            .orElseThrow();
    var range = new KeyRange(startKey, endKey);
    var keys = new ArrayList<>(List.of(startKey));
    region
        .createGuards()
        .selectGuards(SplitGuards.selectFileCount(plan.getInputBytes(), schema))
        .stream()
        .filter(guard -> range.contains(guard) && !guard.equals(startKey))
        .forEach(keys::add);
    keys.add(endKey);
    region.files.removeAll(plan.inputs());
    for (int index = 0; index < keys.size() - 1; index++) {
      var bounds = new KeyRange(keys.get(index), keys.get(index + 1));
      long sizeBytes = (long) (plan.getInputBytes() * getWidth(bounds) / getWidth(range));
      region.files.add(
          plan.olderFiles().size() + index,
          describeFile(bounds, sizeBytes).setContinuesRun(index > 0).build());
    }
    rewrittenBytes += plan.getInputBytes();
  }

  private FileReference.Builder describeFile(KeyRange bounds, long sizeBytes) {
    return FileReference.newBuilder()
        .setFileId(++lastFileId)
        .addFamilyTimeRanges(FamilyTimeRange.newBuilder().setFamilyId(1))
        .setLowerBound(bounds.start())
        .setUpperBound(bounds.end())
        .setFileSizeBytes(sizeBytes)
        .setSizeEstimateBytes(sizeBytes);
  }

  private List<FileReference> listFiles() {
    return regions.stream().flatMap(region -> region.files.stream()).toList();
  }

  private long countReferences() {
    return listFiles().stream().filter(FileReference::getIsPartial).count();
  }

  private static double getWidth(KeyRange range) {
    return decodeKey(range.end()) - decodeKey(range.start());
  }

  /** The bytes of non-negative doubles have the order of their values. */
  private static ByteString encodeKey(double key) {
    return ByteString.copyFrom(ByteBuffer.allocate(Double.BYTES).putDouble(key).array());
  }

  private static double decodeKey(ByteString key) {
    return key.asReadOnlyByteBuffer().getDouble();
  }
}
