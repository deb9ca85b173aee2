package io.regionstore.gatewaytest;

import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.TableId;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs checked rounds with Google's Java client until its input ends, and then audits the table.
 * The client never retries an increment or a range drop, so the gateway must hide every fault.
 */
final class FaultWorkload {
  static final String TABLE_NAME = "faults";
  private static final TableId TABLE = TableId.of(TABLE_NAME);
  private static final String DROPPED_PREFIX = "dropped-java#";
  private static final List<String> PREFIXES =
      IntStream.range(0, 100).mapToObj(index -> "%02d".formatted(index)).toList();

  private FaultWorkload() {}

  public static void main(String[] arguments) throws IOException {
    Thread inputReader = Thread.startVirtualThread(IO::readln);
    try (BigtableDataClient data = GoogleClients.createDataClient();
        BigtableTableAdminClient admin = GoogleClients.createAdminClient()) {
      var expectedKeys = new TreeSet<String>();
      for (int round = 1; inputReader.isAlive(); round++) {
        expectedKeys.addAll(runRound(data, admin, round));
        IO.println("round " + round);
      }
      assertThat(readValues(data, "..#java#.*")).isEqualTo(List.copyOf(expectedKeys.reversed()));
    }
  }

  private static List<String> runRound(
      BigtableDataClient data, BigtableTableAdminClient admin, int round) {
    String suffix = "#java#%06d".formatted(round);
    List<String> keys = PREFIXES.stream().map(prefix -> prefix + suffix).toList();
    BulkMutation batch = BulkMutation.create(TABLE);
    // A server-assigned timestamp would make a write that applies twice visible as two versions.
    Stream.concat(keys.stream(), PREFIXES.stream().map(DROPPED_PREFIX::concat))
        .forEach(key -> batch.add(key, Mutation.createUnsafe().setCell("f", "q", -1, key)));
    data.bulkMutateRows(batch);
    Row counter =
        data.readModifyWriteRow(
            ReadModifyWriteRow.create(TABLE, "counter-java").increment("f", "count", 1));
    assertThat(counter.getCells().getFirst().getValue().asReadOnlyByteBuffer().getLong())
        .isEqualTo(round);
    admin.dropRowRange(TABLE_NAME, DROPPED_PREFIX);
    assertThat(readValues(data, ".." + suffix + "|" + DROPPED_PREFIX + ".*"))
        .isEqualTo(keys.reversed());
    return keys;
  }

  /** Returns all versions of the matching rows, in descending key order. */
  private static List<String> readValues(BigtableDataClient data, String keyPattern) {
    return data
        .readRows(Query.create(TABLE).reversed(true).filter(FILTERS.key().regex(keyPattern)))
        .stream()
        .flatMap(row -> row.getCells().stream())
        .map(cell -> cell.getValue().toStringUtf8())
        .toList();
  }
}
