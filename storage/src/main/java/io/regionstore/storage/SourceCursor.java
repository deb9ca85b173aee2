package io.regionstore.storage;

import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Iterates over the rows or receipts of one memtable or file, and never waits for I/O. */
abstract class SourceCursor {
  /** The outcome of an attempt to advance. */
  enum Step {
    ENTRY,
    END,
    /** Data is missing. The attempt is to be repeated when it has arrived. */
    BLOCKED
  }

  /** The key of the current entry. */
  final Slice key = new Slice();

  /** The value that was last emitted, or is emitted next. */
  final Slice value = new Slice();

  /** Moves to the next entry in scan direction. The first call seeks. */
  abstract Step advance();

  /** Passes the values of the current entry to {@code sink}, newest first. */
  abstract void emitValues(ValueSink sink);

  /**
   * Returns a key that no entry precedes in scan direction, if it is past the start of the scan. A
   * merge leaves the cursor unopened until it reaches that key.
   */
  byte @Nullable [] getOpeningKey() {
    return null;
  }

  /** Called on the event loop between background steps. Completes when the cursor can advance. */
  CompletableFuture<Void> refillInput() {
    return Futures.completedVoid();
  }
}
