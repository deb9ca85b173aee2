package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.BigtableGrpc;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The reservations of a scan while the unread streams of another connection hold the memory. */
class UnreadStreamStarvationTest {
  private static final int LARGE_PAGE_BYTES = 8_000_000;

  private final GatewayMemory memory = new GatewayMemory(120_000_000);
  private final ConnectionUsage stalledUsage = new ConnectionUsage();
  private final ConnectionUsage scanUsage = new ConnectionUsage();
  private final AtomicInteger grantCount = new AtomicInteger();
  private final List<PageReservation> unreadPages =
      Stream.generate(() -> acquirePage(stalledUsage, LARGE_PAGE_BYTES, () -> {}))
          .limit(40)
          .toList();

  @Test
  void grantsSparePagesOnlyToConnectionThatHoldsFew() {
    assertThat(memory.largePages.getUsedBytes()).isEqualTo(memory.largePages.getCapacityBytes());

    acquirePage(stalledUsage, 100_000, grantCount::incrementAndGet);
    assertThat(grantCount).hasValue(0);

    for (int pageIndex = 0; pageIndex < 100; pageIndex++) {
      acquirePage(scanUsage, 100_000, grantCount::incrementAndGet).releaseBytes();
    }
    assertThat(grantCount).hasValue(100);
    assertThat(memory.sparePages.getUsedBytes()).isZero();
  }

  @Test
  void grantsLargePageBeforeBacklogOfOtherConnection() {
    acquirePage(scanUsage, LARGE_PAGE_BYTES, grantCount::incrementAndGet);
    assertThat(grantCount).hasValue(0);

    unreadPages.subList(0, 2).forEach(PageReservation::releaseBytes);

    assertThat(grantCount).hasValue(1);
  }

  @Test
  void passesSparePagesOnAmongConcurrentScansOfConnection() {
    List<PageReservation> pages =
        Stream.generate(() -> acquirePage(scanUsage, 1_000_000, grantCount::incrementAndGet))
            .limit(32)
            .toList();

    for (int index = 0; index < pages.size(); index++) {
      assertThat(grantCount).hasValueGreaterThan(index);
      pages.get(index).releaseBytes();
    }

    assertThat(grantCount).hasValue(32);
    assertThat(memory.sparePages.getUsedBytes()).isZero();
  }

  @Test
  void admitsPointReadBesideUnreadRowSets() {
    unreadPages.forEach(PageReservation::releaseBytes);
    for (int callIndex = 0; callIndex < 200; callIndex++) {
      createScanMemory(stalledUsage).acquireParsedBytes(6_000, 600, Runnable::run, () -> {});
    }

    createScanMemory(scanUsage)
        .acquireParsedBytes(100, 3, Runnable::run, grantCount::incrementAndGet);

    assertThat(grantCount).hasValue(1);
    assertThat(memory.hasWaitingReads()).isTrue();
  }

  @Test
  void reportsExhaustedResponsePoolToStallCheck() {
    unreadPages.forEach(PageReservation::releaseBytes);
    assertThat(memory.hasWaitingReads()).isFalse();

    while (memory.unsentResponses.getUsedBytes() + 100_000
        <= memory.unsentResponses.getCapacityBytes()) {
      createScanMemory(stalledUsage).reserveUnsentBytes(100_000);
    }

    assertThat(memory.hasWaitingReads()).isTrue();
  }

  private CallMemory createScanMemory(ConnectionUsage usage) {
    return new CallMemory(
        memory, RequestLimits.selectLimits(BigtableGrpc.getReadRowsMethod()), usage);
  }

  private PageReservation acquirePage(ConnectionUsage usage, int sizeBytes, Runnable callback) {
    var page = new PageReservation(memory, usage);
    page.acquireBytes(sizeBytes, Runnable::run, callback);
    return page;
  }
}
