package io.regionstore.launcher;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterStatus;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.ServerSummary;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.LocalPorts;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the processes of a local cluster whether it serves. Its methods block. */
final class ReadinessProbe implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final ClusterDefinition cluster;
  private final NettyRuntime runtime = NettyRuntime.create("readiness-probe", 1, 1);
  private final Set<ProcessDefinition> listeningProcesses = new HashSet<>();

  ReadinessProbe(ClusterDefinition cluster, @Nullable Credential credential) {
    this.cluster = cluster;
    if (credential != null) {
      runtime.callWithTls(credential);
    }
  }

  /** Describes the first condition for serving that does not hold. Empty if the cluster serves. */
  Optional<String> findUnmetCondition() {
    for (ProcessDefinition process : cluster.processes()) {
      if (!listeningProcesses.contains(process)
          && !LocalPorts.isListening(process.role().getHttpAddress(process.getAddress()).port())) {
        return Optional.of(process.getName() + " does not listen");
      }
      listeningProcesses.add(process);
    }
    var failures = new ArrayList<String>();
    for (ProcessDefinition master : cluster.getProcesses(Role.MASTER)) {
      try {
        return findUnmetCondition(fetchStatus(master.getAddress()));
      } catch (CompletionException failure) {
        failures.add(master.getName() + ": " + Futures.unwrap(failure).getMessage());
      }
    }
    return Optional.of("no master is active " + failures);
  }

  private Optional<String> findUnmetCondition(ClusterStatus status) {
    Set<String> liveNames =
        status.getRegionServersList().stream()
            .filter(server -> !server.getIsDraining())
            .map(ServerSummary::getName)
            .collect(Collectors.toSet());
    for (ProcessDefinition regionServer : cluster.getProcesses(Role.REGION_SERVER)) {
      if (!liveNames.contains(regionServer.getName())) {
        return Optional.of(regionServer.getName() + " has not joined");
      }
    }
    int fileServerCount = cluster.getProcesses(Role.FILE_SERVER).size();
    if (status.getLiveFileServerCount() < fileServerCount) {
      return Optional.of(
          "%d of %d file servers are live"
              .formatted(status.getLiveFileServerCount(), fileServerCount));
    }
    if (status.getOnlineRegionCount() < status.getRegionCount()) {
      return Optional.of(
          "%d of %d regions are online"
              .formatted(status.getOnlineRegionCount(), status.getRegionCount()));
    }
    return Optional.empty();
  }

  private ClusterStatus fetchStatus(Address master) {
    return Futures.invokeOn(
            runtime.getEnvironment().getEventLoop(),
            () ->
                runtime
                    .getTransport()
                    .call(
                        master,
                        AdminMethods.GET_CLUSTER_STATUS,
                        Empty.getDefaultInstance(),
                        CALL_TIMEOUT))
        .join();
  }

  @Override
  public void close() {
    runtime.close();
  }
}
