package io.regionstore.master.store;

import io.regionstore.metadata.RecordDeltas;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * The effect of a commit on one row.
 *
 * @param oldRow the default instance if the row was absent
 * @param newRow the default instance if the row was removed
 */
public record RowChange(String key, MetadataRow oldRow, MetadataRow newRow) {
  public static final MetadataRow ABSENT = MetadataRow.getDefaultInstance();

  public static RowChange ofAddition(MetadataRow row) {
    return new RowChange(MetadataRows.getKey(row), ABSENT, row);
  }

  /** Returns whether a region has an owner that has yet to open it, unlike a split's daughter. */
  public boolean isAssignment() {
    return hasNewOwner() && !RecordTransitions.isOpenedByOwner(newRow.getRegion());
  }

  /** Returns whether clients must find a region's range on another server. */
  public boolean isOwnerChange() {
    return isAssignment() || (hasNewOwner() && oldRow.hasRegion());
  }

  /** Returns the old row's file references, except some that the new row has too. */
  List<FileReference> listRemovedFiles() {
    RegionRecord oldRecord = MetadataRows.getRegionRecord(oldRow);
    var files =
        new ArrayList<>(
            RecordDeltas.listChangedFiles(
                oldRecord, RecordDeltas.findKeptFiles(oldRecord, newRow.getRegion())));
    files.addAll(RecordDeltas.listOwnChangeFiles(oldRecord, newRow.getRegion()));
    return files;
  }

  /** Returns whether the new row overwrites every index entry of the old one, as after a flush. */
  boolean keepsRegionIndexKeys() {
    return oldRow.hasRegion()
        && newRow.hasRegion()
        && !hasNewOwner()
        && oldRow.getRegion().getStartKey().equals(newRow.getRegion().getStartKey());
  }

  /** Returns whether the change is of garbage, or of an open region that keeps its owner. */
  boolean isMaintenance() {
    return MetadataRows.isGarbage(oldRow)
        || MetadataRows.isGarbage(newRow)
        || (keepsRegionIndexKeys() && RecordTransitions.isOpenedByOwner(oldRow.getRegion()));
  }

  boolean isRemoval() {
    return newRow.getContentCase() == MetadataRow.ContentCase.CONTENT_NOT_SET;
  }

  private boolean hasNewOwner() {
    return newRow.hasRegion() && newRow.getRegion().getOwnerId() != oldRow.getRegion().getOwnerId();
  }
}
