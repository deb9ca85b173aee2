package io.regionstore.monitoring;

import static io.regionstore.protocol.FileReferences.sumSizes;

import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A region's record, joined with its owner's last report. */
record RegionRow(RegionRecord record, String serverName, RegionState state, Totals totals) {
  /**
   * Sums over regions.
   *
   * @param referenceBytes the part of shared files that the regions have yet to rewrite
   */
  record Totals(
      int regionCount,
      int unservedCount,
      int splittingCount,
      long sizeBytes,
      double rowsPerSecond,
      int fileCount,
      int referenceCount,
      long referenceBytes) {
    static final Totals ZERO = new Totals(0, 0, 0, 0, 0, 0, 0, 0);

    static Totals sumRows(List<RegionRow> rows) {
      return rows.stream().map(RegionRow::totals).reduce(ZERO, Totals::add);
    }

    Totals add(Totals other) {
      return new Totals(
          regionCount + other.regionCount,
          unservedCount + other.unservedCount,
          splittingCount + other.splittingCount,
          sizeBytes + other.sizeBytes,
          rowsPerSecond + other.rowsPerSecond,
          fileCount + other.fileCount,
          referenceCount + other.referenceCount,
          referenceBytes + other.referenceBytes);
    }
  }

  static RegionRow join(RegionRecord record, ClusterStatusView.@Nullable Server owner) {
    RegionLoad load =
        owner == null
            ? null
            : owner
                .regionsByServerId()
                .getOrDefault(record.getOwnerId(), Map.of())
                .get(record.getRegionId());
    RegionState state = owner == null ? RegionState.UNASSIGNED : RegionLoad.getState(record, load);
    List<FileReference> references =
        record.getFilesList().stream().filter(FileReference::getIsPartial).toList();
    return new RegionRow(
        record,
        owner == null ? "" : owner.name(),
        state,
        new Totals(
            1,
            state == RegionState.UNASSIGNED || state == RegionState.OPENING ? 1 : 0,
            state == RegionState.SPLITTING ? 1 : 0,
            load == null ? sumSizes(record.getFilesList()) : load.report().getSizeBytes(),
            load == null ? 0 : load.rowsPerSecond(),
            record.getFilesCount(),
            references.size(),
            sumSizes(references)));
  }
}
