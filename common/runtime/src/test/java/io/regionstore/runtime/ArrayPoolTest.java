package io.regionstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ArrayPoolTest {
  @Test
  void givesReleasedArrayToOneCallerAfterPoisoningIt() {
    byte[] array = ArrayPool.acquireArray(1_000);

    ArrayPool.releaseArray(array);

    assertThat(ArrayPool.acquireArray(600))
        .isSameAs(array)
        .containsOnly(BufferPoisoning.POISON_BYTE);
    assertThat(ArrayPool.acquireArray(600)).isNotSameAs(array);
  }

  @Test
  void returnsArrayOfAtMostTwiceTheMinimumLength() {
    var random = new Random(1);
    for (int count = 0; count < 1_000; count++) {
      int minLength = random.nextInt(1 << random.nextInt(22));
      byte[] array = ArrayPool.acquireArray(minLength);
      assertThat(array.length).isBetween(minLength, 2 * minLength);
      ArrayPool.releaseArray(array);
    }
  }

  @Test
  void keepsNoArrayOfOneMebibyte() {
    byte[] array = ArrayPool.acquireArray(1 << 20);

    ArrayPool.releaseArray(array);

    assertThat(ArrayPool.acquireArray(1 << 20)).isNotSameAs(array);
  }
}
