package io.regionstore.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WeightedSemaphoreTest {
  private final WeightedSemaphore semaphore = new WeightedSemaphore("tests", 100);
  private final Queue<Runnable> loop = new ArrayDeque<>();

  private final class Task {
    final CompletableFuture<Void> end = new CompletableFuture<>();
    final CompletableFuture<Void> result;
    WeightedSemaphore.@Nullable Reservation reservation;

    Task(long sizeBytes) {
      result =
          semaphore.runTask(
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
        semaphore.runTask(
            loop::add,
            100,
            reservation -> {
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

  @Test
  void alternatesBetweenTheWaitersOfTwoOwners() {
    var holder = new Task(100);
    var grantedOwners = new ArrayList<String>();
    for (String owner : List.of("busy", "busy", "busy", "idle")) {
      semaphore
          .createReservation(owner)
          .acquireBytes(40, loop::add, () -> grantedOwners.add(owner));
    }
    assertThat(semaphore.getWaitingBytes()).isEqualTo(160);

    holder.finishAndRunLoop();

    assertThat(grantedOwners).containsExactly("busy", "idle");
    assertThat(semaphore.getWaitingBytes()).isEqualTo(80);
  }

  @Test
  void skipsTheCallbackOfAReservationThatIsReleasedBeforeOrAfterItsGrant() {
    var holder = new Task(100);
    var callCount = new AtomicInteger();
    WeightedSemaphore.Reservation waiting = semaphore.createReservation();
    WeightedSemaphore.Reservation granted = semaphore.createReservation();
    waiting.acquireBytes(100, loop::add, callCount::incrementAndGet);
    granted.acquireBytes(100, loop::add, callCount::incrementAndGet);

    waiting.releaseBytes();
    holder.end.complete(null);
    granted.releaseBytes();
    runLoop();

    assertThat(callCount).hasValue(0);
    assertThat(semaphore.getUsedBytes()).isZero();
    assertThat(semaphore.getWaitingBytes()).isZero();
  }
}
