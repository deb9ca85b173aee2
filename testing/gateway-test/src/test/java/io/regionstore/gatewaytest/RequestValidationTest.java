package io.regionstore.gatewaytest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.bigtable.admin.v2.BigtableTableAdminGrpc;
import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.ReadRowsResponse.CellChunk;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Role;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends requests that Google's clients cannot build or do not let through. They are in protobuf's
 * text format, where {@code $I} is the instance's name and {@code $T} that of a millisecond table.
 */
class RequestValidationTest {
  private static final String INSTANCE_NAME = "projects/p/instances/i";
  private static final String TABLE_NAME = INSTANCE_NAME + "/tables/millis";
  private static final byte TIMESTAMP_ORIGIN_TAG = 7 << 3;
  private static final byte USER_SPECIFIED = 1;
  private static final byte CLIENT_AUTO_GENERATED = 2;

  private static LocalCluster cluster;
  private static ManagedChannel channel;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = LocalCluster.openOrCreate(directory);
    cluster.start(GatewayClusters.createOptions().setRegionServerCount(1).setFileServerCount(3));
    channel = GatewayClusters.openChannel(cluster);
    for (String table : List.of("'millis' table {", "'micros' table { granularity: 2")) {
      sendText("CreateTable", "parent: $I table_id: " + table + " column_families { key: 'f' } }");
    }
    sendText(
        "MutateRow",
        """
        table_name: $T row_key: 'row'
        mutations { set_cell { family_name: 'f' column_qualifier: 'text' value: '1' } }
        mutations { set_cell { family_name: 'f' column_qualifier: 'even' value: '2' } }
        mutations { set_cell { family_name: 'f' column_qualifier: 'counter' value: '11111111' } }
        """);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.stop();
    channel.shutdownNow();
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/request-statuses.txt", delimiter = '|')
  void returnsStatusOfRequest(Status.Code expectedCode, String methodName, String request)
      throws IOException {
    assertStatus(expectedCode, methodName, parseRequest(methodName, request));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/filter-statuses.txt", delimiter = '|')
  void validatesFilterWhetherOrNotCellsReachIt(Status.Code expectedCode, String filter)
      throws IOException {
    String unreachedFilter =
        "chain { filters { block_all_filter: true } filters { " + filter + " } }";
    for (String variant : List.of(filter, unreachedFilter)) {
      for (String rows : List.of("", "row_keys: 'absent'")) {
        returnsStatusOfRequest(
            expectedCode,
            "ReadRows",
            "table_name: $T rows { %s } filter { %s }".formatted(rows, variant));
      }
      returnsStatusOfRequest(
          expectedCode,
          "CheckAndMutateRow",
          "table_name: $T row_key: 'absent' true_mutations { delete_from_row {} } predicate_filter { %s }"
              .formatted(variant));
    }
  }

  @ParameterizedTest
  @CsvSource({"OK,50000", "INVALID_ARGUMENT,50001"})
  void limitsMutationCountOfRequest(Status.Code expectedCode, int halfMutationCount)
      throws IOException {
    String mutations = " mutations { delete_from_row {} }".repeat(halfMutationCount);
    returnsStatusOfRequest(
        expectedCode, "MutateRow", "table_name: $T row_key: 'a'" + mutations.repeat(2));
    returnsStatusOfRequest(
        expectedCode,
        "MutateRows",
        "table_name: $T" + (" entries { row_key: 'a'" + mutations + " }").repeat(2));
  }

  /** Google's clients retry the RESOURCE_EXHAUSTED of gRPC's own limit. */
  @Test
  void rejectsOversizedRequestAsInvalid() {
    var request =
        MutateRowRequest.newBuilder()
            .setTableName(TABLE_NAME)
            .setRowKey(ByteString.copyFromUtf8("a"));
    request
        .addMutationsBuilder()
        .getSetCellBuilder()
        .setFamilyName("f")
        .setValue(ByteString.copyFrom(new byte[70 << 20]));

    assertStatus(Status.Code.INVALID_ARGUMENT, "MutateRow", request.build());
  }

  @Test
  void appliesValidEntryBehindInvalidEntriesOfSameRow() throws IOException {
    String entry = " entries { row_key: 'mixed' mutations { set_cell { family_name: 'g' } } }";

    assertThat(
            sendText("MutateRows", "table_name: $T" + entry + entry + entry.replace("'g'", "'f'")))
        .flatMap(response -> ((MutateRowsResponse) response).getEntriesList())
        .map(result -> Status.fromCodeValue(result.getStatus().getCode()).getCode())
        .containsExactly(Status.Code.NOT_FOUND, Status.Code.NOT_FOUND, Status.Code.OK);
    assertThat(readCells(TABLE_NAME, "mixed", RowFilter.getDefaultInstance())).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"millis,1799222400000000", "micros,1799222400000123"})
  void roundsAutoGeneratedTimestampToGranularityOfTable(String tableId, long expectedMicros)
      throws IOException {
    String tableName = INSTANCE_NAME + "/tables/" + tableId;
    ByteString key = ByteString.copyFromUtf8("rounded");
    sendRequest(
        "MutateRow",
        MutateRowRequest.newBuilder()
            .setTableName(tableName)
            .setRowKey(key)
            .addMutations(createMicrosMutation("a", CLIENT_AUTO_GENERATED))
            .build());
    sendRequest(
        "MutateRows",
        MutateRowsRequest.newBuilder()
            .setTableName(tableName)
            .addEntries(
                MutateRowsRequest.Entry.newBuilder()
                    .setRowKey(key)
                    .addMutations(createMicrosMutation("b", CLIENT_AUTO_GENERATED)))
            .build());
    sendRequest(
        "CheckAndMutateRow",
        CheckAndMutateRowRequest.newBuilder()
            .setTableName(tableName)
            .setRowKey(key)
            .addTrueMutations(createMicrosMutation("c", CLIENT_AUTO_GENERATED))
            .build());

    assertThat(readCells(tableName, "rounded", RowFilter.getDefaultInstance()))
        .map(CellChunk::getTimestampMicros)
        .containsExactly(expectedMicros, expectedMicros, expectedMicros);
  }

