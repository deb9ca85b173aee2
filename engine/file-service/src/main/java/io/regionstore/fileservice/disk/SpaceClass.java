package io.regionstore.fileservice.disk;

/** The kinds of writes, in the order in which a disk that fills rejects them. */
public enum SpaceClass {
  STORE_FILE,
  /** A store file that a region needs before it serves again. */
  SPILL_FILE,
  REGION_LOG,
  METADATA_LOG;

  public boolean isLog() {
    return this == REGION_LOG || this == METADATA_LOG;
  }
}
