package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Cell;
import io.regionstore.client.Condition;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The server's check of timestamps in nanoseconds, which the client of 0.3.0 does not make. */
class NanosecondTimestampTest {
  private static final long TIMESTAMP_NANOS = 1_799_222_400_000_000_000L;
  private static final byte[] QUALIFIER = {'q'};

  private final ScriptedCluster script =
      new ScriptedCluster(
          1,
          TableDefinition.create(ScriptedCluster.TABLE)
              .withFamily(FAMILY, Retention.keepFor(Duration.ofDays(100)))
              .withFamily("unlimited")
              .withMillisecondTimestamps(),
          Map.of());

  @Test
  void rejectsNanosecondsUnderAgeLimit() {
    assertThat(putWithoutClientCheck(1, TIMESTAMP_NANOS))
        .singleElement()
        .returns(Rejection.Reason.INVALID, Rejection::getReason)
        .extracting(Rejection::getMessage)
        .asString()
        .contains("probably in nanoseconds (2027-01-06T08:00:00Z)");
    assertThat(script.get("row")).isEmpty();
    assertThat(putWithoutClientCheck(1, Long.MAX_VALUE / 1000 * 1000)).isEmpty();
  }

  @Test
  void rejectsNanosecondsWithoutAgeLimit() {
    assertThat(putWithoutClientCheck(2, TIMESTAMP_NANOS))
        .singleElement()
        .returns(Rejection.Reason.INVALID, Rejection::getReason);
    script.await(script.table.put("row", "unlimited", "q", "later"));

    assertThat(script.get("row")).contains("later");
  }

  @Test
  void writesConditionallyAndIncrementsAllowedTimestamp() {
    RowMutation mutation =
        createMutation().setCell(FAMILY, QUALIFIER, TIMESTAMP_NANOS, new byte[8]);

    assertThat(script.await(script.table.checkAndMutate(Condition.rowIsAbsent(), mutation)))
        .isTrue();
    assertThat(script.await(script.table.increment("row", FAMILY, "q", 2))).isEqualTo(2);
    script.crashOwner("row");

    assertThat(readTimestamps()).containsExactly(TIMESTAMP_NANOS);
  }

  @Test
  void storesPowerOfTwoThatRoundingMakesProbableNanoseconds() {
    script.await(
        script.table.mutate(
            RowMutation.create("row")
                .setCellWithRoundedTimestamp(FAMILY, QUALIFIER, 1L << 60, QUALIFIER)));

    assertThat(readTimestamps()).containsExactly((1L << 60) / 1000 * 1000);
  }

  @Test
  void sortsWideRowWithAllowedTimestamps() {
    RowMutation mutation = createMutation().setCell("unlimited", "q", 1000, "");
    for (int index = 0; index < Limits.MAX_ELEMENT_COUNT; index++) {
      mutation.setCell(FAMILY, "q" + index, TIMESTAMP_NANOS, "");
    }

    script.await(script.table.mutate(mutation));

    assertThat(readTimestamps().stream().distinct()).containsExactly(TIMESTAMP_NANOS, 1000L);
  }

  private static RowMutation createMutation() {
    return RowMutation.create("row").allowAnyTimestamp();
  }

  private List<Long> readTimestamps() {
    return script.await(script.table.get("row")).orElseThrow().getCells().stream()
        .map(Cell::timestampMicros)
        .toList();
  }

  private List<Rejection> putWithoutClientCheck(int familyId, long timestamp) {
    var mutations = new ByteWriter(0);
    PackedMutations.writeSetCell(mutations, familyId, QUALIFIER, timestamp, new byte[] {'v'});
    return script
        .writeRowEntry("row", RowEntryCursor.NO_CLIENT_ID, 0, mutations)
        .getRejectionsList();
  }
}
