package io.regionstore.faulttest;

import io.regionstore.client.Admin;
import io.regionstore.faulttest.injection.FaultPlan;
import io.regionstore.faulttest.injection.FaultPlan.Effect;
import io.regionstore.faulttest.injection.FaultPlan.Link;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import io.regionstore.runtime.Failpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Injects one fault at a time, with seeded targets. {@link FaultyCluster#undoFaults} ends them. */
final class FaultInjector {
  private static final Duration FAILPOINT_TIMEOUT = Duration.ofSeconds(3);
  private static final long MINORITY_CLOCK_OFFSET_MICROS = TimeUnit.DAYS.toMicros(200);
  private static final Duration FAILURE_DETECTION_TIME = Duration.ofMillis(1500);
  private static final int MAX_LINK_DELAY_MILLIS = 400;
  private static final int MAX_SYNC_DELAY_MILLIS = 1500;
  private static final int MAX_TORN_RECORD_BYTES = 1 << 16;

  private final FaultyCluster cluster;
  private final RandomGenerator random;
  private final BiPredicate<FaultKind, ProcessStatus> isExempt;
  private final DiskFaults diskFaults;

  FaultInjector(
      FaultyCluster cluster,
      Admin admin,
      RandomGenerator random,
      BiPredicate<FaultKind, ProcessStatus> isExempt) {
    this.isExempt = isExempt;
    this.cluster = cluster;
    this.random = random;
    this.diskFaults = new DiskFaults(cluster, admin, random);
  }

  /**
   * Returns a description of the target, or empty if it is down already or exempt, or if no process
   * reached the failpoint.
   */
  Optional<String> injectFault(FaultKind kind, String masterName)
      throws IOException, InterruptedException {
    ProcessStatus target = chooseTarget(kind, masterName);
    String name = target.name();
    if (!target.isRunning() || isExempt.test(kind, target)) {
      return Optional.empty();
    }
    switch (kind) {
      case KILL -> cluster.signalProcess(name, Signal.KILL);
      case PAUSE -> cluster.signalProcess(name, Signal.STOP);
      case TERMINATE -> cluster.signalProcess(name, Signal.TERM);
      case ROLLING_RESTART -> {
        for (ProcessStatus process : cluster.listProcesses(target.role())) {
          cluster.undoFaults();
          cluster.signalProcess(process.name(), Signal.TERM);
        }
        return Optional.of(target.role().toString());
      }
      case KILL_AT_FAILPOINT -> {
        return signalAtFailpoint(Signal.KILL, masterName);
      }
      case PAUSE_AT_FAILPOINT -> {
        return signalAtFailpoint(Signal.STOP, masterName);
      }
      case FULL_PARTITION, PARTIAL_PARTITION, ONE_WAY_PARTITION, SLOW_LINKS -> {
        return Optional.of(name + " " + degradeLinks(kind, target));
      }
      case CLOCK_JUMP -> {
        return Optional.of(jumpClocks(target));
      }
      case MINORITY_CLOCK_JUMP -> {
        return Optional.of(jumpMinorityClocks(name, chooseProcess(Role.REGION_SERVER).name()));
      }
      case SLOW_DISK ->
          addProcessFault(name, Effect.DISK_DELAY, random.nextInt(MAX_SYNC_DELAY_MILLIS));
      case FULL_DISK -> {
        List<ProcessStatus> targets = addOtherFileServers(target);
        for (ProcessStatus process : targets) {
          addProcessFault(process.name(), Effect.DISK_FULL, 0);
        }
        return Optional.of(formatNames(targets));
      }
      case FAILED_DISK -> {
        Effect effect =
            chooseElement(List.of(Effect.DISK_ERRORS, Effect.DISK_WRITE_ERRORS, Effect.DISK_HANG));
        addProcessFault(name, effect, 0);
        return Optional.of(name + " with " + effect);
      }
      case LOST_WRITES, POWER_LOSS -> {
        List<ProcessStatus> targets =
            kind == FaultKind.POWER_LOSS ? cluster.listProcesses() : addOtherFileServers(target);
        cluster.cutPower(targets, random.nextLong());
        return Optional.of(kind == FaultKind.POWER_LOSS ? "all" : formatNames(targets));
      }
      case WIPED_DISK -> diskFaults.wipeDisk(target);
      case ROLLED_BACK_DISK -> diskFaults.rollBackDisk(target);
      case CORRUPTED_DISK -> diskFaults.corruptDisk(target);
      case COORDINATOR_FULL_DISK, COORDINATOR_FAILED_DISK, COORDINATOR_TORN_LOG -> {
        return Optional.of(failCoordinatorDisks(kind, target));
      }
    }
    return Optional.of(name);
  }

  /** Returns the links that cut {@code target} off from {@code peers} in both directions. */
  static List<Link> createPartition(ProcessStatus target, List<String> peers) {
    return createLinks(target, peers, FaultPlan.PARTITION_DELAY_MILLIS);
  }

  /**
   * Returns every node that {@code target} can have a link to. A coordinator has links only to the
   * other coordinators, so it keeps its sessions while it is partitioned from the quorum.
   */
  static List<String> listPeers(FaultyCluster cluster, ProcessStatus target) {
    boolean isCoordinator = target.role() == Role.COORDINATOR;
    return Stream.concat(
            isCoordinator ? Stream.empty() : Stream.of(FaultPlan.CLIENTS, FaultPlan.COORDINATION),
            cluster.listProcesses().stream()
                .filter(peer -> (peer.role() == Role.COORDINATOR) == isCoordinator)
                .filter(peer -> !peer.name().equals(target.name()))
                .map(peer -> peer.address().toString()))
        .toList();
  }

  private ProcessStatus chooseTarget(FaultKind kind, String masterName) {
    return switch (kind) {
      case SLOW_DISK, FULL_DISK, LOST_WRITES -> chooseProcess(Role.FILE_SERVER);
      case FAILED_DISK -> diskFaults.selectTarget(chooseProcess(Role.FILE_SERVER));
      case WIPED_DISK, ROLLED_BACK_DISK, CORRUPTED_DISK ->
          diskFaults.selectTarget(
              chooseProcess(random.nextInt(3) == 0 ? Role.COORDINATOR : Role.FILE_SERVER));
      case COORDINATOR_FULL_DISK, COORDINATOR_FAILED_DISK, COORDINATOR_TORN_LOG ->
          chooseProcess(Role.COORDINATOR);
      case MINORITY_CLOCK_JUMP -> cluster.getProcess(masterName);
      case CLOCK_JUMP ->
          chooseAmongRoles(masterName, Role.REGION_SERVER, Role.MASTER, Role.FILE_SERVER);
      default ->
          chooseAmongRoles(
              masterName, Role.MASTER, Role.REGION_SERVER, Role.FILE_SERVER, Role.COORDINATOR);
    };
  }

  private ProcessStatus chooseAmongRoles(String masterName, Role... roles) {
    Role role = chooseElement(List.of(roles));
    ProcessStatus randomProcess = chooseProcess(role);
    boolean prefersLeader = random.nextInt(4) > 0;
    return switch (role) {
      case MASTER -> prefersLeader ? cluster.getProcess(masterName) : randomProcess;
      case COORDINATOR ->
          cluster.findLeadingCoordinator().filter(_ -> prefersLeader).orElse(randomProcess);
      default -> randomProcess;
    };
  }

  /** Returns a description of the targets. */
  private String failCoordinatorDisks(FaultKind kind, ProcessStatus target) throws IOException {
    List<ProcessStatus> targets = addOtherTargets(target, cluster.listProcesses(Role.COORDINATOR));
    if (kind == FaultKind.COORDINATOR_TORN_LOG) {
      cluster.cutPower(targets, random.nextLong());
      int payloadBytes = random.nextInt(1, MAX_TORN_RECORD_BYTES);
      for (ProcessStatus process : targets) {
        CoordinatorLogs.appendTornRecord(process.dataDirectory(), payloadBytes);
      }
      return formatNames(targets);
    }
    Effect effect =
        kind == FaultKind.COORDINATOR_FULL_DISK
            ? Effect.DISK_FULL
            : chooseElement(List.of(Effect.DISK_SYNC_ERRORS, Effect.DISK_HANG));
    for (ProcessStatus process : targets) {
      addProcessFault(process.name(), effect, 0);
    }
    return formatNames(targets) + " with " + effect;
  }

  /** A step of a recovery is reached by killing another process first. */
  private Optional<String> signalAtFailpoint(Signal signal, String masterName) throws IOException {
    List<Failpoint> failpoints =
        Arrays.stream(Failpoint.values()).filter(step -> step.name().startsWith("SPLIT_")).toList();
    Failpoint failpoint =
        chooseElement(random.nextInt(3) == 0 ? failpoints : List.of(Failpoint.values()));
    Optional<String> firstTarget =
        switch (failpoint) {
          case MASTER_ELECTED, MASTER_PREDECESSOR_FENCED -> Optional.of(masterName);
          case LOG_RECORD_FENCED,
              SEAL_REPLICAS_FENCED,
              SEAL_PREFIX_COPIED,
              SEAL_COMMITTED,
              TAKEOVER_LOG_FENCED,
              TAKEOVER_COMMITTED ->
              Optional.of(chooseProcess(Role.REGION_SERVER).name());
          default -> Optional.empty();
        };
    cluster.enableFailpoint(failpoint);
    if (firstTarget.isPresent()) {
      cluster.signalProcess(firstTarget.get(), Signal.KILL);
    }
    Optional<String> target = cluster.awaitFailpoint(FAILPOINT_TIMEOUT);
    if (target.isPresent()) {
      cluster.signalProcess(target.get(), signal);
    }
    cluster.disableFailpoint();
    String prefix = firstTarget.map(name -> name + " killed, then ").orElse("");
    return target.map(name -> prefix + name + " at " + failpoint).or(() -> firstTarget);
  }

  /**
   * Returns the offsets of the wrong clocks, in microseconds, if they can be half of the voters.
   */
  Optional<LongSummaryStatistics> findMajorityClockOffsets() {
    LongSummaryStatistics offsets =
        cluster.getPlan().processFaults().values().stream()
            .filter(fault -> fault.effect() == Effect.CLOCK_OFFSET)
            .mapToLong(FaultPlan.ProcessFault::amount)
            .summaryStatistics();
    int voterCount =
        1
            + cluster.listProcesses(Role.REGION_SERVER).size()
            + cluster.listProcesses(Role.FILE_SERVER).size();
    return 2 * offsets.getCount() >= voterCount ? Optional.of(offsets) : Optional.empty();
  }

  /** Steps the clocks of {@code target} and of none, about half or all of the other voters. */
  private String jumpClocks(ProcessStatus target) throws IOException {
    // From a second to about 35 years, in either direction.
    long offsetMicros = (random.nextBoolean() ? 1L : -1L) << random.nextInt(20, 51);
    List<ProcessStatus> voters =
        Stream.of(Role.MASTER, Role.REGION_SERVER, Role.FILE_SERVER)
            .flatMap(role -> cluster.listProcesses(role).stream())
            .filter(process -> !isExempt.test(FaultKind.CLOCK_JUMP, process))
            .toList();
    List<ProcessStatus> targets = addOtherTargets(target, voters);
    for (ProcessStatus process : targets) {
      addProcessFault(process.name(), Effect.CLOCK_OFFSET, offsetMicros);
    }
    return "%s by %d s".formatted(formatNames(targets), offsetMicros / 1_000_000);
  }

  /** Returns a description of the targets. */
  private String jumpMinorityClocks(String masterName, String regionServerName)
      throws IOException, InterruptedException {
    for (String name : List.of(masterName, regionServerName)) {
      addProcessFault(name, Effect.CLOCK_OFFSET, MINORITY_CLOCK_OFFSET_MICROS);
    }
    FaultKind outage = chooseElement(List.of(FaultKind.PAUSE, FaultKind.FULL_PARTITION));
    for (ProcessStatus server : cluster.listProcesses(Role.REGION_SERVER)) {
      if (server.name().equals(regionServerName) || isExempt.test(outage, server)) {
        continue;
      }
      if (outage == FaultKind.PAUSE) {
        cluster.signalProcess(server.name(), Signal.STOP);
      } else {
        degradeLinks(outage, server);
      }
      // One at a time, because the master extends its timeout for servers that fail together.
      Thread.sleep(FAILURE_DETECTION_TIME);
    }
    return "%s,%s with %s of the other region servers"
        .formatted(masterName, regionServerName, outage);
  }

  /** Returns a description of the links. */
  private String degradeLinks(FaultKind kind, ProcessStatus target) throws IOException {
    List<String> peers =
        listPeers(cluster, target).stream()
            .filter(
                peer ->
                    (kind != FaultKind.PARTIAL_PARTITION && !peer.equals(FaultPlan.CLIENTS))
                        || random.nextBoolean())
            .toList();
    boolean isOutbound = random.nextBoolean();
    int delayMillis = random.nextInt(1, MAX_LINK_DELAY_MILLIS);
    List<Link> links =
        switch (kind) {
          case SLOW_LINKS -> createLinks(target, peers, delayMillis);
          case ONE_WAY_PARTITION ->
              createPartition(target, peers).stream()
                  .filter(link -> peers.contains(link.target()) == isOutbound)
                  .toList();
          default -> createPartition(target, peers);
        };
    cluster.updatePlan(plan -> plan.withLinks(links));
    return switch (kind) {
      case SLOW_LINKS -> "by %d ms".formatted(delayMillis);
      case ONE_WAY_PARTITION -> isOutbound ? "outbound" : "inbound";
      default -> "from " + String.join(",", peers);
    };
  }

  private static List<Link> createLinks(ProcessStatus target, List<String> peers, int delayMillis) {
    String node = target.address().toString();
    return peers.stream()
        .flatMap(
            peer -> Stream.of(new Link(node, peer, delayMillis), new Link(peer, node, delayMillis)))
        .toList();
  }

  private List<ProcessStatus> addOtherFileServers(ProcessStatus target) {
    return addOtherTargets(target, cluster.listProcesses(Role.FILE_SERVER));
  }

  private List<ProcessStatus> addOtherTargets(
      ProcessStatus target, List<ProcessStatus> candidates) {
    double probability = chooseElement(List.of(0.0, 0.0, 0.5, 1.0));
    return candidates.stream()
        .filter(server -> server.name().equals(target.name()) || random.nextDouble() < probability)
        .toList();
  }

  private void addProcessFault(String name, Effect effect, long amount) throws IOException {
    cluster.updatePlan(plan -> plan.withProcessFault(name, effect, amount));
  }

  private static String formatNames(List<ProcessStatus> processes) {
    return processes.stream().map(ProcessStatus::name).collect(Collectors.joining(","));
  }

  private ProcessStatus chooseProcess(Role role) {
    return chooseElement(cluster.listProcesses(role));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
