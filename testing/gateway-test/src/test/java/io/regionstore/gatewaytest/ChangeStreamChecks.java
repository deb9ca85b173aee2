package io.regionstore.gatewaytest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.api.gax.rpc.InvalidArgumentException;
import com.google.api.gax.rpc.ServerStream;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.admin.v2.models.UpdateTableRequest;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.ChangeStreamContinuationToken;
import com.google.cloud.bigtable.data.v2.models.ChangeStreamMutation;
import com.google.cloud.bigtable.data.v2.models.ChangeStreamRecord;
import com.google.cloud.bigtable.data.v2.models.CloseStream;
import com.google.cloud.bigtable.data.v2.models.DeleteCells;
import com.google.cloud.bigtable.data.v2.models.DeleteFamily;
import com.google.cloud.bigtable.data.v2.models.Entry;
import com.google.cloud.bigtable.data.v2.models.Heartbeat;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Range.ByteStringRange;
import com.google.cloud.bigtable.data.v2.models.ReadChangeStreamQuery;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.SetCell;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Reads change streams with Google's Java client. {@link JavaClientChecks} runs it. */
@EnabledIfSystemProperty(named = ClientProcess.ISOLATION_PROPERTY, matches = "true")
class ChangeStreamChecks {
  private static final org.threeten.bp.Duration RETENTION = org.threeten.bp.Duration.ofDays(1);

  private final BigtableDataClient data = JavaClientChecks.getDataClient();
  private final BigtableTableAdminClient admin = JavaClientChecks.getAdminClient();

  @Test
  void resumesAfterEachKindOfChange() {
    var table = TableId.of("changes");
    admin.createTable(defineTable("changes").addSplit(ByteString.copyFromUtf8("m")));
    data.mutateRow(RowMutation.create(table, "a").setCell("f", "q", 1000, "1"));
    data.readModifyWriteRow(ReadModifyWriteRow.create(table, "a").append("f", "q", "2"));
    data.mutateRow(RowMutation.create(table, "x").deleteCells("g", "q"));
    data.mutateRow(RowMutation.create(table, "x").deleteRow());
    admin.dropRowRange("changes", "y");

    List<ChangeStreamMutation> changes =
        readChanges(createQuery("changes").startTime(Instant.EPOCH), 5);
    List<String> descriptions = changes.stream().map(ChangeStreamChecks::describeChange).toList();
    assertThat(descriptions)
        .containsSubsequence("a [f:q=1]", "a [f:q=12]")
        .containsExactlyInAnyOrder(
            "a [f:q=1]",
            "a [f:q=12]",
            "x [delete g:q]",
            "x [delete f, delete g]",
            "y [delete #delete-range:z]");
    for (int index = 1; index < changes.size(); index++) {
      var token =
          ChangeStreamContinuationToken.create(
              ByteStringRange.create("", ""), changes.get(index - 1).getToken());
      assertThat(
              readChanges(
                  createQuery("changes").continuationTokens(List.of(token)),
                  changes.size() - index))
          .map(ChangeStreamChecks::describeChange)
          .containsExactlyInAnyOrderElementsOf(descriptions.subList(index, changes.size()));
    }

    Instant secondTime = changes.get(descriptions.indexOf("a [f:q=12]")).getCommitTime();
    assertThat(
            data
                .readChangeStream(createQuery("changes").startTime(secondTime).endTime(secondTime))
                .stream()
                .filter(record -> !(record instanceof Heartbeat))
                .toList())
        .satisfiesExactly(
            first ->
                assertThat(describeChange((ChangeStreamMutation) first)).isEqualTo("a [f:q=12]"),
            last -> assertThat(((CloseStream) last).getStatus().getCode()).hasToString("OK"));
  }

  @Test
  void joinsHeartbeatTokensOfInitialPartitions() {
    admin.createTable(defineTable("heartbeats").addSplit(ByteString.copyFromUtf8("m")));
    data.mutateRow(RowMutation.create(TableId.of("heartbeats"), "a").setCell("f", "q", "old"));
    var tokens = new ArrayList<ChangeStreamContinuationToken>();
    for (ByteStringRange partition : data.generateInitialChangeStreamPartitions("heartbeats")) {
      ServerStream<ChangeStreamRecord> stream =
          data.readChangeStream(createQuery("heartbeats").streamPartition(partition));
      tokens.add(((Heartbeat) stream.iterator().next()).getChangeStreamContinuationToken());
      stream.cancel();
    }
    assertThat(tokens).hasSize(2);
    data.mutateRow(RowMutation.create(TableId.of("heartbeats"), "x").setCell("f", "q", "new"));

    assertThat(readChanges(createQuery("heartbeats").continuationTokens(tokens), 1))
        .map(ChangeStreamChecks::describeChange)
        .containsExactly("x [f:q=new]");
    assertThatThrownBy(
            () ->
                readChanges(createQuery("heartbeats").continuationTokens(tokens.subList(0, 1)), 1))
        .isInstanceOf(InvalidArgumentException.class)
        .hasMessageContaining("must cover");
  }

