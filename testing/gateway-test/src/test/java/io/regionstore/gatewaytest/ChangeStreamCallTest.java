package io.regionstore.gatewaytest;

import static io.regionstore.gatewaytest.ConcurrentCalls.runConcurrently;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.bigtable.v2.ReadChangeStreamRequest;
import com.google.bigtable.v2.ReadChangeStreamResponse;
import com.google.bigtable.v2.ReadChangeStreamResponse.DataChange;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.LimitSubject;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.RateLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reads change streams from a gateway with a heap of 768 MiB. */
class ChangeStreamCallTest {
  @RegisterExtension static final GatewayExtension GATEWAY = new GatewayExtension(Map.of());

  @Test
  void keepsTokenThatIsBeyondEndTime() {
    Table table = createTable("windowed", List.of("b", "c"));
    table.put("a1", "f", "q", "v");
    table.put("b1", "f", "q", "v");
    table.put("c1", "f", "q", "v");
    table.put("a2", "f", "q", "v");
    Map<String, DataChange> changesByKey =
        Maps.uniqueIndex(readChanges(createRequest("windowed"), 4), ChangeStreamCallTest::getKey);
    // The first part resumes after a2, and the second from the start.
    ReadChangeStreamRequest.Builder request = createRequest("windowed").clearContinuationTokens();
    addToken(request, changesByKey.get("a2").getToken(), "", "b");
    addToken(
        request,
        GATEWAY
            .getClient()
            .getTable("windowed")
            .getOldestChangeToken(new byte[0], new byte[0])
            .toString(),
        "b",
        "");
    request.setEndTime(changesByKey.get("c1").getCommitTimestamp());
    List<DataChange> changes = readChanges(request, 2);
    assertThat(changes).map(ChangeStreamCallTest::getKey).containsExactlyInAnyOrder("b1", "c1");
    table.put("a3", "f", "q", "v");

    ReadChangeStreamRequest.Builder resumed = createRequest("windowed").clearContinuationTokens();
    addToken(resumed, changes.getLast().getToken(), "", "");

    assertThat(readChanges(resumed, 1)).map(ChangeStreamCallTest::getKey).containsExactly("a3");
  }

