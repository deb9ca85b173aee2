package io.regionstore.launcher;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.master.Master;
import io.regionstore.regionserver.ShardedRegionServer;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A small cluster of the production roles on a simulated network and disks, which runs on the
 * calling thread. It uses no socket and no file, and shares no state with the real server.
 */
final class WarmupCluster {
  static final String TABLE = "warmup";
  static final String FAMILY = "family";
  private static final int SHARD_COUNT = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> FILE_SERVERS = List.of("file-1", "file-2", "file-3");
  private static final List<String> MASTERS = List.of("master-1", "master-2");
  private static final List<String> REGION_SERVERS = List.of("region-1", "region-2");
  private static final Settings SETTINGS =
      new Settings(
          Map.of(
              "storage.block-cache-size",
              "1MiB",
              "master.balancer-enabled",
              "false",
              "log.segment-size",
              "1MiB",
              "file-server.journal-file-size",
              "1MiB",
              "file-server.recycled-space",
              "2MiB"));

  final AsyncAdmin admin;
  final AsyncTable table;
  private final Simulation simulation = new Simulation(1);
  private final Map<String, SimulatedProcess> processesByName = new HashMap<>();

  WarmupCluster() {
    startRoles(
        FILE_SERVERS,
        context -> new FileServer(context, new SimulatedDisk(simulation.getRandom())));
    startRoles(MASTERS, Master::new);
    startRoles(
        REGION_SERVERS,
        context ->
            new ShardedRegionServer(getProcess(context.name()).createShardContexts(SHARD_COUNT)));
    simulation.runFor(Duration.ofSeconds(1));
    ProcessContext context = simulation.startProcess("client").getContext();
    RegionStoreClient client =
        RegionStoreClient.create(
            context.environment(),
            context.transport(),
            ClientOptions.forSeeds(MASTERS.stream().map(Simulation::getDefaultAddress).toList()));
    admin = client.getAsyncAdmin();
    table = client.getAsyncTable(TABLE);
  }

  /** Moves the table's first region to the other server, and returns the name of that server. */
  CompletableFuture<String> moveFirstRegion() {
    return admin
        .listRegions(TABLE)
        .thenCompose(
            regions -> {
              RegionInfo region = regions.getFirst();
              String targetName =
                  REGION_SERVERS.get(1 - REGION_SERVERS.indexOf(region.serverName()));
              return admin.moveRegion(region.id(), targetName).thenApply(_ -> targetName);
            });
  }

  private void startRoles(List<String> names, Function<ProcessContext, Service> roleFactory) {
    for (String name : names) {
      SimulatedProcess process = simulation.startProcess(name, SETTINGS);
      processesByName.put(name, process);
      Futures.logFailure(roleFactory.apply(process.getContext()).start(), "starting " + name);
    }
  }

  SimulatedProcess getProcess(String name) {
    return requireNonNull(processesByName.get(name));
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }
}
