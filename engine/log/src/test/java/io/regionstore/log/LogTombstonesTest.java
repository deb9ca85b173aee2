package io.regionstore.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.Futures;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LogTombstonesTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void recordsConcurrentDeletionsExactlyAndInFewRecords() {
    var simulation = new Simulation(1);
    var tombstones =
        new LogTombstones(simulation.startProcess("master").getContext().coordinationStore());
    List<Long> logIds =
        LongStream.of(0, 1L << 48)
            .flatMap(baseId -> LongStream.range(baseId, baseId + 1000))
            .boxed()
            .toList();
    List<Long> deletedIds = logIds.stream().filter(logId -> logId % 7 != 0).toList();

    simulation.await(
        Futures.awaitAll(deletedIds.stream().map(tombstones::addLog).toList()), TIMEOUT);

    assertThat(logIds)
        .filteredOn(logId -> simulation.await(tombstones.containsLog(logId), TIMEOUT))
        .isEqualTo(deletedIds);
    assertThat(simulation.getCoordination().listChildren("/log-tombstones")).hasSize(128);
  }
}
