package io.regionstore.importexport;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * A stable external merge sort of rows by key. Memory is bounded by one buffer of rows, and by an
 * I/O buffer for each run, whose number grows logarithmically.
 */
final class RowSorter implements Closeable {
  static final int DEFAULT_MAX_BUFFERED_BYTES = 64 << 20;
  static final int MAX_MERGE_WIDTH = 64;

  /** Receives rows in key order, and those of one key in the order of their addition. */
  interface RowSink {
    void acceptRow(byte[] key, byte[] cells) throws IOException;
  }

  private final Path temporaryDirectory;
  private final long maxBufferedBytes;
  private final RowBuffer buffer = new RowBuffer();

  /** Oldest first. */
  private final List<SpilledRun> runs = new ArrayList<>();

  private long spillCount;

  RowSorter(Path temporaryDirectory, long maxBufferedBytes) {
    this.temporaryDirectory = temporaryDirectory;
    this.maxBufferedBytes = maxBufferedBytes;
  }

  /** Copies {@code key}, and the first {@code length} bytes of {@code cells}. */
  void addRow(byte[] key, byte[] cells, int length) throws IOException {
    buffer.addRow(key, cells, length);
    if (buffer.isFull(maxBufferedBytes)) {
      spillBuffer();
    }
  }

  /** Passes all rows to {@code sink}. It may be repeated, but no row may be added after it. */
  void scanRows(RowSink sink) throws IOException {
    if (runs.isEmpty()) {
      buffer.scanRows(sink);
      return;
    }
    if (!buffer.isEmpty()) {
      spillBuffer();
    }
    mergeRuns(runs, sink);
  }

  @Override
  public void close() throws IOException {
    closeRuns(runs);
  }

  /** Also merges each full group of runs of one level. */
  private void spillBuffer() throws IOException {
    buffer.drainRows(addRun()::writeRow);
    spillCount++;
    for (long count = spillCount; count % MAX_MERGE_WIDTH == 0; count /= MAX_MERGE_WIDTH) {
      SpilledRun merged = addRun();
      List<SpilledRun> group = runs.subList(runs.size() - 1 - MAX_MERGE_WIDTH, runs.size() - 1);
      mergeRuns(group, merged::writeRow);
      closeRuns(group);
    }
  }

  private SpilledRun addRun() throws IOException {
    runs.add(SpilledRun.create(temporaryDirectory));
    return runs.getLast();
  }

  private static void mergeRuns(List<SpilledRun> inputs, RowSink sink) throws IOException {
    record Head(byte[] key, int runIndex) {}
    Comparator<Head> order =
        (first, second) -> {
          int keyOrder = Arrays.compareUnsigned(first.key, second.key);
          return keyOrder != 0 ? keyOrder : Integer.compare(first.runIndex, second.runIndex);
        };
    var heads = new PriorityQueue<>(order);
    for (int index = 0; index < inputs.size(); index++) {
      SpilledRun run = inputs.get(index);
      run.startReading();
      if (run.hasRow()) {
        heads.add(new Head(run.readKey(), index));
      }
    }
    while (!heads.isEmpty()) {
      Head head = heads.remove();
      SpilledRun run = inputs.get(head.runIndex);
      sink.acceptRow(head.key, run.readCells());
      if (run.hasRow()) {
        heads.add(new Head(run.readKey(), head.runIndex));
      }
    }
  }

  private static void closeRuns(List<SpilledRun> closedRuns) throws IOException {
    while (!closedRuns.isEmpty()) {
      closedRuns.removeLast().close();
    }
  }
}
