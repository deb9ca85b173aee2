package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableDefinition;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.coordination.DeploymentRecord;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.TableRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Failpoint;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A simulated cluster with one table, for tests that script an exact sequence of events. */
public final class ScriptedCluster {
  public static final String TABLE = "table";
  public static final String FAMILY = "f";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  public final Simulation simulation;
  public final SimulatedCluster cluster;
  public final AsyncAdmin admin;
  public final AsyncTable table;
  private int clientCount;

  /** Starts a cluster without a balancer, and creates the table. */
  public ScriptedCluster(long seed, TableDefinition definition, Map<String, String> settings) {
    this(new SimulatedCluster(new Simulation(seed), disableBalancer(settings)));
    await(admin.createTable(definition));
  }

  public ScriptedCluster(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    simulation.runFor(Duration.ofSeconds(3));
    RegionStoreClient client = createClient();
    admin = client.getAsyncAdmin();
    table = client.getAsyncTable(TABLE);
  }

  private static Map<String, String> disableBalancer(Map<String, String> settings) {
    var overrides = new HashMap<>(settings);
    overrides.put("master.balancer-enabled", "false");
    return overrides;
  }

  public static TableDefinition defineTable() {
    return TableDefinition.create(TABLE).withFamily(FAMILY);
  }

  public RegionStoreClient createClient() {
    return cluster.createClient(cluster.startClientProcess("client-" + ++clientCount));
  }

  public <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  public void put(String key, String value) {
    await(table.put(key, FAMILY, "q", value));
  }

  public Optional<String> get(String key) {
    return await(table.get(key)).map(ScriptedCluster::getValue);
  }

  /** Returns the values of all cells of a row, newest first. */
  public List<String> readVersions(String key) {
    return await(
            table.get(key.getBytes(StandardCharsets.UTF_8), Selection.NEWEST.withAllVersions()))
        .orElseThrow()
        .getCells()
        .stream()
        .map(Cell::getValueAsString)
        .toList();
  }

  public List<String> scanKeys(Scan scan) {
    return await(table.scanToList(scan)).stream().map(Row::getKeyAsString).toList();
  }

  public List<String> scanValues(String tableName) {
    return await(createClient().getAsyncTable(tableName).scanToList(Scan.ALL)).stream()
        .map(ScriptedCluster::getValue)
        .toList();
  }

  public void assertRejected(CompletableFuture<?> call, String expectedMessage) {
    assertThat(simulation.awaitFailure(call, TIMEOUT))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(expectedMessage);
  }

  public void splitAt(String key) {
    await(admin.splitRegion(TABLE, key.getBytes(StandardCharsets.UTF_8)));
  }

  public long getTableId() {
    return getSchema().getTableId();
  }

  public TableSchema getSchema() {
    TableRequest request = TableRequest.newBuilder().setTableName(TABLE).build();
    return await(
        cluster
            .createClientTransport("client-" + ++clientCount)
            .call(
                cluster.getActiveMaster().getAddress(),
                AdminMethods.DESCRIBE_TABLE,
                request,
                TIMEOUT));
  }

  public List<MetadataRow> readMetadataRows() {
    return await(createClient().getAsyncTable(DataMethods.METADATA_TABLE_NAME).scanToList(Scan.ALL))
        .stream()
        .map(
            row ->
                StoredMessages.parse(
                    MetadataRow.parser(), row.getCells().getFirst().value(), "a row"))
        .toList();
  }

  public List<RegionInfo> listRegions() {
    return await(admin.listRegions(TABLE));
  }

  public RegionInfo findRegion(String key) {
    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    return listRegions().stream()
        .filter(region -> Arrays.compareUnsigned(region.startKey(), keyBytes) <= 0)
        .toList()
        .getLast();
  }

  public Node findOwner(String key) {
    String name = findRegion(key).serverName();
    return cluster.getNodes().stream()
        .filter(node -> node.getName().equals(name))
        .findAny()
        .orElseThrow();
  }

  public Node findOtherServer(Node server) {
    return cluster.getNodes(Node.Role.REGION_SERVER).stream()
        .filter(node -> !node.equals(server))
        .findFirst()
        .orElseThrow();
  }

  public void moveRegion(String key, Node target) {
    await(admin.moveRegion(findRegion(key).id(), target.getName()));
  }

  public void partitionNode(Node node, List<Node> peers) {
    peers.forEach(peer -> simulation.getNetwork().partition(node.getAddress(), peer.getAddress()));
  }

  /** Makes a partition from a file server complete: no other file server relays calls to it. */
  public void dropRelayedCalls() {
    simulation.getNetwork().dropMessages(message -> message.method().name().startsWith("Relay"));
  }

  /** Kills the server of {@code key}, and starts a new process in its place. */
  public void crashOwner(String key) {
    Node owner = findOwner(key);
    owner.getProcess().kill();
    simulation.runFor(Duration.ofSeconds(2));
    owner.start();
  }

  /** Runs {@code action} when {@code node} next reaches {@code failpoint}, and then completes. */
  public CompletableFuture<Void> runAtFailpoint(Node node, Failpoint failpoint, Runnable action) {
    var reached = new CompletableFuture<Void>();
    simulation.setFailpointListener(
        (process, current) -> {
          if (current == failpoint && process.equals(node.getProcess()) && !reached.isDone()) {
            action.run();
            reached.complete(null);
          }
        });
    return reached;
  }

  /** Returns the table through a new client, which has cached the location of {@code key}. */
  public AsyncTable openTableWithLocationOf(String key) {
    AsyncTable otherTable = createClient().getAsyncTable(TABLE);
    await(otherTable.get(key));
    return otherTable;
  }

  /** Calls {@code server} without the client library. */
  public <Q, R> CompletableFuture<R> callServer(Node server, RpcMethod<Q, R> method, Q request) {
    return cluster
        .createClientTransport("caller")
        .call(server.getAddress(), method, request, TIMEOUT);
  }

  /** Writes one row without the client library. */
  public WriteResponse writeRowEntry(
      String key, long clientId, long operationTimeNanos, ByteWriter mutations) {
    var entries = new ByteWriter(0);
    RowEntryCursor.writeEntry(
        entries,
        key.getBytes(StandardCharsets.UTF_8),
        clientId,
        operationTimeNanos,
        new byte[0],
        mutations);
    var request =
        new WriteRequest(
            getTableId(), getSchema().getVersion(), entries.getArray(), entries.getLength());
    return await(
        cluster
            .createClientTransport("client-" + ++clientCount)
            .call(findOwner(key).getAddress(), DataMethods.WRITE, request, TIMEOUT));
  }

  /** Returns a rule that counts the later requests of {@code method}. */
  public NetworkRule countRequests(RpcMethod<?, ?> method) {
    return simulation.getNetwork().delayMessages(NetworkRule.matchRequests(method), Duration.ZERO);
  }

  /** Makes the processes that start from now on members of another cluster. */
  public void replaceClusterId() {
    CoordinationStore store = cluster.startClientProcess("editor").getContext().coordinationStore();
    assertThat(
            await(
                store.compareAndSet(
                    DeploymentCheck.PATH,
                    0,
                    DeploymentRecord.newBuilder().setDeploymentId(2).build().toByteArray())))
        .isTrue();
  }

  public static String getValue(Row row) {
    return row.getCells().getFirst().getValueAsString();
  }
}
