package io.regionstore.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryMemoryTest {
  private final GatewayMemory memory = new GatewayMemory(768 << 20);
  private final List<QueryMemory> startedAttempts = new ArrayList<>();

  @Test
  void runsAggregateOfOtherConnectionWhileOneHoldsAllGroups() {
    var busyUsage = new ConnectionUsage();
    assertThat(
            startAttempt(new QueryMemory(memory, busyUsage))
                .tryResize(200 << 20, /* isPrefetch= */ false))
        .isTrue();
    for (int index = 0; index < 20; index++) {
      restartWithGroups(busyUsage, 2 << 20);
    }
    var otherUsage = new ConnectionUsage();

    QueryMemory attempt = restartWithGroups(otherUsage, 3 << 20);

    assertThat(startedAttempts).contains(attempt);
    assertThat(attempt.tryResize(4 << 20, /* isPrefetch= */ false)).isTrue();
    assertThat(attempt.tryResize(14 << 20, /* isPrefetch= */ false)).isTrue();
    QueryMemory thirdAttempt = restartWithGroups(new ConnectionUsage(), 2 << 20);
    assertThat(startedAttempts).contains(thirdAttempt);
    thirdAttempt.releaseBytes();
    assertThat(attempt.tryResize(20 << 20, /* isPrefetch= */ false)).isFalse();
    attempt.releaseBytes();
    assertThat(otherUsage.spareGroupBytes).isZero();
    assertThat(memory.spareGroups.getUsedBytes()).isEqualTo(busyUsage.spareGroupBytes);
  }

  /** Returns the attempt that follows the refusal of {@code groupBytes}. */
  private QueryMemory restartWithGroups(ConnectionUsage usage, long groupBytes) {
    QueryMemory firstAttempt = startAttempt(new QueryMemory(memory, usage));
    assertThat(firstAttempt.tryResize(groupBytes, /* isPrefetch= */ false)).isFalse();
    firstAttempt.releaseBytes();
    return startAttempt(firstAttempt.createForNextAttempt());
  }

  private QueryMemory startAttempt(QueryMemory attempt) {
    attempt.acquireBytes(Runnable::run, () -> startedAttempts.add(attempt));
    return attempt;
  }
}
