package io.regionstore.storage.file;

/** What a {@link StoreFileWriter} may write. Rows that suit no other codec get zstd or LZ4. */
public enum FileFormat {
  /** The format of release 0.3.0. */
  BASE,

  /** Adds {@link RowStatistics} and a {@link SeriesList}, as the following do too. */
  STATISTICS,

  /** Tries the template codec, which takes the least CPU time. For short-lived files. */
  TEMPLATE,

  /** Tries columnar blocks, which take the fewest bytes. */
  COLUMNAR;

  boolean hasStatistics() {
    return this != BASE;
  }
}
