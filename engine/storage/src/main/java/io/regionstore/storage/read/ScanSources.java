package io.regionstore.storage.read;

import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.KeyBounds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sources that one scan page merges: all but the files that are outside its time range. */
final class ScanSources {
  private final SourceSet allSources;
  private final SourceSet mergedSources;
  private final List<SourceSet.BoundedFile> maskingFiles = new ArrayList<>(0);
  private final @Nullable TimeFilter timeFilter;
  private final int tablePrefixLength;
  private final boolean isReverse;
  private final RequestContext context;

  ScanSources(SourceSet sources, CellFilter filter, boolean isReverse, RequestContext context) {
    this.allSources = sources;
    this.timeFilter = TimeFilter.createFilter(filter, isReverse);
    this.tablePrefixLength = filter.retention().schema().getSeriesPrefixLength();
    this.isReverse = isReverse;
    this.context = context;
    if (timeFilter == null) {
      mergedSources = sources;
      return;
    }
    var mergedFiles = new ArrayList<SourceSet.BoundedFile>();
    for (SourceSet.BoundedFile file : sources.files()) {
      switch (timeFilter.classifyFile(file.reference())) {
        case SELECTABLE -> mergedFiles.add(file);
        case MASKING -> maskingFiles.add(file);
        case IRRELEVANT -> {}
      }
    }
    mergedSources =
        new SourceSet(sources.loader(), sources.bounds(), sources.memtables(), mergedFiles);
  }

  /** Returns the rows in {@code bounds}, which lie within the region's. */
  SourceCursor openRows(KeyBounds bounds, int expectedRowCount) {
    byte[] seriesPrefix = SourceSet.findSeriesPrefix(bounds, tablePrefixLength);
    SourceQuery.Target target =
        seriesPrefix.length > 0 ? SourceQuery.Target.SERIES : SourceQuery.Target.ROW_RANGE;
    var query =
        new SourceQuery(target, bounds, isReverse, seriesPrefix, expectedRowCount, 0, timeFilter);
    MergingCursor rows = mergedSources.openRows(query, context);
    return timeFilter == null
        ? rows
        : new TimeRangeCursor(allSources, maskingFiles, rows, query, context);
  }

  /** Returns the series in {@code bounds}, which lie within the region's. */
  SeriesFinder openSeries(KeyBounds bounds, int prefixLength) {
    return new SeriesFinder(mergedSources, bounds, prefixLength, isReverse, context);
  }
}
