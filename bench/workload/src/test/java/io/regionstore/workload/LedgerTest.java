package io.regionstore.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final int SERIES_COUNT = 2000;

  private final Ledger ledger = new Ledger(SERIES_COUNT);

  @Test
  void keepsAcknowledgementOfRowWhoseOtherUploadFailed() {
    long[] positions = {ledger.allocatePending(7), ledger.allocatePending(7)};
    ledger.submitOutcome(positions, /* isAcknowledged= */ false);
    ledger.submitOutcome(new long[] {positions[0]}, /* isAcknowledged= */ true);
    ledger.submitOutcome(positions, /* isAcknowledged= */ false);

    assertThat(ledger.takeSnapshot(7).isAcknowledged(0)).isTrue();
    assertThat(ledger.takeSnapshot(7).isAcknowledged(1)).isFalse();
  }

  @Test
  void includesAcknowledgementThatAnotherThreadIsApplying() {
    var isStopped = new AtomicBoolean();
    var applier =
        CompletableFuture.runAsync(
            () -> {
              while (!isStopped.get()) {
                ledger.applyOutcomes();
              }
            });
    try {
      for (int sequence = 0; sequence < 2000; sequence++) {
        long[] positions =
            IntStream.range(0, SERIES_COUNT).mapToLong(ledger::allocatePending).toArray();
        ledger.submitOutcome(positions, /* isAcknowledged= */ true);
        assertThat(ledger.takeSnapshot(SERIES_COUNT - 1).isAcknowledged(sequence)).isTrue();
      }
    } finally {
      isStopped.set(true);
      applier.join();
    }
  }
}
