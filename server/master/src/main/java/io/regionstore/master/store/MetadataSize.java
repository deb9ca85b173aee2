package io.regionstore.master.store;

import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.LoadedRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;

/**
 * The size of tables' metadata in the master.
 *
 * @param heapBytes an estimate for the parsed messages and their indexes
 * @param splitKeyBytes the regions' start keys, which dominate a large cluster map
 * @param familyBytes the part of {@code heapBytes} for families and their rules, which every region
 *     server holds too
 */
public record MetadataSize(long heapBytes, long splitKeyBytes, long familyBytes) {
  public static final MetadataSize ZERO = new MetadataSize(0, 0);

  /** The record's objects and index entries, its location and its last report. */
  private static final long REGION_OVERHEAD_BYTES = 1_200;

  /**
   * The cluster map, its packed snapshot and its history hold further copies of a region's keys.
   */
  private static final long KEY_COPY_COUNT = 2;

  private static final long FILE_REFERENCE_OVERHEAD_BYTES = 320;
  private static final long TIME_RANGE_OVERHEAD_BYTES = 64;
  private static final long TOMBSTONE_OVERHEAD_BYTES = 128;
  private static final long TABLE_OVERHEAD_BYTES = 1_000;
  private static final long LOADED_RANGE_OVERHEAD_BYTES = 160;
  private static final long SEGMENT_OVERHEAD_BYTES = 320;
  private static final long FAMILY_OVERHEAD_BYTES = 128;
  private static final long RETIREMENT_OVERHEAD_BYTES = 256;
  private static final long SIMPLE_RULE_BYTES = 64;

  /** A rule with operands is two messages and a list, however short its encoding is. */
  private static final long COMPOSITE_RULE_BYTES = 192;

  public MetadataSize(long heapBytes, long splitKeyBytes) {
    this(heapBytes, splitKeyBytes, /* familyBytes= */ 0);
  }

  /** Returns zero for a row that belongs to no table. */
  public static MetadataSize estimateRowSize(MetadataRow row) {
    return switch (row.getContentCase()) {
      case TABLE -> estimateSchemaSize(row.getTable().getSchema());
      case REGION -> estimateRegionSize(row.getRegion());
      case SPLIT_PARENT -> estimateRegionSize(row.getSplitParent().getParent());
      default -> ZERO;
    };
  }

  public static MetadataSize estimateSchemaSize(TableSchema schema) {
    long familyBytes = estimateFamilyBytes(schema);
    return new MetadataSize(
        TABLE_OVERHEAD_BYTES + schema.getSerializedSize() + familyBytes, 0, familyBytes);
  }

  private static long estimateFamilyBytes(TableSchema schema) {
    long sizeBytes = 0;
    for (FamilySchema family : schema.getFamiliesList()) {
      sizeBytes +=
          FAMILY_OVERHEAD_BYTES
              + family.getName().length()
              + estimateRuleBytes(family.getRetention());
    }
    for (FamilySchema family : schema.getDroppedFamiliesList()) {
      sizeBytes += FAMILY_OVERHEAD_BYTES + estimateRuleBytes(family.getRetention());
    }
    for (RetiredRules retired : schema.getRetiredRulesList()) {
      sizeBytes += RETIREMENT_OVERHEAD_BYTES + estimateFamilyBytes(retired.getRules());
    }
    return sizeBytes;
  }

  private static long estimateRuleBytes(RetentionRule rule) {
    if (!rule.hasAnyOf() && !rule.hasAllOf()) {
      return SIMPLE_RULE_BYTES;
    }
    long sizeBytes = COMPOSITE_RULE_BYTES;
    for (RetentionRule operand :
        (rule.hasAnyOf() ? rule.getAnyOf() : rule.getAllOf()).getRulesList()) {
      sizeBytes += estimateRuleBytes(operand);
    }
    return sizeBytes;
  }

  public static MetadataSize estimateRegionSize(RegionRecord record) {
    long heapBytes =
        REGION_OVERHEAD_BYTES
            + record.getSerializedSize()
            + KEY_COPY_COUNT * (record.getStartKey().size() + record.getEndKey().size())
            + (record.getRangeTombstonesCount() + record.getChangeHistory().getRangeDeletesCount())
                * TOMBSTONE_OVERHEAD_BYTES
            + record.getReplicaSegmentsCount() * SEGMENT_OVERHEAD_BYTES;
    for (LoadedRange range : record.getLoadedRangesList()) {
      // The lists of discarded loads have spare capacity.
      heapBytes +=
          LOADED_RANGE_OVERHEAD_BYTES
              + 2L * Long.BYTES * range.getDiscardedLoads().getLoadIdsCount();
    }
    for (FileReference file : FileReferences.listAllFiles(record)) {
      heapBytes +=
          FILE_REFERENCE_OVERHEAD_BYTES
              + file.getFamilyTimeRangesCount() * TIME_RANGE_OVERHEAD_BYTES;
    }
    return new MetadataSize(heapBytes, record.getStartKey().size());
  }

  /** Returns a lower bound for records whose serialized sizes add up to {@code recordBytes}. */
  public static MetadataSize estimateMinSize(int regionCount, long recordBytes) {
    return new MetadataSize(regionCount * REGION_OVERHEAD_BYTES + recordBytes, 0);
  }

  public MetadataSize addSize(MetadataSize other) {
    return new MetadataSize(
        heapBytes + other.heapBytes,
        splitKeyBytes + other.splitKeyBytes,
        familyBytes + other.familyBytes);
  }

  public MetadataSize subtractSize(MetadataSize other) {
    return new MetadataSize(
        heapBytes - other.heapBytes,
        splitKeyBytes - other.splitKeyBytes,
        familyBytes - other.familyBytes);
  }
}
