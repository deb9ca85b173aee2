package io.regionstore.bench.local;

import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.ProcessQueries;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.Role;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.workload.ProgressListener;
import io.regionstore.workload.Report;
import io.regionstore.workload.Scenario;
import io.regionstore.workload.ScenarioBenchmark;
import io.regionstore.workload.ScenarioOptions;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A scenario on a local cluster. Create it before the cluster starts, and close it after the stop.
 */
public final class LocalScenario implements Closeable {
  private final Scenario scenario;
  private final ScenarioOptions options;
  private final String serverCpuList;
  private final @Nullable ControlGroup controlGroup;

  /** {@code serverCpuList} is empty if the servers may use all CPUs. */
  public LocalScenario(Scenario scenario, ScenarioOptions options, String serverCpuList)
      throws IOException {
    this.scenario = scenario;
    this.options = options;
    this.serverCpuList = serverCpuList;
    if (LocalFault.dropsPackets(scenario)) {
      PacketFilter.initializeNamespace();
    }
    controlGroup = scenario == Scenario.PARTITION ? new ControlGroup() : null;
  }

  public Report runScenario(LocalCluster cluster, Build build, ProgressListener listener)
      throws InterruptedException {
    try (BuildDriver driver = build.connectDriver(cluster)) {
      var fault =
          new LocalFault(
              scenario,
              cluster,
              build,
              () -> selectVictims(cluster, driver),
              serverCpuList,
              controlGroup);
      var probe = new LocalClusterProbe(cluster, fault::listCompetitorPids);
      return new ScenarioBenchmark(scenario, driver, fault, probe, options, listener).run();
    }
  }

  @Override
  public void close() throws IOException {
    if (controlGroup != null) {
      controlGroup.close();
    }
  }

  /** Returns the ids of the processes that fail. A machine has one process of each role. */
  private List<Long> selectVictims(LocalCluster cluster, BuildDriver driver) {
    long regionServerPid =
        findPid(
            cluster,
            Role.REGION_SERVER,
            process -> process.name().equals(LocalFault.REGION_SERVER_NAME));
    if (scenario == Scenario.SERVER_RESTART || scenario == Scenario.SLOW_SERVER) {
      return List.of(regionServerPid);
    }
    String masterName = driver.getActiveMasterName();
    return List.of(
        regionServerPid,
        findPid(cluster, Role.FILE_SERVER, _ -> true),
        findPid(
            cluster,
            Role.MASTER,
            process -> process.name().equals(masterName) == options.includesLeaders()),
        findPid(
            cluster,
            Role.COORDINATOR,
            process -> ProcessQueries.isLeadingCoordinator(process) == options.includesLeaders()));
  }

  private long findPid(LocalCluster cluster, Role role, Predicate<ProcessStatus> condition) {
    return cluster.listProcesses().stream()
        .filter(process -> process.role() == role && condition.test(process))
        .flatMapToLong(process -> process.pid().stream())
        .findFirst()
        .orElseThrow(
            () ->
                new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "found no running %s for the fault with --leaders=%b"
                        .formatted(role, options.includesLeaders())));
  }
}
