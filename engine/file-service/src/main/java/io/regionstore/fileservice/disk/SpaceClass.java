package io.regionstore.fileservice.disk;

/** The kinds of writes, in the order in which a disk that fills rejects them. */
public enum SpaceClass {
  STORE_FILE,
  /** A store file that a region needs before it serves again. */
  SPILL_FILE,
  /**
   * A spill that fits the first quarter of the reserve file. It releases a log, or replaces one.
   */
  SMALL_SPILL_FILE,
  REGION_LOG,
  /** A spill of the metadata region, whose full memtables would stop the commit of a purge. */
  METADATA_SPILL_FILE,
  METADATA_LOG;

  /** Returns the class of a spill, on a server with this {@code file-server.reserved-space}. */
  public static SpaceClass classifySpill(
      boolean isMetadata, long expectedLength, long reservedBytes) {
    if (isMetadata) {
      return METADATA_SPILL_FILE;
    }
    return expectedLength <= LogSpace.getMaxSmallSpillBytes(reservedBytes)
        ? SMALL_SPILL_FILE
        : SPILL_FILE;
  }

  /** Returns whether the file of a {@link ReservingDisk} serves these writes on a full disk. */
  public boolean mayUseReserve() {
    return this != STORE_FILE && this != SPILL_FILE;
  }

  public boolean isLog() {
    return this == REGION_LOG || this == METADATA_LOG;
  }
}
