package io.regionstore.region.core;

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
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The regions of one host, by id and by key. The regions of a table are disjoint. */
public final class RegionIndex {
  private static final RangeIndex<Region> NO_RANGES = new RangeIndex<>(List.of(), Region::getRange);

  /** Beyond this, a new index costs less than a copy for each change. */
  private static final int MAX_CHANGED_RANGE_COUNT = 16;

  private final Map<Long, Region> regionsById = new LinkedHashMap<>();
  private final Map<Long, NavigableMap<ByteString, Region>> regionsByTableId = new HashMap<>();

  /** The form in which requests search a table's regions. It is updated on demand. */
  private final Map<Long, RangeIndex<Region>> rangesByTableId = new HashMap<>();

  /** The key ranges in which each element of {@link #rangesByTableId} is outdated. */
  private final Map<Long, List<KeyRange>> changedRangesByTableId = new HashMap<>();

  private final SharedFileUsage sharedFileUsage = new SharedFileUsage();
  private final List<Consumer<Region>> additionListeners = new ArrayList<>();
  private final List<Consumer<Region>> removalListeners = new ArrayList<>();

  public SharedFileUsage getSharedFileUsage() {
    return sharedFileUsage;
  }

  public void addAdditionListener(Consumer<Region> listener) {
    additionListeners.add(listener);
  }

  public void addRemovalListener(Consumer<Region> listener) {
    removalListeners.add(listener);
  }

  public void add(Region region) {
    regionsById.put(region.getId(), region);
    regionsByTableId
        .computeIfAbsent(region.getTableId(), _ -> new TreeMap<>(KeyRange.KEY_ORDER))
        .put(region.getRange().start(), region);
    recordChange(region);
    additionListeners.forEach(listener -> listener.accept(region));
  }

  /** Removes and closes {@code region}, unless that has been done. */
  public void remove(Region region) {
    if (regionsById.remove(region.getId(), region)) {
      NavigableMap<ByteString, Region> tableRegions = getTableRegions(region.getTableId());
      tableRegions.remove(region.getRange().start());
      if (tableRegions.isEmpty()) {
        regionsByTableId.remove(region.getTableId());
      }
      recordChange(region);
      region.close();
      removalListeners.forEach(listener -> listener.accept(region));
    }
  }

  public @Nullable Region findById(long regionId) {
    return regionsById.get(regionId);
  }

  /** Returns a copy of the list of all regions. */
  public List<Region> listAll() {
    return new ArrayList<>(regionsById.values());
  }

  /** Returns the memtable that all regions of a table write to, if the table has one here. */
  public @Nullable Memtable findActiveMemtable(long tableId) {
    NavigableMap<ByteString, Region> tableRegions = regionsByTableId.get(tableId);
    return tableRegions == null ? null : tableRegions.firstEntry().getValue().getActiveMemtable();
  }

  /** Returns whether no region is opening, splitting, merging, moving or lost. */
  public boolean areAllOnline() {
    return regionsById.values().stream().allMatch(Region::isOnline);
  }

  public int getRegionCount() {
    return regionsById.size();
  }

  /** Returns the regions of each table, in key order. */
  public List<List<Region>> listTables() {
    return regionsByTableId.keySet().stream().map(id -> getRanges(id).getValues()).toList();
  }

  public List<Long> listTableIds() {
    return new ArrayList<>(regionsByTableId.keySet());
  }

  /** Returns the regions of a table that overlap {@code range}, in key order. */
  public List<Region> listOverlapping(long tableId, KeyRange range) {
    NavigableMap<ByteString, Region> tableRegions = getTableRegions(tableId);
    ByteString firstKey =
        Objects.requireNonNullElse(tableRegions.floorKey(range.start()), range.start());
    // A stream over a view of a TreeMap would first count the whole view.
    var regions = new ArrayList<Region>();
    for (Region region : tableRegions.tailMap(firstKey).values()) {
      if (region.getRange().overlaps(range)) {
        regions.add(region);
      } else if (!region.getRange().start().equals(firstKey)) {
        break;
      }
    }
    return regions;
  }

  public RangeIndex<Region> getRanges(long tableId) {
    if (!regionsByTableId.containsKey(tableId)) {
      return NO_RANGES; // Only a region's removal would remove the table's entry.
    }
    List<KeyRange> changedRanges = changedRangesByTableId.remove(tableId);
    if (changedRanges != null) {
      for (KeyRange range : changedRanges) {
        List<Region> regions =
            listOverlapping(tableId, range).stream()
                .filter(region -> range.contains(region.getRange().start()))
                .toList();
        rangesByTableId.computeIfPresent(
            tableId,
            (_, ranges) ->
                ranges.replaceValues(range, new RangeIndex<>(regions, Region::getRange)));
      }
    }
    return rangesByTableId.computeIfAbsent(
        tableId, id -> new RangeIndex<>(getTableRegions(id).values(), Region::getRange));
  }

  private void recordChange(Region region) {
    long tableId = region.getTableId();
    if (rangesByTableId.containsKey(tableId)) {
      List<KeyRange> changedRanges =
          changedRangesByTableId.computeIfAbsent(tableId, _ -> new ArrayList<>());
      changedRanges.add(region.getRange());
      if (changedRanges.size() > MAX_CHANGED_RANGE_COUNT
          || !regionsByTableId.containsKey(tableId)) {
        changedRangesByTableId.remove(tableId);
        rangesByTableId.remove(tableId);
      }
    }
  }

  private NavigableMap<ByteString, Region> getTableRegions(long tableId) {
    NavigableMap<ByteString, Region> tableRegions = regionsByTableId.get(tableId);
    return tableRegions == null ? new TreeMap<>(KeyRange.KEY_ORDER) : tableRegions;
  }
}
