package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadPermitsTest {
  private final ReadPermits permits = new ReadPermits(Runnable::run, 4);
  private final List<Integer> admittedIndexes = new ArrayList<>();

  @Test
  void admitsWaitersInArrivalOrderAndSkipsRemovedOnes() {
    List<Runnable> waiters = addWaiters(8);
    assertThat(admittedIndexes).containsExactly(0, 1, 2, 3);

    permits.removeWaiter(waiters.get(5));
    permits.releasePermits(2);

    assertThat(admittedIndexes).containsExactly(0, 1, 2, 3, 4, 6);
  }

  @Test
  void grantsExtraPermitsOnlyFromFirstHalf() {
    addWaiters(1);
    assertThat(permits.tryAcquireExtraPermit()).isTrue();
    assertThat(permits.tryAcquireExtraPermit()).isFalse();
  }

  @Test
  void rejectsReadWhenQueueIsFull() {
    addWaiters(4 + ReadPermits.MAX_WAITER_COUNT);
    assertThatThrownBy(() -> addWaiters(1))
        .hasMessage(
            "10000 reads are waiting, and this shard's share of gateway.max-read-pages is 4");
  }

  private List<Runnable> addWaiters(int waiterCount) {
    List<Runnable> waiters =
        IntStream.range(0, waiterCount)
            .<Runnable>mapToObj(index -> () -> admittedIndexes.add(index))
            .toList();
    waiters.forEach(permits::acquirePermit);
    return waiters;
  }
}
