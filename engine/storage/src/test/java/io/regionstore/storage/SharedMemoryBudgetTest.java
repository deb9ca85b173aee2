package io.regionstore.storage;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SharedMemoryBudgetTest {
  private final SharedMemoryBudget budget = new SharedMemoryBudget(100);
  private final Queue<Runnable> loop = new ArrayDeque<>();

  private final class Task {
    final CompletableFuture<Void> end = new CompletableFuture<>();
    final CompletableFuture<Void> result;
    SharedMemoryBudget.@Nullable Reservation reservation;

    Task(long sizeBytes) {
      result =
          budget.runTask(
              loop::add,
              sizeBytes,
              admitted -> {
                reservation = admitted;
                return end;
              });
    }

    boolean hasStarted() {
      return reservation != null;
    }

    boolean tryGrowTo(long totalBytes) {
      return requireNonNull(reservation).tryGrowTo(totalBytes);
    }

    void finishAndRunLoop() {
      end.complete(null);
      runLoop();
    }
  }

  private void runLoop() {
    while (!loop.isEmpty()) {
      loop.remove().run();
    }
  }

  @Test
  void startsWaitersInOrderAndAnOversizedTaskAlone() {
    var first = new Task(60);
    var oversized = new Task(1_000);
    var small = new Task(1);
    assertThat(oversized.hasStarted()).isFalse();
    assertThat(small.hasStarted()).isFalse();
    assertThat(new Task(0).hasStarted()).isTrue();

    first.finishAndRunLoop();
    assertThat(oversized.tryGrowTo(2_000)).isTrue();
    assertThat(small.hasStarted()).isFalse();

    oversized.finishAndRunLoop();
    assertThat(small.hasStarted()).isTrue();
  }

  @Test
  void startsAWaiterOnItsLoopAfterAFailure() {
    var first = new Task(100);
    var second = new Task(100);

    first.end.completeExceptionally(new IllegalStateException("injected"));
    assertThat(first.result).isCompletedExceptionally();
    assertThat(second.hasStarted()).isFalse();

    runLoop();
    assertThat(second.hasStarted()).isTrue();
  }

  @Test
  void releasesTheBytesOfATaskThatThrows() {
    CompletableFuture<Void> result =
        budget.runTask(
            loop::add,
            100,
            _ -> {
              throw new IllegalStateException("injected");
            });

    assertThat(result).isCompletedExceptionally();
    assertThat(new Task(100).hasStarted()).isTrue();
  }

  @Test
  void growsOnlyIntoFreeBytesAndReleasesThem() {
    var first = new Task(0);
    var second = new Task(0);
    assertThat(first.tryGrowTo(70)).isTrue();
    assertThat(second.tryGrowTo(31)).isFalse();

    var waiter = new Task(100);
    assertThat(second.tryGrowTo(1)).isFalse();
    assertThat(first.tryGrowTo(80)).isTrue();

    first.finishAndRunLoop();
    assertThat(waiter.hasStarted()).isTrue();
    waiter.finishAndRunLoop();
    assertThat(first.tryGrowTo(90)).isFalse();
  }
}
