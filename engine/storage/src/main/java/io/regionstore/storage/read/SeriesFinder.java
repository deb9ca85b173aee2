package io.regionstore.storage.read;

import io.regionstore.storage.file.FileCursor;
import io.regionstore.storage.file.FileSummary;
import io.regionstore.storage.file.SeriesList;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the series of a region for a skip scan. A file with a {@link SeriesList} needs only
 * its summary. Any other source is searched once for each series that it holds.
 *
 * <p>A series that it finds may have no visible row. A key that is shorter than the prefix is a
 * series by itself.
 */
final class SeriesFinder {
  private final SourceSet sources;
  private final int prefixLength;
  private final boolean isReverse;
  private final RequestContext context;
  private final List<Position> positions = new ArrayList<>();

  /** The keys after the current series. Null if there are none. */
  private @Nullable KeyBounds remainingBounds;

  private byte[] series = Bytes.EMPTY;
  private KeyBounds seriesBounds = KeyBounds.ALL;
  private int searchCount;

  SeriesFinder(
      SourceSet sources,
      KeyBounds scanBounds,
      int prefixLength,
      boolean isReverse,
      RequestContext context) {
    this.sources = sources;
    this.prefixLength = prefixLength;
    this.isReverse = isReverse;
    this.context = context;
    this.remainingBounds = scanBounds;
    for (ArenaMemtable memtable : sources.memtables()) {
      positions.add(new MemtablePosition(memtable));
    }
    for (SourceSet.BoundedFile file : sources.files()) {
      positions.add(new FilePosition(file));
    }
  }

  /** Moves to the next series in scan direction. */
  SourceCursor.Step advance() {
    KeyBounds bounds = remainingBounds;
    if (bounds == null || bounds.isEmpty()) {
      return SourceCursor.Step.END;
    }
    if (!advancePositions(bounds)) {
      return SourceCursor.Step.BLOCKED;
    }
    if (positions.isEmpty()) {
      return SourceCursor.Step.END;
    }
    Slice first = positions.getFirst().nextSeries;
    for (Position position : positions) {
      int order = position.nextSeries.compareTo(first);
      if (isReverse ? order > 0 : order < 0) {
        first = position.nextSeries;
      }
    }
    series = first.toByteArray();
    for (Position position : positions) {
      position.isConsumed = position.nextSeries.compareTo(series) == 0;
    }
    KeyBounds allKeys =
        series.length < prefixLength ? KeyBounds.ofKey(series) : KeyBounds.ofPrefix(series);
    byte[] boundary = allKeys.getFirstBound(!isReverse);
    remainingBounds = boundary.length == 0 ? null : bounds.resumeAt(boundary, isReverse);
    seriesBounds = allKeys.intersect(bounds);
    return seriesBounds.isEmpty() ? SourceCursor.Step.END : SourceCursor.Step.ENTRY;
  }

  byte[] getSeries() {
    return series;
  }

  /** Returns the keys of the current series that are within the scan. */
  KeyBounds getSeriesBounds() {
    return seriesBounds;
  }

  /** Returns how often a file's rows were searched since the last call. */
  int takeSearchCount() {
    int count = searchCount;
    searchCount = 0;
    return count;
  }

  /** Tries every source, so that all loads start together. Returns false if one is blocked. */
  private boolean advancePositions(KeyBounds bounds) {
    boolean isBlocked = false;
    for (int index = positions.size() - 1; index >= 0; index--) {
      Position position = positions.get(index);
      if (position.isConsumed) {
        switch (position.moveInto(bounds)) {
          case ENTRY -> position.isConsumed = false;
          case END -> positions.remove(index);
          case BLOCKED -> isBlocked = true;
        }
      }
    }
    return !isBlocked;
  }

  /** The next series of one source. */
  private abstract class Position {
    final Slice nextSeries = new Slice();
    boolean isConsumed = true;

    /** Moves to the source's first series in {@code bounds}, which start after its last one. */
    abstract SourceCursor.Step moveInto(KeyBounds bounds);

    SourceCursor.Step moveToFirstRow(SourceCursor rows) {
      SourceCursor.Step step = rows.advance();
      nextSeries.set(
          rows.key.getArray(), rows.key.getOffset(), Math.min(prefixLength, rows.key.getLength()));
      return step;
    }
  }

  private final class MemtablePosition extends Position {
    private final ArenaMemtable memtable;

    MemtablePosition(ArenaMemtable memtable) {
      this.memtable = memtable;
    }

    @Override
    SourceCursor.Step moveInto(KeyBounds bounds) {
      return moveToFirstRow(memtable.openRows(SourceQuery.forFirstRow(bounds, isReverse), null));
    }
  }

  private final class FilePosition extends Position {
    private final SourceSet.BoundedFile file;
    private @Nullable SeriesList list;
    private int listIndex;

    FilePosition(SourceSet.BoundedFile file) {
      this.file = file;
    }

    @Override
    SourceCursor.Step moveInto(KeyBounds bounds) {
      if (list != null) {
        return moveToListIndex(list, listIndex + (isReverse ? -1 : 1));
      }
      KeyBounds fileBounds = bounds.intersect(file.bounds());
      if (fileBounds.isEmpty()) {
        return SourceCursor.Step.END;
      }
      FileSummary summary = file.storeFile().findSummary(sources.loader(), context);
      if (summary == null) {
        return SourceCursor.Step.BLOCKED;
      }
      list = summary.seriesPrefixLength() == prefixLength ? summary.seriesList() : null;
      if (list != null) {
        return moveToListIndex(list, list.findFirstIndex(fileBounds, isReverse));
      }
      searchCount++;
      var query = SourceQuery.forFirstRow(fileBounds, isReverse);
      return moveToFirstRow(new FileCursor(sources.loader(), file.storeFile(), query, context));
    }

    private SourceCursor.Step moveToListIndex(SeriesList seriesList, int index) {
      listIndex = index;
      return seriesList.tryReadPrefix(index, nextSeries)
          ? SourceCursor.Step.ENTRY
          : SourceCursor.Step.END;
    }
  }
}
