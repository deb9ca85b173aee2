package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.master.store.MetadataEntries;
import io.regionstore.master.store.MetadataFixture;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataSize;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CheckReport;
import io.regionstore.protocol.ClusterStatus;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ServerSummary;
import io.regionstore.protocol.SplitRegionRequest;
import io.regionstore.protocol.TableRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.regionserver.RegionServer;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.FeatureGate;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Service;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated cluster of the production roles, with a minimal client for one table. */
public final class TestCluster {
  public static final String TABLE_NAME = "readings";
  public static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DATA_TIMEOUT = Duration.ofMillis(100);

  public final Simulation simulation;
  public final ProcessContext client;
  public final FileServiceClient fileService;

  /** Takes the name of the master or region server that reads the policy. */
  public Function<String, CompletableFuture<Void>> policyReader = _ -> Futures.completedVoid();

  /** The gate of the processes that start later. */
  public FeatureGate features = new FeatureGate(Feature.SUPPORTED_LEVEL);

  private final Map<String, SimulatedProcess> processesByName = new TreeMap<>();
  private final Map<String, Service> servicesByName = new TreeMap<>();
  private final Map<String, SimulatedDisk> disksByName = new TreeMap<>();
  private Settings settings;
  private TableSchema schema = TableSchema.getDefaultInstance();

  /** Starts three file servers, two masters and the region servers. */
  public TestCluster(long seed, int regionServerCount, Map<String, String> settingValues) {
    simulation = new Simulation(seed);
    settings = new Settings(settingValues);
    client = simulation.startProcess("client", settings).getContext();
    fileService = new FileServiceClient(client);
    List.of("files-0", "files-1", "files-2", "master-0", "master-1").forEach(this::start);
    IntStream.range(0, regionServerCount).forEach(index -> start("server-" + index));
    waitUntil(() -> getStatus().getRegionServersCount() == regionServerCount);
  }

  public static Address getAddress(String name) {
    return Simulation.getDefaultAddress(name);
  }

  /** Starts the process whose role its name gives. */
  public void start(String name) {
    start(name, getAddress(name));
  }

  public void start(String name, Address address) {
    SimulatedProcess process = simulation.startProcess(name, address, settings);
    ProcessContext context = process.getContext().withFeatures(features);
    Service service =
        switch (name.substring(0, name.indexOf('-'))) {
          case "master" -> new Master(context);
          case "server" -> new RegionServer(context);
          default ->
              new FileServer(
                  context,
                  disksByName.computeIfAbsent(
                      name, _ -> new SimulatedDisk(simulation.getRandom())));
        };
    if (service instanceof Master master) {
      master.setPolicyRefresher(_ -> policyReader.apply(name));
    } else if (service instanceof RegionServer server) {
      server.setPolicyRefresher(_ -> policyReader.apply(name));
    }
    processesByName.put(name, process);
    servicesByName.put(name, service);
    Futures.logFailure(service.start(), name);
  }

  /** Changes a setting of the processes that start later. */
  public void setSetting(Setting<?> setting, String value) {
    settings = settings.withValue(setting, value);
  }

  public void stop(String name) {
    simulation.await(servicesByName.get(name).stop(), TIMEOUT);
    getProcess(name).kill();
  }

  public Optional<String> findUnreadyReason(String name) {
    return servicesByName.get(name).findUnreadyReason();
  }

  public SimulatedProcess getProcess(String name) {
    return processesByName.get(name);
  }

  public List<String> listProcessNames() {
    return List.copyOf(processesByName.keySet());
  }

  public MasterRecord getMasterRecord() {
    return await(
        retry(
            () ->
                new MasterRegistry(client.coordinationStore())
                    .read()
                    .thenApply(Optional::orElseThrow)));
  }

  public SimulatedProcess getActiveMaster() {
    return getProcess(getMasterRecord().getName());
  }

  public String getStandbyName() {
    return getMasterRecord().getName().equals("master-0") ? "master-1" : "master-0";
  }

  public <Q, R> R callMaster(RpcMethod<Q, R> method, Q request) {
    return await(startCall(method, request));
  }

  public <Q, R> CompletableFuture<R> startCall(RpcMethod<Q, R> method, Q request) {
    return retry(() -> sendToMaster(method, request, CALL_TIMEOUT));
  }

