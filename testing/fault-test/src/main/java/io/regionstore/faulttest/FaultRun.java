package io.regionstore.faulttest;

import io.regionstore.faulttest.history.Event;
import io.regionstore.faulttest.history.History;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Rounds of overlapping faults on a cluster under a recording workload. After each round all faults
 * are undone, and the cluster must settle with no manual step.
 */
final class FaultRun {
  static final String TABLE_NAME = "fault-test";

  private static final int MAX_FAULTS_PER_ROUND = 3;
  private static final int MAX_FAULT_GAP_MILLIS = 1500;
  private static final int MAX_HOLD_MILLIS = 2500;
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

  /** One round in 30 lasts this long, which exceeds sessions and the delay before repair. */
  private static final Duration LONG_HOLD_TIME = Duration.ofSeconds(18);

  /** Covers a new vote, its heartbeats, and the 5 s until the master stores the corrected time. */
  private static final Duration CLOCK_CORRECTION_TIME = Duration.ofSeconds(7);

  /**
   * The faults that a run draws.
   *
   * @param isExempt whether a fault that was drawn for a process is skipped
   */
  record Faults(
      List<FaultKind> kinds,
      RandomGenerator random,
      BiPredicate<FaultKind, ProcessStatus> isExempt) {}

  interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final FaultyCluster cluster;
  private final List<FaultKind> kinds;
  private final ClientRuntime runtime;
  private final History history;
  private final RandomGenerator random;
  private final Consumer<String> progressListener;
  private final WorkloadRun workload;
  private final FaultInjector injector;
  private final boolean hasReplica;

  FaultRun(
      FaultyCluster cluster,
      ClientRuntime runtime,
      History history,
      Faults faults,
      WorkloadRun.Followers followers,
      Consumer<String> progressListener) {
    this.cluster = cluster;
    this.runtime = runtime;
    this.history = history;
    this.random = faults.random();
    this.kinds = faults.kinds();
    this.hasReplica = followers == WorkloadRun.Followers.REPLICA;
    this.progressListener = progressListener;
    this.workload = new WorkloadRun(runtime, history, TABLE_NAME, followers);
    this.injector = new FaultInjector(cluster, runtime.getAdmin(), random, faults.isExempt());
  }

  /** Returns options under which flushes, log rolls and deletions happen every second or so. */
  static ClusterOptions createClusterOptions(String... extraJvmOptions) {
    var jvmOptions =
        new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:-UseTransparentHugePages"));
    jvmOptions.addAll(List.of(extraJvmOptions));
    return new ClusterOptions()
        .setJvmOptions(jvmOptions)
        .putSetting("region.shard-count", "2")
        .putSetting("region.memtable-memory", "128MiB")
        .putSetting("region.flush-size", "128KiB")
        .putSetting("region.log-max-size", "16MiB")
        .putSetting("storage.block-cache-size", "8MiB")
        .putSetting("log.segment-size", "512KiB")
        .putSetting("master.garbage-delay", "200ms")
        .putSetting("file-service.erasure-coding-age", "0s")
        .putSetting("file-service.erasure-coding-min-size", "1B")
        .putSetting("file-server.journal-file-size", "4MiB")
        .putSetting("file-server.scrub-rate", "32MiB");
  }

  /**
   * Starts rounds for {@code duration}, and audits the table after a power loss of all processes.
   */
  void runWithPowerLoss(Duration duration) throws IOException, InterruptedException {
    runAndAudit(
        duration,
        () -> {},
        () -> {
          workload.awaitCleanup();
          if (hasReplica) {
            signalWriters(Signal.STOP);
          }
          CoordinatorComparison.awaitEqualData(cluster.listProcesses(Role.COORDINATOR));
          if (hasReplica) {
            // The power loss must interrupt their writes.
            signalWriters(Signal.CONT);
            Thread.sleep(ROUND_INTERVAL);
          }
          checkForCrashes();
          // The audit then reads from the disks alone, after all deletions.
          cluster.cutPower(cluster.listProcesses(), random.nextLong());
          cluster.undoFaults();
        });
  }

  /**
   * Starts rounds for {@code duration}, runs {@code afterRound} after each, and audits the table.
   */
  void runWithoutPowerLoss(Duration duration, Step afterRound)
      throws IOException, InterruptedException {
    runAndAudit(duration, afterRound, this::checkForCrashes);
  }

