package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadPermitsTest {
  private final ReadPermits permits = new ReadPermits(Runnable::run, 4);
  private final ConnectionUsage usage = new ConnectionUsage();
  private final List<Integer> admittedIndexes = new ArrayList<>();

  @Test
  void admitsWaitersInArrivalOrderAndSkipsRemovedOnes() {
    List<Runnable> waiters = addWaiters(8);
    assertThat(admittedIndexes).containsExactly(0, 1, 2, 3);

    permits.removeWaiter(usage, waiters.get(5));
    permits.releasePermits(usage, 2);

    assertThat(admittedIndexes).containsExactly(0, 1, 2, 3, 4, 6);
  }

  @Test
  void grantsExtraPermitsOnlyFromFirstHalf() {
    addWaiters(1);
    assertThat(permits.tryAcquireExtraPermit(usage)).isTrue();
    assertThat(permits.tryAcquireExtraPermit(usage)).isFalse();
  }

  @Test
  void rejectsReadWhenQueueIsFull() {
    addWaiters(4 + ReadPermits.MAX_WAITER_COUNT);
    assertThatThrownBy(() -> addWaiters(1))
        .hasMessage(
            "10000 reads are waiting, and this shard's share of gateway.max-read-pages is 4");
  }

  @Test
  void alternatesBetweenConnections() {
    addWaiters(8);
    permits.acquirePermit(new ConnectionUsage(), () -> admittedIndexes.add(-1));

    permits.releasePermits(usage, 3);

    assertThat(admittedIndexes).containsExactly(0, 1, 2, 3, 4, -1, 5);
  }

  @Test
  void keepsPermitsForConnectionThatHoldsFew() {
    var shardPermits = new ReadPermits(Runnable::run, 128);
    IntStream.range(0, 1_000).forEach(_ -> shardPermits.acquirePermit(usage, () -> {}));

    shardPermits.acquirePermit(new ConnectionUsage(), () -> admittedIndexes.add(-1));

    assertThat(admittedIndexes).containsExactly(-1);
  }

  @Test
  void servesConnectionThatHoldsManyBesideBacklogOfOthers() {
    var shardPermits = new ReadPermits(Runnable::run, 128);
    IntStream.range(0, 3).forEach(_ -> shardPermits.acquirePermit(usage, () -> {}));
    var holders = new ArrayDeque<ConnectionUsage>();
    Runnable startOtherRead =
        () -> {
          var otherUsage = new ConnectionUsage();
          shardPermits.acquirePermit(otherUsage, () -> holders.add(otherUsage));
        };
    IntStream.range(0, 200).forEach(_ -> startOtherRead.run());
    shardPermits.acquirePermit(usage, () -> admittedIndexes.add(-1));

    for (int releaseIndex = 0; releaseIndex < 200; releaseIndex++) {
      shardPermits.releasePermits(holders.remove(), 1);
      startOtherRead.run();
    }

    assertThat(admittedIndexes).containsExactly(-1);
  }

  private List<Runnable> addWaiters(int waiterCount) {
    List<Runnable> waiters =
        IntStream.range(0, waiterCount)
            .<Runnable>mapToObj(index -> () -> admittedIndexes.add(index))
            .toList();
    waiters.forEach(waiter -> permits.acquirePermit(usage, waiter));
    return waiters;
  }
}
