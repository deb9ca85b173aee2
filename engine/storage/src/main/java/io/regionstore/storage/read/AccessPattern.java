package io.regionstore.storage.read;

/** What a request reads of data blocks, which decides the form in which the cache keeps them. */
public enum AccessPattern {
  ROWS,
  /** The integer columns of columnar blocks, which a decoded block no longer has. */
  NUMBERS,
  /** The last row of each series, of which each is usually in another block. */
  LAST_ROWS
}
