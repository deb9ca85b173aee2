package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowthLimiterTest {
  @ParameterizedTest
  @CsvSource({"128, 32", "256, 120", "512, 440", "1004, 1004", "4096, 4096"})
  void reservesFixedMemoryOnlyInSmallHeaps(long jvmHeapMib, long expectedMib) {
    assertThat(GrowthLimiter.computeUsableHeapBytes(jvmHeapMib << 20)).isEqualTo(expectedMib << 20);
  }
}
