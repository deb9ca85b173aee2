package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The fault schedules. Each runs on a loaded cluster and returns when its faults may end. */
public final class Scenarios {
  private static final Duration RANDOM_FAULT_TIME = Duration.ofSeconds(15);
  private static final Duration FAILPOINT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration PROVOCATION_INTERVAL = Duration.ofSeconds(4);

  /** The failpoints that only the recovery from another failure reaches. */
  private static final List<Failpoint> RECOVERY_FAILPOINTS =
      List.of(
          Failpoint.LOG_RECORD_FENCED,
          Failpoint.SEAL_REPLICAS_FENCED,
          Failpoint.SEAL_PREFIX_COPIED,
          Failpoint.SEAL_COMMITTED,
          Failpoint.TAKEOVER_LOG_FENCED,
          Failpoint.TAKEOVER_COMMITTED,
          Failpoint.MASTER_ELECTED,
          Failpoint.MASTER_PREDECESSOR_FENCED);

  /** What happens when a process reaches a failpoint. */
  enum Action {
    KILL,
    /** For longer than the failure timeout, so that the process resumes after its replacement. */
    PAUSE,
    /** Kills the process, and then another one at a step of the recovery. */
    KILL_TWICE,
    /** Kills or pauses the active master, whichever process has reached the failpoint. */
    STOP_MASTER
  }

  /** How a process becomes unavailable. */
  public enum Outage {
    KILLED,
    PAUSED,
    ISOLATED;

    public void stopNode(Simulation simulation, Node node) {
      switch (this) {
        case KILLED -> node.getProcess().kill();
        case PAUSED -> node.getProcess().pause();
        case ISOLATED -> simulation.getNetwork().isolate(node.getAddress());
      }
    }
  }

  /** What happens to the first commit after a failpoint. */
  enum CommitFault {
    DROP_REQUEST,
    DROP_REPLY,
    DELAY_REQUEST,
    DELAY_REPLY,
    /** Delays every commit until the master has rolled the split back. */
    DELAY_ALL_REQUESTS
  }

  private final ClusterRun run;
  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private int remainingHitCount;

  Scenarios(ClusterRun run) {
    this.run = run;
    this.simulation = run.getSimulation();
    this.cluster = run.getCluster();
    this.faults = run.getFaults();
  }

  /** Random faults at random times, and in half of the runs also at random failpoints. */
  void runRandomFaults() {
    // Each snapshot flushes the table, so the other runs have longer logs to replay.
    if (simulation.getSeed() % 2 == 0) {
      run.startSnapshots();
    }
    faults.startRandomFaults();
    if (simulation.getRandom().nextBoolean()) {
      run.setFailpointListener(
          (node, failpoint) -> {
            int odds = RECOVERY_FAILPOINTS.contains(failpoint) ? 40 : 400;
            if (simulation.getRandom().nextInt(odds) == 0) {
              killOrPause(node);
            }
          });
    }
    simulation.runFor(RANDOM_FAULT_TIME);
  }

  void runRandomFaultsFromFirstConversion() {
    NetworkRule builds =
        simulation
            .getNetwork()
            .delayMessages(NetworkRule.matchRequests(FileMethods.BUILD), Duration.ZERO)
            .limitTo(1);
    simulation.runUntil(() -> builds.getMatchCount() > 0, Duration.ofMinutes(1));
    runRandomFaults();
  }

  void runRandomFaultsWithWrongClocks() {
    faults.stepMinorityClocks();
    runRandomFaults();
  }

  void runRandomFaultsWithWrongMajority(Duration clockOffset) {
    run.runWithWrongClocks(clockOffset, this::runRandomFaults);
  }

  void runRandomFaultsWithLargeValues() {
    run.startLargeValues();
    // The first compactions leave files to recycle.
    simulation.runFor(Duration.ofSeconds(5));
    runRandomFaults();
  }

  /**
   * Stops one file server, at a one-way latency of 0.1 ms on the network and 0.2 ms to the
   * coordinators. With slower coordinators, a flush that a range delete or a move waits for can
   * take 100 ms without any fault. {@code FileServerOutageTest} covers those coordinators.
   */
  void runFileServerFailure(Outage outage) {
    simulation.getNetwork().setLatency(Duration.ofNanos(100_000));
    simulation.getCoordination().setLatency(Duration.ofNanos(200_000));
    runSingleFailure(Role.FILE_SERVER, outage, Duration.ofMillis(100));
  }

