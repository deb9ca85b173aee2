package io.regionstore.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.workload.OperationSource.Kind;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LoadTimelineTest {
  private final LoadTimeline timeline = new LoadTimeline(0);
  private final Report report = new Report();

  @Test
  void attributesLatencyToDueSecondAndGoodputToAcknowledgement() {
    recordWrite(100, 110, new Reply(50, null));
    recordWrite(1500, 2700, new Reply(50, null));
    recordWrite(2800, 2810, new Reply(50, null));
    recordWrite(3990, 4010, new Reply(50, null));
    timeline.recordOutcome(Kind.READ, 0, 1000, new Reply(720, null));
    timeline.addPhaseFigures(report, "event", 0, 4, 75);

    assertThat(report.getFields())
        .containsEntry("event_goodput_share", 0.5)
        .containsEntry("event_longest_stall_ms", 1200.0)
        .containsEntry("event_seconds_until_p99_50_ms", 2L);
    assertThat((double) report.getFields().get("event_worst_second_p99_ms"))
        .isBetween(1200.0, 1212.0);
    assertThat(IntStream.range(0, 4).mapToObj(this::getGoodput)).containsExactly(50L, 0L, 100L, 0L);
    timeline.recordEvent(1_000_000_000, "kill");
    assertThat(IntStream.range(0, 4).mapToObj(timeline::formatEvents))
        .containsExactly("", "kill", "", "");
  }

  @Test
  void attributesOperationInFlightAtFaultToEvent() {
    recordWrite(900, 910, new Reply(50, null));
    timeline.setEventStartIndex(1);
    recordWrite(995, 2995, new Reply(50, null));
    recordWrite(1500, 3000, new Reply(50, null));

    assertThat(timeline.getLongestStallMillis(0, 1)).isEqualTo(10);
    assertThat(timeline.getLongestStallMillis(1, 4)).isEqualTo(2000);
  }

  @Test
  void measuresWriteGapFromEventUntilEnd() {
    recordWrite(0, 5000, new Reply(50, null));
    timeline.setEventStartIndex(6);
    recordWrite(6000, 7000, new Reply(50, null));
    recordWrite(7500, 7600, null);

    assertThat(timeline.getLongestWriteGapMillis(8_000_000_000L)).isEqualTo(2000);
    assertThat(timeline.getLongestWriteGapMillis(10_000_000_000L)).isEqualTo(3000);
  }

  @Test
  void relatesFailoversToStallsAndToEachOther() {
    var failoverCount = new AtomicInteger(1);
    var resources =
        new ResourceTimeline(
            new ClusterProbe() {
              @Override
              public double countFailovers() {
                return failoverCount.get();
              }
            });
    for (int second = 0; second <= 100; second++) {
      resources.takeSample();
      failoverCount.addAndGet(Set.of(10, 20, 90).contains(second) ? 1 : 0);
    }
    recordWrite(9000, 9700, new Reply(50, null));
    recordWrite(50_000, 52_000, new Reply(50, null));
    FailoverFigures.addFigures(report, timeline, resources, 0, 100);

    assertThat(report.getFields())
        .containsEntry("failover_longest_stall_ms", 700.0)
        .containsEntry("cascaded_failover_count", 1L);
  }

  @Test
  void reportsNoRecoveryWhileOperationsFailQuickly() {
    recordWrite(3000, 3001, null);
    timeline.addPhaseFigures(report, "recovery", 2, 4, 75);

    assertThat(report.getFields())
        .containsEntry("recovery_failed_count", 1L)
        .containsEntry("recovery_p99_ms", 120_000.0)
        .containsEntry("recovery_seconds_until_p99_50_ms", null);
  }

  private @Nullable Object getGoodput(int secondIndex) {
    Map<String, @Nullable Object> row = new HashMap<>();
    timeline.addColumns(row, secondIndex);
    return row.get("goodput_rows");
  }

  private void recordWrite(long dueMillis, long endMillis, @Nullable Reply reply) {
    timeline.recordOutcome(Kind.WRITE, dueMillis * 1_000_000, endMillis * 1_000_000, reply);
  }
}
