package io.regionstore.launcher;

import io.regionstore.client.ClientOptions;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/**
 * A whole cluster on this machine, with each process in a subdirectory of one directory. The
 * directory holds all state, so the processes outlive this object and another one can stop them.
 *
 * <p>Methods block, and any thread may call them. A lock file makes starts and stops exclusive,
 * also between programs. They throw {@link StoreException} with a message for the operator.
 */
public final class LocalCluster {
  private static final String DEFINITION_FILE_NAME = "cluster.properties";
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);

  /** Bounds the wait for the last threads of a process that has lost its command line. */
  private static final Duration THREAD_EXIT_TIMEOUT = Duration.ofSeconds(2);

  private final Path directory;
  private final Map<ProcessDefinition, LocalProcess> processes = new ConcurrentHashMap<>();

  private LocalCluster(Path directory) {
    this.directory = directory;
  }

  /** Returns the existing cluster in {@code directory}, or throws {@code NOT_FOUND}. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(DEFINITION_FILE_NAME))) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          "there is no cluster in %s: %s is missing"
              .formatted(directory.toAbsolutePath(), DEFINITION_FILE_NAME));
    }
    return new LocalCluster(directory.toRealPath());
  }

  /** Returns the cluster in {@code directory}. If there is none, {@link #start} creates it. */
  public static LocalCluster openOrCreate(Path directory) throws IOException {
    return new LocalCluster(Files.createDirectories(directory).toRealPath());
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the addresses of the masters and region servers. */
  public List<Address> getSeeds() {
    return readDefinition().getSeeds();
  }

  /** Returns {@link #getSeeds} as a value for {@code --seeds}. */
  public String formatSeeds() {
    return readDefinition().formatSeeds();
  }

  /** Returns the address of the Cloud Bigtable gateway, if the cluster has one. */
  public Optional<Address> findGateway() {
    return readDefinition().getProcesses(Role.GATEWAY).stream()
        .map(ProcessDefinition::getAddress)
        .findFirst();
  }

  /** Returns the directory of the credential of the client {@code admin}. Empty without TLS. */
  public Optional<Path> findAdminCredential() {
    return ServerSettings.usesTls(readDefinition().settings())
        ? Optional.of(new LocalCredentials(directory).getAdminDirectory())
        : Optional.empty();
  }

  /** Returns the options of a client that has every right. */
  public ClientOptions createClientOptions() {
    return ClientOptions.forSeeds(getSeeds())
        .withCredential(findAdminCredential().map(Credential::load).orElse(null));
  }

  /** Returns the console of the first running master, which leads to the active one. */
  public String formatConsoleUrl() {
    ProcessStatus master =
        listProcesses().stream()
            .filter(process -> process.role() == Role.MASTER)
            .max(Comparator.comparing(ProcessStatus::isRunning))
            .orElseThrow();
    return formatHttpUrl(master);
  }

  String formatHttpUrl(ProcessStatus process) {
    return "%s://%s/"
        .formatted(
            ServerSettings.usesTls(readDefinition().settings()) ? "https" : "http",
            process.role().getHttpAddress(process.address()));
  }

  /** Describes the exit of the process {@code name}, which is not running. */
  String describeExit(String name) throws IOException {
    return getProcess(name).describeExit();
  }

  /** Returns the status of every process, in the order of the roles. */
  public List<ProcessStatus> listProcesses() {
    return getProcesses(readDefinition()).stream().map(LocalProcess::getStatus).toList();
  }

  /** Returns the status of the process {@code name}, such as {@code region-server-1}. */
  public ProcessStatus getProcessStatus(String name) {
    return getProcess(name).getStatus();
  }

  /**
   * Stores {@code options}, launches every process that is not running, and waits until a master is
   * active, all region servers and file servers are live, and every region is online. After a
   * failure, none of the processes that this call launched is running, and the stored settings are
   * as before. A signal that shuts this JVM down is such a failure.
   *
   * @return the number of processes launched. The others keep their earlier options
   */
  public synchronized int start(ClusterOptions options) throws IOException {
    try (FileChannel _ = lockDirectory();
        var shutdownGuard = new ShutdownGuard()) {
      ClusterDefinition oldDefinition =
          Files.exists(getDefinitionFile()) ? readDefinition() : ClusterDefinition.EMPTY;
      ClusterDefinition definition = oldDefinition.applyOptions(options);
      if (ServerSettings.usesTls(definition.settings())
              != ServerSettings.usesTls(oldDefinition.settings())
          && getProcesses(oldDefinition).stream().anyMatch(LocalProcess::isRunning)) {
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT, "stop the cluster before you switch TLS on or off");
      }
      getProcesses(definition).stream()
          .filter(process -> !process.isRunning())
          .forEach(LocalProcess::checkPortsAreFree);
      // Before any launch, so that stop finds the processes even if this program is killed.
      definition.writeFile(getDefinitionFile());
      var launchedProcesses = new ArrayList<LocalProcess>();
      try {
        launchAndWait(definition, options.startTimeout, shutdownGuard, launchedProcesses);
        return launchedProcesses.size();
      } catch (IOException | RuntimeException failure) {
        killProcesses(launchedProcesses);
        definition.withLaunchOptionsOf(oldDefinition).writeFile(getDefinitionFile());
        throw failure;
      }
    }
  }

  /**
   * Kills every process and waits for it to exit. Acknowledged writes are durable already, and
   * there is no process left to hand regions to, so the next start recovers as after a crash.
   *
   * @return the number of processes that were running
   */
  public synchronized int stop() throws IOException {
    try (FileChannel _ = lockDirectory()) {
      return Files.exists(getDefinitionFile()) ? killProcesses(getProcesses(readDefinition())) : 0;
    }
  }

  /** Stops the cluster, and deletes its directory with all data. */
  public synchronized void destroy() throws IOException {
    if (Files.exists(directory)) {
      stop();
      Directories.deleteRecursively(directory);
    }
  }

  /**
   * Launches the process {@code name} unless it is running, and does not wait for it to serve.
   *
   * @param jvmOptions added for this launch only
   */
  public synchronized void startProcess(String name, String... jvmOptions) throws IOException {
    try (FileChannel _ = lockDirectory()) {
      LocalProcess process = getProcess(name);
      if (!process.isRunning()) {
        ClusterDefinition definition = readDefinition();
        process.checkPortsAreFree();
        process.launch(definition, ResourcePlan.createForMachine(definition), List.of(jvmOptions));
      }
    }
  }

  /**
   * Sends {@code signal} to the process {@code name}. After {@code KILL}, waits for its exit.
   *
   * @return false if the process was not running
   */
  public boolean signalProcess(String name, Signal signal) throws IOException {
    LocalProcess process = getProcess(name);
    return signal == Signal.KILL ? killProcesses(List.of(process)) > 0 : process.sendSignal(signal);
  }

  private void launchAndWait(
      ClusterDefinition definition,
      Duration timeout,
      ShutdownGuard shutdownGuard,
      List<LocalProcess> launchedProcesses)
      throws IOException {
    ResourcePlan plan = ResourcePlan.createForMachine(definition);
    if (plan.isLean(Role.REGION_SERVER)) {
      AotCache.prepareCache(LoggerFactory.getLogger(LocalCluster.class)::info);
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Credential credential =
        ServerSettings.usesTls(definition.settings())
            ? new LocalCredentials(directory).prepareServerCredential()
            : null;
    launchStoppedProcesses(definition, plan, launchedProcesses);
    try (var probe = new ReadinessProbe(definition, credential)) {
      while (true) {
        Optional<String> unmetCondition = probe.findUnmetCondition();
        shutdownGuard.checkNotShuttingDown();
        // Also finds a process that had been killed, but had not yet exited, at the first pass.
        boolean hasLaunched = launchStoppedProcesses(definition, plan, launchedProcesses);
        if (unmetCondition.isEmpty() && !hasLaunched) {
          return;
        }
        if (!Polling.sleepBeforeNextPoll(deadlineNanos)) {
          throw new StoreException(
              ErrorCode.UNAVAILABLE,
              "the cluster did not serve within %d ms: %s. The logs are %s/*/server.log"
                  .formatted(
                      timeout.toMillis(), unmetCondition.orElse("a process exited"), directory));
        }
      }
    }
  }

  /** Launches coordinators first, since all others wait for them. Fails on a second exit. */
  private boolean launchStoppedProcesses(
      ClusterDefinition definition, ResourcePlan plan, List<LocalProcess> launchedProcesses)
      throws IOException {
    int initialCount = launchedProcesses.size();
    for (LocalProcess process : getProcesses(definition).reversed()) {
      if (process.isRunning()) {
        continue;
      }
      if (launchedProcesses.contains(process)) {
        throw new StoreException(ErrorCode.UNAVAILABLE, process.describeExit());
      }
      process.checkPortsAreFree();
      launchedProcesses.add(process);
      process.launch(definition, plan, List.of());
    }
    return launchedProcesses.size() > initialCount;
  }

  private static int killProcesses(List<LocalProcess> targets) {
    List<ProcessHandle> handles =
        targets.stream().flatMap(process -> process.findHandle().stream()).toList();
    handles.forEach(ProcessHandle::destroyForcibly);
    if (!Polling.waitUntil(
        KILL_TIMEOUT, () -> targets.stream().noneMatch(LocalProcess::isRunning))) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the processes with ids %s are still running %d s after SIGKILL"
              .formatted(
                  handles.stream().filter(ProcessHandle::isAlive).toList(),
                  KILL_TIMEOUT.toSeconds()));
    }
    Polling.waitUntil(
        THREAD_EXIT_TIMEOUT, () -> handles.stream().allMatch(LocalCluster::hasExited));
    return handles.size();
  }

  /** A container's init process can take seconds to reap a zombie, or never do so. */
  static boolean hasExited(ProcessHandle handle) {
    try {
      String status = Files.readString(Path.of("/proc/" + handle.pid(), "status"));
      return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
    } catch (IOException isReapedOrNotLinux) {
      return !handle.isAlive();
    }
  }

  /** Waits for the directory's lock, which closing the result releases. */
  private FileChannel lockDirectory() throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      channel.lock();
      return channel;
    } catch (IOException | RuntimeException failure) {
      channel.close();
      throw failure;
    }
  }

  private LocalProcess getProcess(String name) {
    return readDefinition().processes().stream()
        .filter(process -> process.getName().equals(name))
        .findAny()
        .map(this::getProcess)
        .orElseThrow(
            () ->
                new StoreException(
                    ErrorCode.NOT_FOUND,
                    "the cluster in %s has no process named '%s'".formatted(directory, name)));
  }

  private LocalProcess getProcess(ProcessDefinition definition) {
    return processes.computeIfAbsent(definition, _ -> new LocalProcess(directory, definition));
  }

  private List<LocalProcess> getProcesses(ClusterDefinition definition) {
    return definition.processes().stream().map(this::getProcess).toList();
  }

  private ClusterDefinition readDefinition() {
    return ClusterDefinition.readFile(getDefinitionFile());
  }

  private Path getDefinitionFile() {
    return directory.resolve(DEFINITION_FILE_NAME);
  }
}
