package io.regionstore.faulttest;

import java.util.Locale;

/** What a soak samples. Each has a growth that counts as noise, however small its level is. */
enum Resource {
  LIVE_HEAP_BYTES(2 << 20),
  DIRECT_MEMORY_BYTES(4 << 20),
  THREADS(2),
  FILE_DESCRIPTORS(20),
  DISK_BYTES(16 << 20),
  ZNODES(50),
  LOG_BYTES(4 << 20),
  CACHED_FILE_RECORDS(200),
  EXPIRING_TABLE_BYTES(4 << 20);

  private final long noise;

  Resource(long noise) {
    this.noise = noise;
  }

  long getNoise() {
    return noise;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
