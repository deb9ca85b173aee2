package io.regionstore.gatewaytest;

import static io.regionstore.gatewaytest.ConcurrentCalls.runConcurrently;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.PrepareQueryRequest;
import com.google.bigtable.v2.ProtoRows;
import com.google.bigtable.v2.Value;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs SQL queries against a gateway with a heap of 768 MiB. */
class QueryCallTest {
  private static final String INSTANCE_NAME = "projects/p/instances/i";

  @RegisterExtension static final GatewayExtension GATEWAY = new GatewayExtension(Map.of());

  @ParameterizedTest
  @ValueSource(
      strings = {"_key < ''", "_key > 'b' AND _key < 'a'", "_timestamp < '1960-01-01T00:00:00Z'"})
  void checksTableAndFamiliesIfConditionsSelectNothing(String condition) {
    String name = "empty" + condition.length();
    createTable(name, List.of()).put("\0", "f", "q", "no number");
    String clauses = " FROM " + name + " WHERE " + condition;

    assertThat(readValues("SELECT _key" + clauses)).isEmpty();
    assertThat(readValues("SELECT COUNT(*)" + clauses)).map(Value::getIntValue).containsExactly(0L);
    assertThat(
            readValues(
                "SELECT SUM(CAST(f['q'] AS INT64))" + clauses + " GROUP BY SUBSTR(_key, 1, 1)"))
        .isEmpty();
    for (String query :
        List.of(
            "SELECT COUNT(*) FROM missing WHERE " + condition,
            "SELECT _key FROM missing WHERE " + condition,
            "SELECT missing['q']" + clauses,
            "SELECT MAX(TO_INT64(missing['q']))" + clauses)) {
      assertThatThrownBy(() -> readValues(query)).hasMessageStartingWith("NOT_FOUND");
      assertThatThrownBy(() -> prepareQuery(query)).hasMessageStartingWith("NOT_FOUND");
    }
  }

  @Test
  void completesConcurrentQueriesWithManyBuckets() throws InterruptedException {
    int bucketCount = 144_000;
    try (BulkWriter writer = createTable("buckets", List.of()).newBulkWriter()) {
      for (int index = 0; index < bucketCount; index++) {
        writer.add(
            RowMutation.create("%06d".formatted(index))
                .setCell("f", "q", index * 60_000_000L, index + ".0"));
      }
    }
    String query =
        "SELECT MAX(CAST(f['q'] AS INT64)) FROM buckets GROUP BY TIMESTAMP_TRUNC(_timestamp, MINUTE)";

    assertThat(runConcurrently(16, () -> countAscendingIntegers(query))).containsOnly(bucketCount);
  }

  @Test
  void completesConcurrentQueriesWithManySeries() throws InterruptedException {
    int seriesCount = 160_000;
    Table table =
        createTable(
            "series",
            IntStream.range(1, 16)
                .mapToObj(index -> "%02d".formatted(index).getBytes(UTF_8))
                .toList());
    try (BulkWriter writer = table.newBulkWriter()) {
      for (int index = 0; index < seriesCount; index++) {
        writer.add(
            RowMutation.create("%06d".formatted(index)).setCell("f", "q", Integer.toString(index)));
      }
    }
    String query = "SELECT MAX(CAST(f['q'] AS INT64)) FROM series GROUP BY SUBSTR(_key, 1, 6)";

    assertThat(runConcurrently(24, () -> countAscendingIntegers(query))).containsOnly(seriesCount);
  }

  @Test
  void completesConcurrentQueriesOfLargeRows() throws InterruptedException {
    Table table = createTable("large", List.of());
    List.of("a", "b").forEach(key -> table.put(key, "f", "q", "v".repeat(3 << 20)));

    assertThat(runConcurrently(48, () -> readValues("SELECT f['q'] FROM large").size()))
        .containsOnly(2);
  }

  @Test
  void rejectsResultThatRepeatsCellBeyondRowLimit() {
    createTable("repeated", List.of()).put("a", "f", "q", "v".repeat(8 << 20));

    assertThatThrownBy(() -> readValues("SELECT " + "f['q'], ".repeat(200) + "_key FROM repeated"))
        .hasMessageStartingWith("INVALID_ARGUMENT: the result for the key 'a' exceeds");
  }

