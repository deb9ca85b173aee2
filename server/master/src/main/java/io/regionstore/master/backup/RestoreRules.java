package io.regionstore.master.backup;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.master.store.CommitRules;
import io.regionstore.master.table.SchemaRules;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.TableSchema;
import java.util.HashSet;
import java.util.List;

/** Throws {@code INVALID_ARGUMENT} for metadata from a backup that would break an invariant. */
public final class RestoreRules {
  private RestoreRules() {}

  public static void checkSchema(TableSchema schema) {
    // A replica in a catch-up can exceed the limit on families, with those that it has yet to drop.
    TableSchema emptySchema = schema.toBuilder().clearFamilies().clearRetiredRules().build();
    var _ = SchemaRules.createSchema(emptySchema, /* tableId= */ 0);
    SchemaRules.checkRetiredRulesSize(schema);
    checkArgument(!schema.hasPendingSchemaChange(), "the schema has a pending drop");
    var familyIds = new HashSet<Integer>();
    var names = new HashSet<String>();
    for (FamilySchema family : schema.getFamiliesList()) {
      var _ =
          SchemaRules.createSchema(
              emptySchema.toBuilder().addFamilies(family).build(), /* tableId= */ 0);
      checkArgument(
          names.add(family.getName()), "the column family '" + family.getName() + "' is repeated");
      int familyId = family.getFamilyId();
      checkArgument(
          familyId > 0 && familyId <= schema.getLastFamilyId() && familyIds.add(familyId),
          "familyId=%d is repeated, or outside 1 to %d"
              .formatted(familyId, schema.getLastFamilyId()));
    }
  }

  /**
   * TILING: {@code regions} must be adjacent, from {@code startKey} on. A boundary may be longer
   * than any key: an automatic split can choose the successor of a key, or the bound of a scan.
   */
  static void checkRanges(ByteString startKey, List<RegionRecord> regions) {
    checkArgument(
        CommitRules.isTiling(new KeyRange(startKey, regions.getLast().getEndKey()), regions),
        "the regions of the restore have a gap or an overlap");
    for (RegionRecord region : regions) {
      for (FileReference file : region.getFilesList()) {
        checkArgument(
            KeyRange.of(region).encloses(KeyRange.of(file)),
            "the bounds of fileId=" + file.getFileId() + " exceed the range of its region");
      }
    }
  }

  /**
   * Returns {@code region} without the operation times of its source cluster, whose uptime differs.
   * No operation on the source table is retried on the restored one.
   */
  static RegionRecord expireOperationIds(RegionRecord region, long uptimeMicros) {
    RegionRecord.Builder result =
        region.toBuilder().clearDiscardedOperationTimeNanos().clearDiscardedRangeDeleteTimeNanos();
    for (FileReference.Builder file : result.getFilesBuilderList()) {
      if (file.hasMaxOperationTimeNanos()) {
        file.setMaxOperationTimeNanos(0);
      }
      if (file.hasErasableOperationTimeNanos()) {
        file.setErasableOperationTimeNanos(0);
      }
    }
    // The time of a range tombstone also starts the deadline for the erasure of its rows.
    for (RangeTombstone.Builder tombstone : result.getRangeTombstonesBuilderList()) {
      tombstone.setOperationTimeNanos(
          Math.min(tombstone.getOperationTimeNanos(), uptimeMicros * 1_000));
    }
    return result.build();
  }

  /** Any other file could belong to another table, or be deleted while the new table uses it. */
  static void checkFile(FileReference reference, FileRecord file, long expectedCreatorId) {
    checkArgument(
        file.getCreatorId() == expectedCreatorId,
        "fileId=" + reference.getFileId() + " was not created by this restore");
    checkArgument(
        reference.getStartOffset() >= 0
            && reference.getFileSizeBytes() > 0
            && reference.getFileSizeBytes() <= file.getSealedLength() - reference.getStartOffset(),
        "a reference exceeds the sealed length of fileId=" + reference.getFileId());
  }
}
