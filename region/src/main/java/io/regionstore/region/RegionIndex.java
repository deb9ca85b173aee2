package io.regionstore.region;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.storage.Memtable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The regions of one host, by id and by key. The regions of a table are disjoint. */
final class RegionIndex {
  private static final RangeIndex<Region> NO_RANGES = new RangeIndex<>(List.of(), Region::getRange);

  private final Map<Long, Region> regionsById = new LinkedHashMap<>();
  private final Map<Long, NavigableMap<ByteString, Region>> regionsByTableId = new HashMap<>();

  /**
   * The form in which requests search a table's regions. It is rebuilt on demand after a change.
   */
  private final Map<Long, RangeIndex<Region>> rangesByTableId = new HashMap<>();

  void add(Region region) {
    regionsById.put(region.getId(), region);
    regionsByTableId
        .computeIfAbsent(region.getTableId(), _ -> new TreeMap<>(KeyRange.KEY_ORDER))
        .put(region.getRange().start(), region);
    rangesByTableId.remove(region.getTableId());
  }

  /** Removes and closes {@code region}, unless that has been done. */
  void remove(Region region) {
    if (regionsById.remove(region.getId(), region)) {
      NavigableMap<ByteString, Region> tableRegions = getTableRegions(region.getTableId());
      tableRegions.remove(region.getRange().start());
      if (tableRegions.isEmpty()) {
        regionsByTableId.remove(region.getTableId());
      }
      rangesByTableId.remove(region.getTableId());
      region.close();
    }
  }

  @Nullable Region findById(long regionId) {
    return regionsById.get(regionId);
  }

  /** Returns a copy of the list of all regions. */
  List<Region> listAll() {
    return new ArrayList<>(regionsById.values());
  }

  /** Returns the memtable that all regions of a table write to, if the table has one here. */
  @Nullable Memtable findActiveMemtable(long tableId) {
    NavigableMap<ByteString, Region> tableRegions = regionsByTableId.get(tableId);
    return tableRegions == null ? null : tableRegions.firstEntry().getValue().getActiveMemtable();
  }

  Set<Long> listTableIds() {
    return new TreeSet<>(regionsByTableId.keySet());
  }

  /** Returns the regions of a table that overlap {@code range}, in key order. */
  List<Region> listOverlapping(long tableId, KeyRange range) {
    NavigableMap<ByteString, Region> tableRegions = getTableRegions(tableId);
    ByteString firstKey =
        Objects.requireNonNullElse(tableRegions.floorKey(range.start()), range.start());
    return tableRegions.tailMap(firstKey).values().stream()
        .takeWhile(
            region ->
                region.getRange().start().equals(firstKey) || region.getRange().overlaps(range))
        .filter(region -> region.getRange().overlaps(range))
        .toList();
  }

  RangeIndex<Region> getRanges(long tableId) {
    if (!regionsByTableId.containsKey(tableId)) {
      return NO_RANGES; // Only a region's removal would remove the table's entry.
    }
    return rangesByTableId.computeIfAbsent(
        tableId, id -> new RangeIndex<>(getTableRegions(id).values(), Region::getRange));
  }

  private NavigableMap<ByteString, Region> getTableRegions(long tableId) {
    NavigableMap<ByteString, Region> tableRegions = regionsByTableId.get(tableId);
    return tableRegions == null ? new TreeMap<>(KeyRange.KEY_ORDER) : tableRegions;
  }
}
