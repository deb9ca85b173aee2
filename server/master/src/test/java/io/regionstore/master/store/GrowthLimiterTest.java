package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AppliedRetention;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.RegionRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowthLimiterTest {
  private final MetadataFixture metadata = new MetadataFixture();
  private final GrowthLimiter exhaustedLimiter = new GrowthLimiter(1, metadata.state);
  private final CommitRequest.Builder fileAddition =
      metadata
          .createRequest(
              metadata.getFirstRegion(),
              List.of(MetadataFixture.flush(metadata.getFirstRegion(), 1)))
          .toBuilder();

  @Test
  void rejectsFlushThatAddsFile() {
    assertThat(exhaustedLimiter.findCommitRestriction(fileAddition.build()))
        .contains(GrowthRestriction.NO_FLUSHES);
  }

  @Test
  void admitsReplayThatAddsFile() {
    assertThat(exhaustedLimiter.findCommitRestriction(fileAddition.setIsOpening(true).build()))
        .isEmpty();
  }

  @Test
  void admitsCompactionThatAddsFile() {
    fileAddition.setAppliedRetention(AppliedRetention.getDefaultInstance());

    assertThat(exhaustedLimiter.findCommitRestriction(fileAddition.build())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0.74, 0, true", "0.76, 0, false", "0.74, 1, false"})
  void admitsFlushOnlyOfRequestedTableAndWithinCapacity(
      double heapFraction, long tableIdOffset, boolean isAdmissionExpected) {
    long heapBytes = (long) (metadata.state.getTablesSize().heapBytes() / heapFraction);
    var limiter = new GrowthLimiter(heapBytes, metadata.state);
    var flush = new CompletableFuture<Void>();
    var _ =
        limiter.runRequestedFlush(
            metadata.getFirstRegion().getTableId() + tableIdOffset, () -> flush);

    assertThat(limiter.findCommitRestriction(fileAddition.build()).isEmpty())
        .isEqualTo(isAdmissionExpected);

    flush.complete(null);
    assertThat(limiter.findCommitRestriction(fileAddition.build()))
        .contains(GrowthRestriction.NO_FLUSHES);
  }

  @Test
  void rejectsRequestedFlushOfTableThatIsTooLargeForBackup() {
    RegionRecord.Builder record = metadata.getFirstRegion().toBuilder();
    record.addFilesBuilder().setFileId(2).setLowerBound(ByteString.copyFrom(new byte[4_000]));
    metadata.putRegion(record.build());
    CommitRequest flush =
        metadata.createRequest(record.build(), List.of(MetadataFixture.flush(record.build(), 1)));
    var limiter =
        new GrowthLimiter(
            (long) (metadata.state.getTablesSize().heapBytes() / 0.65), metadata.state);
    var _ = limiter.runRequestedFlush(record.getTableId(), CompletableFuture::new);

    assertThat(limiter.findCommitRestriction(flush)).contains(GrowthRestriction.NO_FLUSHES);
  }

  @Test
  void rejectsFlushOfRepeatedCompactionAfterEarlierOneHasAddedMetadata() {
    var limiter = new GrowthLimiter(metadata.state.getTablesSize().heapBytes(), metadata.state);
    long tableId = metadata.getFirstRegion().getTableId();
    var compaction = new CompletableFuture<Void>();
    var _ = limiter.runRequestedCompaction(tableId, () -> compaction);
    assertThat(limiter.hasCapacityForRequestedFlush(tableId)).isTrue();
    metadata.putRegion(MetadataFixture.flush(metadata.getFirstRegion(), 1));
    compaction.complete(null);
    limiter.refreshState();

    var _ = limiter.runRequestedCompaction(tableId, CompletableFuture::new);

    assertThat(limiter.hasCapacityForRequestedFlush(tableId)).isFalse();
  }

  @Test
  void restrictsSplitsAboveLimitOnAllSplitKeys() {
    var limiter = new GrowthLimiter(1L << 40, metadata.state);
    int keyBytes = 1 << 20;
    for (int index = 1; index <= TableQuota.MAX_SPLIT_KEY_BYTES / keyBytes + 1; index++) {
      assertThat(limiter.getRestriction()).isEqualTo(GrowthRestriction.NO_RESTRICTION);
      var key = new byte[keyBytes];
      key[0] = (byte) index;
      RegionRecord.Builder record = metadata.getFirstRegion().toBuilder();
      metadata.putRegion(
          record.setRegionId(1_000 + index).setStartKey(ByteString.copyFrom(key)).build());
    }

    assertThat(limiter.getRestriction()).isEqualTo(GrowthRestriction.NO_SPLITS);
  }
}
