package io.regionstore.log;

import static io.regionstore.log.LogFixture.LOG_ID;
import static io.regionstore.log.LogFixture.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileService;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stops the writer at each failpoint under random faults, recovers its log, and resumes it. */
class LogFaultTest {
  private static final int SEED_COUNT = 100;

  @ParameterizedTest
  @CsvSource({
    "LOG_SEGMENT_CREATED, true", "LOG_SEGMENT_CREATED, false",
    "LOG_SEGMENT_LISTED, true", "LOG_SEGMENT_LISTED, false",
    "LOG_ROLLED, true", "LOG_ROLLED, false",
    "LOG_TRUNCATED, true", "LOG_TRUNCATED, false"
  })
  void keepsAcknowledgedEntriesAndLeaksNoSegment(Failpoint failpoint, boolean killsWriter) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new Run(seed).execute(failpoint, killsWriter);
      } catch (AssertionError | StoreException failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
    }
  }

  private static final class Run {
    private final LogFixture fixture;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final WriteAheadLog log;
    private int remainingHitCount;
    private long releasedLsn;
    private boolean isFenceComplete;
    private boolean hasPassedBarrierAfterFence;

    Run(long seed) {
      fixture = new LogFixture(seed, "1KiB");
      simulation = fixture.simulation;
      random = simulation.getRandom();
      log = fixture.createLog();
      remainingHitCount = random.nextInt(1, 12);
    }

    void execute(Failpoint failpoint, boolean killsWriter) {
      simulation.getCoordination().setFailureProbability(0.1);
      simulation.setFailpointListener(
          (process, reached) -> {
            if (reached == failpoint && --remainingHitCount == 0) {
              stopProcess(process, killsWriter);
            }
          });
      issueRequests();
      simulation.runUntil(() -> remainingHitCount <= 0, LogFixture.TIMEOUT);
      crashFirstRecovery();
      // The writer races with the second recovery in some runs, and follows it in the others.
      simulation.schedule(Duration.ofMillis(random.nextInt(20)), fixture.writer::resume);
      fixture.await(fixture.recoveryService.fenceLog(LOG_ID));
      isFenceComplete = true;
      simulation.runFor(Duration.ofSeconds(2));

      long fromLsn = random.nextLong(releasedLsn, fixture.acknowledgedLsn + 1);
      List<Long> lsns = fixture.recoverLsns(fromLsn);
      long lastLsn = fromLsn + lsns.size();
      assertThat(lsns).isEqualTo(listRange(fromLsn + 1, lastLsn));
      assertThat(lastLsn).isGreaterThanOrEqualTo(fixture.acknowledgedLsn);
      assertThat(fixture.recoverLsns(releasedLsn)).isEqualTo(listRange(releasedLsn + 1, lastLsn));
      assertThat(hasPassedBarrierAfterFence).isFalse();
      assertThat(log.awaitFenced().isDone()).isEqualTo(!killsWriter);
      assertDeletionLeavesNothing();
    }

    private void crashFirstRecovery() {
      SimulatedProcess process = simulation.startProcess("first");
      simulation.getCoordination().setFailureProbability(0);
      simulation.setFailpointListener(
          (_, reached) -> {
            if (reached == Failpoint.LOG_RECORD_FENCED) {
              process.kill();
            }
          });
      if (random.nextBoolean()) {
        Futures.logFailure(fixture.createService(process).fenceLog(LOG_ID), "the first recovery");
        simulation.runUntil(() -> !process.isAlive(), LogFixture.TIMEOUT);
      }
    }

    private void assertDeletionLeavesNothing() {
      FileService fileService =
          fixture.files.createClient(fixture.recoverer.getContext().environment());
      fixture.await(fixture.recoveryService.deleteLog(LOG_ID));
      fixture.await(
          fileService.listFiles().thenCompose(fixture.recoveryService::deleteUnlistedSegments));
      assertThat(fixture.files.filesById).isEmpty();
      assertThat(fixture.await(fixture.recoveryService.listLogIds())).isEmpty();
    }

    private void issueRequests() {
      if (log.awaitFenced().isDone()) {
        return;
      }
      boolean startedAfterFence = isFenceComplete;
      Futures.logFailure(fixture.appendEntry(log, random.nextInt(300)), "an append");
      Futures.logFailure(
          log.awaitReadBarrier().thenRun(() -> hasPassedBarrierAfterFence |= startedAfterFence),
          "a barrier");
      if (random.nextInt(10) == 0) {
        releasedLsn = random.nextLong(releasedLsn, fixture.acknowledgedLsn + 1);
        log.truncateThrough(releasedLsn);
      }
      if (random.nextInt(8) == 0) {
        injectFileFault();
      }
      fixture
          .writer
          .getContext()
          .environment()
          .getEventLoop()
          .schedule(Duration.ofNanos(random.nextLong(2_000_000)), this::issueRequests);
    }

    private void injectFileFault() {
      List<InMemoryFiles.StoredFile> files = List.copyOf(fixture.files.filesById.values());
      InMemoryFiles.StoredFile file =
          files.reversed().get(random.nextInt(Math.min(3, files.size())));
      switch (random.nextInt(4)) {
        case 0 -> file.isFenced = true;
        case 1 -> file.shouldReplace = true;
        default -> file.tearsNextAppend = true;
      }
    }

    private static void stopProcess(SimulatedProcess process, boolean killsProcess) {
      if (killsProcess) {
        process.kill();
      } else {
        process.pause();
      }
    }
  }
}
