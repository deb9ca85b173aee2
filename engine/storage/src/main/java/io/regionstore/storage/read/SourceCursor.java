package io.regionstore.storage.read;

import io.regionstore.runtime.Futures;
import io.regionstore.storage.file.RowStatistics;
import io.regionstore.storage.file.SortedBlock;
import io.regionstore.storage.row.CellFilter;
import io.regionstore.storage.row.Slice;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the rows or deduplication records of one memtable or file, and never waits for I/O.
 */
public abstract class SourceCursor {
  /** The outcome of an attempt to advance. */
  public enum Step {
    ENTRY,
    END,
    /** Data is missing. The attempt is to be repeated when it has arrived. */
    BLOCKED
  }

  /** Receives the entries of a block from one index to another, both inclusive, in scan order. */
  public interface EntrySink {
    void appendEntries(SortedBlock block, int firstIndex, int lastIndex);

    /**
     * Returns a sink for the entries of {@code block} that needs no rebuilt value, or null. That
     * sink applies the page's filter itself. {@code rows} describes the block.
     */
    default @Nullable EntrySink createDirectSink(SortedBlock block, RowStatistics rows) {
      return null;
    }
  }

  /** What a page still has space for. {@code filter} {@link CellFilter#canTestPlainCells}. */
  public record PageRequest(EntrySink page, CellFilter filter, int maxRowCount, long maxBytes) {}

  /** The key of the current entry. */
  public final Slice key = new Slice();

  /** The value that was last emitted, or is emitted next. */
  public final Slice value = new Slice();

  /** Moves to the next entry in scan direction. The first call seeks. */
  public abstract Step advance();

  /** Passes the values of the current entry to {@code sink}, newest first. */
  public abstract void emitValues(ValueSink sink);

  /**
   * Appends the current row and following ones to a page, if they need no merge, and stays at the
   * last of them. It replaces {@link #emitValues} unless it returns 0.
   *
   * @param stopKey a key after the current one, at which another source may have a row
   * @return the number of rows
   */
  public int copyPlainRows(PageRequest request, @Nullable Slice stopKey) {
    return 0;
  }

  /**
   * Skips rows after the current one that {@code filter} is known to select without reading them,
   * and stays at the last. Call it only in a forward scan, when done with the current row.
   *
   * @param stopKey a key after the current one, at which another source may have a row
   * @return the number of rows, at most {@code maxRowCount}
   */
  public int skipSelectedRows(CellFilter filter, int maxRowCount, @Nullable Slice stopKey) {
    return 0;
  }

  /**
   * Starts the loads of the unopened inputs that the next {@code entryCount} entries probably come
   * from. Call it after {@link Step#BLOCKED}, and do not advance again.
   */
  void prefetchInputs(int entryCount) {}

  /** Returns true only if the current row is deleted, so that a read needs none of its values. */
  public boolean isDeletedRow() {
    return false;
  }

  /** Returns how many more entries are likely to follow, for deciding what to load ahead. */
  public int estimateRemainingCount() {
    return 0;
  }

  /** Returns a job's cursor over the entries whose keys satisfy {@code isSelected}. */
  public final SourceCursor filterEntries(Predicate<Slice> isSelected) {
    SourceCursor entries = this;
    return new SourceCursor() {
      @Override
      public Step advance() {
        Step step;
        while ((step = entries.advance()) == Step.ENTRY) {
          if (isSelected.test(entries.key)) {
            key.set(entries.key.getArray(), entries.key.getOffset(), entries.key.getLength());
            break;
          }
        }
        return step;
      }

      @Override
      public void emitValues(ValueSink sink) {
        entries.emitValues(sink);
      }

      @Override
      public CompletableFuture<Void> refillInput() {
        return entries.refillInput();
      }
    };
  }

  /** Called on the event loop between background steps. Completes when the cursor can advance. */
  public CompletableFuture<Void> refillInput() {
    return Futures.completedVoid();
  }
}
