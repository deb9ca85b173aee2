package io.regionstore.launcher;

import io.regionstore.coordinator.Coordinator;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.gateway.Gateway;
import io.regionstore.gateway.GatewaySettings;
import io.regionstore.master.Master;
import io.regionstore.monitoring.CertificateCheckedService;
import io.regionstore.monitoring.Monitoring;
import io.regionstore.monitoring.node.NodeServices;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.regionserver.ShardSettings;
import io.regionstore.regionserver.ShardedRegionServer;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.compression.Codec;
import io.regionstore.security.AccessControl;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one role in this JVM until the JVM exits. */
public final class ServerProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerProcess.class);
  private static final int FAILURE_STATUS = 1;

  private ServerProcess() {}

  /** Returns the release of this build, from the manifest of its jar. */
  public static String getVersion() {
    return Objects.requireNonNullElse(
        ServerProcess.class.getPackage().getImplementationVersion(), "(no jar)");
  }

  /** Takes {@code ROLE CONFIGURATION_FILE}. */
  public static void main(String[] arguments) {
    runUntilExit(() -> ServerConfiguration.parseArguments(arguments), ProcessHooks.NONE);
  }

  /**
   * Starts the role and never returns. SIGTERM stops the role within its stop timeout. If the role
   * cannot start, or a thread dies of an exception, the JVM exits with status 1.
   */
  public static void runUntilExit(
      Supplier<ServerConfiguration> configurationLoader, ProcessHooks hooks) {
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltWithError(failure));
    try {
      if (System.getProperty(LocalProcess.MARKER_PROPERTY) != null) {
        SystemCalls.startProcessGroup();
      }
      startRole(configurationLoader.get(), hooks);
      Thread.currentThread().join();
    } catch (IOException | InterruptedException | RuntimeException failure) {
      haltWithError(Futures.unwrap(failure));
    }
  }

  static void startRole(ServerConfiguration configuration, ProcessHooks hooks) throws IOException {
    Settings settings = configuration.settings();
    LoggingConfigurator.setLevel(settings.get(ServerSettings.LOG_LEVEL));
    checkHeapSize(configuration);
    CompilerPriority.applyNiceValue();
    if (configuration.role().hostsRegions()) {
      Codec.loadLibraries();
    }

    NettyRuntime runtime =
        NettyRuntime.create(
            configuration.name(),
            settings.get(ServerSettings.BACKGROUND_THREADS),
            settings.get(ServerSettings.DISK_THREADS));
    KernelBootClock.open().ifPresent(runtime::setBootClock);
    IntStream.range(1, selectShardCount(configuration)).forEach(_ -> runtime.addShard());
    if (configuration.role().hostsRegions()) {
      runtime.serveLivenessProbes();
    }
    if (configuration.role() == Role.MASTER) {
      runtime.offloadCalls(ServerProcess::isOffloadedByMaster);
    }
    NodeIdentity identity = createIdentity(configuration);
    var configurationSource = new ConfigurationSource(configuration, ServerProcess::haltWithError);
    // Binding comes first, so that a second process with this configuration touches no data.
    Optional<AccessControl> accessControl =
        ProcessSecurity.listen(configuration, configurationSource, runtime);
    Monitoring.Target target =
        new RoleFactory(configuration, runtime, hooks, configurationSource)
            .createRole(accessControl);
    EventLoop loop = target.loop();
    Service service = target.service();
    Service checkedService =
        CertificateCheckedService.wrapService(service, accessControl.orElse(null));
    // Without TLS, checkedService is service itself, so the check would recurse infinitely.
    if (accessControl.isPresent() && service instanceof ShardedRegionServer regionServer) {
      regionServer.setCertificateCheck(() -> !checkedService.hasInvalidCertificate());
    } else if (accessControl.isPresent() && service instanceof FileServer fileServer) {
      fileServer.setCertificateCheck(() -> !checkedService.hasInvalidCertificate());
    } else if (accessControl.isPresent() && service instanceof Master master) {
      master.setCertificateCheck(() -> !checkedService.hasInvalidCertificate());
    }
    if (service instanceof FileServer fileServer) {
      var _ = fileServer.getDiskLoss().thenAccept(ServerProcess::haltWithError);
    }
    if (configuration.role() != Role.COORDINATOR && configuration.role() != Role.GATEWAY) {
      Futures.handleOutcome(
          Futures.invokeOn(
              loop, () -> ProcessSecurity.probeCoordinators(settings, runtime.getTransport())),
          _ -> {},
          failure -> haltWithError(Futures.unwrap(failure)));
    }
    Duration stopTimeout = settings.get(ServerSettings.STOP_TIMEOUT);
    Optional<ProcessWarmup> warmup = createWarmup(configuration, service, loop);
    warmup.ifPresent(ProcessWarmup::announceWarmup);
    CompletableFuture<Void> startup = Futures.invokeOn(loop, service::start);
    accessControl.ifPresent(
        control ->
            loop.execute(
                () -> ProcessSecurity.startAccessControl(configuration, runtime, control)));
    loop.execute(
        () ->
            startNodeHeartbeats(
                identity,
                configuration,
                configurationSource,
                target,
                checkedService,
                accessControl));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> stopService(service, loop, runtime, stopTimeout), "shutdown"));
    Monitoring.serve(
        configuration.role().getHttpAddress(configuration.getListenAddress()),
        target,
        accessControl.orElse(null));
    settings.get(ServerSettings.EVENT_LOOP_CPU).ifPresent(cpu -> LoopPinner.start(loop, cpu));
    startup.join();
    LOGGER.info(
        "started {} with name={} address={}",
        configuration.role(),
        configuration.name(),
        configuration.address());
    warmup.ifPresent(ProcessWarmup::start);
  }

  private static Optional<ProcessWarmup> createWarmup(
      ServerConfiguration configuration, Service service, EventLoop loop) {
    Settings settings = configuration.settings();
    return configuration.role().hostsRegions() && settings.get(ServerSettings.WARMUP_ENABLED)
        ? Optional.of(
            new ProcessWarmup(
                service,
                loop,
                settings.get(ServerSettings.REQUEST_WARMUP_ENABLED),
                FailoverWarmup::runFailovers))
        : Optional.empty();
  }

  /**
   * Selects the calls whose number grows with the cluster. Those to a region server are all
   * included, so that they use the connection which its heartbeats keep open.
   */
  private static boolean isOffloadedByMaster(int methodId) {
    return (methodId >= ClusterMethods.HEARTBEAT.id()
            && methodId < FileMethods.PROBE.id()
            && methodId != LivenessProbe.METHOD.id())
        || methodId == FileMethods.DELETE.id()
        || methodId == FileMethods.LIST_REPLICAS.id();
  }

  private static int selectShardCount(ServerConfiguration configuration) {
    int cpuCount = Runtime.getRuntime().availableProcessors();
    return switch (configuration.role()) {
      case REGION_SERVER -> ShardSettings.selectShardCount(configuration.settings(), cpuCount);
      case GATEWAY -> GatewaySettings.selectShardCount(configuration.settings(), cpuCount);
      case MASTER, FILE_SERVER, COORDINATOR -> 1;
    };
  }

  private static void startNodeHeartbeats(
      NodeIdentity identity,
      ServerConfiguration configuration,
      ConfigurationSource configurationSource,
      Monitoring.Target target,
      Service service,
      Optional<AccessControl> accessControl) {
    EventLoop loop = target.loop();
    Transport transport = target.transport();
    Role role = configuration.role();
    if (target.service() instanceof Coordinator coordinator) {
      NodeServices.serveHeartbeatTable(
          loop, transport, () -> ConfigurationSource.readLocalRecord(coordinator));
      ProcessSecurity.serveProbes(transport);
    }
    Supplier<List<Address>> receivers =
        () ->
            role == Role.GATEWAY && accessControl.isEmpty()
                ? List.of()
                : NodeServices.listCoordinatorRpcAddresses(configurationSource.getSettings());
    NodeServices.startHeartbeats(
        loop,
        transport,
        identity,
        service,
        configurationSource.getReplica(),
        () -> configurationSource.refreshRecord(target.service()),
        receivers,
        heartbeat -> {
          if (target.service() instanceof Gateway gateway) {
            NodeServices.handleResponses(
                gateway.sendHeartbeat(heartbeat), configurationSource.getReplica()::applyRecord);
          }
        });
  }

  private static NodeIdentity createIdentity(ServerConfiguration configuration) {
    return NodeIdentity.newBuilder()
        .setName(configuration.name())
        .setRole(configuration.role().getNodeRole())
        .setAddress(configuration.address().toString())
        .build();
  }

  private static void checkHeapSize(ServerConfiguration configuration) {
    long requiredBytes =
        ResourcePlan.getRegionMemoryBytes(configuration.settings())
            + ResourcePlan.REGION_BASE_HEAP_BYTES;
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (configuration.role() == Role.REGION_SERVER && requiredBytes > heapBytes) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          ("region.memtable-memory, storage.block-cache-size and %d MiB for requests and jobs add up to %d MiB, but the maximum"
                  + " heap size is %d MiB: lower the settings, or raise -Xmx")
              .formatted(
                  ResourcePlan.REGION_BASE_HEAP_BYTES >> 20, requiredBytes >> 20, heapBytes >> 20));
    }
  }

  private static void stopService(
      Service service, EventLoop loop, NettyRuntime runtime, Duration timeout) {
    LOGGER.info("stopping");
    try {
      Futures.invokeOn(loop, service::stop).get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      // The JVM takes over 300 ms to exit, during which a request to it would get no response.
      runtime.stopListening();
      LOGGER.info("stopped");
    } catch (ExecutionException | InterruptedException | TimeoutException failure) {
      LOGGER.warn("exiting without a complete handover: {}", failure.toString());
    }
  }

  /** Skips the shutdown hook, because a role that has failed cannot hand over its work. */
  private static void haltWithError(Throwable failure) {
    try {
      if (!(failure instanceof StoreException || failure instanceof IOException)) {
        LOGGER.error("unexpected failure", failure);
      }
      System.err.println(
          "error: " + (failure instanceof StoreException ? failure.getMessage() : failure));
    } finally {
      Runtime.getRuntime().halt(FAILURE_STATUS);
    }
  }
}
