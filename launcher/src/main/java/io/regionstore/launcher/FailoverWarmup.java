package io.regionstore.launcher;

import static java.util.Objects.requireNonNull;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileServer;
import io.regionstore.master.Master;
import io.regionstore.regionserver.RegionServer;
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
 * Runs a split, a move and two failovers in a small simulated cluster, so that this JVM has loaded
 * their classes and linked their lambdas before a range waits for them. It uses no socket and no
 * file, and shares no state with the real server. See journal/recovery-time.md.
 */
final class FailoverWarmup {
  private static final String TABLE = "warmup";
  private static final String FAMILY = "family";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final List<String> FILE_SERVERS = List.of("file-1", "file-2", "file-3");
  private static final List<String> MASTERS = List.of("master-1", "master-2");
  private static final List<String> REGION_SERVERS = List.of("region-1", "region-2");
  private static final Settings SETTINGS =
      new Settings(Map.of("storage.block-cache-size", "1MiB", "master.balancer-enabled", "false"));

  private final Simulation simulation = new Simulation(1);
  private final Map<String, SimulatedProcess> processesByName = new HashMap<>();

  private FailoverWarmup() {}

  /** Runs on the calling thread, and returns the value that the cluster has kept. */
  static long runFailovers() {
    return new FailoverWarmup().runScenario();
  }

  private long runScenario() {
    startRoles(
        FILE_SERVERS,
        context -> new FileServer(context, new SimulatedDisk(simulation.getRandom())));
    startRoles(MASTERS, Master::new);
    startRoles(REGION_SERVERS, RegionServer::new);
    simulation.runFor(Duration.ofSeconds(1));
    ProcessContext context = simulation.startProcess("client").getContext();
    RegionStoreClient client =
        RegionStoreClient.create(
            context.environment(),
            context.transport(),
            ClientOptions.forSeeds(MASTERS.stream().map(Simulation::getDefaultAddress).toList()));
    AsyncAdmin admin = client.getAsyncAdmin();
    AsyncTable table = client.getAsyncTable(TABLE);

    await(admin.createTable(TableDefinition.create(TABLE).withFamily(FAMILY)));
    useRows(table);
    await(admin.flushTable(TABLE));
    await(admin.splitRegion(TABLE, new byte[] {'m'}));
    RegionInfo region = await(admin.listRegions(TABLE)).getFirst();
    String targetName = REGION_SERVERS.get(1 - REGION_SERVERS.indexOf(region.serverName()));
    await(admin.moveRegion(region.id(), targetName));
    useRows(table);
    killProcess(await(admin.getClusterStatus()).masterName());
    killProcess(targetName);
    return useRows(table);
  }

  /** Returns the number of calls so far, which a counter in the table holds. */
  private long useRows(AsyncTable table) {
    await(table.put("z", FAMILY, "text", "x".repeat(128 << 10)));
    await(table.get("z"));
    await(table.scanToList(Scan.ALL));
    return await(table.increment("a", FAMILY, "count", 1));
  }

  private void startRoles(List<String> names, Function<ProcessContext, Service> roleFactory) {
    for (String name : names) {
      SimulatedProcess process = simulation.startProcess(name, SETTINGS);
      processesByName.put(name, process);
      Futures.logFailure(roleFactory.apply(process.getContext()).start(), "starting " + name);
    }
  }

  private void killProcess(String name) {
    requireNonNull(processesByName.get(name)).kill();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }
}
