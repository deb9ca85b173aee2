package io.regionstore.storage.file;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.storage.TestData;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class SeriesIndexTest {
  private static final int PREFIX_LENGTH = Integer.BYTES;
  private static final byte[] EDGE_BYTES = {0, 1, 0x7f, (byte) 0x80, (byte) 0xfe, (byte) 0xff};

  static LongStream getSeeds() {
    return LongStream.range(0, 60);
  }

  /** With 10,000 series, several fingerprints collide. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void boundsContainEveryKey(long seed) {
    var random = new SplittableRandom(seed);
    int seriesCount = seed % 10 == 0 ? 10_000 : random.nextInt(1, 50);
    byte[] commonBytes = new byte[random.nextInt(3) * random.nextInt(25)];
    random.nextBytes(commonBytes);
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    for (int count = 0; count < 3 * seriesCount; count++) {
      byte[] tail = new byte[random.nextInt(12)];
      for (int index = 0; index < tail.length; index++) {
        tail[index] = EDGE_BYTES[random.nextInt(EDGE_BYTES.length)];
      }
      keys.add(createKey(random.nextInt(seriesCount), Bytes.concatenate(commonBytes, tail)));
    }

    SeriesIndex index = buildStoredIndex(keys);

    assertThat(keys)
        .allMatch(
            key ->
                requireNonNull(index.findExtent(Arrays.copyOf(key, PREFIX_LENGTH)))
                    .bounds()
                    .contains(Slice.wrap(key)));
  }

  @Test
  void givesEachSeriesItsOwnBoundsAndRowCount() {
    SeriesIndex index =
        buildStoredIndex(
            Arrays.asList(createKey(1, "at 100"), createKey(1, "at 107"), createKey(2, "at 900")));

    SeriesIndex.Extent extent = requireNonNull(index.findExtent(createKey(1, "")));

    assertThat(extent.rowCount()).isEqualTo(2);
    assertThat(extent.bounds().contains(Slice.wrap(createKey(1, "at 099")))).isFalse();
    assertThat(extent.bounds().contains(Slice.wrap(createKey(1, "at 108")))).isFalse();
    assertThat(index.findExtent(createKey(3, ""))).isNull();
  }

  @Test
  void buildsNoIndexOfTooManySeries() {
    var builder = new SeriesIndex.Builder(PREFIX_LENGTH);
    IntStream.rangeClosed(0, SeriesIndex.MAX_SERIES_COUNT)
        .forEach(series -> builder.addKey(Slice.wrap(createKey(series, ""))));

    assertThat(builder.buildIndex()).isNull();
  }

  private static SeriesIndex buildStoredIndex(Iterable<byte[]> sortedKeys) {
    var builder = new SeriesIndex.Builder(PREFIX_LENGTH);
    sortedKeys.forEach(key -> builder.addKey(Slice.wrap(key)));
    var output = new ByteWriter(0);
    requireNonNull(builder.buildIndex()).encode(output);
    var reader = new ByteReader();
    reader.reset(output.getArray(), 0, output.getLength());
    return SeriesIndex.decode(reader);
  }

  private static byte[] createKey(int series, String suffix) {
    return createKey(series, TestData.toBytes(suffix));
  }

  private static byte[] createKey(int series, byte[] suffix) {
    return ByteBuffer.allocate(PREFIX_LENGTH + suffix.length).putInt(series).put(suffix).array();
  }
}