  public List<MetadataRow> listMetadataRows() {
    return MetadataEntries.decodeRows(
        callMaster(DataMethods.SCAN, ScanRequest.newBuilder().setSchemaVersion(1).build()));
  }

  public long estimateMetadataBytes() {
    return listMetadataRows().stream()
        .mapToLong(row -> MetadataSize.estimateRowSize(row).heapBytes())
        .sum();
  }

  public <Q, R> CompletableFuture<R> sendToMaster(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    return new MasterRegistry(client.coordinationStore())
        .read()
        .thenCompose(
            leader ->
                leader.isEmpty()
                    ? Futures.fail(ErrorCode.UNAVAILABLE, "no term has been claimed")
                    : client
                        .transport()
                        .call(Address.parse(leader.get().getAddress()), method, request, timeout));
  }

  public static CreateTableRequest createTableRequest(int regionCount) {
    return CreateTableRequest.newBuilder()
        .setRequestId(1)
        .setSchema(
            TableSchema.newBuilder()
                .setName(TABLE_NAME)
                .addFamilies(FamilySchema.newBuilder().setName("f")))
        .addAllSplitKeys(
            IntStream.range(1, regionCount)
                .mapToObj(index -> MetadataFixture.createKey(10 * index))
                .toList())
        .build();
  }

  /** Creates regions of 10 keys each. */
  public TableSchema createTable(int regionCount) {
    schema = callMaster(AdminMethods.CREATE_TABLE, createTableRequest(regionCount));
    return schema;
  }

  public void alterTable(AlterTableRequest.Builder request) {
    schema = callMaster(AdminMethods.ALTER_TABLE, request.setTableName(TABLE_NAME).build());
  }

  /** Commits a schema that no request can produce, such as one of an earlier release. */
  TableSchema updateSchema(String tableName, Consumer<TableSchema.Builder> change) {
    var master = (Master) Objects.requireNonNull(servicesByName.get(getActiveMaster().getName()));
    return await(
        Objects.requireNonNull(master.findActiveMaster())
            .tableAdmin
            .updateSchema(tableName, change));
  }

  /** Leaves the metadata as a master of release 0.4.0 does in its term. */
  void resetRestartIdTerm() {
    var master = (Master) Objects.requireNonNull(servicesByName.get(getActiveMaster().getName()));
    MetadataStore store = Objects.requireNonNull(master.findActiveMaster()).store;
    await(
        store.update(
            edit ->
                edit.putRow(
                    MetadataRows.of(
                        store.getState().getCounters().toBuilder().clearRestartIdTerm().build()))));
  }

  public long getTableId() {
    return schema.getTableId();
  }

  public void callForTable(RpcMethod<TableRequest, Empty> method) {
    callMaster(method, TableRequest.newBuilder().setTableName(TABLE_NAME).build());
  }

  public void compactTable() {
    callMaster(
        AdminMethods.COMPACT_TABLE,
        CompactTableRequest.newBuilder().setTableName(TABLE_NAME).build());
  }

  public static SplitRegionRequest createSplitRequest(int key) {
    return SplitRegionRequest.newBuilder()
        .setTableName(TABLE_NAME)
        .setKey(MetadataFixture.createKey(key))
        .build();
  }

  public List<RegionSummary> listRegions() {
    return callMaster(
            AdminMethods.LIST_REGIONS, TableRequest.newBuilder().setTableName(TABLE_NAME).build())
        .getRegionsList();
  }

  public ClusterStatus getStatus() {
    return callMaster(AdminMethods.GET_CLUSTER_STATUS, Empty.getDefaultInstance());
  }

  public List<Integer> countRegionsPerServer() {
    return getStatus().getRegionServersList().stream().map(ServerSummary::getRegionCount).toList();
  }

  /** Returns whether cluster time has stepped within the step delay, even if it has returned. */
  public boolean hasClockStep() {
    return listMetadataRows().stream()
        .anyMatch(row -> row.getClockState().getOffsets().getPreviousOffsetsCount() > 0);
  }

  public long getClusterTimeErrorMicros() {
    return callMaster(AdminMethods.GET_CLOCK_STATUS, Empty.getDefaultInstance())
            .getClusterTimeMicros()
        - client.environment().getWallClockMicros();
  }

