package io.regionstore.master.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.master.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EffectiveHeapTest {
  /** With -Xmx256m, the serial collector reports 247 MiB, and the parallel one 228 MiB. */
  @ParameterizedTest
  @CsvSource({
    "256, 1024, 160",
    "256, 256, 160",
    "256, 247, 160",
    "256, 228, 160",
    "256, 224, 120",
    "256, 200, 90",
    "1048576, 128, 64",
    "1048576, 256, 160",
    "1048576, 512, 480",
    "1048576, 640, 640",
    "1048576, 1004, 1004",
    "1048576, 4096, 4096",
    "128, 1024, 64",
    "2, 1024, 2"
  })
  void subtractsReserveFromSettingOrSmallerJvmHeap(
      long configuredMib, long jvmHeapMib, long expectedMib) {
    assertThat(EffectiveHeap.computeBytes(configuredMib << 20, jvmHeapMib << 20))
        .isEqualTo(expectedMib << 20);
  }

  /** 25,000 regions count for 30 MiB, between 40% of the effective and of the configured heap. */
  @Test
  void limitsCreationsByEffectiveHeap() {
    var cluster = new TestCluster(1, 1, Map.of("master.max-heap-size", "128MiB"));

    assertThatThrownBy(() -> cluster.createTable(25_000))
        .hasMessageContaining("the limit is " + (long) (0.4 * (64 << 20)));
  }
}
