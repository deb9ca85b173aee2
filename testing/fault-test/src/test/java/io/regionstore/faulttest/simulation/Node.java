package io.regionstore.faulttest.simulation;

import io.regionstore.backup.StorageProvider;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.ReservingDisk;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.launcher.ClusterBinding;
import io.regionstore.master.Master;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.region.core.ReplicaScanner;
import io.regionstore.regionserver.ShardedRegionServer;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedBootClock;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A machine with one server role: its address and disk outlast the processes that run on it. */
public final class Node {
  public enum Role {
    FILE_SERVER,
    MASTER,
    REGION_SERVER
  }

  private final Simulation simulation;
  private final Role role;
  private final String name;
  private Settings settings;
  private final SimulatedDisk disk;
  private final StorageProvider objectStore;
  private SimulatedProcess process;
  private Service service;
  private SimulatedBootClock bootClock;
  private Duration clockOffset = Duration.ZERO;

  Node(
      Simulation simulation,
      String namePrefix,
      Role role,
      int index,
      Settings settings,
      StorageProvider objectStore) {
    this.objectStore = objectStore;
    this.simulation = simulation;
    this.role = role;
    this.name = namePrefix + role.name().toLowerCase(Locale.ROOT).replace('_', '-') + "-" + index;
    this.settings = settings;
    this.bootClock = new SimulatedBootClock(simulation);
    this.disk = new SimulatedDisk(simulation.getRandom());
  }

  /** A reserve file takes heap, so only the tests that set its size have one. */
  private Disk wrapDisk() {
    return settings.values().containsKey(FileServiceSettings.RESERVED_SPACE.key())
        ? new ReservingDisk(disk, settings)
        : disk;
  }

  public Role getRole() {
    return role;
  }

  public String getName() {
    return name;
  }

  public Address getAddress() {
    return Simulation.getDefaultAddress(name);
  }

  public Service getService() {
    return service;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public SimulatedBootClock getBootClock() {
    return bootClock;
  }

  /** Changes a setting of this node's later processes. */
  public void overrideSetting(Setting<?> setting, String value) {
    settings = settings.withValue(setting, value);
  }

  /** Starts a new process, unless one is alive. */
  public void start() {
    if (process != null && process.isAlive()) {
      return;
    }
    process = simulation.startProcess(name, settings);
    process.setClockOffset(clockOffset);
    process.setBootClock(bootClock);
    ProcessContext context = process.getContext();
    List<ProcessContext> shardContexts =
        role == Role.REGION_SERVER ? process.createShardContexts(getShardCount()) : List.of();
    Service newService =
        switch (role) {
          case FILE_SERVER -> new FileServer(ClusterBinding.bindContext(context), wrapDisk());
          case MASTER -> new Master(ClusterBinding.bindContext(context));
          case REGION_SERVER ->
              new ShardedRegionServer(
                  shardContexts.stream().map(ClusterBinding::bindContext).toList());
        };
    if (newService instanceof Master master) {
      master.setStorageProvider(objectStore);
      master.setSourceTransport(context::transport);
    } else if (newService instanceof ShardedRegionServer server) {
      server.setStorageProvider(objectStore);
      server.setSourceTransports(index -> shardContexts.get(index).transport());
    } else if (newService instanceof FileServer fileServer) {
      fileServer.setScannerFactory(ReplicaScanner::new);
    }
    service = newService;
    context
        .environment()
        .getEventLoop()
        .execute(() -> failRunOnFailure(newService.start(), "start"));
  }

  /** Stops the role as SIGTERM does. The process exits when the role has stopped. */
  public void stopGracefully() {
    SimulatedProcess stoppingProcess = process;
    Service stoppingService = service;
    process
        .getContext()
        .environment()
        .getEventLoop()
        .execute(
            () -> failRunOnFailure(stoppingService.stop().thenRun(stoppingProcess::kill), "stop"));
  }

  /** Kills the process, and loses the boot clock and the disk's unsynced writes. */
  public void losePower() {
    process.kill();
    disk.losePower();
    bootClock = new SimulatedBootClock(simulation);
  }

  /** Returns the present value of a gauge without labels, or 0 if the process reports none. */
  public long readGauge(String gaugeName) {
    var values = new HashMap<String, Double>();
    MetricSink sink =
        new MetricSink() {
          @Override
          public void addGauge(String name, String description, double value, String... labels) {
            values.merge(name, value, Double::sum);
          }

          @Override
          public void addCounter(String name, String description, double value, String... labels) {
            addGauge(name, description, value, labels);
          }

          @Override
          public void addHistogram(
              String name, String description, LatencyHistogram histogram, String... labels) {}
        };
    service.reportMetrics(sink);
    if (service instanceof ShardedRegionServer server) {
      IntStream.range(0, getShardCount()).forEach(index -> server.reportShardMetrics(index, sink));
    }
    return values.getOrDefault(gaugeName, 0.0).longValue();
  }

  private int getShardCount() {
    return process.getContext().settings().get(RegionSettings.SHARD_COUNT).orElse(1);
  }

  public void setClockOffset(Duration offset) {
    clockOffset = offset;
    process.setClockOffset(offset);
  }

  private void failRunOnFailure(CompletableFuture<Void> future, String action) {
    SimulatedProcess owner = process;
    future.exceptionally(
        failure -> {
          String message = String.valueOf(failure.getMessage());
          if (owner.isAlive()
              && (message.contains("No space left")
                  || message.contains(SimulatedDisk.IO_ERROR_MESSAGE))) {
            // A full or failed disk cannot store its identity. The process exits, and is restarted.
            owner.kill();
            simulation.schedule(Duration.ofSeconds(1), this::start);
          } else if (owner.isAlive()) {
            simulation.failRun(name + " failed to " + action, failure);
          }
          return null;
        });
  }

  @Override
  public String toString() {
    return name;
  }
}