  @Test
  void dividesPartitionOfManyRegionsWithoutLosingChanges() {
    CreateTableRequest request = defineTable("partitions");
    BulkMutation rows = BulkMutation.create(TableId.of("partitions"));
    List<String> keys = IntStream.range(1000, 2500).mapToObj(Integer::toString).toList();
    for (String key : keys) {
      rows.add(key, Mutation.create().setCell("f", "q", key));
      if (key.endsWith("0")) {
        request.addSplit(ByteString.copyFromUtf8(key));
      }
    }
    admin.createTable(request);
    data.bulkMutateRows(rows);
    // Every second region gets a higher watermark, so that neighbours share no cursor.
    for (int prefix = 100; prefix < 250; prefix += 2) {
      admin.dropRowRange("partitions", prefix + "x");
    }
    Instant endTime = Instant.now();

    var receivedKeys = new ConcurrentLinkedQueue<String>();
    // The first call has no end time, at which the cursors of idle regions would become equal.
    int callCount =
        readPartition(createQuery("partitions").startTime(Instant.EPOCH), endTime, receivedKeys);
    assertThat(callCount).isGreaterThan(1);
    assertThat(receivedKeys.stream().filter(key -> !key.endsWith("x")).sorted()).isEqualTo(keys);
  }

  @Test
  void joinsMessagesOfChangeWithManyMutations() {
    admin.createTable(defineTable("wide-change"));
    List<String> qualifiers = IntStream.range(0, 30_000).mapToObj(Integer::toString).toList();
    RowMutation row = RowMutation.create(TableId.of("wide-change"), "a");
    qualifiers.forEach(qualifier -> row.setCell("f", qualifier, "v"));
    data.mutateRow(row);
    data.mutateRow(RowMutation.create(TableId.of("wide-change"), "b").setCell("f", "q", "v"));

    List<ChangeStreamMutation> changes =
        readChanges(createQuery("wide-change").startTime(Instant.EPOCH), 2);

    assertThat(
            changes.getFirst().getEntries().stream()
                .map(entry -> ((SetCell) entry).getQualifier().toStringUtf8())
                .sorted()
                .toList())
        .isEqualTo(qualifiers.stream().sorted().toList());
    assertThat(describeChange(changes.getLast())).isEqualTo("b [f:q=v]");
  }

  @Test
  void enablesAndDisablesStream() {
    assertThat(admin.createTable(CreateTableRequest.of("updated")).getChangeStreamRetention())
        .isNull();
    admin.updateTable(UpdateTableRequest.of("updated").addChangeStreamRetention(RETENTION));
    assertThat(admin.getTable("updated").getChangeStreamRetention()).isEqualTo(RETENTION);
    admin.updateTable(UpdateTableRequest.of("updated").disableChangeStreamRetention());
    assertThatThrownBy(() -> readChanges(createQuery("updated"), 1))
        .isInstanceOf(InvalidArgumentException.class)
        .hasMessageContaining("has no change stream");
  }

  /** Follows divisions of the partition, and returns the number of calls. */
  private int readPartition(ReadChangeStreamQuery query, Instant endTime, Queue<String> keys) {
    var divisions = new ArrayList<CompletableFuture<Integer>>();
    for (ChangeStreamRecord record : data.readChangeStream(query)) {
      if (record instanceof ChangeStreamMutation change) {
        keys.add(change.getRowKey().toStringUtf8());
      } else if (record instanceof CloseStream close) {
        for (ChangeStreamContinuationToken token : close.getChangeStreamContinuationTokens()) {
          ReadChangeStreamQuery division =
              createQuery("partitions")
                  .streamPartition(token.getPartition())
                  .continuationTokens(List.of(token))
                  .endTime(endTime);
          divisions.add(
              CompletableFuture.supplyAsync(
                  () -> readPartition(division, endTime, keys), Thread::startVirtualThread));
        }
      }
    }
    return 1 + divisions.stream().mapToInt(CompletableFuture::join).sum();
  }

  private static CreateTableRequest defineTable(String name) {
    return CreateTableRequest.of(name)
        .addFamily("f")
        .addFamily("g")
        .addChangeStreamRetention(RETENTION);
  }

  private static ReadChangeStreamQuery createQuery(String tableName) {
    return ReadChangeStreamQuery.create(tableName)
        .streamPartition("", "")
        .heartbeatDuration(Duration.ofMillis(50));
  }

  private List<ChangeStreamMutation> readChanges(ReadChangeStreamQuery query, int changeCount) {
    ServerStream<ChangeStreamRecord> stream = data.readChangeStream(query);
    try {
      return stream.stream()
          .filter(ChangeStreamMutation.class::isInstance)
          .map(ChangeStreamMutation.class::cast)
          .limit(changeCount)
          .toList();
    } finally {
      stream.cancel();
    }
  }

  private static String describeChange(ChangeStreamMutation change) {
    return change.getRowKey().toStringUtf8()
        + " "
        + change.getEntries().stream().map(ChangeStreamChecks::describeEntry).toList();
  }

  private static String describeEntry(Entry entry) {
    return switch (entry) {
      case SetCell cell ->
          "%s:%s=%s"
              .formatted(
                  cell.getFamilyName(),
                  cell.getQualifier().toStringUtf8(),
                  cell.getValue().toStringUtf8());
      case DeleteCells cells ->
          "delete " + cells.getFamilyName() + ":" + cells.getQualifier().toStringUtf8();
      default -> "delete " + ((DeleteFamily) entry).getFamilyName();
    };
  }
}
