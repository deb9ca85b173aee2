package io.regionstore.storage.read;

import static java.util.Objects.requireNonNull;

import io.regionstore.storage.read.SourceCursor.PageRequest;
import io.regionstore.storage.read.SourceCursor.Step;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Scans a file that range tombstones mask, and seeks past each masked fragment. It reports the
 * fragment's first row as deleted, so that a page over many fragments has a bounded cost and a key
 * at which to resume.
 */
final class MaskedFileCursor extends SourceCursor {
  private final RangeMask mask;
  private final SourceQuery query;
  private final Function<SourceQuery, SourceCursor> cursorFactory;
  private SourceCursor rows;

  /** The fragment of the current row. Null after a seek. */
  private RangeMask.@Nullable Fragment fragment;

  MaskedFileCursor(
      RangeMask mask, SourceQuery query, Function<SourceQuery, SourceCursor> cursorFactory) {
    this.mask = mask;
    this.query = query;
    this.cursorFactory = cursorFactory;
    rows = cursorFactory.apply(query);
  }

  @Override
  public Step advance() {
    if (fragment != null && fragment.isMasked() && !trySeekPast(fragment.bounds())) {
      return Step.END;
    }
    Step step = rows.advance();
    if (step == Step.ENTRY) {
      copyKey();
      if (fragment == null || fragment.bounds().isPassed(key, query.isReverse())) {
        fragment = mask.findFragment(key);
      }
    }
    return step;
  }

  @Override
  public void emitValues(ValueSink sink) {
    if (!requireNonNull(fragment).isMasked()) {
      rows.emitValues(sink);
    }
  }

  /** What a tombstone masks in this file is also masked in, or absent from, every older file. */
  @Override
  public boolean isDeletedRow() {
    return requireNonNull(fragment).isMasked() || rows.isDeletedRow();
  }

  @Override
  public int copyPlainRows(PageRequest request, @Nullable Slice stopKey) {
    var boundary = Slice.wrap(requireNonNull(fragment).bounds().getFirstBound(!query.isReverse()));
    if (fragment.isMasked() || boundary.compareTo(key) == 0) {
      return 0;
    }
    boolean stopsAtBoundary =
        boundary.getLength() > 0 && (stopKey == null || !fragment.bounds().contains(stopKey));
    int rowCount = rows.copyPlainRows(request, stopsAtBoundary ? boundary : stopKey);
    copyKey();
    return rowCount;
  }

  @Override
  public int estimateRemainingCount() {
    return rows.estimateRemainingCount();
  }

  /** Returns false if the query has no key beyond {@code maskedBounds}. */
  private boolean trySeekPast(KeyBounds maskedBounds) {
    byte[] boundary = maskedBounds.getFirstBound(!query.isReverse());
    KeyBounds remainingBounds = query.bounds().resumeAt(boundary, query.isReverse());
    if (boundary.length == 0 || remainingBounds.isEmpty()) {
      return false;
    }
    rows = cursorFactory.apply(query.narrowToFile(remainingBounds, query.seriesRowCount()));
    fragment = null;
    return true;
  }

  private void copyKey() {
    key.set(rows.key.getArray(), rows.key.getOffset(), rows.key.getLength());
  }
}
