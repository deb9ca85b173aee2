package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server only logs a failure of its warm-up, so this is where one is noticed. */
class WarmupTest {
  @Test
  void keepsItsCounterAcrossTheMoveAndBothFailovers() {
    assertThat(FailoverWarmup.runFailovers()).isEqualTo(3);
  }

  @Test
  void waitsUntilItsProcessIsReady() {
    var service = new StartingService();
    var pollCountsAtWarmup = new ArrayList<Integer>();

    new ProcessWarmup(
            service,
            new InlineLoop(),
            /* isRequestWarmupEnabled= */ false,
            () -> pollCountsAtWarmup.add(service.pollCount))
        .runWarmups();

    assertThat(pollCountsAtWarmup).containsExactly(StartingService.UNREADY_POLL_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void readsItsRowsWithAndWithoutSeriesIndex(int roundIndex) {
    assertThat(SampleWorkload.runSimulatedRound(roundIndex)).isGreaterThan(10_000);
  }

  private static final class StartingService implements Service {
    static final int UNREADY_POLL_COUNT = 3;

    int pollCount;

    @Override
    public CompletableFuture<Void> start() {
      return Futures.completedVoid();
    }

    @Override
    public CompletableFuture<Void> stop() {
      return Futures.completedVoid();
    }

    @Override
    public Optional<String> findUnreadyReason() {
      return ++pollCount > UNREADY_POLL_COUNT ? Optional.empty() : Optional.of("it is starting");
    }
  }

  /** Runs every task at once, on the calling thread. */
  private static final class InlineLoop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
      task.run();
      return () -> {};
    }

    @Override
    public long getMonotonicNanos() {
      return 0;
    }

    @Override
    public boolean isCurrentThread() {
      return true;
    }
  }
}
