package io.regionstore.client;

import io.regionstore.protocol.Rejection;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** A client and three fake servers in a simulation. Every duration in a test is simulated time. */
public abstract class SimulatedClientTest {
  static final Duration AWAIT_TIMEOUT = Duration.ofMinutes(10);
  static final ClientOptions OPTIONS = ClientOptions.forSeeds("server0:1,server1:1");

  Simulation simulation;
  public SimulatedNetwork network;
  public FakeCluster cluster;
  FakeServer firstServer;
  SimulatedProcess clientProcess;
  RegionStoreClient client;
  public AsyncTable table;

  @BeforeEach
  final void startDefaultCluster() {
    startCluster(1);
  }

  final void startCluster(long seed) {
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    cluster = new FakeCluster(simulation, 3);
    firstServer = cluster.servers.get(0);
    clientProcess = cluster.startProcess("client");
    startClient(OPTIONS);
  }

  final void startClient(ClientOptions options) {
    var context = clientProcess.getContext();
    client = RegionStoreClient.create(context.environment(), context.transport(), options);
    table = client.getAsyncTable(FakeCluster.TABLE_NAME);
  }

  public final <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, AWAIT_TIMEOUT);
  }

  final <T> T awaitWithinMillis(CompletableFuture<T> future, long timeoutMillis) {
    return simulation.await(future, Duration.ofMillis(timeoutMillis));
  }

  public final void runForMillis(long durationMillis) {
    simulation.runFor(Duration.ofMillis(durationMillis));
  }

  public final CompletableFuture<Void> putValue(String key, String value) {
    return table.put(key, "f", "q", value);
  }

  /** Writes the rows 0 to {@code rowCount - 1}, and returns their keys. */
  public final List<String> writeRows(int rowCount) {
    List<String> keys = IntStream.range(0, rowCount).mapToObj(index -> formatKey(index)).toList();
    await(table.mutateBatch(keys.stream().map(key -> createMutation(key, key)).toList()))
        .throwIfFailed();
    return keys;
  }

  /** Splits, moves, rejects and resets connections at random, for the rest of the run. */
  final void injectRandomFaults(int keyCount) {
    RandomGenerator random = simulation.getRandom();
    FakeServer server = cluster.servers.get(random.nextInt(3));
    server.rejectionInjector = key -> random.nextInt(5) == 0 ? Rejection.Reason.OFFLINE : null;
    cluster.splitRegion(formatKey(random.nextInt(keyCount)));
    cluster.moveRegion(formatKey(random.nextInt(keyCount)), random.nextInt(3));
    if (random.nextInt(3) == 0) {
      network.breakConnections(server.process.getAddress());
    }
    simulation.schedule(
        Duration.ofNanos(random.nextInt(3_000_000)), () -> injectRandomFaults(keyCount));
  }

  static String formatKey(int index) {
    return "row%04d".formatted(index);
  }

  static byte[] encodeUtf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static RowMutation createMutation(String key, String value) {
    return RowMutation.create(key).setCell("f", "q", value);
  }

  static List<String> listKeys(List<Row> rows) {
    return rows.stream().map(Row::getKeyAsString).toList();
  }
}
