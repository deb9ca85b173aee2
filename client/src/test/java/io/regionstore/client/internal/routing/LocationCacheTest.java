package io.regionstore.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.RegionLocation;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LocationCacheTest {
  private static final int KEY_COUNT = 12;

  @Property(tries = 300, seed = "1")
  void keepsHighestEpochOfEveryKeyInAnyOrderOfArrival(@ForAll long seed) {
    var random = new Random(seed);
    var cache = new LocationCache();
    long[] expectedEpochs = new long[KEY_COUNT];
    Arrays.fill(expectedEpochs, -1);
    for (int step = 0; step < 30; step++) {
      int start = random.nextInt(KEY_COUNT);
      int end = random.nextInt(start + 1, KEY_COUNT + 1);
      long epoch = random.nextInt(40);
      boolean isNewer = Arrays.stream(expectedEpochs, start, end).anyMatch(old -> old < epoch);
      assertThat(cache.addLocation(createLocation(start, end, epoch, "server" + epoch + ":1")))
          .isEqualTo(isNewer);
      for (int key = 0; key < KEY_COUNT; key++) {
        if (key >= start && key < end) {
          expectedEpochs[key] = Math.max(expectedEpochs[key], epoch);
        }
        assertThat(cache.findInterval(encodeBound(key), false).epoch())
            .isEqualTo(expectedEpochs[key]);
        assertThat(cache.findInterval(encodeBound(key + 1), true).epoch())
            .isEqualTo(expectedEpochs[key]);
      }
    }
  }

  @Test
  void forgetsOwnerOnlyForHigherEpoch() {
    var cache = new LocationCache();
    cache.addLocation(createLocation(0, 5, 1, ""));
    assertThat(cache.addLocation(createLocation(0, 5, 1, "server:1"))).isTrue();
    assertThat(cache.addLocation(createLocation(0, 5, 1, ""))).isFalse();
    assertThat(cache.findInterval(encodeBound(1), false).owner()).hasToString("server:1");
    assertThat(cache.addLocation(createLocation(0, 5, 2, ""))).isTrue();
    assertThat(cache.findInterval(encodeBound(1), false).owner()).isNull();
  }

  private static RegionLocation createLocation(int start, int end, long epoch, String address) {
    return RegionLocation.newBuilder()
        .setStartKey(ByteString.copyFrom(encodeBound(start)))
        .setEndKey(ByteString.copyFrom(encodeBound(end)))
        .setEpoch(epoch)
        .setAddress(address)
        .build();
  }

  private static byte[] encodeBound(int index) {
    return index % KEY_COUNT == 0 ? new byte[0] : new byte[] {(byte) (index * 20)};
  }
}
