package io.regionstore.launcher;

import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ListenAddress;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.gateway.GatewaySettings;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a local cluster consists of. It is stored as a properties file:
 *
 * <pre>
 * format-version=1
 * ports.ROLE=PORT,...     the first port of each process, in the order of the process numbers
 * cpus=LIST               empty for all CPUs
 * main-class=NAME
 * jvm-option.INDEX=OPTION
 * setting.KEY=VALUE
 * </pre>
 */
record ClusterDefinition(
    List<ProcessDefinition> processes,
    Settings settings,
    CpuList cpuList,
    String mainClass,
    List<String> jvmOptions) {

  /** The definition to which the options of a first start are applied. */
  static final ClusterDefinition EMPTY =
      new ClusterDefinition(
          List.of(),
          new Settings(Map.of()),
          new CpuList(""),
          ServerProcess.class.getName(),
          List.of());

  private static final String FORMAT_VERSION = "1";
  private static final String SETTING_PREFIX = "setting.";
  private static final String JVM_OPTION_PREFIX = "jvm-option.";
  private static final int MAX_PORT = 65_535;
  private static final Map<Role, Integer> DEFAULT_COUNTS =
      Map.of(
          Role.MASTER,
          2,
          Role.REGION_SERVER,
          3,
          Role.FILE_SERVER,
          4,
          Role.COORDINATOR,
          3,
          Role.GATEWAY,
          0);
  private static final Map<Role, Integer> MIN_COUNTS =
      Map.of(Role.REGION_SERVER, 1, Role.FILE_SERVER, 3, Role.GATEWAY, 1);
  private static final List<Setting<?>> ASSIGNED_SETTINGS =
      List.of(
          ServerSettings.NAME,
          ServerSettings.ADDRESS,
          ListenAddress.SETTING,
          ServerSettings.DATA_DIRECTORY,
          ServerSettings.EVENT_LOOP_CPU,
          SecuritySettings.CREDENTIAL,
          CoordinatorSettings.COORDINATORS,
          FileServiceSettings.FAILURE_DOMAIN,
          GatewaySettings.SEEDS);

  static ClusterDefinition readFile(Path file) {
    Map<String, String> entries = PropertiesFiles.readFile(file);
    if (!FORMAT_VERSION.equals(entries.get("format-version"))) {
      throw createError(
          "%s has format-version=%s, and this program reads only %s"
              .formatted(file, entries.get("format-version"), FORMAT_VERSION));
    }
    var processes = new ArrayList<ProcessDefinition>();
    for (Role role : Role.values()) {
      if (role == Role.GATEWAY && !entries.containsKey("ports." + role)) {
        continue;
      }
      String[] ports = entries.getOrDefault("ports." + role, "").split(",", -1);
      for (int index = 0; index < ports.length; index++) {
        if (!ports[index].matches("[0-9]{1,5}")) {
          throw createError("%s has an invalid port in ports.%s".formatted(file, role));
        }
        processes.add(new ProcessDefinition(role, index + 1, Integer.parseInt(ports[index])));
      }
    }
    return new ClusterDefinition(
        List.copyOf(processes),
        new Settings(selectByPrefix(entries, SETTING_PREFIX)),
        new CpuList(entries.getOrDefault("cpus", "")),
        entries.getOrDefault("main-class", EMPTY.mainClass),
        List.copyOf(selectByPrefix(entries, JVM_OPTION_PREFIX).values()));
  }

  void writeFile(Path file) throws IOException {
    var entries = new TreeMap<String, String>();
    entries.put("format-version", FORMAT_VERSION);
    entries.put("cpus", cpuList.text());
    entries.put("main-class", mainClass);
    for (ProcessDefinition process : processes) {
      entries.merge(
          "ports." + process.role(), Integer.toString(process.port()), (a, b) -> a + "," + b);
    }
    for (int index = 0; index < jvmOptions.size(); index++) {
      entries.put(JVM_OPTION_PREFIX + "%03d".formatted(index), jvmOptions.get(index));
    }
    settings.values().forEach((key, value) -> entries.put(SETTING_PREFIX + key, value));
    PropertiesFiles.writeFile(
        file, "Change these values with 'regionstore cluster start'.", entries);
  }

  /** Returns this definition as {@code options} change it, or throws {@code INVALID_ARGUMENT}. */
  ClusterDefinition applyOptions(ClusterOptions options) {
    return new ClusterDefinition(
        addProcesses(options),
        mergeSettings(options.settings),
        options.cpuList == null ? cpuList : new CpuList(options.cpuList),
        Objects.requireNonNullElse(options.mainClass, mainClass),
        Objects.requireNonNullElse(options.jvmOptions, jvmOptions));
  }

  /**
   * Returns {@code other}, with those of these processes that may have stored data. If {@code
   * other} has no process yet, the default ones remain too.
   */
  ClusterDefinition withLaunchOptionsOf(ClusterDefinition other) {
    List<ProcessDefinition> keptProcesses =
        processes.stream()
            .filter(
                process ->
                    process.role().hasDataDirectory()
                        || other.processes.contains(process)
                        || (other.processes.isEmpty()
                            && process.number() <= DEFAULT_COUNTS.getOrDefault(process.role(), 0)))
            .toList();
    return new ClusterDefinition(
        keptProcesses, other.settings, other.cpuList, other.mainClass, other.jvmOptions);
  }

  List<ProcessDefinition> getProcesses(Role role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }

  Optional<Integer> findLoopCpu(ProcessDefinition process) {
    List<ProcessDefinition> regionServers = getProcesses(Role.REGION_SERVER);
    return process.role() != Role.REGION_SERVER
        ? Optional.empty()
        : selectLoopCpus().stream().skip(regionServers.indexOf(process)).findFirst();
  }

  /** Returns two CPUs for a lean server, or else all but those of other processes' event loops. */
  CpuList getCpus(ProcessDefinition process) {
    if (ResourcePlan.createForMachine(this).isLean(process.role())) {
      return cpuList.selectPair(process.number() - 1);
    }
    List<Integer> loopCpus = selectLoopCpus();
    return cpuList.removeCpus(
        cpu -> loopCpus.contains(cpu) && !findLoopCpu(process).equals(Optional.of(cpu)));
  }

  /** Returns no CPU if region servers have several shards, since only the first can be pinned. */
  private List<Integer> selectLoopCpus() {
    ResourcePlan plan = ResourcePlan.createForMachine(this);
    return plan.selectShardCount(settings) == 1
        ? cpuList.selectLoopCpus(plan.regionServerCount())
        : List.of();
  }

  /** Returns the addresses of the masters and region servers. */
  List<Address> getSeeds() {
    return processes.stream()
        .filter(process -> process.role().hostsRegions())
        .map(ProcessDefinition::getAddress)
        .toList();
  }

  String formatSeeds() {
    return getSeeds().stream().map(Address::toString).collect(Collectors.joining(","));
  }

  /** Gives new processes the next ports, so that no existing address ever changes. */
  private List<ProcessDefinition> addProcesses(ClusterOptions options) {
    int basePort =
        processes.isEmpty()
            ? Objects.requireNonNullElse(options.basePort, ClusterOptions.DEFAULT_BASE_PORT)
            : processes.getFirst().port();
    if (options.basePort != null && options.basePort != basePort) {
      throw createError(
          "the cluster was created with base port %d, which cannot change to %d"
              .formatted(basePort, options.basePort));
    }
    int nextPort =
        processes.stream().mapToInt(ProcessDefinition::getEndPort).max().orElse(basePort);
    var newProcesses = new ArrayList<ProcessDefinition>();
    for (Role role : Role.values()) {
      List<ProcessDefinition> existingProcesses = getProcesses(role);
      newProcesses.addAll(existingProcesses);
      int count = selectCount(role, existingProcesses.size(), options);
      for (int number = existingProcesses.size() + 1; number <= count; number++) {
        var process = new ProcessDefinition(role, number, nextPort);
        if (nextPort < 1 || nextPort > MAX_PORT + 1 - role.getPortCount()) {
          throw createError(
              "with base port %d, %s would get port %d, and ports range from 1 to %d"
                  .formatted(basePort, process.getName(), process.getEndPort() - 1, MAX_PORT));
        }
        newProcesses.add(process);
        nextPort = process.getEndPort();
      }
    }
    return List.copyOf(newProcesses);
  }

  private static int selectCount(Role role, int existingCount, ClusterOptions options) {
    Integer requestedCount = options.processCounts.get(role);
    if (requestedCount == null) {
      return existingCount > 0 ? existingCount : requireNonNull(DEFAULT_COUNTS.get(role));
    }
    int minCount = Math.max(existingCount, requireNonNull(MIN_COUNTS.get(role)));
    if (requestedCount < minCount) {
      throw createError(
          "the %s count is %d, but this cluster %s %d"
              .formatted(
                  role,
                  requestedCount,
                  existingCount > 0 ? "can only grow, and already has" : "needs at least",
                  minCount));
    }
    return requestedCount;
  }

  private Settings mergeSettings(Map<String, String> changes) {
    for (Setting<?> setting : ASSIGNED_SETTINGS) {
      if (changes.containsKey(setting.key())) {
        throw createError("a local cluster assigns the setting %s itself".formatted(setting.key()));
      }
    }
    var values = new TreeMap<>(settings.values());
    changes.forEach(
        (key, value) -> {
          if (value.isEmpty()) {
            values.remove(key);
          } else {
            values.put(key, value);
          }
        });
    var mergedSettings = new Settings(values);
    SettingCatalog.validateSettings(mergedSettings);
    return mergedSettings;
  }

  /** Returns the entries whose keys start with {@code prefix}, sorted, without the prefix. */
  private static Map<String, String> selectByPrefix(Map<String, String> entries, String prefix) {
    var selectedEntries = new TreeMap<String, String>();
    entries.forEach(
        (key, value) -> {
          if (key.startsWith(prefix)) {
            selectedEntries.put(key.substring(prefix.length()), value);
          }
        });
    return selectedEntries;
  }

  private static StoreException createError(String message) {
    return new StoreException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