  @Test
  void keepsPartitionWhoseTokenHasMoreCursorsThanRegions() {
    Table table = createTable("merged", List.of());
    List<String> keys = IntStream.range(100, 170).mapToObj(Integer::toString).toList();
    keys.forEach(key -> table.put(key, "f", "q", "v"));
    ChangeToken oldest = table.getOldestChangeToken(new byte[0], new byte[0]);
    ReadChangeStreamRequest.Builder request = createRequest("merged").clearContinuationTokens();
    for (int index = 0; index < keys.size(); index++) {
      addToken(
          request,
          oldest.withStartPosition(oldest.getWatermark() + 1 + index).toString(),
          index == 0 ? "" : keys.get(index),
          index + 1 == keys.size() ? "" : keys.get(index + 1));
    }

    assertThat(readChanges(request, keys.size()))
        .map(ChangeStreamCallTest::getKey)
        .containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void completesConcurrentCatchUpsOfLargePages() throws InterruptedException {
    Table table = createTable("backlog", List.of("m"));
    List<String> keys = List.of("a", "b", "x");
    keys.forEach(key -> table.put(key, "f", "q", "v".repeat(key.equals("x") ? 3 << 20 : 500_000)));

    assertThat(runConcurrently(200, () -> readKeys(createRequest("backlog"), keys.size())))
        .containsOnly(keys);
  }

  @Test
  void sendsChangeWhoseObjectsExceedHeap() {
    RowMutation row = RowMutation.create("wide");
    for (int timestampMicros = 2_300_000; timestampMicros > 0; timestampMicros--) {
      row.setCell("f", "q", timestampMicros, "");
    }
    createTable("wide", List.of()).mutate(row);

    assertThat(readChanges(createRequest("wide"), 230))
        .map(DataChange::getDone)
        .containsOnlyOnce(true)
        .endsWith(true);
  }

  @Test
  void sendsHeartbeatsWhileReadWaitsForRateLimit() {
    Table table = createTable("limited", List.of());
    table.put("a", "f", "q", "v".repeat(500_000));
    ReadChangeStreamRequest.Builder request = createRequest("limited");
    request.getHeartbeatDurationBuilder().setSeconds(1);
    OperatorClient.fromClient(GATEWAY.getClient())
        .writeToAnyServer(
            OperatorMethods.CHANGE_RATE_LIMIT,
            RateLimit.newBuilder()
                .setSubject(LimitSubject.newBuilder().setName("limited"))
                .setBytesPerSecond(100)
                .build());

    try (Context.CancellableContext context = Context.current().withCancellation()) {
      context.run(
          () -> {
            // The debt of the first page lasts for over an hour.
            Iterator<ReadChangeStreamResponse> responses =
                GATEWAY.createStub().readChangeStream(request.build());
            assertThat(Stream.generate(responses::next).limit(4))
                .filteredOn(ReadChangeStreamResponse::hasHeartbeat)
                .hasSizeGreaterThanOrEqualTo(3);
          });
    }
  }

  @Test
  void sendsTokenFirstIfRequestHasNoStart() {
    Table table = createTable("unstarted", List.of());
    ReadChangeStreamRequest.Builder request = createRequest("unstarted").clearContinuationTokens();
    request.getHeartbeatDurationBuilder().setSeconds(3600);

    try (Context.CancellableContext context = Context.current().withCancellation()) {
      context.run(
          () -> {
            ReadChangeStreamResponse first =
                GATEWAY.createStub().readChangeStream(request.build()).next();
            request
                .getContinuationTokensBuilder()
                .addTokens(first.getHeartbeat().getContinuationToken());
          });
    }
    table.put("missed", "f", "q", "v");

    assertThat(readKeys(request, 1)).containsExactly("missed");
  }

  private static Table createTable(String name, List<String> splitKeys) {
    GATEWAY
        .getClient()
        .getAdmin()
        .createTable(
            TableDefinition.create(name)
                .withFamily("f", Retention.KEEP_ALL)
                .withChangeRetention(Duration.ofHours(1)),
            splitKeys.stream().map(key -> key.getBytes(UTF_8)).toList());
    return GATEWAY.getClient().getTable(name);
  }

  /** It starts at the oldest change. */
  private static ReadChangeStreamRequest.Builder createRequest(String tableName) {
    ReadChangeStreamRequest.Builder request =
        ReadChangeStreamRequest.newBuilder()
            .setTableName("projects/p/instances/i/tables/" + tableName);
    addToken(
        request,
        GATEWAY
            .getClient()
            .getTable(tableName)
            .getOldestChangeToken(new byte[0], new byte[0])
            .toString(),
        "",
        "");
    return request;
  }

  private static void addToken(
      ReadChangeStreamRequest.Builder request, String token, String startKey, String endKey) {
    request
        .getContinuationTokensBuilder()
        .addTokensBuilder()
        .setToken(token)
        .getPartitionBuilder()
        .getRowRangeBuilder()
        .setStartKeyClosed(ByteString.copyFromUtf8(startKey))
        .setEndKeyOpen(ByteString.copyFromUtf8(endKey));
  }

  private static List<String> readKeys(ReadChangeStreamRequest.Builder request, int changeCount) {
    return readChanges(request, changeCount).stream()
        .map(ChangeStreamCallTest::getKey)
        .sorted()
        .toList();
  }

  /** Returns the changes without their mutations, or fewer if the stream ends. */
  private static List<DataChange> readChanges(
      ReadChangeStreamRequest.Builder request, int changeCount) {
    var changes = new ArrayList<DataChange>();
    try (Context.CancellableContext context = Context.current().withCancellation()) {
      context.run(
          () -> {
            Iterator<ReadChangeStreamResponse> responses =
                GATEWAY
                    .createStub()
                    .withMaxInboundMessageSize(32 << 20)
                    .readChangeStream(request.build());
            while (changes.size() < changeCount && responses.hasNext()) {
              ReadChangeStreamResponse response = responses.next();
              if (response.hasDataChange()) {
                changes.add(response.getDataChange().toBuilder().clearChunks().build());
              }
            }
          });
    }
    return changes;
  }

  private static String getKey(DataChange change) {
    return change.getRowKey().toStringUtf8();
  }
}
