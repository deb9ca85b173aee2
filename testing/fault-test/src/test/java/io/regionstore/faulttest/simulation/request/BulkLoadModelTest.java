package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Cell;
import io.regionstore.client.LoadFile;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.DataMethods;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loads, writes and deletes rows beside splits, merges, moves, crashes and lost responses, and
 * compares every version with a model.
 */
class BulkLoadModelTest {
  private static final int ROUND_COUNT = 25;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final TreeMap<String, List<String>> expectedVersionsByKey = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void appliesEachLoadOnceUnderFaults(long seed) {
    var script = new ScriptedCluster(seed, defineTable(), Map.of());
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetRetention(FAMILY, Retention.KEEP_ALL))));
    var random = new Random(seed);
    for (int round = 0; round < ROUND_COUNT; round++) {
      String value = "load-" + round;
      List<String> keys =
          Stream.generate(() -> drawKey(random)).limit(60).sorted().distinct().toList();
      var files = new ArrayList<LoadFile>();
      var builder = new LoadFileBuilder(round, List.of(), files::add);
      keys.forEach(key -> builder.add(RowMutation.create(key).setCell(FAMILY, "q", value)));
      builder.finish();
      LoadFile file = files.getFirst();

      Runnable fault = prepareFault(script, random);
      script.simulation.schedule(
          Duration.ofNanos(random.nextLong(1L << random.nextInt(18, 27))), fault);
      CompletableFuture<Void> load = script.table.load(file);
      // No load has this key, which lies within the range of most.
      String otherKey = drawKey(random) + "-" + round;
      CompletableFuture<Void> put = script.table.put(otherKey, FAMILY, "q", "concurrent");
      script.simulation.await(CompletableFuture.allOf(load, put), TIMEOUT);
      keys.forEach(key -> addVersion(key, value));
      addVersion(otherKey, "concurrent");

      changeRows(script, random);
      if (random.nextBoolean()) {
        script.await(script.table.load(file));
      }
      script.simulation.runFor(Duration.ofSeconds(3));
      assertThat(readVersionsByKey(script)).as("round %d", round).isEqualTo(expectedVersionsByKey);
    }
    script.simulation.runFor(Duration.ofSeconds(30));
    assertThat(script.await(script.admin.checkCluster()).violations()).isEmpty();
  }

  private static Runnable prepareFault(ScriptedCluster script, Random random) {
    String key = drawKey(random);
    Node owner = script.findOwner(key);
    Node master = script.cluster.getActiveMaster();
    List<RegionInfo> regions = script.listRegions();
    int regionIndex = random.nextInt(regions.size());
    long regionId = regions.get(regionIndex).id();
    long nextRegionId = regions.get((regionIndex + 1) % regions.size()).id();
    // The load must be correct whether or not a transition succeeds.
    return switch (random.nextInt(9)) {
      case 0, 1, 2 -> () -> ignoreOutcome(script.admin.splitRegion(TABLE, key.getBytes(UTF_8)));
      case 3 -> () -> ignoreOutcome(script.admin.mergeRegions(regionId, nextRegionId));
      case 4 ->
          () ->
              ignoreOutcome(
                  script.admin.moveRegion(regionId, script.findOtherServer(owner).getName()));
      case 5, 6 -> () -> crashNode(script, owner);
      case 7 -> () -> crashNode(script, master);
      default ->
          () ->
              script
                  .simulation
                  .getNetwork()
                  .dropMessages(NetworkRule.matchReplies(DataMethods.LOAD))
                  .limitTo(1);
    };
  }

  private static void ignoreOutcome(CompletableFuture<Void> unusedTransition) {}

  private static void crashNode(ScriptedCluster script, Node node) {
    node.getProcess().kill();
    script.simulation.schedule(Duration.ofSeconds(1), node::start);
  }

  private void changeRows(ScriptedCluster script, Random random) {
    for (int index = 0; index < 5; index++) {
      String writtenKey = drawKey(random);
      script.put(writtenKey, "put");
      addVersion(writtenKey, "put");
      String deletedKey = drawKey(random);
      script.await(script.table.deleteRow(deletedKey));
      expectedVersionsByKey.remove(deletedKey);
    }
    if (random.nextInt(3) == 0) {
      String prefix = drawKey(random).substring(0, 3);
      script.await(script.table.deletePrefix(prefix));
      expectedVersionsByKey.keySet().removeIf(key -> key.startsWith(prefix));
    }
  }

  private void addVersion(String key, String value) {
    expectedVersionsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).addFirst(value);
  }

  private static Map<String, List<String>> readVersionsByKey(ScriptedCluster script) {
    var versionsByKey = new TreeMap<String, List<String>>();
    for (Row row :
        script.await(
            script.table.scanToList(Scan.ALL.withSelection(Selection.NEWEST.withAllVersions())))) {
      versionsByKey.put(
          row.getKeyAsString(), row.getCells().stream().map(Cell::getValueAsString).toList());
    }
    return versionsByKey;
  }

  private static String drawKey(Random random) {
    return "k" + random.nextInt(100, 300);
  }
}
