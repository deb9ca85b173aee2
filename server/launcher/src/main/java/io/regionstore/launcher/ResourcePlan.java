package io.regionstore.launcher;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.regionserver.ShardSettings;
import io.regionstore.runtime.Settings;
import io.regionstore.storage.StorageSettings;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Divides one machine among the processes of a local cluster: memory, threads and JVM options.
 * journal/decisions/process-sizing.md has the measurements behind the choices.
 */
record ResourcePlan(int cpuCount, long memoryBytes, int regionServerCount) {
  private static final long MIB = 1 << 20;

  /** The memtables and block caches of all region servers get one fifth of the machine's memory. */
  private static final int MEMORY_DIVISOR = 5;

  /**
   * Above this density, region servers are lean: they skip the warm-up, compile later, and leave
   * the batching of their appends to a file server. See journal/decisions/forwarded-appends.md.
   */
  private static final int MAX_FULL_SERVERS_PER_CPU = 2;

  private static final int MAX_CACHE_GROWTH_FACTOR = 4;
  private static final long MIN_REGION_MEMORY_BYTES = 48 * MIB;
  private static final long MASTER_REGION_MEMORY_BYTES = 96 * MIB;
  static final long REGION_BASE_HEAP_BYTES = 224 * MIB;
  private static final long FILE_SERVER_USUAL_HEAP_BYTES = 80 * MIB;
  private static final long OTHER_HEAP_BYTES = 768 * MIB;

