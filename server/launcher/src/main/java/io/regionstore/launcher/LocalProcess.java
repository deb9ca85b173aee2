package io.regionstore.launcher;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.gateway.GatewaySettings;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.SecuritySettings;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One process of a local cluster, and its directory:
 *
 * <pre>
 * server.properties  its configuration, rewritten at every launch
 * server.log         its standard output and error, over all launches
 * server.pid         the process id of its last launch
 * data/              the data of a coordinator or file server
 * tmp/               its temporary files, deleted at every launch
 * </pre>
 *
 * <p>A process id counts only while that process's command line has a marker that is derived from
 * this directory's path or, after a rename, while it has a marker and works in this directory. So
 * neither a reused id nor a copied directory leads to another process.
 */
final class LocalProcess {
  /** A process that this JVM launched, and where its output starts in the log file. */
  private record Launch(Process child, long logOffset) {}

  /** The system property that only the processes of a local cluster have. */
  static final String MARKER_PROPERTY = "regionstore.process";

  static final String CONFIGURATION_FILE_NAME = "server.properties";

  /** A killed process releases its ports a moment after it has disappeared. */
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(2);

  /**
   * An exiting process loses its command line with its first thread, and its ports with its last.
   * On busy CPUs, threads with a low priority take seconds to exit.
   */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Runs its arguments once it has read a line, which is sent after the pid file is written. So no
   * server runs without that file, even if this JVM is killed. The server inherits the ignored
   * signals, which a terminal would send to it until it has a process group of its own.
   */
  private static final String LAUNCH_SCRIPT =
      "trap '' HUP INT; read -r line && exec \"$@\" </dev/null";

  private static final int MAX_REPORTED_LINE_COUNT = 12;
  private static final String DATA_DIRECTORY_NAME = "data";

  private final ProcessDefinition definition;
  private final Path directory;
  private final Path credentialDirectory;
  private final String marker;
  private volatile @Nullable Launch lastLaunch;

  LocalProcess(Path clusterDirectory, ProcessDefinition definition) {
    this.definition = definition;
    this.directory = clusterDirectory.resolve(definition.getName());
    this.credentialDirectory = new LocalCredentials(clusterDirectory).getServerDirectory();
    this.marker =
        "-D%s=%s/%s"
            .formatted(
                MARKER_PROPERTY,
                definition.getName(),
                UUID.nameUUIDFromBytes(directory.toString().getBytes(StandardCharsets.UTF_8)));
  }

  ProcessStatus getStatus() {
    return new ProcessStatus(
        definition.getName(),
        definition.role(),
        definition.getAddress(),
        findHandle().stream().mapToLong(ProcessHandle::pid).findAny(),
        directory.resolve(DATA_DIRECTORY_NAME),
        getLogFile());
  }

  boolean isRunning() {
    return findHandle().isPresent();
  }

  Optional<ProcessHandle> findHandle() {
    Launch launch = lastLaunch;
    // A new child's command line is unreadable while it is inside exec.
    if (launch != null && launch.child().isAlive()) {
      return Optional.of(launch.child().toHandle());
    }
    return readPid().flatMap(ProcessHandle::of).filter(this::belongsToDirectory);
  }

  private boolean belongsToDirectory(ProcessHandle handle) {
    String commandLine = handle.info().commandLine().orElse("");
    try {
      return commandLine.contains(marker)
          || (commandLine.contains("-D" + MARKER_PROPERTY + "=")
              && Files.isSameFile(Path.of("/proc/" + handle.pid(), "cwd"), directory));
    } catch (IOException hasExitedOrIsForeign) {
      return false;
    }
  }

