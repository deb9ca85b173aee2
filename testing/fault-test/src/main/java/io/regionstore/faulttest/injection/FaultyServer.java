package io.regionstore.faulttest.injection;

import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.WallClockService;
import io.regionstore.coordinator.DiskHook;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.launcher.ProcessHooks;
import io.regionstore.launcher.Role;
import io.regionstore.launcher.ServerConfiguration;
import io.regionstore.launcher.ServerProcess;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Failpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ProxySelector;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The main class of a server process that obeys its local cluster's {@link FaultPlan}. */
public final class FaultyServer implements ProcessHooks {
  /** Appears in a master's log once for each server, or other master, that it replaces. */
  public static final String FAILOVER_MESSAGE = "Failover reached";

  /** The subdirectory of a data directory that represents a separate journal disk. */
  public static final String JOURNAL_DIRECTORY_NAME = "journal";

  private static final Logger LOGGER = LoggerFactory.getLogger(FaultyServer.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int POWER_LOSS_STATUS = 137;

  private final ServerConfiguration configuration;
  private final Path clusterDirectory;
  private volatile FaultPlan plan = FaultPlan.NONE;
  // Set by the main thread before the role starts.
  private volatile @Nullable FaultyNetwork network;
  private final List<FaultyDisk> disks = new CopyOnWriteArrayList<>();

  private FaultyServer(ServerConfiguration configuration, Path clusterDirectory) {
    this.configuration = configuration;
    this.clusterDirectory = clusterDirectory;
  }

  /** Takes {@code ROLE CONFIGURATION_FILE}, and runs in a subdirectory of the cluster's. */
  public static void main(String[] arguments) throws IOException {
    var server =
        new FaultyServer(
            adjustSettings(ServerConfiguration.parseArguments(arguments)), Path.of(".."));
    Thread.ofPlatform().name("fault-plan").daemon().start(server::pollPlan);
    JvmUsage.startReportsIfEnabled();
    ServerConfiguration configuration = server.configuration;
    if (configuration.role() == Role.COORDINATOR) {
      ProxySelector.setDefault(
          new CoordinatorProxy(
              configuration.address(),
              configuration.settings().get(CoordinatorSettings.COORDINATORS),
              () -> server.plan));
    }
    ServerProcess.runUntilExit(() -> configuration, server);
  }

  @Override
  public Environment wrapEnvironment(Environment environment) {
    network =
        new FaultyNetwork(
            configuration.address().toString(), environment.getEventLoop(), () -> plan);
    return new Environment() {
      @Override
      public EventLoop getEventLoop() {
        return environment.getEventLoop();
      }

      @Override
      public Executor getBackgroundExecutor() {
        return environment.getBackgroundExecutor();
      }

      @Override
      public Executor getLogExecutor() {
        return environment.getLogExecutor();
      }

      @Override
      public Executor getRecoveryExecutor() {
        return environment.getRecoveryExecutor();
      }

      @Override
      public Executor getDiskExecutor() {
        return environment.getDiskExecutor();
      }

      @Override
      public long getWallClockMicros() {
        return environment.getWallClockMicros()
            + findAmount(FaultPlan.Effect.CLOCK_OFFSET).orElse(0);
      }

      @Override
      public BootClockReading readBootClock() {
        return environment.readBootClock();
      }

      @Override
      public RandomGenerator getRandom() {
        return environment.getRandom();
      }

      @Override
      public void reachFailpoint(Failpoint failpoint) {
        handleFailpoint(failpoint);
      }
    };
  }

  @Override
  public Transport wrapTransport(Transport transport) {
    return requireNonNull(network).wrapTransport(transport);
  }

  @Override
  public CoordinationStore wrapCoordinationStore(CoordinationStore store) {
    return requireNonNull(network).wrapCoordinationStore(store);
  }

  @Override
  public Disk wrapDisk(Disk localDisk, Path directory) {
    var faultyDisk = new FaultyDisk(localDisk, directory, this::findAmount);
    disks.add(faultyDisk);
    return faultyDisk;
  }

  @Override
  public DiskHook createDiskHook() {
    return operation -> {
      while (findAmount(FaultPlan.Effect.DISK_HANG).isPresent()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      FaultPlan.Effect effect =
          switch (operation) {
            case WRITE -> FaultPlan.Effect.DISK_FULL;
            case SYNC -> FaultPlan.Effect.DISK_SYNC_ERRORS;
          };
      if (findAmount(effect).isPresent()) {
        throw new IOException("injected " + effect);
      }
    };
  }

  /**
   * Each process has a clock offset of its own, so it votes on cluster time as a separate host.
   * Every other file server gets a journal directory.
   */
  private static ServerConfiguration adjustSettings(ServerConfiguration original) {
    return new ServerConfiguration(
        original.role(),
        original.name(),
        original.address(),
        original.dataDirectory(),
        original
            .settings()
            .withValue(WallClockService.HOST_ID, original.name())
            .withValue(
                FileServiceSettings.JOURNAL_DIRECTORY,
                original.name().hashCode() % 2 == 0 ? JOURNAL_DIRECTORY_NAME : ""),
        original.credential());
  }

  private OptionalLong findAmount(FaultPlan.Effect effect) {
    return plan.findAmount(configuration.name(), effect);
  }

  private void handleFailpoint(Failpoint failpoint) {
    if (failpoint == Failpoint.TAKEOVER_LOG_FENCED || failpoint == Failpoint.MASTER_ELECTED) {
      LOGGER.info("{} {}", FAILOVER_MESSAGE, failpoint);
    }
    if (plan.failpoint() != failpoint) {
      return;
    }
    try {
      Files.createSymbolicLink(
          FaultPlan.getFailpointFile(clusterDirectory), Path.of(configuration.name()));
    } catch (FileAlreadyExistsException anotherProcessWasFirst) {
      return;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    LOGGER.info("Blocking at failpoint={}", failpoint);
    while (plan.failpoint() == failpoint) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private void pollPlan() {
    try {
      for (String lastJson = ""; ; LockSupport.parkNanos(POLL_INTERVAL.toNanos())) {
        String json = Files.readString(FaultPlan.getFile(clusterDirectory));
        if (!json.equals(lastJson)) {
          lastJson = json;
          plan = FaultPlan.parseJson(json);
          losePowerIfPlanned();
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void losePowerIfPlanned() throws IOException {
    OptionalLong seed = findAmount(FaultPlan.Effect.POWER_LOSS);
    if (seed.isPresent()) {
      for (FaultyDisk disk : disks) {
        disk.losePower(new SplittableRandom(seed.getAsLong()));
      }
      Runtime.getRuntime().halt(POWER_LOSS_STATUS);
    }
  }
}
