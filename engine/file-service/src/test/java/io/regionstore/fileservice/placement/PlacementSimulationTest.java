package io.regionstore.fileservice.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.placement.RebalancePlanner.Move;
import io.regionstore.fileservice.placement.RebalancePlanner.Server;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the placement policies on 375 TB of replicas, on 60 disks in 24 failure domains. */
class PlacementSimulationTest {
  private static final long TERABYTE = 1_000_000_000_000L;
  private static final int FILE_COUNT = 50_000;
  private static final long FILE_BYTES = 125 * TERABYTE / FILE_COUNT;

  /** What a server receives in six hours of rebalancing. */
  private static final long ROUND_BYTES = 6 * 3600 * (32L << 20);

  private final RandomGenerator random = new SplittableRandom(1);
  private final Map<String, Server> serversByName = new TreeMap<>();
  private final List<List<String>> replicaSets = new ArrayList<>();
  private int domainCount = 24;

  @ParameterizedTest
  @CsvSource({"24, 30", "3, 20"})
  void boundsReplicaSetsAndScattersEachDisk(int failureDomainCount, int minScatterWidth) {
    domainCount = failureDomainCount;
    addServers(60, 20);

    writeFiles();

    assertThat(countReplicaSets()).isBetween(800L, 900L);
    assertDistinctDomains();
    assertThat(getUtilizationSpread()).isLessThan(0.2);
    for (String name : serversByName.keySet()) {
      assertThat(
              replicaSets.stream()
                  .filter(set -> set.contains(name))
                  .flatMap(List::stream)
                  .distinct())
          .hasSizeGreaterThan(minScatterWidth);
    }
  }

  @Test
  void fillsDisksOfDifferentSizesEvenly() {
    addServers(30, 10);
    addServers(30, 20);

    writeFiles();

    // Equal shares would fill them to 62% and 31%.
    assertThat(getUtilizationSpread()).isLessThan(0.2);
    rebalance();
    assertThat(getUtilizationSpread()).isLessThan(0.06);
  }

  @Test
  void movesDataToNewDisksAndThenStops() {
    addServers(60, 10);
    writeFiles();
    rebalance();
    addServers(4, 10);

    long movedBytes = rebalance();

    assertThat(getUtilizationSpread()).isLessThan(0.06);
    assertThat(movedBytes / (375.0 * TERABYTE * 4 / 64)).isBetween(0.9, 1.5);
    assertThat(countReplicaSets()).isLessThanOrEqualTo(64 * 16);
    assertDistinctDomains();
  }

  @Test
  void movesRandomlyPlacedFilesIntoCopysets() {
    domainCount = 60;
    addServers(60, 20);
    var names = new ArrayList<>(serversByName.keySet());
    for (int count = 0; count < FILE_COUNT; count++) {
      Collections.shuffle(names, random);
      addFile(names.subList(0, 3));
    }
    assertThat(countReplicaSets()).isGreaterThan(25_000);

    long movedBytes = rebalance();

    assertThat(countReplicaSets()).isLessThanOrEqualTo(900);
    assertThat(movedBytes).isLessThan(140 * TERABYTE);
  }

  private void addServers(int count, int capacityTerabytes) {
    for (int added = 0; added < count; added++) {
      int index = serversByName.size();
      String name = "file-server-" + index;
      serversByName.put(
          name, new Server(name, "host-" + index % domainCount, 0, capacityTerabytes * TERABYTE));
    }
  }

  /** Every failure domain has a writer, which sees the free space with a delay. */
  private void writeFiles() {
    var placement = new ReplicaPlacement(FileKind.STORE_FILE, random);
    List<ServerStatus> statuses = List.of();
    for (int index = 0; index < FILE_COUNT; index++) {
      if (index % 100 == 0) {
        statuses = serversByName.values().stream().map(this::createStatus).toList();
      }
      String host = "host-" + index % domainCount;
      addFile(
          placement.chooseReplicaSet(statuses, it -> it.getFailureDomain().equals(host)).stream()
              .map(ServerStatus::getServerName)
              .toList());
    }
  }

  private ServerStatus createStatus(Server server) {
    return ServerStatus.newBuilder()
        .setServerName(server.name())
        .setFailureDomain(server.failureDomain())
        .setFreeBytes(server.freeBytes())
        .build();
  }

  private void addFile(List<String> serverNames) {
    replicaSets.add(new ArrayList<>(serverNames));
    serverNames.forEach(name -> addBytes(name, FILE_BYTES));
  }

  private void addBytes(String name, long byteCount) {
    serversByName.computeIfPresent(
        name,
        (_, it) ->
            new Server(
                name,
                it.failureDomain(),
                it.storedBytes() + byteCount,
                it.freeBytes() - byteCount));
  }

  /** Runs rounds until one has no move, and returns the moved bytes. */
  private long rebalance() {
    long movedBytes = 0;
    for (int round = 0; round < 30; round++) {
      long previousBytes = movedBytes;
      var planner = new RebalancePlanner(List.copyOf(serversByName.values()), ROUND_BYTES);
      for (List<String> replicaSet : replicaSets) {
        Optional<Move> move = planner.planMove(replicaSet, FILE_BYTES);
        if (move.isPresent()) {
          Collections.replaceAll(replicaSet, move.get().sourceName(), move.get().targetName());
          addBytes(move.get().sourceName(), -FILE_BYTES);
          addBytes(move.get().targetName(), FILE_BYTES);
          movedBytes += FILE_BYTES;
        }
      }
      if (movedBytes == previousBytes) {
        return movedBytes;
      }
    }
    throw new AssertionError("rebalancing has not ended after movedBytes=" + movedBytes);
  }

  private long countReplicaSets() {
    return replicaSets.stream().map(Set::copyOf).distinct().count();
  }

  private double getUtilizationSpread() {
    DoubleSummaryStatistics statistics =
        serversByName.values().stream()
            .mapToDouble(it -> (double) it.storedBytes() / (it.storedBytes() + it.freeBytes()))
            .summaryStatistics();
    return statistics.getMax() - statistics.getMin();
  }

  private void assertDistinctDomains() {
    assertThat(replicaSets)
        .allMatch(
            set ->
                set.stream().map(serversByName::get).map(Server::failureDomain).distinct().count()
                    == 3);
  }
}
