package io.regionstore.region.commit;

import io.regionstore.protocol.Limits;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Divides regions into groups whose records, with their next files, fit one commit. */
public final class CommitBatches {
  /** Far below {@link CommitQueue#MAX_COMMIT_BYTES}, because regions can split during their job. */
  private static final long TARGET_COMMIT_BYTES = 8 << 20;

  /** A file reference without its time ranges: two row keys, and fields of a fixed size. */
  private static final long MAX_REFERENCE_BASE_BYTES = 2L * Limits.MAX_KEY_BYTES + 512;

  /** The time range of one family in a file reference, with its quantiles. */
  private static final long MAX_FAMILY_RANGE_BYTES = 208;

  private CommitBatches() {}

  /** Returns consecutive sublists. Only one with a single element can exceed the target size. */
  public static <T> List<List<T>> partitionByRecordBytes(
      HostContext host, List<T> elements, Function<T, Region> getRegion) {
    var batches = new ArrayList<List<T>>();
    long batchBytes = 0;
    for (T element : elements) {
      long recordBytes = estimateNextRecordBytes(host, getRegion.apply(element));
      if (batches.isEmpty()
          || batches.getLast().size() == FlushBatches.MAX_REGIONS_PER_JOB
          || batchBytes + recordBytes > TARGET_COMMIT_BYTES) {
        batches.add(new ArrayList<>());
        batchBytes = 0;
      }
      batches.getLast().add(element);
      batchBytes += recordBytes;
    }
    return batches;
  }

  private static long estimateNextRecordBytes(HostContext host, Region region) {
    TableSchema schema = host.cluster().findSchema(region.getTableId());
    int familyCount = schema == null ? 0 : schema.getFamiliesCount();
    return region.getRecord().getSerializedSize()
        + region.getReservedReferenceCount()
            * (MAX_REFERENCE_BASE_BYTES + familyCount * MAX_FAMILY_RANGE_BYTES);
  }
}
