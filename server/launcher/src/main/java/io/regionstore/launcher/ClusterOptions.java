package io.regionstore.launcher;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a start asks of a local cluster. An option that is not set keeps the value stored in the
 * cluster's directory, or else its default. Not thread-safe.
 */
public final class ClusterOptions {
  public static final int DEFAULT_BASE_PORT = 7400;

  // Read by ClusterDefinition and LocalCluster.
  @Nullable Integer basePort;
  @Nullable String cpuList;
  @Nullable String mainClass;
  @Nullable List<String> jvmOptions;
  final Map<Role, Integer> processCounts = new TreeMap<>();
  final Map<String, String> settings = new TreeMap<>();
  Duration startTimeout = Duration.ofMinutes(2);

  public ClusterOptions() {}

  /** Sets the first of the consecutive ports that the cluster uses. It cannot change later. */
  public ClusterOptions setBasePort(int basePort) {
    this.basePort = basePort;
    return this;
  }

  /** Sets the number of region servers. A later start may raise it. */
  public ClusterOptions setRegionServerCount(int count) {
    processCounts.put(Role.REGION_SERVER, count);
    return this;
  }

  /** Sets the number of file servers. A later start may raise it. */
  public ClusterOptions setFileServerCount(int count) {
    processCounts.put(Role.FILE_SERVER, count);
    return this;
  }

  /** Adds a Cloud Bigtable gateway, unless the cluster has one. */
  public ClusterOptions addGateway() {
    processCounts.put(Role.GATEWAY, 1);
    return this;
  }

  /** Sets a key for every process. An empty {@code value} restores the default. */
  public ClusterOptions putSetting(String key, String value) {
    settings.put(key, value);
    return this;
  }

  /** Switches TLS on. The start creates the authorities and credentials that are missing. */
  public ClusterOptions enableTls() {
    return putSetting(ServerSettings.SECURITY_MODE.key(), ServerSettings.TLS_SECURITY_MODE);
  }

  /** Confines all processes to CPUs such as {@code 0-3,8}. An empty list allows all CPUs. */
  public ClusterOptions setCpuList(String cpuList) {
    this.cpuList = cpuList;
    return this;
  }

  /** Replaces the JVM options that follow, and therefore override, the computed ones. */
  public ClusterOptions setJvmOptions(List<String> jvmOptions) {
    this.jvmOptions = jvmOptions.stream().filter(option -> !option.isEmpty()).toList();
    return this;
  }

  /**
   * Runs {@code mainClass} in place of {@link ServerProcess}, with the same arguments and the class
   * path of this JVM.
   */
  public ClusterOptions setMainClass(Class<?> mainClass) {
    this.mainClass = mainClass.getName();
    return this;
  }

  /** Sets how long this start waits for the cluster to serve. It is not stored. */
  public ClusterOptions setStartTimeout(Duration startTimeout) {
    this.startTimeout = startTimeout;
    return this;
  }
}