  /** A cluster with a replica never stops writing, so its coordinators' trees are rarely equal. */
  private void signalWriters(Signal signal) throws IOException {
    for (Role role : List.of(Role.MASTER, Role.REGION_SERVER)) {
      for (ProcessStatus process : cluster.listProcesses(role)) {
        cluster.signalProcess(process.name(), signal);
      }
    }
  }

  /** A cluster that does not recover ends the run early. */
  private void runAndAudit(Duration duration, Step afterRound, Step beforeAudit)
      throws IOException, InterruptedException {
    workload.start();
    long endNanos = history.getNanos() + duration.toNanos();
    try {
      do {
        Thread.sleep(ROUND_INTERVAL);
        runRound();
        afterRound.run();
      } while (history.getNanos() < endNanos);
      workload.awaitMergeAndRangeDelete();
      workload.stop();
      beforeAudit.run();
      workload.auditTable();
    } catch (StoreException failure) {
      history.addAnomaly("the cluster did not recover: " + failure.getMessage());
      workload.stop();
    }
  }

  private void runRound() throws IOException, InterruptedException {
    String masterName = runtime.getAdmin().getClusterStatus().masterName();
    checkForCrashes();
    var faults = new ArrayList<Event.Fault>();
    var clockOffsetsByStartNanos = new TreeMap<Long, LongSummaryStatistics>();
    try {
      int faultCount = random.nextInt(MAX_FAULTS_PER_ROUND) + 1;
      for (int index = 0; index < faultCount; index++) {
        FaultKind kind = FaultKind.drawKind(kinds, random);
        if (index == 0 || !kind.mustBeFirst()) {
          Thread.sleep(index == 0 ? 0 : random.nextInt(MAX_FAULT_GAP_MILLIS));
          long injectionNanos = history.getNanos();
          injectFault(kind, masterName).ifPresent(faults::add);
          injector
              .findMajorityClockOffsets()
              .ifPresent(offsets -> clockOffsetsByStartNanos.put(injectionNanos, offsets));
        }
      }
      Thread.sleep(
          random.nextInt(30) == 0 ? LONG_HOLD_TIME.toMillis() : random.nextInt(MAX_HOLD_MILLIS));
      checkForCrashes();
      long startNanos = history.getNanos();
      reportProgress("undoing all faults");
      CompletableFuture<Boolean> settling = workload.measureSettling();
      cluster.undoFaults();
      settling.join();
      reportProgress(
          "healthy after %d ms".formatted((history.getNanos() - startNanos) / 1_000_000));
    } finally {
      for (Event.Fault fault : faults) {
        history.add(
            new Event.Fault(
                history.measureSince(fault.time().startNanos()), fault.kind(), fault.target()));
      }
      recordWrongClocks(clockOffsetsByStartNanos);
    }
  }

  /** Ends the periods once cluster time must be correct again. Later expiry checks are strict. */
  private void recordWrongClocks(Map<Long, LongSummaryStatistics> offsetsByStartNanos)
      throws InterruptedException {
    if (!offsetsByStartNanos.isEmpty()) {
      Thread.sleep(CLOCK_CORRECTION_TIME);
    }
    offsetsByStartNanos.forEach(
        (startNanos, offsets) ->
            history.add(
                new Event.WrongClocks(
                    history.measureSince(startNanos), offsets.getMin(), offsets.getMax())));
  }

  private Optional<Event.Fault> injectFault(FaultKind kind, String masterName)
      throws IOException, InterruptedException {
    long startNanos = history.getNanos();
    Optional<String> target = injector.injectFault(kind, masterName);
    target.ifPresent(description -> reportProgress(kind + " " + description));
    return target.map(
        description ->
            new Event.Fault(history.measureSince(startNanos), kind.toString(), description));
  }

  private void checkForCrashes() {
    cluster.findCrashedProcesses().forEach(name -> history.addAnomaly(name + " exited by itself"));
  }

  private void reportProgress(String message) {
    progressListener.accept(
        "%s %7.1f s  %s"
            .formatted(
                Instant.ofEpochMilli(System.currentTimeMillis()),
                history.getNanos() / 1e9,
                message));
  }
}