  void checkPortsAreFree() {
    Supplier<Optional<String>> bindError =
        () -> LocalPorts.findBindError(definition.port(), definition.getEndPort());
    Polling.waitUntil(EXIT_TIMEOUT, () -> !isExiting() || bindError.get().isEmpty());
    if (!Polling.waitUntil(PORT_RELEASE_TIMEOUT, () -> bindError.get().isEmpty())) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "%s %s. Stop the program that uses it, or give a new cluster another --base-port"
              .formatted(definition.getName(), bindError.get().orElse("found a port in use")));
    }
  }

  /**
   * Starts the process so that it outlives this JVM and its terminal. It moves to a process group
   * of its own, but not to a session: Linux schedules a session as one group, and the nice value of
   * its background threads would mean nothing to the other servers.
   */
  void launch(ClusterDefinition cluster, ResourcePlan plan, List<String> extraJvmOptions)
      throws IOException {
    Path temporaryDirectory = directory.resolve("tmp");
    Directories.deleteRecursively(temporaryDirectory);
    Files.createDirectories(temporaryDirectory);
    Files.createDirectories(directory.resolve(DATA_DIRECTORY_NAME));
    Settings settings = createSettings(cluster, plan);
    Path configurationFile = directory.resolve(CONFIGURATION_FILE_NAME);
    PropertiesFiles.writeFile(
        configurationFile, "Generated by 'regionstore cluster start'.", settings.values());

    var command = new ArrayList<String>();
    command.addAll(List.of("sh", "-c", LAUNCH_SCRIPT, definition.getName()));
    command.addAll(cluster.getCpus(definition).getCommandPrefix());
    command.add(getJavaExecutable());
    // First, because the JDK reads only the first page of another process's command line.
    command.add(marker);
    command.add("-Djava.io.tmpdir=" + temporaryDirectory);
    command.addAll(plan.getJvmOptions(definition.role(), settings));
    AotCache.findCache().ifPresent(cache -> command.addAll(cache.getJvmOptions(definition.role())));
    command.addAll(cluster.jvmOptions());
    command.addAll(extraJvmOptions);
    command.addAll(List.of("-cp", getAbsoluteClassPath(), cluster.mainClass()));
    command.addAll(List.of(definition.role().toString(), configurationFile.toString()));

    File logFile = getLogFile().toFile();
    var builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectOutput(Redirect.appendTo(logFile))
            .redirectErrorStream(true);
    // By default glibc keeps up to eight heaps per core, which inflates resident memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    long logOffset = logFile.length();
    Process child = builder.start();
    lastLaunch = new Launch(child, logOffset);
    try (OutputStream childInput = child.getOutputStream()) {
      Files.writeString(getPidFile(), child.pid() + "\n");
      childInput.write('\n');
    }
  }

  /** Returns false if the process is not running. */
  boolean sendSignal(Signal signal) throws IOException {
    Optional<ProcessHandle> handle = findHandle();
    if (handle.isEmpty()) {
      return false;
    }
    return switch (signal) {
      case KILL -> handle.get().destroyForcibly();
      case TERM -> handle.get().destroy();
      case STOP, CONT ->
          new ProcessBuilder("sh", "-c", "kill -s %s %d".formatted(signal, handle.get().pid()))
                  .redirectError(Redirect.DISCARD)
                  .start()
                  .onExit()
                  .join()
                  .exitValue()
              == 0;
    };
  }

  /** Describes the exit of the process, with the end of its output if this object launched it. */
  String describeExit() throws IOException {
    Launch launch = lastLaunch;
    if (launch == null) {
      return "%s has exited. See %s".formatted(definition.getName(), getLogFile());
    }
    try (InputStream log = Files.newInputStream(getLogFile())) {
      log.skipNBytes(launch.logOffset());
      List<String> lines =
          new String(log.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t")) // Stack frames.
              .toList();
      return "%s exited with status %d. The end of %s:\n%s"
          .formatted(
              definition.getName(),
              launch.child().exitValue(),
              getLogFile(),
              lines.stream()
                  .skip(Math.max(0, lines.size() - MAX_REPORTED_LINE_COUNT))
                  .map(line -> "  " + line)
                  .collect(Collectors.joining("\n")));
    }
  }

  private Settings createSettings(ClusterDefinition cluster, ResourcePlan plan) {
    var values =
        new TreeMap<>(plan.getDefaultSettings(definition.role(), cluster.settings()).values());
    cluster
        .findLoopCpu(definition)
        .ifPresent(cpu -> values.put(ServerSettings.EVENT_LOOP_CPU.key(), cpu.toString()));
    values.putAll(cluster.settings().values());
    if (definition.role() == Role.REGION_SERVER) {
      values.put(
          RegionSettings.SHARD_COUNT.key(),
          Integer.toString(plan.selectShardCount(new Settings(values))));
    }
    values.put(ServerSettings.NAME.key(), definition.getName());
    values.put(ServerSettings.ADDRESS.key(), definition.getAddress().toString());
    values.put(
        CoordinatorSettings.COORDINATORS.key(),
        cluster.getProcesses(Role.COORDINATOR).stream()
            .map(coordinator -> coordinator.getAddress().toString())
            .collect(Collectors.joining(",")));
    if (definition.role().hasDataDirectory()) {
      values.put(ServerSettings.DATA_DIRECTORY.key(), DATA_DIRECTORY_NAME);
    }
    if (definition.role() == Role.FILE_SERVER) {
      values.put(FileServiceSettings.FAILURE_DOMAIN.key(), definition.getName());
    }
    if (ServerSettings.usesTls(cluster.settings())) {
      values.put(SecuritySettings.CREDENTIAL.key(), credentialDirectory.toString());
    }
    if (definition.role() == Role.GATEWAY) {
      values.put(GatewaySettings.SEEDS.key(), cluster.formatSeeds());
    }
    return new Settings(values);
  }

  /** Also returns true for a process that has exited, and that its parent has not reaped. */
  private boolean isExiting() {
    return readPid()
        .flatMap(ProcessHandle::of)
        .filter(handle -> handle.info().commandLine().isEmpty())
        .isPresent();
  }

  private Optional<Long> readPid() {
    try {
      return Optional.of(Long.parseLong(Files.readString(getPidFile()).strip()));
    } catch (NoSuchFileException | NumberFormatException absentOrTruncated) {
      return Optional.empty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path getPidFile() {
    return directory.resolve("server.pid");
  }

  private Path getLogFile() {
    return directory.resolve("server.log");
  }

  static String getJavaExecutable() {
    return Path.of(System.getProperty("java.home"), "bin", "java").toString();
  }

  static String getAbsoluteClassPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
