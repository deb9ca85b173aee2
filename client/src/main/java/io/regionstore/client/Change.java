package io.regionstore.client;

import java.util.List;

/**
 * One element of a table's change stream. Do not modify its arrays, which {@code equals} compares
 * by identity.
 */
public sealed interface Change {
  /**
   * Never falls from one change of a key to the next. It is the cluster time of the change in
   * microseconds, except that it never falls when the clocks do.
   */
  long position();

  /** One atomic operation on a row, as the mutations that have its effect, in order. */
  record RowWrite(long position, byte[] key, List<Mutation> mutations) implements Change {}

  /**
   * The delete of the rows in [startKey, endKey). An empty key is unbounded. One call can appear in
   * several parts.
   */
  record RangeDelete(long position, byte[] startKey, byte[] endKey) implements Change {}

  /** One step of a {@link RowWrite}. A family that has since been dropped is named {@code #id}. */
  sealed interface Mutation {}

  /** A put, or the result of an increment or append. */
  record SetCell(Cell cell) implements Mutation {}

  /** Deletes the versions in [startMicros, endMicros). */
  record DeleteColumn(String family, byte[] qualifier, long startMicros, long endMicros)
      implements Mutation {}

  /** Deletes the row's cells in one family. */
  record DeleteFamily(String family) implements Mutation {}

  /** Deletes all of the row's cells. */
  record DeleteRow() implements Mutation {}
}
