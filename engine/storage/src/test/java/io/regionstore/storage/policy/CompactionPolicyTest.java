package io.regionstore.storage.policy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import io.regionstore.storage.TestData;
import io.regionstore.storage.row.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the policy on file sizes alone, while a region grows to 10 GiB. */
final class CompactionPolicyTest {
  private static final long MIB = 1 << 20;
  private static final long MAX_FILE_BYTES = 1024 * MIB;

  private final List<FileReference> files = new ArrayList<>();
  private long lastFileId;

  @ParameterizedTest
  @CsvSource({"8, 1, 2.7, 43", "8, 10, 1.9, 39", "0, 1, 6.5, 25", "0, 10, 4.5, 25"})
  void boundsRewritesAndFileCount(
      int seriesPrefixLength, int meanFlushMib, double maxRewriteCount, int maxFileCount) {
    CompactionPolicy policy = createPolicy(seriesPrefixLength);
    var random = new Random(1);
    long flushedBytes = 0;
    long rewrittenBytes = 0;
    int peakFileCount = 0;
    while (flushedBytes < 10 * MAX_FILE_BYTES) {
      long sizeBytes = random.nextLong(meanFlushMib * MIB / 2, meanFlushMib * MIB * 3 / 2);
      files.addAll(createFiles(sizeBytes));
      flushedBytes += sizeBytes;
      rewrittenBytes += drainCompactions(policy);
      peakFileCount = Math.max(peakFileCount, files.size());
    }

    assertThat((double) rewrittenBytes / flushedBytes).isLessThan(maxRewriteCount);
    assertThat(peakFileCount).isLessThan(maxFileCount);
  }

  @Test
  void boundsTheFileCountWhenNoSizesAreSimilar() {
    for (double sizeBytes = 400 * MIB; sizeBytes > 32 << 10; sizeBytes /= 1.6) {
      files.addAll(createFiles((long) sizeBytes));
    }
    assertThat(files).hasSizeGreaterThan(20);

    drainCompactions(createPolicy(0));

    assertThat(files).hasSizeLessThanOrEqualTo(14);
  }

  @Test
  void mergesManySmallFilesOfOneJob() {
    for (FileReference file : createFiles(250 * MAX_FILE_BYTES)) {
      files.add(file.toBuilder().setFileSizeBytes(4096).setSizeEstimateBytes(4096).build());
    }

    drainCompactions(createPolicy(0));

    assertThat(files).hasSizeLessThanOrEqualTo(100);
  }

  @Test
  void defersAReferenceWhileTheRestOfItsFileIsLive() {
    List<FileReference> half =
        List.of(
            createFiles(100 * MIB).getFirst().toBuilder()
                .setIsPartial(true)
                .setSizeEstimateBytes(50 * MIB)
                .build());

    assertThat(
            createPolicy(0)
                .planCompaction(half, _ -> true, /* isBusy= */ false)
                .orElseThrow()
                .isDeferrable())
        .isTrue();
    assertThat(
            createPolicy(0)
                .planCompaction(half, _ -> false, /* isBusy= */ false)
                .orElseThrow()
                .isDeferrable())
        .isFalse();
  }

  @Test
  void doesNotMergeLargeFilesWithAscendingKeys() {
    createFiles(20 * MAX_FILE_BYTES)
        .forEach(
            file ->
                files.add(
                    file.toBuilder().clearContinuesRun().setFileSizeBytes(300 * MIB).build()));

    assertThat(drainCompactions(createPolicy(0))).isZero();
  }

  @Test
  void unpacksOldFileOnlyOnceItIsMostlyDead() {
    List<FileReference> packed =
        List.of(createFiles(MIB).getFirst().toBuilder().setPackedAtMicros(-3_600_000_000L).build());

    assertThat(createPolicy(0).planCompaction(packed, _ -> true, /* isBusy= */ false)).isEmpty();
    assertThat(
            createPolicy(0)
                .planCompaction(packed, _ -> false, /* isBusy= */ false)
                .orElseThrow()
                .inputs())
        .isEqualTo(packed);
  }

  /** Returns the bytes that were rewritten. */
  private long drainCompactions(CompactionPolicy policy) {
    long rewrittenBytes = 0;
    for (var plan = policy.planCompaction(files, _ -> false, /* isBusy= */ false);
        plan.isPresent();
        plan = policy.planCompaction(files, _ -> false, /* isBusy= */ false)) {
      List<FileReference> inputs = plan.get().inputs();
      long sizeBytes = inputs.stream().mapToLong(FileReference::getSizeEstimateBytes).sum();
      int index = files.indexOf(inputs.getFirst());
      files.removeAll(inputs);
      files.addAll(index, createFiles(sizeBytes));
      rewrittenBytes += sizeBytes;
      assertThat(rewrittenBytes).isLessThan(100 * MAX_FILE_BYTES);
    }
    return rewrittenBytes;
  }

  /** Returns the output of one job, which covers all keys. */
  private List<FileReference> createFiles(long totalBytes) {
    var output = new ArrayList<FileReference>();
    for (long remainingBytes = totalBytes; remainingBytes > 0; remainingBytes -= MAX_FILE_BYTES) {
      long sizeBytes = Math.min(remainingBytes, MAX_FILE_BYTES);
      output.add(
          FileReference.newBuilder()
              .setFileId(++lastFileId)
              .setContinuesRun(!output.isEmpty())
              .setFileSizeBytes(sizeBytes)
              .setSizeEstimateBytes(sizeBytes)
              .setLowerBound(ByteString.copyFrom(new byte[] {(byte) output.size()}))
              .setUpperBound(ByteString.copyFrom(new byte[] {(byte) (output.size() + 1)}))
              .addFamilyTimeRanges(FamilyTimeRange.newBuilder().setFamilyId(1))
              .build());
    }
    return output;
  }

  private static CompactionPolicy createPolicy(int seriesPrefixLength) {
    return new CompactionPolicy(
        new Retention(TestData.createSchema(seriesPrefixLength, TestData.limitAge(1000)), 0),
        0,
        MAX_FILE_BYTES);
  }
}
