package io.regionstore.storage.policy;

import static io.regionstore.protocol.FileReferences.sumSizes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.TableSchema;
import io.regionstore.storage.CompactionPlan;
import io.regionstore.storage.TestData;
import io.regionstore.storage.file.FileHistory;
import io.regionstore.storage.file.FileStatistics;
import io.regionstore.storage.file.TimestampSampler;
import io.regionstore.storage.row.Retention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the policy on one region with an age limit of 100 days. A file is modelled as its bytes by
 * timestamp. One of 600 servers flushes about 50 times a day, and one of 48 about 650 times.
 */
final class ExpirySimulationTest {
  private static final long DAY_MICROS = 86_400_000_000L;
  private static final int MAX_AGE_DAYS = 100;
  private static final long MAX_AGE_MICROS = MAX_AGE_DAYS * DAY_MICROS;

  /** The share of each flush whose timestamps differ from the time of the flush. */
  enum Skew {
    NONE(0, 0),
    STALE(0.001, -5000),
    FUTURE(0.001, 5000),
    LATE(0.05, -7),
    /** One of a region's ten vehicles. */
    TENTH_STALE(0.1, -5000),
    TENTH_FUTURE(0.1, 5000);

    final double share;
    final long offsetMicros;

    Skew(double share, int offsetDays) {
      this.share = share;
      offsetMicros = offsetDays * DAY_MICROS;
    }
  }

  private record Cells(long timestampMicros, int sizeBytes) {}

  private final List<FileReference> files = new ArrayList<>();
  private final Map<Long, List<Cells>> cellsByFileId = new HashMap<>();
  private final TreeMap<Long, Long> liveBytesByTimestamp = new TreeMap<>();
  private TableSchema schema = TestData.createSchema(0, TestData.limitAge(MAX_AGE_MICROS));
  private long nowMicros = 20_000 * DAY_MICROS;
  private long lastFileId;
  private long liveBytes;
  private long flushedBytes;
  private long writtenBytes;
  private double peakSpaceRatio;
  private int peakFileCount;

  @ParameterizedTest
  @CsvSource({
    "8, 7500, 50, NONE",
    "8, 3100, 50, NONE",
    "8, 100, 50, NONE",
    "8, 7350, 650, NONE",
    "0, 7500, 50, NONE",
    "0, 3100, 50, NONE",
    "0, 10, 50, NONE",
    "0, 7500, 2, NONE",
    "0, 1000, 200, NONE",
    "0, 7350, 650, NONE",
    "0, 100, 650, NONE",
    "8, 7500, 50, STALE",
    "8, 7500, 50, FUTURE",
    "8, 7500, 50, LATE",
    "8, 7500, 50, TENTH_STALE",
    "8, 7500, 50, TENTH_FUTURE",
    "0, 3100, 50, STALE",
    "0, 3100, 50, FUTURE",
    "0, 3100, 50, LATE",
    "0, 3100, 50, TENTH_STALE",
    "0, 3100, 50, TENTH_FUTURE"
  })
  void boundsSpaceAndWriteAmplification(
      int seriesPrefixLength, int regionMegabytes, int flushesPerDay, Skew skew) {
    schema = schema.toBuilder().setSeriesPrefixLength(seriesPrefixLength).build();

    runDays(flushesPerDay > 50 ? 130 : 250, regionMegabytes, flushesPerDay, skew);

    assertThat(peakSpaceRatio).isBetween(1.0, skew.share < 0.1 ? 1.05 : 1.15);
    assertThat((double) writtenBytes / flushedBytes).isLessThanOrEqualTo(4);
    assertThat(peakFileCount).isLessThan(80);
  }

  @Test
  void keepsWindowsInRequestedRewrite() {
    runDays(120, 3100, 50, Skew.NONE);
    long requestedBytes = sumSizes(files);
    Set<Long> fileIds = Set.copyOf(cellsByFileId.keySet());
    var policy = new ReclaimPolicy(new Retention(schema, nowMicros), 0);

    while (!Collections.disjoint(fileIds, cellsByFileId.keySet())) {
      runCompaction(policy.planRequestedRewrite(files, fileIds).orElseThrow());
    }
    runDays(130, 3100, 50, Skew.NONE);

    assertThat(peakSpaceRatio).isBetween(1.0, 1.15);
    assertThat((double) (writtenBytes - requestedBytes) / flushedBytes).isLessThanOrEqualTo(4);
  }

  @Test
  void mergesWindowsUpToLastDeleteInRequestedRewrite() {
    runDays(120, 3100, 50, Skew.NONE);
    files.set(10, files.get(10).toBuilder().setHasDeletes(true).build());

    CompactionPlan plan =
        new ReclaimPolicy(new Retention(schema, nowMicros), 0)
            .planRequestedRewrite(files, cellsByFileId.keySet())
            .orElseThrow();

    assertThat(plan.inputs()).isEqualTo(files.subList(0, 11));
  }

