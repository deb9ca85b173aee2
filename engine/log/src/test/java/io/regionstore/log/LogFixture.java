package io.regionstore.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A simulation with a log's writer and a second process that recovers the log. */
final class LogFixture {
  static final long LOG_ID = 7;
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Simulation simulation;
  final InMemoryFiles files = new InMemoryFiles();
  final SimulatedProcess writer;
  final SimulatedProcess recoverer;
  final LogService writerService;
  final LogService recoveryService;

  /** The entry with LSN n is at index n - 1. */
  final List<ByteString> appendedEntries = new ArrayList<>();

  long acknowledgedLsn;

  LogFixture(long seed, String segmentSize) {
    simulation = new Simulation(seed);
    Settings settings = new Settings(Map.of()).withValue(LogSettings.SEGMENT_SIZE, segmentSize);
    writer = simulation.startProcess("writer", settings);
    recoverer = simulation.startProcess("recoverer", settings);
    writerService = createService(writer);
    recoveryService = createService(recoverer);
  }

  LogService createService(SimulatedProcess process) {
    ProcessContext context = process.getContext();
    return new ReplicatedLogService(context, files.createClient(context.environment()));
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  /** Creates the log and lets it list its spares. */
  WriteAheadLog createLog() {
    WriteAheadLog log = await(writerService.createLog(LOG_ID));
    simulation.runFor(Duration.ofMillis(100));
    return log;
  }

  /** Appends random bytes, and completes when they are durable. */
  CompletableFuture<Void> appendEntry(WriteAheadLog log, int sizeBytes) {
    byte[] entry = new byte[sizeBytes];
    simulation.getRandom().nextBytes(entry);
    return appendEntry(log, entry);
  }

  CompletableFuture<Void> appendEntry(WriteAheadLog log, byte[] entry) {
    appendedEntries.add(UnsafeByteOperations.unsafeWrap(entry));
    long lsn = log.append(entry, 0, entry.length);
    assertThat(lsn).isEqualTo(appendedEntries.size());
    return log.awaitDurable(lsn).thenRun(() -> acknowledgedLsn = Math.max(acknowledgedLsn, lsn));
  }

  void appendOneByOne(WriteAheadLog log, int entryCount, int sizeBytes) {
    for (int index = 0; index < entryCount; index++) {
      await(appendEntry(log, sizeBytes));
      simulation.runFor(Duration.ofMillis(10));
    }
  }

  /**
   * Fences and replays the log, checks each entry's bytes and reservation, and returns the LSNs.
   */
  List<Long> recoverLsns(long fromLsn) {
    await(recoveryService.fenceLog(LOG_ID));
    List<Long> lsns = new ArrayList<>();
    await(
        recoveryService.replayLog(
            LOG_ID,
            fromLsn,
            new LogService.EntryConsumer() {
              // A batch within one chunk of the replay needs no buffer of its own.
              private int reservedBytes = 1 << 20;

              @Override
              public void reserveMemory(int sizeBytes) {
                reservedBytes = Math.max(reservedBytes, sizeBytes);
              }

              @Override
              public void accept(long lsn, byte[] bytes, int offset, int length) {
                ByteString expectedEntry = appendedEntries.get((int) lsn - 1);
                ByteString entry = UnsafeByteOperations.unsafeWrap(bytes, offset, length);
                assertThat(entry.equals(expectedEntry)).as("bytes of lsn=%d", lsn).isTrue();
                assertThat(length).as("length of lsn=%d", lsn).isLessThanOrEqualTo(reservedBytes);
                lsns.add(lsn);
              }
            }));
    return lsns;
  }

  void assertFailsWith(CompletableFuture<?> future, ErrorCode expectedCode) {
    assertThat(simulation.awaitFailure(future, TIMEOUT).getCode()).isEqualTo(expectedCode);
  }

  static List<Long> listRange(long firstLsn, long lastLsn) {
    return LongStream.rangeClosed(firstLsn, lastLsn).boxed().toList();
  }
}
