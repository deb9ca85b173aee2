package io.regionstore.master;

import io.regionstore.region.RecordTransitions;

/**
 * The effect of a commit on one row.
 *
 * @param oldRow the default instance if the row was absent
 * @param newRow the default instance if the row was removed
 */
record RowChange(String key, MetadataRow oldRow, MetadataRow newRow) {
  static final MetadataRow ABSENT = MetadataRow.getDefaultInstance();

  /** Returns whether a region has an owner that has yet to open it, unlike a split's daughter. */
  boolean isOwnerChange() {
    return newRow.hasRegion()
        && newRow.getRegion().getOwnerId() != oldRow.getRegion().getOwnerId()
        && !RecordTransitions.isOpenedByOwner(newRow.getRegion());
  }

  boolean isRemoval() {
    return newRow.getContentCase() == MetadataRow.ContentCase.CONTENT_NOT_SET;
  }
}
