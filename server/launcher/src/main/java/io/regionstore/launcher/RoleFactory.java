package io.regionstore.launcher;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.coordinator.Coordinator;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.LocalDisk;
import io.regionstore.fileservice.disk.ReservingDisk;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.gateway.Gateway;
import io.regionstore.master.Master;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.monitoring.MeteredTransport;
import io.regionstore.monitoring.Monitoring;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.monitoring.node.NodeServices;
import io.regionstore.region.core.ReplicaScanner;
import io.regionstore.regionserver.ShardedRegionServer;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.NettyShard;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Settings;
import io.regionstore.s3.S3StorageProvider;
import io.regionstore.security.AccessControl;
import io.regionstore.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Wires a process's role to the shards of its runtime. */
record RoleFactory(
    ServerConfiguration configuration,
    NettyRuntime runtime,
    ProcessHooks hooks,
    ConfigurationSource configurationSource) {
  /** Returns the role's service, which has not started, with the loop and transport of shard 0. */
  Monitoring.Target createRole(Optional<AccessControl> accessControl) throws IOException {
    Role role = configuration.role();
    Settings settings = configuration.settings();
    Shard shard = wrapShard(0);
    var history = new ClusterHistory(shard.environment()::getWallClockMicros);
    var metricSources = new ArrayList<Monitoring.MetricSource>();
    Service service =
        switch (role) {
          case MASTER -> createSeedService(createBoundContext(shard), this::createMaster, history);
          case REGION_SERVER ->
              createSeedService(
                  createBoundContext(shard),
                  context -> createRegionServer(context, metricSources),
                  history);
          case FILE_SERVER -> createFileServer(createBoundContext(shard));
          case GATEWAY -> createGateway(shard, accessControl, metricSources);
          case COORDINATOR -> createCoordinator(shard, settings);
        };
    accessControl.ifPresent(control -> ProcessSecurity.connectService(service, control));
    metricSources.add(
        new Monitoring.MetricSource(
            shard.environment().getEventLoop(), configurationSource.getReplica()::reportMetrics));
    return new Monitoring.Target(
        configuration.name(),
        role.toString(),
        configuration.address(),
        Optional.of(configuration.dataDirectory()).filter(_ -> role.hasDataDirectory()),
        shard.environment().getEventLoop(),
        shard.transport(),
        service,
        history,
        metricSources);
  }

  private Coordinator createCoordinator(Shard shard, Settings settings) {
    var coordinator =
        new Coordinator(
            configuration.name(),
            settings,
            configuration.address(),
            configuration.dataDirectory(),
            shard.environment(),
            shard.transport(),
            hooks.createDiskHook());
    coordinator.setMasterHostSupplier(
        () ->
            coordinator
                .findLocalValue(MasterRegistry.PATH)
                .map(MasterRegistry::parseRecord)
                .map(master -> Address.parse(master.getAddress()).host()));
    return coordinator;
  }

  /**
   * A source cluster has authorities and a cluster id of its own, so it needs its own connections.
   */
  private Transport createSourceTransport(int shardIndex) {
    String directory = configuration.settings().get(SecuritySettings.REPLICATION_CREDENTIAL);
    Credential credential = directory.isEmpty() ? null : Credential.load(Path.of(directory));
    return hooks.wrapTransport(runtime.getShards().get(shardIndex).createTransport(credential));
  }

  private Master createMaster(ProcessContext context) {
    var master = new Master(context);
    master.setSourceTransport(() -> createSourceTransport(0));
    master.setStorageProvider(new S3StorageProvider(context.settings()));
    return master;
  }

  /** Adds what each shard measures on its own loop to {@code metricSources}. */
  private Service createRegionServer(
      ProcessContext firstContext, List<Monitoring.MetricSource> metricSources) {
    var contexts = new ArrayList<>(List.of(firstContext));
    for (int index = 1; index < runtime.getShards().size(); index++) {
      Shard shard = wrapShard(index);
      contexts.add(createBoundContext(shard));
      metricSources.add(
          new Monitoring.MetricSource(
              shard.environment().getEventLoop(), shard.transport()::reportMetrics));
    }
    var server = new ShardedRegionServer(contexts);
    server.setSourceTransports(this::createSourceTransport);
    server.enforceRateLimits(configurationSource.getReplica()::getRecord);
    server.setStorageProvider(new S3StorageProvider(configuration.settings()));
    for (ProcessContext context : contexts) {
      metricSources.add(
          new Monitoring.MetricSource(
              context.environment().getEventLoop(),
              sink -> server.reportShardMetrics(context.address().shardIndex(), sink)));
    }
    return server;
  }

  private Service createGateway(
      Shard firstShard,
      Optional<AccessControl> accessControl,
      List<Monitoring.MetricSource> metricSources) {
    List<Shard> otherShards =
        IntStream.range(1, runtime.getShards().size()).mapToObj(this::wrapShard).toList();
    var gateway =
        new Gateway(
            configurationSource.getSettings(),
            configuration.getListenAddress(),
            runtime,
            Stream.concat(Stream.of(firstShard), otherShards.stream())
                .map(Shard::transport)
                .toList(),
            accessControl.map(AccessControl::getCredential).orElse(null));
    for (Shard shard : otherShards) {
      metricSources.add(
          new Monitoring.MetricSource(shard.environment().getEventLoop(), gateway::reportMetrics));
    }
    return gateway;
  }

  /** Creates a role that clients use as a seed, and that therefore handles the node commands. */
  private Service createSeedService(
      ProcessContext context,
      Function<ProcessContext, Service> serviceFactory,
      ClusterHistory history) {
    Service service = serviceFactory.apply(context);
    context
        .environment()
        .getEventLoop()
        .execute(
            () ->
                NodeServices.serveAdminMethods(
                    context, service, configurationSource.getReplica(), history));
    return service;
  }

  private Shard wrapShard(int index) {
    NettyShard shard = runtime.getShards().get(index);
    Environment environment = hooks.wrapEnvironment(shard.getEnvironment());
    return new Shard(
        index,
        environment,
        new MeteredTransport(
            hooks.wrapTransport(shard.getTransport()), environment.getEventLoop()));
  }

  private ProcessContext createBoundContext(Shard shard) {
    return ClusterBinding.bindContext(createContext(shard));
  }

  private ProcessContext createContext(Shard shard) {
    return new ProcessContext(
        configuration.name(),
        configuration.address().withShardIndex(shard.index()),
        configurationSource.getSettings(),
        shard.environment(),
        shard.transport(),
        configurationSource.wrapStore(
            shard.index(),
            hooks.wrapCoordinationStore(
                configurationSource.connectStore(
                    shard.environment(), runtime.getShards().get(shard.index()).getTransport()))),
        configurationSource.getReplica().getFeatures());
  }

  private record Shard(int index, Environment environment, MeteredTransport transport) {}

  private FileServer createFileServer(ProcessContext context) throws IOException {
    Path dataDirectory = configuration.dataDirectory();
    Disk dataDisk = openDisk(dataDirectory);
    Path journalDirectory =
        dataDirectory.resolve(context.settings().get(FileServiceSettings.JOURNAL_DIRECTORY));
    FileServer server =
        Files.exists(journalDirectory) && Files.isSameFile(journalDirectory, dataDirectory)
            ? new FileServer(context, dataDisk)
            : new FileServer(context, dataDisk, openDisk(journalDirectory));
    server.setScannerFactory(ReplicaScanner::new);
    return server;
  }

  private Disk openDisk(Path directory) {
    return new ReservingDisk(
        hooks.wrapDisk(LocalDisk.open(directory), directory), configuration.settings());
  }
}
