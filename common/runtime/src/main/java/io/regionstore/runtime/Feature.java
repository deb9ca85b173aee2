package io.regionstore.runtime;

import java.util.Arrays;

/**
 * A stored format or a message among servers that an earlier release cannot read, with the feature
 * level that enables it. A released level never gains a feature.
 */
public enum Feature {
  /** The records of backup jobs on object storage. */
  BACKUP_JOBS(2),

  /** Shards on file servers, and the catalog records that list them. */
  ERASURE_CODING(3),

  /** Log batches and store file blocks in the template codec. */
  TEMPLATE_CODEC(3),

  /** Row statistics in the indexes of store files, and series lists in their summaries. */
  INDEX_STATISTICS(3),

  /** Store files of format version 3, which have columnar blocks. */
  COLUMNAR_BLOCKS(3),

  /** Positions in log entries, and change files in region records. */
  CHANGE_STREAMS(3),
  /** Sources and targets in schemas, and replicas' checkpoints in region records. */
  REPLICATION(3),

  /** Loaded ranges in region records. */
  BULK_LOAD(4);

  /** The level of a cluster that release 0.3.0 or an earlier one has created. */
  public static final int BASE_LEVEL = 1;

  /** The highest level that this build supports, and the level of a cluster that it creates. */
  public static final int SUPPORTED_LEVEL =
      Arrays.stream(values()).mapToInt(Feature::getLevel).max().orElse(BASE_LEVEL);

  private final int level;

  Feature(int level) {
    this.level = level;
  }

  public int getLevel() {
    return level;
  }
}