  /** Stops one process for 7 s, and requires that no operation takes longer than {@code limit}. */
  void runSingleFailure(Role role, Outage outage, Duration limit) {
    long startNanos = simulation.getNowNanos();
    simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(2000)));
    Node node =
        role == Role.MASTER
            ? cluster.getActiveMaster()
            : cluster.chooseFrom(cluster.getNodes(role));
    outage.stopNode(simulation, node);
    simulation.runFor(Duration.ofSeconds(7));
    cluster.healAll();
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(run.listSlowOperations(limit))
        .filteredOn(operation -> operation.time().startNanos() >= startNanos)
        .as("operations slower than %s", limit)
        .isEmpty();
  }

  /**
   * Keeps a region server from learning that it has been replaced, and then sends it the reads of a
   * client whose locations are stale. Only the read barrier stops it from serving them.
   */
  void runDeposedServer() {
    Runnable auditor = run.createAuditor();
    simulation.runFor(Duration.ofSeconds(1));
    auditor.run();
    Address server = run.findOwnerOfFirstRegion().getAddress();
    simulation.getCoordination().partition(server);
    for (Node master : cluster.getNodes(Role.MASTER)) {
      simulation.getNetwork().partition(server, master.getAddress());
    }
    // A write that the server cannot make durable would hold up its reads even without a barrier.
    for (SimulatedProcess client : run.getClientProcesses()) {
      simulation.getNetwork().partition(server, client.getAddress());
    }
    simulation.runFor(Duration.ofSeconds(3));
    auditor.run();
  }

  void runFailpointFault(Failpoint failpoint, Action action) {
    if (failpoint.name().startsWith("SNAPSHOT_")) {
      run.startSnapshots();
    }
    awaitFailpoint(
        failpoint,
        simulation.getRandom().nextInt(1, 4),
        _ -> true,
        node -> {
          switch (action) {
            case KILL, KILL_TWICE -> faults.killNode(node);
            case PAUSE -> pauseUntilReplaced(node);
            case STOP_MASTER -> killOrPause(cluster.getActiveMaster());
          }
        });
    if (action == Action.KILL_TWICE) {
      List<Failpoint> recoverySteps = new ArrayList<>(RECOVERY_FAILPOINTS);
      recoverySteps.addAll(
          List.of(Failpoint.OPEN_COMMITTED, Failpoint.OPEN_REPLAYED, Failpoint.FLUSH_WRITTEN));
      awaitFailpoint(cluster.chooseFrom(recoverySteps), 1, _ -> true, faults::killNode);
    }
    simulation.runFor(Duration.ofSeconds(5));
  }

  void runCommitFault(Failpoint failpoint, CommitFault fault) {
    runCallFault(failpoint, fault, Set.of(ClusterMethods.COMMIT));
  }

  /** Applies {@code fault} to a move's hand-over, and to the old owner's rollback after it. */
  void runHandOverFault(CommitFault fault) {
    runCallFault(
        Failpoint.MOVE_OFFLINE, fault, Set.of(ClusterMethods.HAND_OVER, ClusterMethods.COMMIT));
  }

  private void runCallFault(Failpoint failpoint, CommitFault fault, Set<RpcMethod<?, ?>> methods) {
    List<NetworkRule> rules = new ArrayList<>();
    // The master commits the flushes of the metadata region without a remote call.
    awaitFailpoint(
        failpoint,
        2,
        node -> node.getRole() == Role.REGION_SERVER,
        node -> rules.add(addCallRule(node, fault, methods)));
    simulation.runUntil(() -> rules.getFirst().getMatchCount() > 0, FAILPOINT_TIMEOUT);
    if (simulation.getRandom().nextBoolean()) {
      faults.schedule(faults.drawDuration(), this::triggerRecovery);
    }
    simulation.runFor(Duration.ofSeconds(fault == CommitFault.DELAY_ALL_REQUESTS ? 16 : 5));
  }

  private NetworkRule addCallRule(Node node, CommitFault fault, Set<RpcMethod<?, ?>> methods) {
    SimulatedNetwork network = simulation.getNetwork();
    Predicate<NetworkRule.Message> calls = message -> methods.contains(message.method());
    Predicate<NetworkRule.Message> requests =
        calls.and(message -> !message.isReply() && message.source().equals(node.getAddress()));
    Predicate<NetworkRule.Message> replies =
        calls.and(message -> message.isReply() && message.destination().equals(node.getAddress()));
    return switch (fault) {
      case DROP_REQUEST -> network.dropMessages(requests).limitTo(cluster.choose(1, 5));
      case DROP_REPLY -> network.dropMessages(replies).limitTo(cluster.choose(1, 5));
      case DELAY_REQUEST -> network.delayMessages(requests, faults.drawDuration()).limitTo(1);
      case DELAY_REPLY -> network.delayMessages(replies, faults.drawDuration()).limitTo(1);
      case DELAY_ALL_REQUESTS -> network.delayMessages(requests, Duration.ofSeconds(13));
    };
  }

  /**
   * Runs {@code action} when the selected nodes have reached {@code failpoint} {@code hitCount}
   * times, and fails the run if they never do. Kills a server now and then, for the failpoints of
   * recovery.
   */
  private void awaitFailpoint(
      Failpoint failpoint, int hitCount, Predicate<Node> selector, Consumer<Node> action) {
    remainingHitCount = hitCount;
    run.setFailpointListener(
        (node, reached) -> {
          if (reached == failpoint && selector.test(node) && --remainingHitCount == 0) {
            action.accept(node);
          }
        });
    long deadlineNanos = simulation.getNowNanos() + FAILPOINT_TIMEOUT.toNanos();
    while (true) {
      long provocationNanos = simulation.getNowNanos() + PROVOCATION_INTERVAL.toNanos();
      simulation.runUntil(
          () -> remainingHitCount <= 0 || simulation.getNowNanos() >= provocationNanos,
          PROVOCATION_INTERVAL);
      if (remainingHitCount <= 0) {
        return;
      }
      assertThat(provocationNanos)
          .as("time without reaching %s", failpoint)
          .isLessThan(deadlineNanos);
      triggerRecovery();
    }
  }

  private void triggerRecovery() {
    faults.killNode(
        simulation.getRandom().nextBoolean()
            ? cluster.getActiveMaster()
            : cluster.chooseFrom(cluster.getNodes(Role.REGION_SERVER)));
  }

  private void killOrPause(Node node) {
    if (simulation.getRandom().nextBoolean()) {
      faults.killNode(node);
    } else {
      pauseUntilReplaced(node);
    }
  }

  private void pauseUntilReplaced(Node node) {
    faults.pauseNode(node, Duration.ofMillis(simulation.getRandom().nextInt(1000, 4000)));
  }

  /** Runs {@code scenario} beside a {@link ChangeStreamWorkload}. */
  void runWithChangeStream(Consumer<Scenarios> scenario) {
    run.startChangeStream();
    scenario.accept(this);
  }

  void runRandomFaultsWithReplica() {
    run.startReplication();
    runRandomFaults();
  }
}
