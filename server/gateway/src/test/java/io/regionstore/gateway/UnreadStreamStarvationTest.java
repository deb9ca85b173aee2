package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.BigtableGrpc;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The reservations of a small scan while unread streams hold the gateway's memory. */
class UnreadStreamStarvationTest {
  private static final int SMALL_SCAN_BYTES = 100_000;

  private final GatewayMemory memory = new GatewayMemory(120_000_000);

  @Test
  @Tag("expected-failure")
  void grantsFreeMemoryToSmallScanWhileLargePagesWait() {
    List<PageReservation> unreadPages =
        Stream.generate(() -> new PageReservation(memory)).limit(40).toList();
    unreadPages.forEach(page -> page.acquireBytes(10_000_000, Runnable::run, () -> {}));
    assertThat(memory.largePages.getUsedBytes() + SMALL_SCAN_BYTES)
        .isLessThan(memory.largePages.getCapacityBytes());

    var isGranted = new AtomicBoolean();
    new PageReservation(memory)
        .acquireBytes(SMALL_SCAN_BYTES, Runnable::run, () -> isGranted.set(true));

    assertThatThrownBy(() -> assertThat(isGranted).isTrue()).isInstanceOf(AssertionError.class);
    unreadPages.forEach(PageReservation::releaseBytes);
    assertThat(isGranted).isTrue();
  }

  @Test
  @Tag("expected-failure")
  void reportsExhaustedResponsePoolToStallCheck() {
    MemoryPool pool = memory.unsentResponses;
    while (pool.getUsedBytes() + SMALL_SCAN_BYTES / 2 <= pool.getCapacityBytes()) {
      createScanMemory().reserveUnsentBytes(SMALL_SCAN_BYTES / 2);
    }

    assertThatThrownBy(() -> createScanMemory().reserveUnsentBytes(SMALL_SCAN_BYTES))
        .hasMessageContaining("unsent responses is exhausted");

    // ReadRowsCall.checkStall ends an unread stream only if hasWaitingReads returns true.
    assertThatThrownBy(() -> assertThat(memory.hasWaitingReads()).isTrue())
        .isInstanceOf(AssertionError.class);
  }

  private CallMemory createScanMemory() {
    return new CallMemory(memory, RequestLimits.selectLimits(BigtableGrpc.getReadRowsMethod()));
  }
}