  @Test
  void rejectsUserSpecifiedMicrosecondsBesideAutoGeneratedOnes() throws IOException {
    assertStatus(
        Status.Code.INVALID_ARGUMENT,
        "MutateRow",
        MutateRowRequest.newBuilder()
            .setTableName(TABLE_NAME)
            .setRowKey(ByteString.copyFromUtf8("a"))
            .addMutations(createMicrosMutation("a", CLIENT_AUTO_GENERATED))
            .addMutations(createMicrosMutation("b", USER_SPECIFIED))
            .build());
  }

  @Test
  void passesValuesWithLengthAndBitsOfMask() throws IOException {
    // value_bitmask_filter { mask: '\x11' }
    RowFilter filter = RowFilter.parseFrom(HexFormat.of().parseHex("a201030a0111"));

    assertThat(readCells(TABLE_NAME, "row", filter))
        .map(cell -> cell.getValue().toStringUtf8())
        .containsExactly("1");
  }

  @Test
  void exportsDurationAndFailuresOfEachMethod() throws IOException {
    returnsStatusOfRequest(Status.Code.OK, "GenerateConsistencyToken", "name: $T");
    returnsStatusOfRequest(Status.Code.INVALID_ARGUMENT, "GenerateConsistencyToken", "");

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(fetchMetrics().lines())
                    .contains(
                        "regionstore_rpc_duration_seconds_count{method=\"GenerateConsistencyToken\"} 2",
                        "regionstore_rpc_failures_total{code=\"INVALID_ARGUMENT\",method=\"GenerateConsistencyToken\"} 1.0"));
  }

  private static String fetchMetrics() throws IOException {
    URI uri =
        URI.create(
            "http://"
                + Role.GATEWAY.getHttpAddress(cluster.findGateway().orElseThrow())
                + "/metrics");
    try (InputStream body = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static Mutation createMicrosMutation(String qualifier, byte origin) throws IOException {
    Mutation.Builder mutation =
        Mutation.newBuilder().mergeFrom(new byte[] {TIMESTAMP_ORIGIN_TAG, origin});
    mutation
        .getSetCellBuilder()
        .setFamilyName("f")
        .setColumnQualifier(ByteString.copyFromUtf8(qualifier))
        .setTimestampMicros(1799222400000123L);
    return mutation.build();
  }

  private static List<CellChunk> readCells(String tableName, String key, RowFilter filter) {
    var request = ReadRowsRequest.newBuilder().setTableName(tableName).setFilter(filter);
    request.getRowsBuilder().addRowKeys(ByteString.copyFromUtf8(key));
    return sendRequest("ReadRows", request.build()).stream()
        .flatMap(response -> ((ReadRowsResponse) response).getChunksList().stream())
        .toList();
  }

  private static void assertStatus(Status.Code expectedCode, String methodName, Message request) {
    Status status = Status.OK;
    try {
      sendRequest(methodName, request);
    } catch (StatusRuntimeException failure) {
      status = failure.getStatus();
    }
    assertThat(status.getCode()).as("%s: %s", methodName, status).isEqualTo(expectedCode);
  }

  private static List<Message> sendText(String methodName, String text) throws IOException {
    return sendRequest(methodName, parseRequest(methodName, text));
  }

  private static List<Message> sendRequest(String methodName, Message request) {
    var responses = new ArrayList<Message>();
    ClientCalls.blockingServerStreamingCall(
            channel,
            findMethod(methodName),
            CallOptions.DEFAULT.withDeadlineAfter(2, TimeUnit.MINUTES),
            request)
        .forEachRemaining(responses::add);
    return responses;
  }

  private static Message parseRequest(String methodName, String text) throws IOException {
    Message.Builder request =
        findMethod(methodName).parseRequest(InputStream.nullInputStream()).toBuilder();
    TextFormat.merge(
        text.replace("$T", "'" + TABLE_NAME + "'").replace("$I", "'" + INSTANCE_NAME + "'"),
        request);
    return request.build();
  }

  @SuppressWarnings("unchecked") // Every request and response is a Message.
  private static MethodDescriptor<Message, Message> findMethod(String methodName) {
    return (MethodDescriptor<Message, Message>)
        Stream.of(
                BigtableGrpc.getServiceDescriptor(), BigtableTableAdminGrpc.getServiceDescriptor())
            .flatMap(service -> service.getMethods().stream())
            .filter(method -> methodName.equals(method.getBareMethodName()))
            .findAny()
            .orElseThrow();
  }
}
