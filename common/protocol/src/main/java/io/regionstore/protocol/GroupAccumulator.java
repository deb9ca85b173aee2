package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The groups of an aggregate: those of one page in a server, and those of all pages in a client.
 * Series arrive in scan order, so the groups of a series are complete once the next series starts.
 */
public final class GroupAccumulator {
  public static final int MAX_INPUT_COUNT = 32;

  /** Bounds the buckets of one series times the inputs, which are in memory together. */
  public static final int MAX_OPEN_SUMMARY_COUNT = 200_000;

  /** The objects of a group, and of each of its summaries, whether parsed or accumulated. */
  private static final int GROUP_HEAP_BYTES = 160;

  private static final int SUMMARY_HEAP_BYTES = 300;

  /** One time bucket of a series. */
  public static final class Bucket {
    private final ByteString series;
    private final long startMicros;
    private final SummaryAccumulator[] summaries;
    private long rowCount;

    /** It is 0 unless {@link #addGroup} has filled the bucket. */
    private int heapBytes;

    private Bucket(ByteString series, long startMicros, int inputCount, boolean isReverse) {
      this.series = series;
      this.startMicros = startMicros;
      summaries = new SummaryAccumulator[inputCount];
      Arrays.setAll(summaries, index -> new SummaryAccumulator(isReverse));
    }

    public void addRows(long addedCount) {
      rowCount += addedCount;
    }

    public SummaryAccumulator getSummary(int inputIndex) {
      return summaries[inputIndex];
    }
  }

  private final int inputCount;
  private final boolean isReverse;
  private final Map<Long, Bucket> bucketsByStartMicros = new TreeMap<>();
  private final Deque<Bucket> completeBuckets = new ArrayDeque<>();
  private long heapBytes;
  private ByteString series = ByteString.EMPTY;

  public GroupAccumulator(int inputCount, boolean isReverse) {
    this.inputCount = inputCount;
    this.isReverse = isReverse;
  }

  /** Completes the current series, unless it is {@code newSeries}. */
  public void enterSeries(ByteString newSeries) {
    if (!newSeries.equals(series)) {
      finishSeries();
      series = newSeries;
    }
  }

  /** Throws {@code INVALID_ARGUMENT} beyond {@link #MAX_OPEN_SUMMARY_COUNT}. */
  public Bucket getOrCreateBucket(long startMicros) {
    Bucket bucket = bucketsByStartMicros.get(startMicros);
    if (bucket == null) {
      int maxBucketCount = MAX_OPEN_SUMMARY_COUNT / Math.max(1, inputCount);
      if (bucketsByStartMicros.size() == maxBucketCount) {
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT,
            "the aggregate has more than %d time buckets; use longer buckets or a shorter time range"
                .formatted(maxBucketCount));
      }
      bucket = new Bucket(series, startMicros, inputCount, isReverse);
      bucketsByStartMicros.put(startMicros, bucket);
    }
    return bucket;
  }

  /** Adds a group of the next page. */
  public void addGroup(PartialGroup group) {
    if (!group.getRepeatsSeries()) {
      enterSeries(group.getSeries());
    }
    // The buckets of a series share its key.
    int groupBytes =
        estimateHeapBytes(group) - (bucketsByStartMicros.isEmpty() ? 0 : group.getSeries().size());
    Bucket bucket = getOrCreateBucket(group.getBucketStartMicros());
    heapBytes += Math.max(0, groupBytes - bucket.heapBytes);
    bucket.heapBytes = Math.max(bucket.heapBytes, groupBytes);
    bucket.addRows(group.getRowCount());
    for (int index = 0; index < inputCount; index++) {
      bucket.summaries[index].addSummary(group.getSummaries(index));
    }
  }

  /** Returns the number of groups that have not been taken, complete or not. */
  public int getGroupCount() {
    return completeBuckets.size() + bucketsByStartMicros.size();
  }

  /** Returns the estimated heap of the groups from {@link #addGroup} that have not been taken. */
  public long getHeapBytes() {
    return heapBytes;
  }

  public static int estimateHeapBytes(PartialGroup group) {
    return GROUP_HEAP_BYTES
        + SUMMARY_HEAP_BYTES * group.getSummariesCount()
        + group.getSerializedSize();
  }

  public void finishSeries() {
    completeBuckets.addAll(bucketsByStartMicros.values());
    bucketsByStartMicros.clear();
  }

  public boolean hasCompleteGroups() {
    return !completeBuckets.isEmpty();
  }

  /** Removes and returns the groups of the finished series. */
  public List<PartialGroup> takeCompleteGroups() {
    return takeCompleteGroups(Long.MAX_VALUE);
  }

  /** As {@link #takeCompleteGroups()}, up to the group whose heap reaches {@code maxBytes}. */
  public List<PartialGroup> takeCompleteGroups(long maxBytes) {
    var groups = new ArrayList<PartialGroup>();
    for (long takenBytes = 0; takenBytes < maxBytes && hasCompleteGroups(); ) {
      Bucket bucket = completeBuckets.remove();
      heapBytes -= bucket.heapBytes;
      takenBytes += (long) bucket.heapBytes + bucket.series.size();
      PartialGroup.Builder group =
          PartialGroup.newBuilder()
              .setSeries(bucket.series)
              .setBucketStartMicros(bucket.startMicros)
              .setRowCount(bucket.rowCount);
      for (SummaryAccumulator summary : bucket.summaries) {
        group.addSummaries(summary.encodeSummary());
      }
      groups.add(group.build());
    }
    return groups;
  }

  public void discardGroups() {
    bucketsByStartMicros.clear();
    completeBuckets.clear();
    heapBytes = 0;
  }
}
