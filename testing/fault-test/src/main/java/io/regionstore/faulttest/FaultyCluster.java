package io.regionstore.faulttest;

import io.regionstore.faulttest.injection.FaultPlan;
import io.regionstore.faulttest.injection.FaultyServer;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.Directories;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Polling;
import io.regionstore.launcher.ProcessQueries;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.Signal;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A new local cluster of {@link FaultyServer}s, and the operations from which faults are composed.
 * Methods block. One thread calls them, except for {@link #getPlan} and {@link #close}.
 */
final class FaultyCluster implements AutoCloseable {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(60);

  private final LocalCluster cluster;
  private final Thread shutdownHook = new Thread(this::stopProcesses, "stop-cluster");
  private final Set<String> stoppedNames = new TreeSet<>();
  private final Set<String> pausedNames = new TreeSet<>();
  private volatile FaultPlan plan = FaultPlan.NONE;

  private FaultyCluster(LocalCluster cluster) {
    this.cluster = cluster;
  }

  static FaultyCluster start(Path directory, ClusterOptions options) throws IOException {
    var cluster = new FaultyCluster(LocalCluster.openOrCreate(Files.createDirectory(directory)));
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    cluster.updatePlan(plan -> plan);
    cluster.cluster.start(options.setMainClass(FaultyServer.class));
    return cluster;
  }

  Path getDirectory() {
    return cluster.getDirectory();
  }

  List<Address> getSeeds() {
    return cluster.getSeeds();
  }

  List<ProcessStatus> listProcesses() {
    return cluster.listProcesses();
  }

  List<ProcessStatus> listProcesses(Role role) {
    return listProcesses().stream().filter(process -> process.role() == role).toList();
  }

  ProcessStatus getProcess(String name) {
    return cluster.getProcessStatus(name);
  }

  FaultPlan getPlan() {
    return plan;
  }

  void updatePlan(UnaryOperator<FaultPlan> change) throws IOException {
    plan = change.apply(plan);
    plan.writeFile(getDirectory());
  }

  /** After {@code KILL} and {@code TERM}, waits until the process has exited. */
  void signalProcess(String name, Signal signal) throws IOException {
    if (signal == Signal.TERM) {
      signalProcess(name, Signal.CONT);
    }
    if (!cluster.signalProcess(name, signal)) {
      return;
    }
    switch (signal) {
      case KILL, TERM -> awaitExit(name);
      case STOP -> pausedNames.add(name);
      case CONT -> pausedNames.remove(name);
    }
  }

  /** Makes {@code processes} exit together, and file servers lose what they have not synced. */
  void cutPower(List<ProcessStatus> processes, long seed) throws IOException {
    FaultPlan earlierPlan = plan;
    FaultPlan newPlan = plan;
    for (ProcessStatus process : processes) {
      newPlan = newPlan.withProcessFault(process.name(), FaultPlan.Effect.POWER_LOSS, seed);
    }
    newPlan.writeFile(getDirectory());
    for (ProcessStatus process : processes) {
      if (pausedNames.contains(process.name())) {
        signalProcess(process.name(), Signal.CONT);
      }
      awaitExit(process.name());
    }
    earlierPlan.writeFile(getDirectory());
  }

  /** Makes the first process that reaches {@code failpoint} block there. */
  void enableFailpoint(Failpoint failpoint) throws IOException {
    Files.deleteIfExists(FaultPlan.getFailpointFile(getDirectory()));
    updatePlan(plan -> plan.withFailpoint(failpoint));
  }

  /** Returns the name of the process that is blocked, or empty after {@code timeout}. */
  Optional<String> awaitFailpoint(Duration timeout) throws IOException {
    Path file = FaultPlan.getFailpointFile(getDirectory());
    return Polling.waitUntil(timeout, () -> Files.exists(file, LinkOption.NOFOLLOW_LINKS))
        ? Optional.of(Files.readSymbolicLink(file).toString())
        : Optional.empty();
  }

  void disableFailpoint() throws IOException {
    updatePlan(plan -> plan.withFailpoint(null));
  }

  /** Returns the processes that have exited although no fault stopped them. */
  List<String> findCrashedProcesses() {
    return listProcesses().stream()
        .filter(process -> !process.isRunning() && !stoppedNames.contains(process.name()))
        .map(ProcessStatus::name)
        .toList();
  }

  /** Undoes every fault, and waits until all processes have joined and all regions are online. */
  void undoFaults() throws IOException {
    updatePlan(_ -> FaultPlan.NONE);
    for (String name : pausedNames) {
      cluster.signalProcess(name, Signal.CONT);
    }
    pausedNames.clear();
    stoppedNames.clear();
    cluster.start(new ClusterOptions().setStartTimeout(JOIN_TIMEOUT));
    for (ProcessStatus coordinator : listProcesses(Role.COORDINATOR)) {
      waitUntil(
          JOIN_TIMEOUT,
          coordinator.name() + " to serve",
          () -> ProcessQueries.queryCoordinator(coordinator).contains("Mode: "));
    }
  }

  Optional<ProcessStatus> findLeadingCoordinator() {
    return listProcesses(Role.COORDINATOR).stream()
        .filter(ProcessQueries::isLeadingCoordinator)
        .findAny();
  }

  /** Returns how often a master has replaced a region server or another master. */
  long countFailovers() throws IOException {
    long count = 0;
    for (ProcessStatus master : listProcesses(Role.MASTER)) {
      try (Stream<String> lines = Files.lines(master.logFile())) {
        count += lines.filter(line -> line.contains(FaultyServer.FAILOVER_MESSAGE)).count();
      }
    }
    return count;
  }

  /** Stops the processes. The directory stays. */
  @Override
  public void close() {
    stopProcesses();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  /** Stops the processes and deletes their data. The logs stay. */
  void deleteData() throws IOException {
    stopProcesses();
    for (ProcessStatus process : listProcesses()) {
      Directories.deleteRecursively(process.dataDirectory());
    }
  }

  static void waitUntil(Duration timeout, String description, BooleanSupplier condition) {
    if (!Polling.waitUntil(timeout, condition)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "waited %d s for %s".formatted(timeout.toSeconds(), description));
    }
  }

  private void awaitExit(String name) {
    stoppedNames.add(name);
    waitUntil(EXIT_TIMEOUT, name + " to exit", () -> !getProcess(name).isRunning());
  }

  private void stopProcesses() {
    try {
      cluster.stop();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
