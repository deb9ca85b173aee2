package io.regionstore.workload;

/** The size of a record. Keys and values have at least 8 bytes. */
record RecordShape(int keyLength, int columnCount, int valueLength) {
  static final RecordShape READING = new RecordShape(16, 1, 418);
  static final RecordShape YCSB = new RecordShape(24, 10, 100);
}
