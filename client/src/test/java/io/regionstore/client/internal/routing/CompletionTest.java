package io.regionstore.client.internal.routing;

import static io.regionstore.simulation.NetworkRule.matchReplies;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.FakeCluster;
import io.regionstore.client.FakeServer;
import io.regionstore.client.SimulatedClientTest;
import io.regionstore.protocol.CompletedOperations;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CompletionTest extends SimulatedClientTest {
  private final List<CompletedOperations> reports = new ArrayList<>();

  @BeforeEach
  void recordReports() {
    for (FakeServer server : cluster.servers) {
      server.serve(
          DataMethods.REPORT_COMPLETED_OPERATIONS,
          report -> {
            reports.add(report);
            return Empty.getDefaultInstance();
          });
    }
  }

  @Test
  void reportsCompletionOfAllButTheLatestAcknowledgedWrites() {
    writeBatches(10);

    assertThat(cluster.resultsByDeduplicationRecord.keySet())
        .hasSize(1000)
        .filteredOn(this::isCompleted)
        .hasSize(900);
  }

  @Test
  void sendsNoReportForFewWrites() {
    for (int index = 0; index < 50; index++) {
      await(putValue("row", "value"));
      runForMillis(100);
    }

    assertThat(reports).isEmpty();
  }

  @Test
  void neverReportsCompletionAfterAnAttemptWithoutResponse() {
    NetworkRule loss = network.dropMessages(matchReplies(DataMethods.UPDATE));
    CompletableFuture<Long> increment = table.increment("counter", "f", "q", 1);
    runForMillis(150);
    FakeCluster.DeduplicationRecord incrementDeduplicationRecord =
        cluster.resultsByDeduplicationRecord.keySet().iterator().next();
    writeBatches(5);
    assertThat(increment).isNotDone();
    assertThat(reports).isEmpty();

    loss.remove();
    assertThat(await(increment)).isEqualTo(1);
    writeBatches(5);

    assertThat(isCompleted(incrementDeduplicationRecord)).isFalse();
    assertThat(cluster.resultsByDeduplicationRecord.keySet())
        .filteredOn(this::isCompleted)
        .hasSize(900);
  }

  @Test
  void startsANewRangeUnderANewClientId() {
    var tracker = new CompletionTracker();
    tracker.addId(1, 500).retireId(/* hasAttemptWithoutResponse= */ false);
    tracker.addId(2, 700).retireId(/* hasAttemptWithoutResponse= */ false);
    assertThat(tracker.getCompletedRange()).isEqualTo(new CompletionTracker.Range(1, 500, 500));

    tracker.addId(2, Duration.ofSeconds(1).toNanos());

    assertThat(tracker.getCompletedRange()).isEqualTo(new CompletionTracker.Range(2, 700, 700));
  }

  private void writeBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      writeRows(100);
      runForMillis(150);
    }
  }

  private boolean isCompleted(FakeCluster.DeduplicationRecord deduplicationRecord) {
    return reports.stream()
        .anyMatch(
            report ->
                report.getClientId() == deduplicationRecord.clientId()
                    && report.getFirstTimeNanos() <= deduplicationRecord.timeNanos()
                    && deduplicationRecord.timeNanos() <= report.getLastTimeNanos());
  }
}
