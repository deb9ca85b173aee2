package io.regionstore.compare;

import static io.regionstore.compare.KeyOrder.INVERTED;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class KeyOrderTest {
  private static byte[] createKey(int number) {
    return ByteBuffer.allocate(16).putLong(number / 4).putLong(number % 4).array();
  }

  @Property(seed = "1")
  void invertedRangeHoldsExactlyTheInvertedKeys(
      @ForAll @IntRange(max = 12) int start,
      @ForAll @IntRange(max = 12) int end,
      @ForAll @IntRange(max = 12) int key) {
    KeyOrder.Range range =
        INVERTED.convertRange(createKey(start), end == 0 ? new byte[0] : createKey(end));
    byte[] storedKey = INVERTED.convertKey(createKey(key));

    boolean isInRange =
        Arrays.compareUnsigned(storedKey, range.startKey()) >= 0
            && (range.endKey().length == 0
                || Arrays.compareUnsigned(storedKey, range.endKey()) < 0);

    assertThat(isInRange).isEqualTo(key >= start && (end == 0 || key < end));
  }
}
