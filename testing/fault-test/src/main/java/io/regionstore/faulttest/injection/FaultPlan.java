package io.regionstore.faulttest.injection;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.regionstore.runtime.Failpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The faults that are in force in a cluster. The harness writes it to a file in the cluster's
 * directory, which every process polls, so a fault also applies to a process that restarts.
 *
 * @param failpoint the step at which the first process to reach it blocks, until this is cleared
 */
public record FaultPlan(
    List<Link> links, Map<String, ProcessFault> processFaults, @Nullable Failpoint failpoint) {
  public static final FaultPlan NONE = new FaultPlan(List.of(), Map.of(), null);

  /** The node that represents all clients of the harness. Other nodes are named by address. */
  public static final String CLIENTS = "clients";

  /** The node that represents the coordination store. */
  public static final String COORDINATION = "coordination";

  /** A link with this delay holds its messages until it is removed, as TCP does in a partition. */
  public static final int PARTITION_DELAY_MILLIS = Integer.MAX_VALUE;

  private static final String FILE_NAME = "fault-plan.json";
  private static final String FAILPOINT_FILE_NAME = "failpoint-reached";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Delays the requests and responses that travel from {@code source} to {@code target}. */
  public record Link(String source, String target, int delayMillis) {}

  /** {@code amount} is in the unit that {@code effect} states. */
  public record ProcessFault(Effect effect, long amount) {}

  public enum Effect {
    /** The wall clock is off by {@code amount} microseconds. */
    CLOCK_OFFSET,
    /** No file can be created or grow. */
    DISK_FULL,
    /** A sync takes {@code amount} milliseconds longer. */
    DISK_DELAY,
    /** Every disk call fails. */
    DISK_ERRORS,
    /** Every disk call that changes or syncs data fails. */
    DISK_WRITE_ERRORS,
    /** Every sync of a coordinator's log fails. */
    DISK_SYNC_ERRORS,
    /** Every disk call blocks until the fault ends. */
    DISK_HANG,
    /** The process drops unsynced writes, chosen with the seed {@code amount}, and halts. */
    POWER_LOSS
  }

  public FaultPlan withLinks(List<Link> newLinks) {
    return new FaultPlan(
        Stream.concat(links.stream(), newLinks.stream()).toList(), processFaults, failpoint);
  }

  public FaultPlan withProcessFault(String processName, Effect effect, long amount) {
    var newFaults = new TreeMap<>(processFaults);
    newFaults.put(processName, new ProcessFault(effect, amount));
    return new FaultPlan(links, newFaults, failpoint);
  }

  public FaultPlan withFailpoint(@Nullable Failpoint newFailpoint) {
    return new FaultPlan(links, processFaults, newFailpoint);
  }

  /** Replaces the cluster's plan atomically. */
  public void writeFile(Path clusterDirectory) throws IOException {
    Path temporaryFile = clusterDirectory.resolve(FILE_NAME + ".tmp");
    MAPPER.writeValue(temporaryFile.toFile(), this);
    Files.move(temporaryFile, getFile(clusterDirectory), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns the symbolic link to its own name that a process creates at the failpoint. */
  public static Path getFailpointFile(Path clusterDirectory) {
    return clusterDirectory.resolve(FAILPOINT_FILE_NAME);
  }

  static Path getFile(Path clusterDirectory) {
    return clusterDirectory.resolve(FILE_NAME);
  }

  static FaultPlan parseJson(String json) throws IOException {
    return MAPPER.readValue(json, FaultPlan.class);
  }

  int findDelayMillis(String source, String target) {
    int delayMillis = 0;
    for (Link link : links) {
      if (link.source.equals(source) && link.target.equals(target)) {
        delayMillis = Math.max(delayMillis, link.delayMillis);
      }
    }
    return delayMillis;
  }

  OptionalLong findAmount(String processName, Effect effect) {
    ProcessFault fault = processFaults.get(processName);
    return fault != null && fault.effect == effect
        ? OptionalLong.of(fault.amount)
        : OptionalLong.empty();
  }
}
