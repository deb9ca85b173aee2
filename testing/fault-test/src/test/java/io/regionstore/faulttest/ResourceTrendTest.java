package io.regionstore.faulttest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResourceTrendTest {
  @Test
  void reportsSteadyRiseAsGrowing() {
    assertThat(analyzeZnodes(90, index -> 1000 + 10 * index))
        .isEqualTo(new ResourceTrend("coordinator-1", "znodes", 1150, 1450, 1750, 1890, "growing"));
  }

  @Test
  void reportsSawtoothAfterWarmupAsPlateau() {
    assertThat(analyzeZnodes(90, index -> Math.min(index, 30) * 100 + index % 10 * 200).trend())
        .isEqualTo(ResourceTrend.PLATEAU);
  }

  @Test
  void ignoresSpikeDuringOneFault() {
    assertThat(analyzeZnodes(90, index -> index == 80 ? 9000 : 1000).trend())
        .isEqualTo(ResourceTrend.PLATEAU);
  }

  @Test
  void doesNotJudgeFewSamples() {
    assertThat(analyzeZnodes(1, _ -> 1000).trend()).isEqualTo(ResourceTrend.TOO_SHORT);
    assertThat(analyzeZnodes(44, _ -> 1000).trend()).isEqualTo(ResourceTrend.TOO_SHORT);
  }

  private static ResourceTrend analyzeZnodes(int sampleCount, LongUnaryOperator valueAtIndex) {
    return ResourceTrend.analyzeSamples(
        "coordinator-1",
        Resource.ZNODES,
        LongStream.range(0, sampleCount).map(valueAtIndex).boxed().toList());
  }
}
