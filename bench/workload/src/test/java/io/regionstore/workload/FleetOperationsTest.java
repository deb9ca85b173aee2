package io.regionstore.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;

class FleetOperationsTest {
  private final TelemetryFormat format = new TelemetryFormat(1);

  @Test
  void generatesDefinedMix() {
    List<Long> positions = new ArrayList<>();
    List<Integer> limits = new ArrayList<>();
    var recorder =
        new InMemoryStore() {
          @Override
          public CompletableFuture<?> putRows(List<Row> rows) {
            rows.forEach(row -> positions.add(format.decodeKey(row.key())));
            return completedFuture(null);
          }

          @Override
          public CompletableFuture<List<Row>> scanNewestRows(byte[] prefix, int limit) {
            limits.add(limit);
            return completedFuture(List.of());
          }
        };
    var operations =
        new FleetOperations(new CheckedTable(10_000, format), 50, 1000, new SplittableRandom(1));
    for (int index = 0; index < 35_000; index++) {
      operations.selectNextOperation();
      operations.startOperation(recorder).join();
    }
    NavigableSet<Long> sentPositions = new TreeSet<>();
    int lateCount = 0;
    for (long position : positions) {
      if (sentPositions.add(position) && sentPositions.contains(position + 1)) {
        lateCount++;
      }
    }
    assertThat(positions.size()).isEqualTo(500_000);
    assertThat(limits.size()).isEqualTo(25_000);
    assertThat(lateCount).isCloseTo(10_000, withinPercentage(4));
    assertThat(positions.size() - sentPositions.size()).isCloseTo(5000, withinPercentage(4));
    Map.of(1, 12_500, 12, 11_000, 60, 1250, 720, 250)
        .forEach(
            (limit, count) ->
                assertThat(Collections.frequency(limits, limit))
                    .isCloseTo(count, withinPercentage(15)));
  }

  @Test
  void samplesZipfDistribution() {
    var popularity = new Popularity(1000, 0.99);
    var random = new SplittableRandom(1);
    int[] countsByRank = new int[1000];
    for (int index = 0; index < 1_000_000; index++) {
      countsByRank[popularity.sampleRank(random)]++;
    }
    double totalWeight =
        IntStream.rangeClosed(1, 1000).mapToDouble(ordinal -> Math.pow(ordinal, -0.99)).sum();
    for (int rank : new int[] {0, 1, 9}) {
      assertThat(countsByRank[rank] / 1e6)
          .isCloseTo(Math.pow(rank + 1, -0.99) / totalWeight, withinPercentage(3));
    }
    assertThat(IntStream.range(0, 1000).map(popularity::getSeries).distinct()).hasSize(1000);
  }

  @Test
  void rowsHaveDefinedSizeAndCompressAboutThreeToOneAtBest() {
    Row row = format.createRow(0);
    assertThat(row.key().length + row.values().get(0).length).isEqualTo(434);
    assertThat(measureLz4Ratio(720)).isBetween(2.8, 3.1);
    assertThat(434 / measureLz4Ratio(12)).isCloseTo(155, withinPercentage(5));
  }

  /** Compresses sorted rows in blocks of 16 KiB. */
  private double measureLz4Ratio(int rowsPerVehicle) {
    int blockSize = 16 << 10;
    ByteBuffer rows = ByteBuffer.allocate(434 * 7200);
    for (int index = 0; rows.hasRemaining(); index++) {
      Row row = format.createRow(Positions.pack(index / rowsPerVehicle, index % rowsPerVehicle));
      rows.put(row.key()).put(row.values().get(0));
    }
    int blockCount = rows.capacity() / blockSize;
    var compressor = LZ4Factory.safeInstance().fastCompressor();
    return (double) blockCount
        * blockSize
        / IntStream.range(0, blockCount)
            .map(index -> compressor.compress(rows.array(), index * blockSize, blockSize).length)
            .sum();
  }
}
