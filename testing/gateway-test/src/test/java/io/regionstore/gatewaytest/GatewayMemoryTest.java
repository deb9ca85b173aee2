package io.regionstore.gatewaytest;

import static io.regionstore.gatewaytest.ConcurrentCalls.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends calls whose objects or results exceed the gateway's heap of 768 MiB. */
class GatewayMemoryTest {
  private static final String TABLE_NAME = "projects/p/instances/i/tables/families";

  @RegisterExtension static final GatewayExtension GATEWAY = new GatewayExtension(Map.of());

  @BeforeAll
  static void createTables() {
    LargeRows.createTable(GATEWAY.getClient());
    var table = TableDefinition.create("families").withFamily("f", Retention.KEEP_ALL);
    for (int index = 0; index < 255; index++) {
      table = table.withFamily("family-%0100d".formatted(index));
    }
    GATEWAY.getClient().getAdmin().createTable(table);
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "gzip"})
  void rejectsTooManyFieldsBeforeParsing(String compression) {
    MutateRowsRequest.Entry entry = createEntry(0, "f", ByteString.EMPTY);
    MutateRowsRequest request = createBatch(2_000_000, _ -> entry);

    assertThatThrownBy(
            () -> GATEWAY.createStub().withCompression(compression).mutateRows(request).next())
        .hasMessage("INVALID_ARGUMENT: malformed request: it has more than 2000000 fields");
  }

  @Test
  void appliesBatchOfMaximumSizeAndEntryCount() {
    ByteString value = ByteString.copyFrom(new byte[645]);
    MutateRowsRequest request = createBatch(100_000, index -> createEntry(index, "f", value));
    assertThat(request.getSerializedSize()).isBetween(63 << 20, 64 << 20);

    assertEntryStatuses(request, Status.Code.OK);
  }

  @Test
  void reportsUnknownFamilyInEveryEntryOfBatch() {
    MutateRowsRequest request =
        createBatch(100_000, index -> createEntry(index, "absent" + index, ByteString.EMPTY));

    assertEntryStatuses(request, Status.Code.NOT_FOUND);
  }

  @Test
  void reportsMissingMutationInEveryEntryWithBinaryKey() {
    String suffix = "\u20ac" + "\1".repeat(620);
    MutateRowsRequest request =
        createBatch(
            100_000,
            index ->
                index == 0
                    ? createEntry(0, "absent", ByteString.EMPTY)
                    : MutateRowsRequest.Entry.newBuilder()
                        .setRowKey(ByteString.copyFromUtf8(index + suffix))
                        .build());

    assertThat(GATEWAY.createStub().mutateRows(request))
        .toIterable()
        .flatMap(MutateRowsResponse::getEntriesList)
        .filteredOn(
            entry -> entry.getStatus().getMessage().equals("the row mutation has no changes"))
        .hasSize(99_999);
  }

  @Test
  void keepsStatusCodeOfLongMessage() {
    var request = ReadRowsRequest.newBuilder().setTableName(TABLE_NAME);
    request
        .getRowsBuilder()
        .addRowRangesBuilder()
        .setStartKeyClosed(ByteString.copyFromUtf8("\2".repeat(4_000)))
        .setEndKeyOpen(ByteString.copyFromUtf8("\1".repeat(4_000)));

    assertThatThrownBy(() -> GATEWAY.createStub().readRows(request.build()).next())
        .hasMessageStartingWith("INVALID_ARGUMENT: the start key")
        .hasMessageEndingWith("is above its end key");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsRowSetLargerThanHeap(boolean usesRanges) {
    List<String> keys =
        IntStream.range(0, LargeRows.ROW_COUNT).mapToObj(LargeRows::formatKey).toList();
    ReadRowsRequest.Builder request = LargeRows.createRequest(4);
    for (String key : keys) {
      if (usesRanges) {
        request
            .getRowsBuilder()
            .addRowRangesBuilder()
            .setStartKeyClosed(ByteString.copyFromUtf8(key))
            .setEndKeyOpen(ByteString.copyFromUtf8(key + "~"));
      } else {
        request.getRowsBuilder().addRowKeys(ByteString.copyFromUtf8(key));
      }
    }

    assertThat(LargeRows.collectKeys(GATEWAY.createStub().readRows(request.build())))
        .isEqualTo(keys);
  }

  @Test
  void servesConcurrentReadsOfLargeRows() throws Exception {
    ReadRowsRequest request = LargeRows.createRequest(16).setRowsLimit(1).build();
    Callable<List<String>> read =
        () -> LargeRows.collectKeys(GATEWAY.createStub().readRows(request));

    assertThat(runConcurrently(60, read)).containsOnly(List.of("000"));
  }

  @Test
  void servesConcurrentReadsOfWideRow() {
    RowMutation row = RowMutation.create("wide");
    for (int timestampMicros = 2_300_000; timestampMicros > 0; timestampMicros--) {
      row.setCell("f", "q", timestampMicros, "");
    }
    GATEWAY.getClient().getTable("families").mutate(row);
    var request = ReadRowsRequest.newBuilder().setTableName(TABLE_NAME);
    request.getRowsBuilder().addRowKeys(ByteString.copyFromUtf8("wide"));
    List<Iterator<ReadRowsResponse>> reads =
        Stream.generate(() -> GATEWAY.createStub().readRows(request.build())).limit(3).toList();
    assertThat(reads).allMatch(Iterator::hasNext);

    assertThat(reads)
        .map(
            responses -> Streams.stream(responses).mapToInt(ReadRowsResponse::getChunksCount).sum())
        .containsOnly(2_300_000);
  }

  private static void assertEntryStatuses(MutateRowsRequest request, Status.Code expectedCode) {
    assertThat(GATEWAY.createStub().mutateRows(request))
        .toIterable()
        .flatMap(MutateRowsResponse::getEntriesList)
        .map(entry -> entry.getStatus().getCode())
        .hasSize(request.getEntriesCount())
        .containsOnly(expectedCode.value());
  }

  private static MutateRowsRequest createBatch(
      int entryCount, IntFunction<MutateRowsRequest.Entry> entryFactory) {
    return MutateRowsRequest.newBuilder()
        .setTableName(TABLE_NAME)
        .addAllEntries(IntStream.range(0, entryCount).mapToObj(entryFactory).toList())
        .build();
  }

  private static MutateRowsRequest.Entry createEntry(int index, String family, ByteString value) {
    var entry =
        MutateRowsRequest.Entry.newBuilder()
            .setRowKey(ByteString.copyFromUtf8(Integer.toString(index)));
    entry.addMutationsBuilder().getSetCellBuilder().setFamilyName(family).setValue(value);
    return entry.build();
  }
}