  @Test
  void queuesDistinctQueriesForCompilation() throws InterruptedException {
    createTable("distinct_queries", List.of());
    var queryCount = new AtomicInteger();

    assertThat(
            runConcurrently(
                64,
                () ->
                    readValues(
                        "SELECT f['q%d'] FROM distinct_queries"
                            .formatted(queryCount.incrementAndGet()))))
        .allMatch(List::isEmpty);
  }

  @ParameterizedTest
  @ValueSource(strings = {"f['q']", "COUNT(*)"})
  void rejectsResumptionInNewTableOfSameName(String output) {
    String name = "replaced" + output.length();
    createTable(name, List.of()).put("a", "f", "q", "old");
    ExecuteQueryRequest.Builder request =
        createRequest("").setPreparedQuery(prepareQuery("SELECT " + output + " FROM " + name));
    ByteString token =
        ImmutableList.copyOf(GATEWAY.createStub().executeQuery(request.build()))
            .getLast()
            .getResults()
            .getResumeToken();
    GATEWAY.getClient().getAdmin().dropTable(name);
    assertThatThrownBy(() -> consumeValues(request, _ -> {})).hasMessageStartingWith("NOT_FOUND");
    createTable(name, List.of()).put("b", "f", "q", "new");

    assertThatThrownBy(() -> consumeValues(request, _ -> {}))
        .hasMessageStartingWith("FAILED_PRECONDITION");
    assertThatThrownBy(() -> consumeValues(request.setResumeToken(token), _ -> {}))
        .hasMessage("NOT_FOUND: table '%s' was dropped", name);
  }

  /** A gateway of 0.4.0 parses a prepared query as SQL. */
  @Test
  void preparesQueryThatIsValidSql() {
    createTable("prepared", List.of()).put("a", "f", "q", "value");
    String prepared = prepareQuery("SELECT _key FROM prepared;").toStringUtf8();

    assertThat(readValues(prepareQuery(prepared).toStringUtf8())).hasSize(1);
  }

  private static Table createTable(String name, List<byte[]> splitKeys) {
    GATEWAY
        .getClient()
        .getAdmin()
        .createTable(TableDefinition.create(name).withFamily("f"), splitKeys);
    return GATEWAY.getClient().getTable(name);
  }

  private static ByteString prepareQuery(String query) {
    return GATEWAY
        .createStub()
        .prepareQuery(
            PrepareQueryRequest.newBuilder().setInstanceName(INSTANCE_NAME).setQuery(query).build())
        .getPreparedQuery();
  }

  /** Requires the results 0, 1, 2 and so on, and retains none. */
  private static int countAscendingIntegers(String query) {
    var resultCount = new AtomicInteger();
    consumeValues(
        createRequest(query),
        value -> assertEquals(resultCount.getAndIncrement(), value.getIntValue()));
    return resultCount.get();
  }

  /** Omits the content of byte strings. */
  private static List<Value> readValues(String query) {
    var values = new ArrayList<Value>();
    consumeValues(
        createRequest(query), value -> values.add(value.toBuilder().clearBytesValue().build()));
    return values;
  }

  private static ExecuteQueryRequest.Builder createRequest(String query) {
    return ExecuteQueryRequest.newBuilder()
        .setInstanceName(INSTANCE_NAME)
        .setPreparedQuery(ByteString.copyFromUtf8(query));
  }

  private static void consumeValues(ExecuteQueryRequest.Builder request, Consumer<Value> consumer) {
    Iterator<ExecuteQueryResponse> responses = GATEWAY.createStub().executeQuery(request.build());
    try {
      while (responses.hasNext()) {
        ProtoRows.parseFrom(responses.next().getResults().getProtoRowsBatch().getBatchData())
            .getValuesList()
            .forEach(consumer);
      }
    } catch (InvalidProtocolBufferException malformed) {
      throw new AssertionError(malformed);
    }
  }
}
