package io.regionstore.faulttest.simulation;

import io.regionstore.faulttest.history.Event;
import io.regionstore.faulttest.history.History;
import io.regionstore.faulttest.history.UndoRules;
import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.EventLoop;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.NetworkRule.Message;
import io.regionstore.simulation.SimulatedCoordination;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedDisk.FailureMode;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects the faults of the fault model into a cluster. Each one ends by itself after a time. */
final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);

  enum Fault {
    KILL,
    KILL_MASTER,
    KILL_ALL,
    STOP_GRACEFULLY,
    PAUSE,
    PAUSE_MASTER,
    LOSE_POWER,
    LOSE_POWER_EVERYWHERE,
    DAMAGE_DISK,
    FAIL_DISK,
    BLOCK_DISK,
    FILL_DISK,
    SLOW_DOWN,
    ISOLATE,
    PARTITION,
    PARTITION_ONE_WAY,
    BREAK_CONNECTIONS,
    DROP_MESSAGES,
    DELAY_MESSAGES,
    COORDINATION_OUTAGE,
    COORDINATION_PARTITION,
    COORDINATION_FAILURES,
    CLOCK_STEP,
    MINORITY_CLOCK_STEP
  }

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final History history;
  private final SimulatedNetwork network;
  private final SimulatedCoordination coordination;
  private final RandomGenerator random;
  private final List<Address> addresses;
  private final List<EventLoop.ScheduledTask> timers = new ArrayList<>();

  /** The fault model allows one damaged disk. */
  private final Node damageableNode;

  private final SimulatedDisk.Snapshot oldDiskContent;
  private int injectedCount;

  /** Faults apply to the servers, and network faults also to {@code clients}. */
  FaultInjector(SimulatedCluster cluster, List<SimulatedProcess> clients, History history) {
    this.history = history;
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.network = simulation.getNetwork();
    this.coordination = simulation.getCoordination();
    this.random = simulation.getRandom();
    this.addresses =
        Stream.concat(
                cluster.getNodes().stream().map(Node::getAddress),
                clients.stream().map(SimulatedProcess::getAddress))
            .toList();
    this.damageableNode = cluster.chooseFrom(cluster.getNodes(Role.FILE_SERVER));

    this.oldDiskContent = damageableNode.getDisk().takeSnapshot();
  }

  int getInjectedCount() {
    return injectedCount;
  }

  /** Injects faults at random times until {@link #stop}. The seed picks which kinds occur. */
  void startRandomFaults() {
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, random);
    scheduleRandomFault(
        faults.subList(0, random.nextInt(2, faults.size() + 1)), cluster.choose(400, 1500, 3000));
  }

  /** Injects nothing more, and ends every fault. */
  void stop() {
    timers.forEach(EventLoop.ScheduledTask::cancel);
    cluster.healAll();
  }

  /** Kills the process of {@code node}, and starts another later. */
  void killNode(Node node) {
    injectedCount++;
    LOGGER.info("killing {}", node);
    node.getProcess().kill();
    scheduleEnd(node::start);
  }

  /** Pauses the process of {@code node} for {@code duration}. */
  void pauseNode(Node node, Duration duration) {
    injectedCount++;
    LOGGER.info("pausing {} for {}", node, duration);
    node.getProcess().pause();
    schedule(duration, node.getProcess()::resume);
  }

  void schedule(Duration delay, Runnable task) {
    timers.add(simulation.schedule(delay, task));
  }

  /** Returns up to 8 s, with many values on both sides of the failure timeout of 1 s. */
  Duration drawDuration() {
    return Duration.ofMillis(random.nextInt(cluster.choose(50, 1000, 3000, 8000)));
  }

  private void scheduleRandomFault(List<Fault> faults, int maxGapMillis) {
    schedule(
        Duration.ofMillis(random.nextInt(maxGapMillis)),
        () -> {
          injectFault(
              cluster.chooseFrom(faults),
              cluster.chooseFrom(cluster.getNodes()),
              cluster.chooseFrom(addresses));
          scheduleRandomFault(faults, maxGapMillis);
        });
  }

  private void injectFault(Fault fault, Node node, Address address) {
    LOGGER.info("injecting {} with node={} address={}", fault, node, address);
    switch (fault) {
      case KILL -> killNode(node);
      case KILL_MASTER -> killNode(cluster.getActiveMaster());
      case KILL_ALL -> cluster.getNodes(node.getRole()).forEach(this::killNode);
      case STOP_GRACEFULLY -> stopGracefully(node);
      case PAUSE -> pauseNode(node, drawDuration());
      case PAUSE_MASTER -> pauseNode(cluster.getActiveMaster(), drawDuration());
      case LOSE_POWER ->
          losePowerDuringSync(cluster.chooseFrom(cluster.getNodes(Role.FILE_SERVER)));
      case LOSE_POWER_EVERYWHERE -> cluster.getNodes().forEach(this::losePower);
      case DAMAGE_DISK -> damageDisk();
      case FAIL_DISK -> failDisk(damageableNode.getDisk());
      case BLOCK_DISK ->
          blockDisk(cluster.chooseFrom(cluster.getNodes(Role.FILE_SERVER)).getProcess());
      case FILL_DISK -> fillDisk(cluster.chooseFrom(cluster.getNodes(Role.FILE_SERVER)).getDisk());
      case SLOW_DOWN -> slowDown(node.getProcess());
      case ISOLATE -> injectUntilEnd(() -> network.isolate(address), () -> network.heal(address));
      case PARTITION ->
          injectUntilEnd(
              () -> network.partition(node.getAddress(), address), () -> network.heal(address));
      case PARTITION_ONE_WAY ->
          injectUntilEnd(
              () -> network.partitionOneWay(node.getAddress(), address),
              () -> network.heal(address));
      case BREAK_CONNECTIONS -> injectUntilEnd(() -> network.breakConnections(address), () -> {});
      case DROP_MESSAGES -> keepRuleUntilEnd(network.dropMessages(selectMessages()));
      case DELAY_MESSAGES ->
          keepRuleUntilEnd(network.delayMessages(selectMessages(), drawDuration()));
      case COORDINATION_OUTAGE ->
          injectUntilEnd(
              () -> coordination.setAvailable(false), () -> coordination.setAvailable(true));
      case COORDINATION_PARTITION ->
          injectUntilEnd(
              () -> coordination.partition(node.getAddress()),
              () -> coordination.heal(node.getAddress()));
      case COORDINATION_FAILURES ->
          injectUntilEnd(
              () -> coordination.setFailureProbability(cluster.choose(0.05, 0.3)),
              () -> coordination.setFailureProbability(0));
      case CLOCK_STEP ->
          injectUntilEnd(
              () -> node.setClockOffset(Duration.ofSeconds(random.nextInt(-7200, 7200))),
              () -> node.setClockOffset(Duration.ZERO));
      case MINORITY_CLOCK_STEP -> {
        stepMinorityClocks();
        scheduleEnd(() -> setMinorityClockOffset(Duration.ZERO));
      }
    }
  }

  /**
   * Steps a minority of the clocks by more than the workload's age limit, and pauses, kills or
   * isolates the other region servers, or all other nodes.
   */
  void stepMinorityClocks() {
    setMinorityClockOffset(Duration.ofDays(cluster.choose(200, -200)));
    var otherNodes =
        new ArrayList<>(
            random.nextBoolean() ? cluster.getNodes(Role.REGION_SERVER) : cluster.getNodes());
    otherNodes.removeAll(cluster.listClockMinority());
    Fault outage = cluster.choose(Fault.PAUSE, Fault.KILL, Fault.ISOLATE);
    otherNodes.forEach(node -> injectFault(outage, node, node.getAddress()));
  }

  private void setMinorityClockOffset(Duration offset) {
    cluster.listClockMinority().forEach(node -> node.setClockOffset(offset));
  }

  private void stopGracefully(Node node) {
    SimulatedProcess process = node.getProcess();
    node.stopGracefully();
    injectedCount++;
    // A supervisor kills a process that does not stop in time. Healing must not cancel that.
    simulation.schedule(
        drawDuration(),
        () -> {
          process.kill();
          node.start();
        });
  }

  private void losePower(Node node) {
    injectUntilEnd(node::losePower, node::start);
  }

  private void losePowerDuringSync(Node node) {
    injectedCount++;
    node.getDisk()
        .losePowerAtNextSync(
            () -> {
              node.getProcess().kill();
              simulation.schedule(drawDuration(), node::start);
            });
  }

  private void damageDisk() {
    SimulatedDisk disk = damageableNode.getDisk();
    int kind = random.nextInt(3);
    LOGGER.info("damaging the disk of {} with kind={}", damageableNode, kind);
    if (kind == 0) {
      injectedCount++;
      IntStream.range(0, 5).forEach(_ -> disk.corruptRandomByte());
    } else {
      killNode(damageableNode);
      if (kind == 1) {
        disk.wipe();
      } else {
        disk.rollBack(oldDiskContent);
      }
    }
  }

  private void failDisk(SimulatedDisk disk) {
    injectUntilEnd(
        () -> disk.setFailureMode(cluster.choose(FailureMode.WRITES, FailureMode.READS_AND_WRITES)),
        () -> disk.setFailureMode(FailureMode.NONE));
  }

  /** Lasts up to 16 s, which exceeds the timeout of a file server's disk probe. */
  private void blockDisk(SimulatedProcess process) {
    injectedCount++;
    process.setDiskBlocked(true);
    schedule(drawDuration().multipliedBy(2), () -> process.setDiskBlocked(false));
  }

  private void fillDisk(SimulatedDisk disk) {
    injectedCount++;
    disk.setCapacityBytes(disk.getUsedBytes());
    Duration duration = drawDuration();
    schedule(duration, disk::removeCapacityLimit);
    var time = new Event.Interval(history.getNanos(), history.getNanos() + duration.toNanos());
    history.add(new Event.Fault(time, UndoRules.FULL_DISK_FAULT_KIND, "a file server"));
  }

  private void slowDown(SimulatedProcess process) {
    Consumer<Duration> setLatency =
        latency -> {
          process.setDiskLatency(latency);
          process.setBackgroundLatency(latency);
        };
    injectUntilEnd(
        () -> setLatency.accept(Duration.ofMillis(cluster.choose(5, 50, 300))),
        () -> setLatency.accept(SimulatedProcess.DEFAULT_POOL_LATENCY));
  }

  /** Selects a random share of the requests, or replies, of about a quarter of the methods. */
  private Predicate<Message> selectMessages() {
    boolean isReply = random.nextBoolean();
    long methodMask = random.longs(2).reduce(-1, (first, second) -> first & second);
    double probability = cluster.choose(0.02, 0.2, 1.0);
    return message ->
        message.isReply() == isReply
            && (methodMask >>> (message.method().id() % 61) & 1) == 1
            && random.nextDouble() < probability;
  }

  private void keepRuleUntilEnd(NetworkRule rule) {
    injectUntilEnd(() -> {}, rule::remove);
  }

  private void injectUntilEnd(Runnable start, Runnable end) {
    injectedCount++;
    start.run();
    scheduleEnd(end);
  }

  private void scheduleEnd(Runnable end) {
    schedule(drawDuration(), end);
  }
}
