package io.regionstore.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SegmentTest {
  @Test
  void spreadsExpiryOf600ServersOverTheLastMinute() {
    Map<Long, Long> countsBySecond =
        new SplittableRandom(1)
            .longs(600, 1, Long.MAX_VALUE)
            .mapToObj(fileId -> Segment.computeMaxAge(fileId).toSeconds())
            .collect(Collectors.groupingBy(second -> second, Collectors.counting()));

    assertThat(countsBySecond.keySet()).allMatch(second -> second >= 180 && second < 240);
    assertThat(countsBySecond.values()).allMatch(segmentCount -> segmentCount <= 25);
  }
}
