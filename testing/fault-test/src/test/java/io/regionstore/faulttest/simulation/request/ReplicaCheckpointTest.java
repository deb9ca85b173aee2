package io.regionstore.faulttest.simulation.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Row;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How often the status of a replica records its progress. */
class ReplicaCheckpointTest extends ReplicationScenario {
  @Test
  @Tag("expected-failure")
  void advancesCompletePositionWithin20SecondsWithManyRegions() {
    source.put("a", "copied");
    createReplica();
    assertEqualTables();
    for (int index = 0; index < 300; index++) {
      target.splitAt("key-" + index);
    }

    long maxAgeMicros = 0;
    for (int secondCount = 0; secondCount < 60; secondCount++) {
      source.put("a", "value-" + secondCount);
      Row row = source.await(source.table.get("a")).orElseThrow();
      long position = getStatus(targetEndpoint).getCompletePosition();
      assertThat(position).isPositive();
      maxAgeMicros = Math.max(maxAgeMicros, row.getCells().getFirst().timestampMicros() - position);
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertEqualTables();
    assertThat(maxAgeMicros).isGreaterThan(20_000_000);
  }
}
