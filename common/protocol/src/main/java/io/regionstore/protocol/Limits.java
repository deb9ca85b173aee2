package io.regionstore.protocol;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;

/** The bounds on what a request may hold. Clients and servers both enforce them. */
public final class Limits {
  public static final int MAX_FAMILY_COUNT = 256;
  public static final int MAX_KEY_BYTES = 4 << 10;
  public static final int MAX_QUALIFIER_BYTES = 16 << 10;
  public static final int MAX_VALUE_BYTES = 16 << 20;

  /** The packed mutations of one row in one request. */
  public static final int MAX_MUTATION_BYTES = 32 << 20;

  /** The cells of one row. A server may be configured with a lower limit. */
  public static final int MAX_ROW_BYTES = 64 << 20;

  /** The selected cells of one row in one response. */
  public static final int MAX_ROW_READ_BYTES = 128 << 20;

  /**
   * The longest time for which a client repeats an operation. Deduplication records are kept
   * longer.
   */
  public static final Duration MAX_RETRY_WINDOW = Duration.ofMinutes(2);

  /** The levels of a retention rule, of which a rule without operands has one. */
  public static final int MAX_RETENTION_DEPTH = 8;

  /**
   * The rows of a write request, the unsorted mutations of a row, the rules of an update, or the
   * columns of a selection. Cloud Bigtable has the same limit for mutations and rules.
   */
  public static final int MAX_ELEMENT_COUNT = 100_000;

  /** The master recognizes a retried creation for this many later drops. */
  public static final int RETAINED_DROP_COUNT = 512;

  /** A table is created in one turn of the master's event loop, which must stay short. */
  public static final int MAX_SPLIT_KEY_COUNT = 50_000;

  /**
   * A table is created in one metadata write, of at most 64 MiB. That holds each key twice, and
   * about 80 more bytes per region.
   */
  public static final int MAX_TOTAL_SPLIT_KEY_BYTES = 8 << 20;

  private Limits() {}

  /** Throws {@code INVALID_ARGUMENT} if {@code count} exceeds {@link #MAX_ELEMENT_COUNT}. */
  public static void checkElementCount(String elements, int count) {
    if (count > MAX_ELEMENT_COUNT) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the number of %s exceeds the limit of %d".formatted(elements, MAX_ELEMENT_COUNT));
    }
  }

  /** Throws {@code INVALID_ARGUMENT} unless a row key may have {@code length} bytes. */
  public static void checkKeyLength(int length) {
    if (length == 0) {
      throw new StoreException(ErrorCode.INVALID_ARGUMENT, "the row key is empty");
    }
    checkLength("row key", length, MAX_KEY_BYTES);
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code length} exceeds {@code maxLength}. */
  public static void checkLength(String subject, long length, int maxLength) {
    if (length > maxLength) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the %s has %d bytes, and the limit is %d".formatted(subject, length, maxLength));
    }
  }
}
