package io.regionstore.storage.file;

import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.cache.LastRow;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.read.SourceQuery;
import io.regionstore.storage.read.ValueSink;
import io.regionstore.storage.row.Slice;
import org.jspecify.annotations.Nullable;

/**
 * A reverse cursor over a file whose first entry is cached as a {@link LastRow}. A repeated query
 * for the latest rows of many series thus decodes no block, and caches a row instead of a block for
 * each. The query has no time filter, and the context no projection.
 */
public final class LastRowCursor extends SourceCursor {
  private final BlockLoader loader;
  private final StoreFile file;
  private final SourceQuery query;
  private final RequestContext context;

  /** Null until the cached row has been passed, or has turned out to be absent. */
  private @Nullable FileCursor rows;

  private boolean hasFirstEntry;

  public LastRowCursor(
      BlockLoader loader, StoreFile file, SourceQuery query, RequestContext context) {
    this.loader = loader;
    this.file = file;
    this.query = query;
    this.context = context;
  }

  @Override
  public Step advance() {
    if (rows == null) {
      if (!hasFirstEntry && tryReadCachedRow()) {
        return query.bounds().contains(key) ? Step.ENTRY : Step.END;
      }
      SourceQuery remainder =
          hasFirstEntry
              ? query.narrowToFile(
                  query.bounds().resumeAt(key.toByteArray(), /* isReverse= */ true),
                  query.seriesRowCount())
              : query;
      if (remainder.bounds().isEmpty()) {
        return Step.END;
      }
      rows = new FileCursor(loader, file, remainder, context);
    }
    Step step = rows.advance();
    if (step == Step.ENTRY) {
      if (!hasFirstEntry) {
        hasFirstEntry = true;
        cacheRow(rows);
      }
      key.set(rows.key.getArray(), rows.key.getOffset(), rows.key.getLength());
    }
    return step;
  }

  @Override
  public void emitValues(ValueSink sink) {
    if (rows == null) {
      sink.addOlderValue(value, null);
    } else {
      rows.emitValues(sink);
    }
  }

  @Override
  public boolean isDeletedRow() {
    return rows == null ? FileCursor.isRowDelete(value) : rows.isDeletedRow();
  }

  @Override
  public int estimateRemainingCount() {
    return rows == null ? 0 : rows.estimateRemainingCount();
  }

  private boolean tryReadCachedRow() {
    LastRow row = loader.findLastRow(file.getFileId(), file.getStartOffset(), query.bounds().end());
    if (row != null) {
      key.set(row.key(), 0, row.key().length);
      value.set(row.value(), 0, row.value().length);
      hasFirstEntry = true;
    }
    return hasFirstEntry;
  }

  private void cacheRow(FileCursor firstEntry) {
    Slice storedValue = firstEntry.readValue();
    if (storedValue.getLength() <= LastRow.MAX_VALUE_BYTES
        && !ExternalValue.isPointer(storedValue)) {
      loader.addLastRow(
          file.getFileId(),
          new LastRow(
              file.getStartOffset(),
              query.bounds().end(),
              firstEntry.key.toByteArray(),
              storedValue.toByteArray()));
    }
  }
}
