package io.regionstore.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TimeoutClockTest {
  private static final long MILLISECOND = 1_000_000;

  private static final class ManualLoop implements EventLoop {
    final TreeMap<Long, Runnable> tasksByDueNanos = new TreeMap<>();
    long nowNanos;

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
      long dueNanos = nowNanos + delay.toNanos();
      tasksByDueNanos.put(dueNanos, task);
      return () -> tasksByDueNanos.remove(dueNanos);
    }

    @Override
    public void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public boolean isCurrentThread() {
      return true;
    }
  }

  private final ManualLoop loop = new ManualLoop();
  private final TimeoutClock clock = new TimeoutClock(loop, this::findPendingDeadline);
  private long deadlineNanos;

  private long findPendingDeadline() {
    return clock.getNanos() >= deadlineNanos ? TimeoutClock.NEVER : deadlineNanos;
  }

  private void setTimeout(long timeoutMillis) {
    deadlineNanos = clock.getNanos() + timeoutMillis * MILLISECOND;
    clock.scheduleTick(clock.getNanos(), deadlineNanos);
  }

  private int countTicksUntilExpiry() {
    int tickCount = 0;
    for (; !loop.tasksByDueNanos.isEmpty(); tickCount++) {
      loop.nowNanos = Math.max(loop.nowNanos, loop.tasksByDueNanos.firstKey());
      loop.tasksByDueNanos.pollFirstEntry().getValue().run();
    }
    return tickCount;
  }

  @Test
  void ticksRarelyBeforeADistantDeadline() {
    setTimeout(60_000);

    assertThat(countTicksUntilExpiry()).isLessThan(5 * 60);
    assertThat(loop.nowNanos / MILLISECOND).isBetween(60_000L, 60_025L);
  }

  @Test
  void advancesTheTickForAnEarlierDeadline() {
    setTimeout(60_000);
    setTimeout(50);

    assertThat(countTicksUntilExpiry()).isEqualTo(2);
    assertThat(loop.nowNanos / MILLISECOND).isEqualTo(50);
  }

  @Test
  void countsAtMostOneTickOfAPause() {
    setTimeout(800);
    loop.nowNanos += 10_000 * MILLISECOND;

    countTicksUntilExpiry();

    assertThat(loop.nowNanos / MILLISECOND).isBetween(10_675L, 10_700L);
  }

  @Test
  void coalescesOnlyMultiplesOf50Milliseconds() {
    assertThat(NettyEnvironment.roundDelay(Duration.ofMillis(100), 1_003 * MILLISECOND))
        .hasMillis(97);
    assertThat(NettyEnvironment.roundDelay(Duration.ofMillis(50), 1_040 * MILLISECOND))
        .hasMillis(60);
    assertThat(NettyEnvironment.roundDelay(Duration.ofMillis(70), 1_003 * MILLISECOND))
        .hasMillis(70);
  }
}
