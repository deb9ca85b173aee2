package io.regionstore.region.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.region.core.OverloadCause;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RequestSchedulerTest {
  private static final Duration HALF_TURN = RequestScheduler.TURN_BUDGET.dividedBy(2);

  private final ManualLoop loop = new ManualLoop();
  private long pendingLogBytes;
  private final RequestScheduler scheduler =
      new RequestScheduler(loop, RequestScheduler.MAX_QUEUED_BYTES, () -> pendingLogBytes);
  private final List<String> executedNames = new ArrayList<>();
  private final List<String> rejectedNames = new ArrayList<>();

  @Test
  void runsCheapRequestsInlineWithoutATimer() {
    startRequests("a", 1, 100, Duration.ofNanos(1_000), 0);

    assertThat(executedNames).hasSize(100);
    assertThat(loop.timers).isEmpty();
  }

  @Test
  void yieldsToTheEventLoopWhenTheTurnBudgetIsSpent() {
    startRequests("a", 1, 5, HALF_TURN, 0);
    assertThat(executedNames).containsExactly("a0", "a1");

    loop.runNextTimer();
    assertThat(executedNames).containsExactly("a0", "a1", "a2", "a3");

    loop.runNextTimer();
    assertThat(executedNames).hasSize(5);
    assertThat(loop.timers).isEmpty();
  }

  @Test
  void runsAnotherTableAheadOfACostlyBacklog() {
    startRequests("costly", 1, 3, RequestScheduler.STEP_BUDGET, 0);
    startRequests("cheap", 2, 3, HALF_TURN, 0);
    loop.runAllTimers();

    assertThat(executedNames).containsSubsequence("cheap0", "cheap1", "cheap2", "costly2");
  }

  @Test
  void runsTheBacklogOfAnOpenedRegionAheadOfQueuedRequests() {
    startRequests("a", 1, 4, HALF_TURN, 0);
    var retry = new FakeRequest("retry", 1, HALF_TURN, 0);
    retry.isPartOfBacklog = true;
    scheduler.startRequest(retry);
    loop.runAllTimers();

    assertThat(executedNames).containsExactly("a0", "a1", "retry", "a2", "a3");
  }

  @Test
  void chargesATableThatSendsOneCostlyRequestAtATime() {
    startRequests("first", 1, 1, RequestScheduler.STEP_BUDGET, 0);
    startRequests("cheap", 2, 5, HALF_TURN, 0);
    startRequests("second", 1, 1, RequestScheduler.STEP_BUDGET, 0);
    loop.runAllTimers();

    assertThat(executedNames).endsWith("cheap4", "second0");
  }

  @Test
  void pausesOnlyTheTableWithSuccessiveLongSteps() {
    Duration cost = Duration.ofMillis(200);
    startRequests("long", 1, 4, cost, 0);
    loop.runNextTimer();
    assertThat(loop.timers).extracting(Timer::delay).containsExactly(Duration.ZERO);

    loop.runNextTimer();
    startRequests("other", 2, 1, HALF_TURN, 0);
    loop.timers.removeLast().task().run();

    assertThat(executedNames).containsExactly("long0", "long1", "long2", "other0");
    assertThat(loop.timers).extracting(Timer::delay).containsExactly(cost);
  }

  @Test
  void rejectsOnlyTheTableWhoseQueueIsFull() {
    int sizeBytes = (int) RequestScheduler.MAX_QUEUED_BYTES / 4;
    startRequests("large", 1, 4, RequestScheduler.TURN_BUDGET, sizeBytes);
    startRequests("small", 2, 1, HALF_TURN, 0);
    loop.runAllTimers();

    assertThat(rejectedNames).containsExactly("large3");
    assertThat(executedNames).hasSize(4);
  }

  @Test
  void boundsTheQueuesOfAllTablesTogether() {
    for (int tableId = 0; tableId < 4; tableId++) {
      startRequests(
          tableId + "-",
          tableId,
          1,
          RequestScheduler.TURN_BUDGET,
          (int) RequestScheduler.MAX_QUEUED_BYTES / 2);
    }

    assertThat(rejectedNames).containsExactly("3-0");
  }

  @Test
  void resumesARequestBeforeStartingOthers() {
    startRequests("a", 1, 2, RequestScheduler.TURN_BUDGET, 0);
    scheduler.resumeRequest(new FakeRequest("resumed0", 1, HALF_TURN, 0));
    scheduler.resumeRequest(new FakeRequest("resumed1", 1, HALF_TURN, 0));
    loop.runAllTimers();

    assertThat(executedNames).containsExactly("a0", "resumed0", "resumed1", "a1");
  }

  @Test
  void rejectsAnExpiredRequestUnlessItHasStarted() {
    startRequests("a", 1, 2, RequestScheduler.TURN_BUDGET, 0);
    scheduler.resumeRequest(new FakeRequest("resumed", 1, HALF_TURN, 0));
    loop.nowNanos += RequestScheduler.MAX_QUEUE_DELAY.toNanos() + 1;
    loop.runAllTimers();

    assertThat(executedNames).containsExactly("a0", "resumed");
    assertThat(rejectedNames).containsExactly("a1");
  }

  @Test
  void executesNothingAfterItsDeadlineExceptAStartedWrite() {
    startRequests("a", 1, 2, RequestScheduler.TURN_BUDGET, 0);
    Consumer<FakeRequest> setDeadline = request -> request.deadlineNanos = loop.nowNanos + 1;
    scheduler.startRequest(createRequest("newWrite", setDeadline));
    scheduler.resumeRequest(createRequest("startedWrite", setDeadline));
    scheduler.resumeRequest(
        createRequest("startedRead", setDeadline.andThen(request -> request.isWrite = false)));
    loop.nowNanos++;
    loop.runAllTimers();

    assertThat(executedNames).containsExactly("a0", "startedWrite", "a1");
    assertThat(rejectedNames).containsExactly("startedRead", "newWrite");
  }

  @Test
  void servesTheClientsOfATableInRoundRobinOrder() {
    startRequests("a", 1, 4, RequestScheduler.TURN_BUDGET, 0);
    scheduler.startRequest(createRequest("b", request -> request.client = "other"));
    loop.runAllTimers();

    assertThat(executedNames).containsExactly("a0", "a1", "b", "a2", "a3");
  }

  @Test
  void runsASmallRequestAheadOfTheBulkBacklogOfItsTableAndClient() {
    for (int index = 0; index < 64; index++) {
      scheduler.startRequest(createRequest("bulk", request -> request.isBulk = true));
    }
    loop.runNextTimer();
    executedNames.clear();
    startRequests("small", 1, 1, HALF_TURN, 0);
    loop.runAllTimers();

    assertThat(executedNames).startsWith("small0").hasSize(61);
  }

  @Test
  void runsSmallRequestsInlineBesideABulkBacklogWithoutStarvingIt() {
    for (int index = 0; index < 8; index++) {
      scheduler.startRequest(createRequest("bulk", request -> request.isBulk = true));
    }
    startRequests("first", 1, 1, Duration.ZERO, 0);
    loop.runNextTimer();
    loop.runNextTimer();
    executedNames.clear();

    startRequests("small", 1, 8, HALF_TURN, 0);
    assertThat(executedNames).containsExactly("small0", "small1");

    loop.runAllTimers();
    assertThat(executedNames).containsSubsequence("bulk", "bulk", "small7");
  }

  @Test
  void defersABulkWriteForTheLogOnlyBesideSmallRequests() {
    pendingLogBytes = RequestScheduler.MAX_BULK_LOG_BYTES + 1;
    scheduler.startRequest(createRequest("alone", request -> request.isBulk = true));
    startRequests("before", 1, 1, Duration.ZERO, 0);
    scheduler.startRequest(createRequest("deferred", request -> request.isBulk = true));
    loop.runNextTimer();
    startRequests("after", 1, 1, Duration.ZERO, 0);
    loop.runAllTimers();

    assertThat(executedNames).containsExactly("alone", "before0", "after0", "deferred");
  }

  @Test
  void absorbsABurstButRejectsAStandingQueue() {
    startRequests("burst", 1, 450, HALF_TURN, 0);
    loop.runAllTimers();
    assertThat(rejectedNames).isEmpty();

    startRequests("overload", 1, 1_000, HALF_TURN, 0);
    loop.runAllTimers();
    assertThat(rejectedNames).hasSizeBetween(495, 500);
  }

  @Test
  void keepsAStandingQueueForAQuarterOfItsTimeout() {
    for (int index = 0; index < 1_000; index++) {
      scheduler.startRequest(createRequest("backlog", it -> it.timeout = Duration.ofSeconds(5)));
    }
    loop.runAllTimers();

    // Each takes 2 ms, so 625 of them start within 1.25 s.
    assertThat(executedNames).hasSizeBetween(625, 630);
  }

  @Test
  void executesTheRequestsOfHighestPriorityDuringAnOverload() {
    var random = new SplittableRandom(1);
    for (int turnIndex = 0; turnIndex < 1_000; turnIndex++) {
      // A turn executes two of these.
      for (double priority : random.doubles(6).toArray()) {
        scheduler.startRequest(
            createRequest(
                priority > 0.6 ? "high" : "low", request -> request.overloadPriority = priority));
      }
      loop.runNextTimer();
    }

    assertThat(executedNames.subList(1_000, 2_000)).containsOnly("high");
  }

  private FakeRequest createRequest(String name, Consumer<FakeRequest> customizer) {
    var request = new FakeRequest(name, 1, HALF_TURN, 0);
    customizer.accept(request);
    return request;
  }

  private void startRequests(
      String prefix, long tableId, int requestCount, Duration cost, int sizeBytes) {
    for (int index = 0; index < requestCount; index++) {
      scheduler.startRequest(new FakeRequest(prefix + index, tableId, cost, sizeBytes));
    }
  }

  private final class FakeRequest implements RequestScheduler.Request {
    private final String name;
    private final long tableId;
    private final Duration cost;
    private final int sizeBytes;
    String client = "";
    double overloadPriority;
    boolean isBulk;
    boolean isPartOfBacklog;
    boolean isWrite = true;
    long deadlineNanos = Long.MAX_VALUE;
    Duration timeout = Duration.ofSeconds(1);

    FakeRequest(String name, long tableId, Duration cost, int sizeBytes) {
      this.name = name;
      this.tableId = tableId;
      this.cost = cost;
      this.sizeBytes = sizeBytes;
    }

    @Override
    public long getTableId() {
      return tableId;
    }

    @Override
    public String getClient() {
      return client;
    }

    @Override
    public boolean isPartOfBacklog() {
      return isPartOfBacklog;
    }

    @Override
    public boolean isBulk() {
      return isBulk;
    }

    @Override
    public boolean isWrite() {
      return isWrite;
    }

    @Override
    public boolean isExpired(long nowNanos) {
      return nowNanos >= deadlineNanos;
    }

    @Override
    public long getTimeoutNanos() {
      return timeout.toNanos();
    }

    @Override
    public double getOverloadPriority() {
      return overloadPriority;
    }

    @Override
    public int getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public void runStep() {
      loop.nowNanos += cost.toNanos();
      executedNames.add(name);
    }

    @Override
    public void reject(OverloadCause cause) {
      rejectedNames.add(name);
    }
  }

  private record Timer(Duration delay, Runnable task) {}

  /** An event loop whose time passes within a task, and whose turns the test starts. */
  private static final class ManualLoop implements EventLoop {
    final ArrayDeque<Timer> timers = new ArrayDeque<>();
    long nowNanos;

    void runNextTimer() {
      Timer timer = timers.remove();
      nowNanos += timer.delay().toNanos();
      timer.task().run();
    }

    void runAllTimers() {
      while (!timers.isEmpty()) {
        runNextTimer();
      }
    }

    @Override
    public void execute(Runnable task) {
      schedule(Duration.ZERO, task);
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
      var timer = new Timer(delay, task);
      timers.add(timer);
      return () -> timers.remove(timer);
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
}
