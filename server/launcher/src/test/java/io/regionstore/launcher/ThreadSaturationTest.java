package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ThreadSaturationTest {
  private final ThreadSaturation saturation = new ThreadSaturation();
  private long nowNanos;
  private long runnableNanos = 5_000;

  @Test
  void beginsAbove90PercentAndEndsBelow70() {
    assertThat(LongStream.of(100, 85, 95, 75, 65, 85).mapToObj(this::addSample))
        .containsExactly(false, false, true, true, false, false);
  }

  @Test
  void endsWithoutStatistics() {
    addSample(100);
    assertThat(addSample(100)).isTrue();

    assertThat(saturation.addSample(nowNanos, OptionalLong.empty())).isFalse();
  }

  @Test
  void onlyLoopsWithoutACpuOfTheirOwnGetASharedOne() {
    assertThat(listSharedCpus("8-15", 5)).containsExactly(8, 9, 10, 11, 12);
    assertThat(listSharedCpus("8-15", 3)).isEmpty();
    assertThat(listSharedCpus("8-15", 8)).isEmpty();
    assertThat(listSharedCpus("", 5)).isEmpty();
  }

  private static List<Integer> listSharedCpus(String cpuList, int regionServerCount) {
    ClusterDefinition cluster =
        ClusterDefinition.EMPTY.applyOptions(
            new ClusterOptions().setCpuList(cpuList).setRegionServerCount(regionServerCount));
    return cluster.processes().stream()
        .flatMap(process -> cluster.findSaturatedLoopCpu(process).stream())
        .toList();
  }

  private boolean addSample(long runnablePercent) {
    nowNanos += 100;
    runnableNanos += runnablePercent;
    return saturation.addSample(nowNanos, OptionalLong.of(runnableNanos));
  }
}
