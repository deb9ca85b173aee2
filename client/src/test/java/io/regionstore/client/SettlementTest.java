package io.regionstore.client;

import static io.regionstore.simulation.NetworkRule.matchReplies;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.SettledOperations;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SettlementTest extends SimulatedClientTest {
  private final List<SettledOperations> reports = new ArrayList<>();

  @BeforeEach
  void recordReports() {
    for (FakeServer server : cluster.servers) {
      server.serve(
          DataMethods.SETTLE_OPERATIONS,
          report -> {
            reports.add(report);
            return Empty.getDefaultInstance();
          });
    }
  }

  @Test
  void settlesAllButTheLatestAcknowledgedWrites() {
    writeBatches(10);

    assertThat(cluster.resultsByReceipt.keySet())
        .hasSize(1000)
        .filteredOn(this::isSettled)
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
  void neverSettlesAnOperationWithAnUnansweredAttempt() {
    NetworkRule loss = network.dropMessages(matchReplies(DataMethods.UPDATE));
    CompletableFuture<Long> increment = table.increment("counter", "f", "q", 1);
    runForMillis(150);
    FakeCluster.Receipt incrementReceipt = cluster.resultsByReceipt.keySet().iterator().next();
    writeBatches(5);
    assertThat(increment).isNotDone();
    assertThat(reports).isEmpty();

    loss.remove();
    assertThat(await(increment)).isEqualTo(1);
    writeBatches(5);

    assertThat(isSettled(incrementReceipt)).isFalse();
    assertThat(cluster.resultsByReceipt.keySet()).filteredOn(this::isSettled).hasSize(900);
  }

  @Test
  void startsANewRangeUnderANewClientId() {
    var tracker = new SettlementTracker();
    tracker.addId(1, 500).retireId(/* hasUnansweredAttempt= */ false);
    tracker.addId(2, 700).retireId(/* hasUnansweredAttempt= */ false);
    assertThat(tracker.getSettledRange()).isEqualTo(new SettlementTracker.Range(1, 500, 500));

    tracker.addId(2, Duration.ofSeconds(1).toNanos());

    assertThat(tracker.getSettledRange()).isEqualTo(new SettlementTracker.Range(2, 700, 700));
  }

  private void writeBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      writeRows(100);
      runForMillis(150);
    }
  }

  private boolean isSettled(FakeCluster.Receipt receipt) {
    return reports.stream()
        .anyMatch(
            report ->
                report.getClientId() == receipt.clientId()
                    && report.getFirstTimeNanos() <= receipt.timeNanos()
                    && receipt.timeNanos() <= report.getLastTimeNanos());
  }
}