  public CheckReport check() {
    return callMaster(AdminMethods.CHECK, Empty.getDefaultInstance());
  }

  public Set<Long> listStoreFileIds() {
    return await(fileService.listFiles()).stream()
        .filter(
            file ->
                file.kind() == FileService.FileKind.STORE_FILE
                    && file.creatorId() < MasterTerm.INCARNATION_ID_BASE)
        .map(FileService.FileSummary::fileId)
        .collect(Collectors.toSet());
  }

  /** Writes the keys below {@code rowCount}, each with itself as the value. */
  public void writeRows(int rowCount) {
    writeKeys(createKeys(rowCount));
  }

  public void writeKeys(List<ByteString> keys) {
    await(startWrites(keys));
  }

  /** Repeats the write of each key until it is acknowledged. */
  public CompletableFuture<Void> startWrites(List<ByteString> keys) {
    return retryOnOwners(keys, this::writeRow);
  }

  /** Makes one attempt to write {@code key}. */
  public WriteResponse attemptWrite(ByteString key) {
    return await(locateKey(key).thenCompose(address -> sendWrite(address, key)));
  }

  /** Waits until every key below {@code rowCount} is served, and fails if one has no row. */
  public void assertRows(int rowCount) {
    assertKeys(createKeys(rowCount));
  }

  public void assertKeys(List<ByteString> keys) {
    await(retryOnOwners(keys, this::checkRow));
  }

  public void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getNowNanos())
          .as("time with seed=%d", simulation.getSeed())
          .isLessThan(deadlineNanos);
      simulation.runFor(Duration.ofMillis(200));
    }
  }

  public <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  private static List<ByteString> createKeys(int rowCount) {
    return IntStream.range(0, rowCount).mapToObj(MetadataFixture::createKey).toList();
  }

  private CompletableFuture<Void> retryOnOwners(
      List<ByteString> keys, BiFunction<Address, ByteString, CompletableFuture<Void>> operation) {
    return Futures.awaitAll(
        keys.stream()
            .map(
                key ->
                    retry(
                        () -> locateKey(key).thenCompose(address -> operation.apply(address, key))))
            .toList());
  }

  private CompletableFuture<Address> locateKey(ByteString key) {
    return sendToMaster(
            DataMethods.LOCATE,
            LocateRequest.newBuilder().setTableName(TABLE_NAME).setKey(key).build(),
            DATA_TIMEOUT)
        .thenApply(response -> response.getLocations(0).getAddress())
        .thenApply(
            address -> {
              failIfRejected(address.isEmpty());
              return Address.parse(address);
            });
  }

  private CompletableFuture<Void> writeRow(Address address, ByteString key) {
    return sendWrite(address, key)
        .thenAccept(response -> failIfRejected(response.getRejectionsCount() > 0));
  }

  private CompletableFuture<WriteResponse> sendWrite(Address address, ByteString key) {
    var mutations = new ByteWriter(32);
    PackedMutations.writeSetCell(mutations, 1, new byte[0], 1, key.toByteArray());
    var entries = new ByteWriter(64);
    RowEntryCursor.writeEntry(
        entries, key.toByteArray(), RowEntryCursor.NO_CLIENT_ID, 0, new byte[0], mutations);
    var request =
        new WriteRequest(
            schema.getTableId(), schema.getVersion(), entries.getArray(), entries.getLength());
    return client.transport().call(address, DataMethods.WRITE, request, DATA_TIMEOUT);
  }

  private CompletableFuture<Void> checkRow(Address address, ByteString key) {
    GetRequest request =
        GetRequest.newBuilder()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .addKeys(key)
            .build();
    return client
        .transport()
        .call(address, DataMethods.GET, request, DATA_TIMEOUT)
        .thenAccept(
            response -> {
              failIfRejected(response.getRejectionsCount() > 0);
              assertThat(response.getRows(0).endsWith(key))
                  .as("row %s exists", key.toStringUtf8())
                  .isTrue();
            });
  }

  private static void failIfRejected(boolean isRejected) {
    if (isRejected) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "the key is not served");
    }
  }

  private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> attempt) {
    return Futures.retry(client.environment(), Futures::isTransient, attempt);
  }
}
