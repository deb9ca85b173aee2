package io.regionstore.faulttest.simulation.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.LogCapture;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.protocol.DataMethods;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.NetworkRule.Message;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small forms of {@code bench stampede} and {@code bench debt}, which assert counts. */
class ScaleScenarioTest {
  private static final String TABLE_NAME = "fleet";
  private static final int KEY_COUNT = 1024;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @ParameterizedTest
  @ValueSource(ints = {128, 1024})
  void correctsStaleClientsWithoutLookups(int clientCount) {
    runScenario(
        clientCount,
        fleet -> {
          fleet.splitAndMove(KEY_COUNT / 16);
          List<AsyncTable> clients = fleet.createClients(clientCount);
          fleet.incrementCounters(clients, 1);
          fleet.splitAndMove(KEY_COUNT / 32);
          NetworkRule lookups = fleet.countMessages(NetworkRule.matchRequests(DataMethods.LOCATE));
          NetworkRule updates = fleet.countMessages(NetworkRule.matchRequests(DataMethods.UPDATE));

          fleet.incrementCounters(clients, 2);

          assertThat(lookups.getMatchCount()).isZero();
          // The clients of the upper daughters are rejected once, with the new location.
          assertThat(updates.getMatchCount()).isEqualTo(clientCount + clientCount / 2);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {128, 1024})
  void keepsLookupsOfColdClientsOffMaster(int clientCount) {
    runScenario(
        clientCount,
        fleet -> {
          fleet.splitAndMove(KEY_COUNT / 16);
          Predicate<Message> isLookup = NetworkRule.matchRequests(DataMethods.LOCATE);
          Node master = fleet.cluster.getActiveMaster();
          NetworkRule masterLookups =
              fleet.countMessages(
                  isLookup.and(message -> message.destination().equals(master.getAddress())));
          // Region servers that are slow under the stampede must not turn it towards the master.
          NetworkRule replies =
              fleet
                  .simulation
                  .getNetwork()
                  .delayMessages(
                      NetworkRule.matchReplies(DataMethods.LOCATE), Duration.ofSeconds(1));

          fleet.incrementCounters(fleet.createClients(clientCount), 1);

          assertThat(replies.getMatchCount()).isBetween(clientCount, 4 * clientCount);
          assertThat(masterLookups.getMatchCount()).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void drainsDebtOfSplitDepthTen(long seed) {
    runScenario(
        seed,
        fleet -> {
          List<AsyncTable> clients = fleet.createClients(KEY_COUNT);
          fleet.incrementCounters(clients, 1);
          fleet.await(fleet.admin.flushTable(TABLE_NAME));
          for (int splitIndex = KEY_COUNT / 2; splitIndex >= 1; splitIndex /= 2) {
            fleet.splitAndMoveUpperDaughter(splitIndex);
            Node server = fleet.cluster.chooseFrom(fleet.cluster.getNodes(Role.REGION_SERVER));
            server.losePower();
            server.start();
            fleet.simulation.runFor(Duration.ofSeconds(1));
            assertThat(fleet.await(clients.getFirst().countRows(Scan.ALL))).isEqualTo(KEY_COUNT);
          }
          assertThat(fleet.listRegions()).hasSize(11);
          assertThat(fleet.countReferences()).isPositive();
          fleet.incrementCounters(clients, 2);

          fleet.await(fleet.admin.compactTable(TABLE_NAME));

          assertThat(fleet.countReferences()).isZero();
          new GarbageInspector(fleet.cluster).awaitGarbageDrained();
          fleet.incrementCounters(clients, 3);
        });
  }

  private static void runScenario(long seed, Consumer<Fleet> scenario) {
    var simulation = new Simulation(seed);
    LogCapture.callWithCapture(
        simulation,
        () -> {
          scenario.accept(new Fleet(simulation));
          return simulation;
        });
  }

  /** A table of counters on a cluster that neither balances nor compacts by itself. */
  private static final class Fleet {
    final Simulation simulation;
    final SimulatedCluster cluster;
    final SimulatedProcess clientProcess;
    final AsyncAdmin admin;

    Fleet(Simulation simulation) {
      this.simulation = simulation;
      cluster =
          new SimulatedCluster(
              simulation,
              Map.of(
                  RegionSettings.AUTOMATIC_COMPACTION.key(), "false",
                  RegionSettings.FLUSH_SIZE.key(), "1MiB",
                  RegionSettings.LOG_MAX_SIZE.key(), "1MiB",
                  MasterSettings.BALANCER_ENABLED.key(), "false",
                  MasterSettings.GARBAGE_DELAY.key(), "0s"));
      clientProcess = cluster.startClientProcess("clients");
      admin = cluster.createClient(clientProcess).getAsyncAdmin();
      simulation.runFor(Duration.ofSeconds(5));
      await(admin.createTable(TableDefinition.create(TABLE_NAME).withFamily("f")));
    }

    List<AsyncTable> createClients(int clientCount) {
      return IntStream.range(0, clientCount)
          .mapToObj(_ -> cluster.createClient(clientProcess).getAsyncTable(TABLE_NAME))
          .toList();
    }

    /** All clients start at once, each on a key of its own. */
    void incrementCounters(List<AsyncTable> clients, long expectedValue) {
      int stride = KEY_COUNT / clients.size();
      List<CompletableFuture<Long>> increments =
          IntStream.range(0, clients.size())
              .mapToObj(
                  index ->
                      clients
                          .get(index)
                          .increment(encodeKey(index * stride), "f", new byte[] {'q'}, 1))
              .toList();
      assertThat(await(Futures.collectAll(increments))).containsOnly(expectedValue);
    }

    /**
     * Splits at each multiple of {@code step} that is not a boundary yet, and moves the upper
     * daughters.
     */
    void splitAndMove(int step) {
      for (int splitIndex = step; splitIndex < KEY_COUNT; splitIndex += step) {
        if (findRegion(splitIndex).isEmpty()) {
          splitAndMoveUpperDaughter(splitIndex);
        }
      }
    }

    void splitAndMoveUpperDaughter(int splitIndex) {
      await(admin.splitRegion(TABLE_NAME, encodeKey(splitIndex)));
      RegionInfo daughter = findRegion(splitIndex).orElseThrow();
      List<Node> targets =
          cluster.getNodes(Role.REGION_SERVER).stream()
              .filter(node -> !node.getName().equals(daughter.serverName()))
              .toList();
      await(admin.moveRegion(daughter.id(), cluster.chooseFrom(targets).getName()));
    }

    Optional<RegionInfo> findRegion(int startIndex) {
      return listRegions().stream()
          .filter(region -> Arrays.equals(region.startKey(), encodeKey(startIndex)))
          .findAny();
    }

    List<RegionInfo> listRegions() {
      return await(admin.listRegions(TABLE_NAME));
    }

    int countReferences() {
      return listRegions().stream().mapToInt(RegionInfo::referenceCount).sum();
    }

    NetworkRule countMessages(Predicate<Message> selector) {
      return simulation.getNetwork().delayMessages(selector, Duration.ZERO);
    }

    <T> T await(CompletableFuture<T> future) {
      return simulation.await(future, TIMEOUT);
    }

    private static byte[] encodeKey(int index) {
      return "%04d".formatted(index).getBytes(UTF_8);
    }
  }
}
