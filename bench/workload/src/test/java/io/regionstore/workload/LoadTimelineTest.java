package io.regionstore.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.workload.OperationSource.Kind;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LoadTimelineTest {
  private final LoadTimeline timeline = new LoadTimeline(0, 4);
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
    var seconds = timeline.listSeconds(Map.of(1, "kill"));
    assertThat(seconds).extracting("goodput_rows").containsExactly(50L, 0L, 100L, 0L);
    assertThat(seconds).extracting("event").containsExactly("", "kill", "", "");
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

  private void recordWrite(long dueMillis, long endMillis, @Nullable Reply reply) {
    timeline.recordOutcome(Kind.WRITE, dueMillis * 1_000_000, endMillis * 1_000_000, reply);
  }
}
