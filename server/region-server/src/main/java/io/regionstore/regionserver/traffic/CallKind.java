package io.regionstore.regionserver.traffic;

/** The calls of one kind share a debt in a {@link TokenBucket}, which delays no other kind. */
enum CallKind {
  WRITE,
  /** A write with a row that exceeds the burst of one second. */
  LARGE_WRITE,
  /** It has no debt, because its tokens are saved before it runs. */
  LOAD,
  /**
   * No call has this kind. Its account saves for the largest waiting load, apart from the others.
   */
  LARGEST_LOAD,
  GET,
  SCAN,
  AGGREGATE,
  READ_CHANGES
}
