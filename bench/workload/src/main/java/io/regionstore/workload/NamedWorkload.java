package io.regionstore.workload;

import static io.regionstore.workload.RecordOperations.Operation.APPEND_BATCH;
import static io.regionstore.workload.RecordOperations.Operation.COMPARE_AND_PUT;
import static io.regionstore.workload.RecordOperations.Operation.GET;
import static io.regionstore.workload.RecordOperations.Operation.GET_RECENT;
import static io.regionstore.workload.RecordOperations.Operation.INCREMENT;
import static io.regionstore.workload.RecordOperations.Operation.INSERT;
import static io.regionstore.workload.RecordOperations.Operation.INSERT_BULK;
import static io.regionstore.workload.RecordOperations.Operation.READ_MODIFY_WRITE;
import static io.regionstore.workload.RecordOperations.Operation.REVERSE_SCAN;
import static io.regionstore.workload.RecordOperations.Operation.SCAN;
import static io.regionstore.workload.RecordOperations.Operation.SCAN_NEXT_PAGE;
import static io.regionstore.workload.RecordOperations.Operation.SCAN_RANDOM_LENGTH;
import static io.regionstore.workload.RecordOperations.Operation.UPDATE;
import static io.regionstore.workload.RecordShape.READING;
import static io.regionstore.workload.RecordShape.YCSB;

import io.regionstore.workload.RecordOperations.Operation;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The closed-loop workloads: row shape, records, concurrency, Zipf exponent and operation mix. */
@SuppressWarnings("ImmutableEnumChecker") // RecordShape is a record of integers.
enum NamedWorkload {
  PUTS(READING, 100_000, 512, 0, INSERT),
  BULK(READING, 100_000, 24, 0, INSERT_BULK),
  GETS(READING, 1_000_000, 256, 0.99, GET),
  SCANS(READING, 1_000_000, 256, 0.99, SCAN),
  REVERSE_SCANS(READING, 1_000_000, 256, 0.99, REVERSE_SCAN),
  FULL_SCAN(READING, 2_000_000, 16, 0, SCAN_NEXT_PAGE),
  YCSB_A(YCSB, 1_000_000, 256, 0.99, GET, 50, UPDATE),
  YCSB_B(YCSB, 1_000_000, 256, 0.99, GET, 95, UPDATE),
  YCSB_C(YCSB, 1_000_000, 256, 0.99, GET),
  YCSB_D(YCSB, 1_000_000, 256, 0.99, GET_RECENT, 95, INSERT),
  YCSB_E(YCSB, 1_000_000, 128, 0.99, SCAN_RANDOM_LENGTH, 95, INSERT),
  YCSB_F(YCSB, 1_000_000, 256, 0.99, GET, 50, READ_MODIFY_WRITE),
  TIME_ORDERED(READING, 1, 32, 0, APPEND_BATCH),
  LONG_KEYS(new RecordShape(256, 1, 100), 1_000_000, 256, 0.99, GET, 50, INSERT),
  TINY_ROWS(new RecordShape(8, 1, 8), 1_000_000, 24, 0, GET, 50, INSERT_BULK),
  MANY_COLUMNS(new RecordShape(16, 200, 20), 100_000, 128, 0.99, GET, 50, UPDATE),
  LARGE_VALUES(new RecordShape(16, 1, 1_000_000), 500, 16, 0, GET, 50, UPDATE),
  HOT_COUNTERS(new RecordShape(16, 1, 8), 16, 256, 0.99, INCREMENT),
  CONDITIONAL_WRITES(new RecordShape(16, 1, 100), 100_000, 256, 0.99, COMPARE_AND_PUT),
  DELETED_ROWS(new RecordShape(16, 1, 100), 20_000, 64, 0, SCAN),
  COLD_READS(READING, 8_000_000, 256, 0, GET);

  final RecordShape shape;
  final int recordCount;
  final int concurrency;
  final double skew;
  private final Operation firstOperation;
  private final int firstPercent;
  private final Operation secondOperation;

  NamedWorkload(
      RecordShape shape, int recordCount, int concurrency, double skew, Operation operation) {
    this(shape, recordCount, concurrency, skew, operation, 100, operation);
  }

  NamedWorkload(
      RecordShape shape,
      int recordCount,
      int concurrency,
      double skew,
      Operation firstOperation,
      int firstPercent,
      Operation secondOperation) {
    this.shape = shape;
    this.recordCount = recordCount;
    this.concurrency = concurrency;
    this.skew = skew;
    this.firstOperation = firstOperation;
    this.firstPercent = firstPercent;
    this.secondOperation = secondOperation;
  }

  Operation sampleOperation(RandomGenerator random) {
    return random.nextInt(100) < firstPercent ? firstOperation : secondOperation;
  }

  /** Returns the number of rows after each record that the set-up writes and then deletes. */
  int getDeletedRowCount() {
    return this == DELETED_ROWS ? 99 : 0;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