  @Test
  void boundsSpaceAfterACompactionOfAllFiles() {
    runDays(120, 3100, 50, Skew.NONE);
    runCompaction(CompactionPlan.createPlan(files, 0, files.size(), 1));

    runDays(130, 3100, 50, Skew.NONE);

    assertThat(peakSpaceRatio).isBetween(1.0, 1.15);
  }

  @Test
  void rewritesExpiredWindowBehindRemainderOfEarlierOne() {
    long expiredMicros = nowMicros - 2 * MAX_AGE_MICROS;
    var futureCells = new Cells(nowMicros + Skew.FUTURE.offsetMicros, 1000);
    for (int expiredBytes : List.of(1000, 1_000_000)) {
      files.add(
          writeFile(
              List.of(new Cells(expiredMicros, expiredBytes), futureCells),
              FileHistory.ofFlush(expiredMicros)));
    }
    flushCells(List.of(new Cells(nowMicros, 24_000_000)));

    drainCompactions();

    assertThat(sumSizes(files)).isEqualTo(24_002_000);
  }

  private void runDays(int dayCount, int regionMegabytes, int flushesPerDay, Skew skew) {
    int flushBytes = (int) (regionMegabytes * 1_000_000L / MAX_AGE_DAYS / flushesPerDay);
    int skewedBytes = (int) (skew.share * flushBytes);
    for (int count = 0; count < dayCount * flushesPerDay; count++) {
      nowMicros += DAY_MICROS / flushesPerDay;
      flushCells(
          List.of(
              new Cells(nowMicros, flushBytes - skewedBytes),
              new Cells(nowMicros + skew.offsetMicros, skewedBytes)));
      while (liveBytesByTimestamp.firstKey() < nowMicros - MAX_AGE_MICROS) {
        liveBytes -= liveBytesByTimestamp.pollFirstEntry().getValue();
      }
      peakSpaceRatio = Math.max(peakSpaceRatio, (double) sumSizes(files) / liveBytes);
      peakFileCount = Math.max(peakFileCount, files.size());
      drainCompactions();
    }
  }

  private void flushCells(List<Cells> content) {
    for (Cells cells : content) {
      liveBytesByTimestamp.merge(cells.timestampMicros, (long) cells.sizeBytes, Long::sum);
      liveBytes += cells.sizeBytes;
      flushedBytes += cells.sizeBytes;
    }
    files.add(writeFile(content, FileHistory.ofFlush(nowMicros)));
  }

  private void drainCompactions() {
    var policy = new CompactionPolicy(new Retention(schema, nowMicros), 0, 1 << 30);
    for (int count = 0; ; count++) {
      Optional<CompactionPlan> plan = policy.planCompaction(files, _ -> true, /* isBusy= */ false);
      if (plan.isEmpty()) {
        return;
      }
      assertThat(count).as("consecutive compactions").isLessThan(100);
      runCompaction(plan.get());
    }
  }

  private void runCompaction(CompactionPlan plan) {
    Retention retention =
        new ReclaimPolicy(new Retention(schema, nowMicros), 0).selectRetention(plan.olderFiles());
    List<Cells> content =
        plan.inputs().stream()
            .flatMap(file -> cellsByFileId.remove(file.getFileId()).stream())
            .filter(cells -> !retention.isFamilyExpired(1, cells.timestampMicros))
            .toList();
    int startIndex = plan.olderFiles().size();
    files.subList(startIndex, startIndex + plan.inputs().size()).clear();
    if (!content.isEmpty()) {
      files.add(startIndex, writeFile(content, FileHistory.ofMerge(plan.inputs(), nowMicros)));
    }
  }

  private FileReference writeFile(List<Cells> content, FileHistory history) {
    var sampler = new TimestampSampler(1);
    content.forEach(cells -> sampler.addCell(cells.timestampMicros, cells.sizeBytes));
    long sizeBytes = content.stream().mapToLong(Cells::sizeBytes).sum();
    writtenBytes += sizeBytes;
    cellsByFileId.put(++lastFileId, content);
    return FileStatistics.completeReference(
        FileReference.newBuilder()
            .setFileId(lastFileId)
            .setLowerBound(ByteString.copyFromUtf8(Long.toString(history.firstMicros())))
            .setFileSizeBytes(sizeBytes)
            .setSizeEstimateBytes(sizeBytes)
            .addFamilyTimeRanges(sampler.buildRange())
            .build(),
        history,
        new Retention(schema, nowMicros));
  }
}
