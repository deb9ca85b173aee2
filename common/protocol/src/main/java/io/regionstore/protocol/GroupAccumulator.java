package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** One time bucket of the current series. */
  public static final class Bucket {
    private final SummaryAccumulator[] summaries;
    private long rowCount;

    private Bucket(int inputCount, boolean isReverse) {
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
  private List<PartialGroup> completeGroups = new ArrayList<>();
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
      bucket = new Bucket(inputCount, isReverse);
      bucketsByStartMicros.put(startMicros, bucket);
    }
    return bucket;
  }

  /** Adds a group of the next page. */
  public void addGroup(PartialGroup group) {
    enterSeries(group.getSeries());
    Bucket bucket = getOrCreateBucket(group.getBucketStartMicros());
    bucket.addRows(group.getRowCount());
    for (int index = 0; index < inputCount; index++) {
      bucket.summaries[index].addSummary(group.getSummaries(index));
    }
  }

  /** Returns the number of groups that have not been taken, complete or not. */
  public int getGroupCount() {
    return completeGroups.size() + bucketsByStartMicros.size();
  }

  public void finishSeries() {
    bucketsByStartMicros.forEach(
        (startMicros, bucket) -> {
          PartialGroup.Builder group =
              PartialGroup.newBuilder()
                  .setSeries(series)
                  .setBucketStartMicros(startMicros)
                  .setRowCount(bucket.rowCount);
          for (SummaryAccumulator summary : bucket.summaries) {
            group.addSummaries(summary.encodeSummary());
          }
          completeGroups.add(group.build());
        });
    bucketsByStartMicros.clear();
  }

  /** Removes and returns the groups of the finished series. */
  public List<PartialGroup> takeCompleteGroups() {
    List<PartialGroup> groups = completeGroups;
    completeGroups = new ArrayList<>();
    return groups;
  }
}
