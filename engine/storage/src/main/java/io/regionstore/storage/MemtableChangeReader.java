package io.regionstore.storage;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.memtable.MemtableChanges;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Fills {@link ChangePage}s from their memtables. The regions of a table share those, so pages with
 * disjoint key ranges share one pass over each.
 */
public final class MemtableChangeReader {
  private static final int MAX_COST_BYTES_PER_PAGE = 1 << 20;
  private static final int MAX_COST_BYTES = 2 << 20;
  private static final int EXAMINED_CHANGE_COST_BYTES = 16;

  private MemtableChangeReader() {}

  /**
   * Ends the pages early where a pass reaches its limit. It may throw {@link WouldBlockException}.
   */
  public static void readMemtables(List<ChangePage> pages, ReadContext context) {
    long costBytes = 0;
    for (List<ChangePage> disjointPages : partitionByOverlap(pages)) {
      if (costBytes >= MAX_COST_BYTES) {
        disjointPages.forEach(page -> page.endBefore(page.getStartKey()));
        continue;
      }
      var pagesByMemtable = new LinkedHashMap<Memtable, List<ChangePage>>();
      for (ChangePage page : disjointPages) {
        for (Memtable memtable : page.getMemtables()) {
          pagesByMemtable.computeIfAbsent(memtable, _ -> new ArrayList<>()).add(page);
        }
      }
      for (var entry : pagesByMemtable.entrySet()) {
        costBytes += readMemtable((ArenaMemtable) entry.getKey(), entry.getValue(), context);
      }
    }
  }

  /** The pages of several consumers can overlap. */
  private static List<List<ChangePage>> partitionByOverlap(List<ChangePage> pages) {
    var groups = new ArrayList<List<ChangePage>>();
    for (ChangePage page :
        pages.stream()
            .sorted(Comparator.comparing(page -> page.getRange().start(), KeyRange.KEY_ORDER))
            .toList()) {
      groups.stream()
          .filter(group -> !group.getLast().getRange().overlaps(page.getRange()))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(page), () -> groups.add(new ArrayList<>(List.of(page))));
    }
    return groups;
  }

  /** Returns the cost of the pass. */
  private static long readMemtable(
      ArenaMemtable memtable, List<ChangePage> pages, ReadContext context) {
    ByteString startKey =
        pages.stream().map(ChangePage::getStartKey).min(KeyRange.KEY_ORDER).orElseThrow();
    byte[] endKey =
        pages.stream()
            .map(ChangePage::getEndKey)
            .max(KeyRange.KEY_ORDER)
            .orElseThrow()
            .toByteArray();
    long maxCostBytes = Math.min(MAX_COST_BYTES, (long) MAX_COST_BYTES_PER_PAGE * pages.size());
    var pageIndex = new RangeIndex<>(pages, ChangePage::getRange);
    MemtableChanges.Cursor changes = memtable.getChanges().openCursor(startKey);
    Slice key = changes.key;
    long costBytes = 0;
    while (changes.advance() == SourceCursor.Step.ENTRY && key.compareTo(endKey) < 0) {
      if (costBytes >= maxCostBytes) {
        ByteString unreadKey = ByteString.copyFrom(key.toByteArray());
        pages.forEach(page -> page.endBefore(unreadKey));
        break;
      }
      costBytes += EXAMINED_CHANGE_COST_BYTES;
      ChangePage page =
          pageIndex.find(
              key.getArray(),
              key.getOffset() + ChangeKeys.ROW_KEY_OFFSET,
              key.getLength() - ChangeKeys.ROW_KEY_OFFSET);
      if (page != null && page.coversChangeKey(key)) {
        Slice mutations = changes.readMutations();
        context.reserveRowMemory(mutations.getLength());
        page.addRowChange(
            key.copyView(), changes.getStreamId(), changes.getSourcePosition(), mutations);
        costBytes += key.getLength() + mutations.getLength();
      }
    }
    return costBytes;
  }
}
