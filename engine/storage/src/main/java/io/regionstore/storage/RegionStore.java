package io.regionstore.storage;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * A region's content: a fixed list of memtables and files, seen through its key range. Methods run
 * on the event loop, never wait, and may throw {@link WouldBlockException}.
 *
 * <p>Reads leave out the families that {@code schema} lacks, and the cells that its retention rules
 * select at {@code nowMicros}.
 */
public interface RegionStore {
  /**
   * Returns the result in the deduplication record of the given operation, or null if there is
   * none.
   */
  byte @Nullable [] findDeduplicationRecord(
      byte[] key, long clientId, long operationTimeNanos, ReadContext context);

  /**
   * Adds the current entry of {@code entry}, and its deduplication record, to the newest memtable,
   * unless the store has that deduplication record. The entry is valid, has its timestamps, and may
   * have no mutations.
   *
   * @return false if the entry is a duplicate
   */
  boolean applyOnce(RowEntryCursor entry, long lsn, TableSchema schema, ReadContext context);

  /** Returns false if no row passes its size limit by {@code length} more bytes. It does no I/O. */
  boolean mayExceedRowLimit(int length);

  /**
   * Enforces {@link StorageSettings#MAX_ROW_SIZE} before the current entry of {@code entry} is
   * applied. Throws {@code INVALID_ARGUMENT} if the entry would grow its row past that size, and
   * {@code UNAVAILABLE} if the check must be repeated later.
   *
   * @param setsCell false if the request only deletes, even if {@code entry} rewrites the remaining
   *     cells
   * @param maxProtectedTimestampMicros cells up to this timestamp count until the erasure time
   *     expires them, and later ones until the read time does
   * @return the mutations to apply instead, or null to apply the entry as it is
   */
  @Nullable ByteWriter limitRowSize(
      RowEntryCursor entry,
      boolean setsCell,
      TableSchema schema,
      StorageTimes times,
      long maxProtectedTimestampMicros,
      ReadContext context);

  /** Returns an upper bound on {@link #measureStoredRowBytes} for all rows. It does no I/O. */
  long computeMaxStoredRowBytes();

  /** Returns the size of what is stored of a row, with its overwritten and expired cells. */
  long measureStoredRowBytes(byte[] key, ReadContext context);

  /**
   * Returns an upper bound on the stored timestamps that a client may have chosen. It does no I/O.
   */
  long computeMaxExplicitTimestampMicros();

  /**
   * Returns false only if no age limit of {@code schema} expires a stored cell between {@code
   * startMicros} and {@code endMicros}. It does no I/O.
   */
  boolean mayExpireCell(TableSchema schema, long startMicros, long endMicros);

  /**
   * Returns the selected packed cells of a row. The result is empty if there are none. The
   * keys-only flag of {@code selection} applies to scans alone.
   */
  byte[] readRow(
      byte[] key, CellSelection selection, TableSchema schema, long nowMicros, ReadContext context);

  /**
   * Returns the first page of the part of the request's range that lies in this store's range. The
   * page is bounded in bytes and in rows examined, so it may be empty. Its resume key is empty only
   * if nothing remains of the request's whole range.
   */
  ScanResponse scanPage(
      ScanRequest request, TableSchema schema, long nowMicros, ReadContext context);

  /** Returns how many deleted rows the scans of this view have skipped. */
  long getSkippedRowCount();
}
