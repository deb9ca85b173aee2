package io.regionstore.storage;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.storage.row.Bytes;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the engine's CPU cost per row for fleet readings, on one thread with files in memory.
 * Arguments are settings as KEY=VALUE. See journal/decisions/storage-engine.md for the command.
 */
final class StorageBenchmark {
  private static final int REGION_COUNT = 16;
  private static final int VEHICLE_COUNT = 40_000;
  private static final int READINGS_PER_FLUSH = 8;
  private static final int FLUSH_COUNT = 6;
  private static final int BATCH_ROW_COUNT = 50;
  private static final int VALUE_BYTES = 400;
  private static final int READ_COUNT = 50_000;

  private final EngineFixture fixture;
  private final List<TestRegion> regions;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> nanosByPhase = new LinkedHashMap<>();
  private final Map<String, Long> countsByPhase = new HashMap<>();
  private long operationTimeNanos = EngineFixture.START_MICROS * 1000;

  private StorageBenchmark(Map<String, String> settings) {
    fixture =
        new EngineFixture(
            1, TestData.createSchema(Long.BYTES, TestData.limitAge(Long.MAX_VALUE)), settings);
    regions =
        Stream.generate(() -> new TestRegion(fixture, KeyRange.ALL)).limit(REGION_COUNT).toList();
  }

  static void main(String[] arguments) {
    Map<String, String> settings =
        Arrays.stream(arguments)
            .map(argument -> argument.split("=", 2))
            .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
    for (int round = 0; round < 4; round++) {
      System.out.println(
          (round == 0 ? "warm-up: " : "round: ") + new StorageBenchmark(settings).runPhases());
    }
  }

  private String runPhases() {
    for (int flushIndex = 0; flushIndex < FLUSH_COUNT; flushIndex++) {
      writeReadings(flushIndex);
      measurePhase(
          "flush",
          VEHICLE_COUNT * READINGS_PER_FLUSH,
          () -> regions.forEach(TestRegion::flushMemtables));
    }
    writeReadings(FLUSH_COUNT);
    scanVehicles("latest", 1, VEHICLE_COUNT);
    scanVehicles("12-rows-cached", 12, 1000);
    scanVehicles("12-rows-uniform", 12, VEHICLE_COUNT);
    scanVehicles("48-rows-uniform", 48, VEHICLE_COUNT);
    int fileRowCount = VEHICLE_COUNT * READINGS_PER_FLUSH * FLUSH_COUNT;
    measurePhase(
        "compaction",
        fileRowCount,
        () -> regions.forEach(region -> region.compactFiles(0, FLUSH_COUNT)));
    return nanosByPhase.entrySet().stream()
            .map(
                entry ->
                    entry.getKey()
                        + "="
                        + entry.getValue() / countsByPhase.get(entry.getKey())
                        + "ns ")
            .collect(Collectors.joining())
        + "memtable="
        + fixture.engine.getMemtableBytes() / (VEHICLE_COUNT * READINGS_PER_FLUSH)
        + "B/row "
        + "file="
        + regions.stream().mapToLong(region -> region.files.getFirst().getFileSizeBytes()).sum()
            / fileRowCount
        + "B/row";
  }

  private void writeReadings(int flushIndex) {
    List<RegionStore> stores = regions.stream().map(TestRegion::openStore).toList();
    var vehicles = new ArrayList<>(IntStream.range(0, VEHICLE_COUNT).boxed().toList());
    Collections.shuffle(vehicles, random);
    for (int time = flushIndex * READINGS_PER_FLUSH;
        time < (flushIndex + 1) * READINGS_PER_FLUSH;
        time++) {
      for (int index = 0; index < VEHICLE_COUNT; index += BATCH_ROW_COUNT) {
        RowEntryCursor batch = createBatch(vehicles.subList(index, index + BATCH_ROW_COUNT), time);
        ReadContext context = fixture.engine.createReadContext();
        measurePhase(
            "insert",
            BATCH_ROW_COUNT,
            () -> {
              while (batch.advance()) {
                stores
                    .get((int) Bytes.getLong(batch.getArray(), batch.getKeyOffset()) % REGION_COUNT)
                    .applyOnce(batch, 1, fixture.schema, context);
              }
            });
      }
    }
  }

  /** A reading has 300 bytes that are fixed for its vehicle, and 100 random ones. */
  private RowEntryCursor createBatch(List<Integer> vehicles, int time) {
    var entries = new ByteWriter(BATCH_ROW_COUNT * 2 * VALUE_BYTES);
    for (int vehicle : vehicles) {
      byte[] value = new byte[VALUE_BYTES];
      new SplittableRandom(vehicle).nextBytes(value);
      for (int offset = 0; offset < VALUE_BYTES; offset += 4 * Long.BYTES + 1) {
        Bytes.setLong(value, Math.min(offset, VALUE_BYTES - Long.BYTES), random.nextLong());
      }
      var mutations = new ByteWriter(2 * VALUE_BYTES);
      PackedMutations.writeSetCell(
          mutations, 1, TestData.toBytes("r"), fixture.nowMicros + time, value);
      RowEntryCursor.writeEntry(
          entries, createKey(vehicle, time), 7, ++operationTimeNanos, Bytes.EMPTY, mutations);
    }
    var batch = new RowEntryCursor();
    batch.reset(entries.getArray(), 0, entries.getLength());
    return batch;
  }

  private void scanVehicles(String phase, int rowCount, int vehicleCount) {
    List<RegionStore> stores = regions.stream().map(TestRegion::openStore).toList();
    measurePhase(
        phase,
        READ_COUNT,
        () ->
            random
                .ints(READ_COUNT, 0, vehicleCount)
                .forEach(
                    vehicle -> {
                      ScanRequest request =
                          ScanRequest.newBuilder()
                              .setStartKey(ByteString.copyFrom(createKey(vehicle, 0)))
                              .setEndKey(ByteString.copyFrom(createKey(vehicle, Long.MAX_VALUE)))
                              .setIsReverse(true)
                              .setMaxRowCount(rowCount)
                              .build();
                      ScanResponse page =
                          fixture.runRead(
                              context ->
                                  stores
                                      .get(vehicle % REGION_COUNT)
                                      .scanPage(
                                          request, fixture.schema, fixture.nowMicros, context));
                      if (page.getRows().size() / rowCount < VALUE_BYTES) {
                        throw new AssertionError(
                            "vehicle=%d returned %d bytes for rowCount=%d"
                                .formatted(vehicle, page.getRows().size(), rowCount));
                      }
                    }));
  }

  private void measurePhase(String phase, long count, Runnable work) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    nanosByPhase.merge(
        phase,
        ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos,
        Long::sum);
    countsByPhase.merge(phase, count, Long::sum);
  }

  private static byte[] createKey(long vehicle, long time) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(vehicle).putLong(time).array();
  }
}
