package io.regionstore.storage.file;

import io.regionstore.runtime.compression.RecordCompressor;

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

  /** Returns a compressor for the rows of one table, which consecutive files may share. */
  public RecordCompressor createCompressor() {
    return new RecordCompressor(() -> this == TEMPLATE);
  }

  boolean hasStatistics() {
    return this != BASE;
  }
}
