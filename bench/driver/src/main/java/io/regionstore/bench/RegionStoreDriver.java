package io.regionstore.bench;

import io.regionstore.bench.local.BuildDriver;
import io.regionstore.client.Admin;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.client.Retention;
import io.regionstore.client.ServerInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.launcher.Polling;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ReplicationStatus;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.workload.ClusterDriver;
import io.regionstore.workload.ClusterDriver.ClientGroup;
import io.regionstore.workload.ClusterDriver.GroupLayout;
import io.regionstore.workload.ScenarioDriver.FilteringConnection;
import io.regionstore.workload.StoreDriver.Region;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs benchmarks on a regionstore cluster through the Java client, or a gateway. */
public final class RegionStoreDriver implements ClusterDriver, BuildDriver {
  /** The only family of a benchmark table, which also marks the table as safe to replace. */
  static final String FAMILY = "regionstore_bench";

  private static final int MAX_CONCURRENT_MOVES = 32;
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(10);

  private final ClientOptions clientOptions;
  private final RegionStoreClient client;
  private final Admin admin;
  private final @Nullable Address gateway;

  /** Connects to the cluster, and throws if it is unreachable. */
  public RegionStoreDriver(ClientOptions clientOptions) {
    this(clientOptions, null);
  }

  /** Reads and writes go through {@code gateway} unless it is null. Administration never does. */
  public RegionStoreDriver(ClientOptions clientOptions, @Nullable Address gateway) {
    if (gateway != null && clientOptions.credential() != null) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "--gateway uses plaintext, and cannot be combined with a credential");
    }
    this.clientOptions = clientOptions;
    this.gateway = gateway;
    client = RegionStoreClient.connect(clientOptions);
    admin = client.getAdmin();
  }

  /** The entry point across class loaders, so its parameters have only types of the JDK. */
  public static BuildDriver connectToSeeds(String seeds, @Nullable Path credentialDirectory) {
    return new RegionStoreDriver(
        ClientOptions.forSeeds(seeds)
            .withCredential(
                credentialDirectory == null ? null : Credential.load(credentialDirectory)));
  }

  @Override
  public String getActiveMasterName() {
    return admin.getClusterStatus().masterName();
  }

  @Override
  public boolean isFullyReplicated() {
    return admin.checkCluster().underReplicatedFiles() == 0;
  }

  @Override
  public void createTable(TableLayout layout) {
    if (hasBenchmarkTable(layout.name())) {
      admin.dropTable(layout.name(), UndoMode.PURGE);
    }
    createNewTable(layout);
  }

  @Override
  public void createTableIfAbsent(TableLayout layout) {
    try {
      createNewTable(layout);
    } catch (RegionStoreException exception) {
      if (exception.getCode() != ErrorCode.ALREADY_EXISTS || !hasBenchmarkTable(layout.name())) {
        throw exception;
      }
    }
  }

  /** Throws if {@code tableName} exists and is not a benchmark table. */
  private boolean hasBenchmarkTable(String tableName) {
    for (TableDefinition table : admin.listTables()) {
      if (table.name().equals(tableName)) {
        if (!table.families().stream()
            .map(FamilyDefinition::name)
            .toList()
            .equals(List.of(FAMILY))) {
          throw new StoreException(
              ErrorCode.ALREADY_EXISTS,
              "table %s exists and was not created by a benchmark; choose another name with --table"
                  .formatted(tableName));
        }
        return true;
      }
    }
    return false;
  }

  private void createNewTable(TableLayout layout) {
    Retention retention =
        Retention.expireOnAny(Retention.keepVersions(1), Retention.keepFor(TableLayout.MAX_AGE));
    admin.createTable(
        TableDefinition.create(layout.name())
            .withFamily(FAMILY, retention)
            .withSeriesPrefixLength(layout.seriesPrefixLength()),
        layout.splitKeys());
  }

  @Override
  public void dropTable(String tableName) {
    admin.dropTable(tableName, UndoMode.PURGE);
  }

  @Override
  public void flushTable(String tableName) {
    admin.flushTable(tableName);
  }

  @Override
  public void setMaxRegionSize(String tableName, long maxRegionSizeBytes) {
    admin.alterTable(tableName, List.of(new TableChange.SetMaxRegionSize(maxRegionSizeBytes)));
  }

  @Override
  public List<Region> listRegions(String tableName) {
    return admin.listRegions(tableName).stream()
        .map(
            region ->
                new Region(
                    Long.toString(region.id()),
                    region.startKey(),
                    region.endKey(),
                    region.sizeBytes(),
                    region.fileCount(),
                    region.referenceCount()))
        .toList();
  }

  @Override
  public CompletableFuture<?> splitRegion(String tableName, Region region, byte[] splitKey) {
    return client.getAsyncAdmin().splitRegion(tableName, splitKey);
  }

  @Override
  public OptionalInt getGarbageFileCount() {
    return OptionalInt.of(admin.getClusterStatus().garbageFileCount());
  }

  @Override
  public FilteringConnection openConnection(String tableName, Duration operationTimeout) {
    return gateway != null
        ? new GatewayConnection(gateway, tableName, operationTimeout)
        : new RegionStoreConnection(
            RegionStoreClient.connect(clientOptions.withOperationTimeout(operationTimeout)),
            tableName);
  }

  @Override
  public FilteringConnection openConnection(String tableName) {
    return openConnection(tableName, clientOptions.operationTimeout());
  }

  @Override
  public Runnable followChanges(String tableName, String replicaSeeds, Consumer<byte[]> consumer) {
    admin.alterTable(tableName, List.of(new TableChange.SetChangeRetention(Duration.ofDays(1))));
    if (replicaSeeds.isEmpty()) {
      return consumeChanges(clientOptions, tableName, consumer);
    }
    ClientOptions replicaOptions = ClientOptions.forSeeds(replicaSeeds);
    copyTable(tableName, replicaOptions);
    return consumeChanges(replicaOptions, tableName, consumer);
  }

  /** Creates a replica, and waits for the end of its first copy. */
  private void copyTable(String tableName, ClientOptions replicaOptions) {
    try (OperatorClient target =
        OperatorClient.fromClient(RegionStoreClient.connect(replicaOptions))) {
      long replicationId =
          new ReplicationEndpoint(
                  OperatorClient.fromClient(client), clientOptions.seeds(), tableName)
              .createReplica(
                  new ReplicationEndpoint(target, replicaOptions.seeds(), tableName),
                  new SplittableRandom().nextLong() | 1)
              .join();
      BooleanSupplier isFollowing =
          () ->
              target
                  .callMaster(
                      ReplicationMethods.LIST_REPLICATIONS, Empty.getDefaultInstance(), false)
                  .join()
                  .getReplicationsList()
                  .stream()
                  .anyMatch(
                      status ->
                          status.getReplicationId() == replicationId
                              && status.getState() == ReplicationStatus.State.FOLLOWING);
      if (!Polling.waitUntil(COPY_TIMEOUT, isFollowing)) {
        throw new StoreException(
            ErrorCode.UNAVAILABLE,
            "the replica has not copied table " + tableName + " within " + COPY_TIMEOUT);
      }
    }
  }

  private static Runnable consumeChanges(
      ClientOptions options, String tableName, Consumer<byte[]> consumer) {
    RegionStoreClient consumerClient = RegionStoreClient.connect(options);
    ChangeToken token =
        consumerClient.getTable(tableName).getLatestChangeToken(new byte[0], new byte[0]);
    ChangeReader reader = consumerClient.getAsyncTable(tableName).newChangeReader(token);
    var isStopped = new AtomicBoolean();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try (consumerClient) {
                while (!isStopped.get()) {
                  for (Change change : reader.readNextBatch().join().changes()) {
                    consumer.accept(((Change.RowWrite) change).key());
                  }
                }
              }
            });
    return () -> isStopped.set(true);
  }

  @Override
  public ClientGroup openClientGroup(String tableName, GroupLayout layout) {
    return new SharedClients(clientOptions, tableName, layout);
  }

  @Override
  public int moveRegions(String tableName, List<Region> regions) {
    List<String> serverNames =
        admin.getClusterStatus().regionServers().stream().map(ServerInfo::name).toList();
    Map<Long, String> ownerNames =
        admin.listRegions(tableName).stream()
            .collect(Collectors.toMap(RegionInfo::id, RegionInfo::serverName));
    Semaphore permits = new Semaphore(MAX_CONCURRENT_MOVES);
    List<CompletableFuture<Boolean>> moves = new ArrayList<>();
    for (Region region : serverNames.size() < 2 ? List.<Region>of() : regions) {
      long regionId = Long.parseLong(region.id());
      int ownerIndex = serverNames.indexOf(ownerNames.getOrDefault(regionId, ""));
      int distance = 1 + moves.size() % (serverNames.size() - 1);
      permits.acquireUninterruptibly();
      moves.add(
          client
              .getAsyncAdmin()
              .moveRegion(regionId, serverNames.get((ownerIndex + distance) % serverNames.size()))
              // A move fails if its target has died or its region has split, and is not counted.
              .handle(
                  (_, failure) -> {
                    permits.release();
                    return failure == null;
                  }));
    }
    return (int) moves.stream().filter(CompletableFuture::join).count();
  }

  @Override
  public void compactTable(String tableName) {
    admin.compactTable(tableName);
  }

  @Override
  public void close() {
    client.close();
  }
}