  static ResourcePlan createForMachine(ClusterDefinition cluster) {
    return new ResourcePlan(
        cluster.cpuList().countCpus(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        cluster.getProcesses(Role.REGION_SERVER).size());
  }

  /** Returns the heap that the memtables and the block cache of one process may fill. */
  static long getRegionMemoryBytes(Settings settings) {
    return settings.get(RegionSettings.MEMTABLE_MEMORY)
        + settings.get(StorageSettings.BLOCK_CACHE_SIZE);
  }

  /** Returns the defaults for {@code role} on this machine, which {@code userSettings} override. */
  Settings getDefaultSettings(Role role, Settings userSettings) {
    int backgroundThreadCount =
        role == Role.REGION_SERVER ? Math.clamp(cpuCount / regionServerCount, 2, 4) : 2;
    var settings =
        new Settings(Map.of())
            .withValue(ServerSettings.BACKGROUND_THREADS, Integer.toString(backgroundThreadCount));
    if (isLean(role)) {
      settings =
          settings
              .withValue(ServerSettings.WARMUP_ENABLED, "false")
              .withValue(FileServiceSettings.APPEND_FORWARDING, "true");
    }
    if (role == Role.REGION_SERVER && regionServerCount > cpuCount) {
      settings = settings.withValue(ServerSettings.REQUEST_WARMUP_ENABLED, "false");
    }
    long regionMemoryBytes =
        role == Role.MASTER
            ? MASTER_REGION_MEMORY_BYTES
            : Math.max(MIN_REGION_MEMORY_BYTES, memoryBytes / MEMORY_DIVISOR / regionServerCount);
    if (!role.hostsRegions()) {
      return settings;
    }
    long spareBytes = regionMemoryBytes - getRegionMemoryBytes(settings);
    if (spareBytes >= 0) {
      long growthFactor =
          Math.min(
              MAX_CACHE_GROWTH_FACTOR,
              1 + spareBytes / settings.get(StorageSettings.BLOCK_CACHE_SIZE));
      return userSettings.values().containsKey(StorageSettings.BLOCK_CACHE_SIZE.key())
          ? settings
          : settings.withValue(StorageSettings.BLOCK_CACHE_GROWTH, Long.toString(growthFactor));
    }
    long thirdMib = regionMemoryBytes / 3 / MIB;
    return settings
        .withValue(RegionSettings.MEMTABLE_MEMORY, 2 * thirdMib + "MiB")
        .withValue(StorageSettings.BLOCK_CACHE_SIZE, thirdMib + "MiB");
  }

  /**
   * Returns the shard count of a region server with {@code settings}, for its share of half of the
   * CPUs. The file servers need the rest, and each further log adds to their work.
   */
  int selectShardCount(Settings settings) {
    return ShardSettings.selectShardCount(settings, cpuCount / 2 / regionServerCount);
  }

  /** Returns the JVM options for a process of {@code role} that runs with {@code settings}. */
  List<String> getJvmOptions(Role role, Settings settings) {
    // Under overload, requests and jobs fill the base heap. With less than three times as much
    // room, the collector then runs continuously. See journal/decisions/heap-sizing.md.
    long heapBytes =
        role.hostsRegions()
            ? getRegionMemoryBytes(settings) * 9 / 8 + 4 * REGION_BASE_HEAP_BYTES
            : OTHER_HEAP_BYTES;
    var options = new ArrayList<>(JvmOptionFile.COMMON.readOptions());
    options.add("-Djava.net.preferIPv4Stack=true");
    options.add("-Xmx" + heapBytes / MIB + "m");
    int maxCpuCount =
        switch (role) {
          case GATEWAY -> 6;
          case REGION_SERVER -> Math.max(4, selectShardCount(settings));
          case MASTER, FILE_SERVER, COORDINATOR -> 2;
        };
    options.add("-XX:ActiveProcessorCount=" + Math.min(cpuCount, maxCpuCount));
    if (role == Role.FILE_SERVER || role == Role.REGION_SERVER) {
      options.addAll(JvmOptionFile.THREAD_PRIORITY.readOptions());
    }
    options.addAll(
        switch (role) {
          case REGION_SERVER ->
              isLean(role)
                  ? JvmOptionFile.LEAN.readOptions()
                  : getLowPauseCollectorOptions(heapBytes);

          // Queued appends can fill the heap in a burst. It returns to the smaller size afterwards.
          case FILE_SERVER -> getG1Options(FILE_SERVER_USUAL_HEAP_BYTES);
          case GATEWAY -> List.of("-XX:+UseSerialGC", "-Xms256m", "-Xmn128m");
          // A serial collection of 600 MB of metadata outlasts the default failure timeout.
          case MASTER ->
              List.of(
                  "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=50", "-Xms48m", "-XX:TieredStopAtLevel=1");
          case COORDINATOR ->
              List.of("-XX:+UseSerialGC", "-Xms48m", "-Xmn16m", "-XX:TieredStopAtLevel=1");
        });
    if (settings.get(ServerSettings.EVENT_LOOP_CPU).isPresent()) {
      // Even at the nice value 12, background threads take an eighth of a pinned loop's CPU.
      options.add("-XX:JavaPriority1_To_OSPriority=19");
    }
    if ((role == Role.FILE_SERVER || role == Role.REGION_SERVER)
        && !isLean(role)
        && hasTransparentHugePages()) {
      options.add("-XX:+UseTransparentHugePages");
    }
    if (role == Role.REGION_SERVER) {
      options.addAll(JvmOptionFile.REGION_SERVER.readOptions());
    }
    return options;
  }

  boolean isLean(Role role) {
    return role == Role.REGION_SERVER && regionServerCount > MAX_FULL_SERVERS_PER_CPU * cpuCount;
  }

  private static List<String> getLowPauseCollectorOptions(long usualHeapBytes) {
    if (!hasShenandoah()) {
      return getG1Options(usualHeapBytes);
    }
    var options = new ArrayList<>(List.of("-Xms" + usualHeapBytes / MIB + "m"));
    options.addAll(JvmOptionFile.SHENANDOAH.readOptions());
    return options;
  }

  private static List<String> getG1Options(long usualHeapBytes) {
    var options = new ArrayList<>(List.of("-Xms" + usualHeapBytes / MIB + "m", "-XX:+UseG1GC"));
    options.addAll(JvmOptionFile.G1.readOptions());
    return options;
  }

  /** Some vendors build the JDK without Shenandoah, and so without its options. */
  private static boolean hasShenandoah() {
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
          .getVMOption("ShenandoahGCMode");
      return true;
    } catch (IllegalArgumentException unknownOption) {
      return false;
    }
  }

  private static boolean hasTransparentHugePages() {
    return Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"));
  }
}
