package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.netty.buffer.Unpooled;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.Condition;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.Retention;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.RowUpdate;
import io.regionstore.client.Selection;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.ColumnSelector;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.Limits;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that are sliced, moved off the event loop, or rejected by a limit. */
class CostlyRequestTest {
  private static final byte[] KEY = {'k'};
  private static final byte[] QUALIFIER = {'q'};
  private static final byte[] VALUE = {'v'};
  private static final int EXCESSIVE_COUNT = Limits.MAX_ELEMENT_COUNT + 1;
  private static final String DOCUMENT = "x".repeat(200_000) + "error 1";
  private static final Selection SEARCH =
      Selection.NEWEST.withFilter(RowFilter.matchValue(".*error [0-9]+"));

  private final ScriptedCluster script =
      new ScriptedCluster(
          1, TableDefinition.create(TABLE).withFamily(FAMILY, Retention.keepVersions(2)), Map.of());
  private final long tableId = script.getTableId();
  private final Node owner = script.findOwner("k");

  @Test
  void appliesEveryRowOfASlicedBatchDurably() {
    List<byte[]> keys = IntStream.range(0, 200).mapToObj(CostlyRequestTest::encodeNumber).toList();
    owner.getProcess().setTimePerClockRead(Duration.ofMillis(1));
    script.await(
        script.table.mutateBatch(
            keys.stream()
                .map(key -> RowMutation.create(key).setCell(FAMILY, QUALIFIER, VALUE))
                .toList()));
    script.crashOwner("k");

    assertThat(script.await(script.table.getAll(keys, Selection.NEWEST.withAllVersions())))
        .allMatch(row -> row.orElseThrow().getCells().size() == 1);
  }

  @Test
  void servesAReadBetweenTheSlicesOfABatch() {
    script.put("k", "before");
    owner.getProcess().setTimePerClockRead(Duration.ofMillis(1));
    script
        .simulation
        .getNetwork()
        .delayMessages(
            NetworkRule.matchRequests(FileMethods.LOG_SEGMENT_WRITER.barrier()),
            Duration.ofMillis(5));
    var batch =
        script.table.mutateBatch(
            IntStream.range(0, 200)
                .mapToObj(
                    index ->
                        RowMutation.create(encodeNumber(index)).setCell(FAMILY, QUALIFIER, VALUE))
                .toList());
    // The responses to the batch's barrier arrive during the pause, before the read.
    script.simulation.runFor(Duration.ofMillis(4));
    owner.getProcess().pause();
    script.simulation.runFor(Duration.ofMillis(10));
    var read =
        script.callServer(
            owner, DataMethods.GET, createGetRequest(List.of(encodeNumber(0), encodeNumber(199))));
    script.simulation.runFor(Duration.ofMillis(10));
    owner.getProcess().resume();

    assertThat(script.await(read).getRowsList())
        .extracting(ByteString::isEmpty)
        .containsExactly(false, true);
    script.await(batch);
  }

  @Test
  void endsAMultiGetAtTheStepBudget() {
    GetRequest request = createGetRequest(Collections.nCopies(100, KEY));
    script.put("k", "v");
    owner.getProcess().setTimePerClockRead(Duration.ofMillis(1));

    assertThat(script.await(script.callServer(owner, DataMethods.GET, request)).getRowsCount())
        .isBetween(1, 10);
    assertThat(script.await(script.table.getAll(Collections.nCopies(100, KEY))))
        .hasSize(100)
        .allMatch(Optional::isPresent);
  }

  @Test
  void servesWritesWhileCostlyFiltersRun() {
    script.put("k", DOCUMENT);
    owner.getProcess().setBackgroundLatency(Duration.ofMillis(300));
    var reads = IntStream.range(0, 20).mapToObj(_ -> script.table.get(KEY, SEARCH)).toList();
    script.put("other", "v");

    assertThat(reads.stream().filter(CompletableFuture::isDone).count()).isLessThan(5);
    assertThat(script.await(Futures.collectAll(reads))).allMatch(Optional::isPresent);
  }

  @Test
  void reevaluatesACostlyConditionWhoseRowHasChanged() {
    script.put("k", DOCUMENT);
    owner.getProcess().setBackgroundLatency(Duration.ofMillis(300));
    var updates =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    script.table.checkAndMutate(
                        Condition.cellExists(SEARCH),
                        RowMutation.create(KEY).setCell(FAMILY, "q", "claimed by " + index)))
            .toList();

    assertThat(script.await(Futures.collectAll(updates)))
        .containsExactlyInAnyOrder(true, false, false);
  }

  @Test
  void completesCostlyConditionsWhileTheirRowIsWritten() {
    script.put("k", DOCUMENT);
    owner.getProcess().setBackgroundLatency(Duration.ofMillis(300));
    var updates = Futures.collectAll(List.of(claimDocument(), claimDocument(), claimDocument()));
    AsyncTable writer = script.createClient().getAsyncTable(TABLE);
    var writes = new ArrayList<CompletableFuture<Void>>();
    while (!updates.isDone()) {
      writes.add(writer.put("k", FAMILY, "position", "v"));
      var otherRowWrite = writer.put("other", FAMILY, "q", "v");
      script.simulation.runFor(Duration.ofMillis(100));
      assertThat(otherRowWrite).isCompleted();
    }

    assertThat(script.await(updates)).containsExactlyInAnyOrder(true, false, false);
    script.await(Futures.awaitAll(writes));
  }

  @Test
  void completesCostlyConditionWhileCellsOfItsRowExpire() {
    setAgeLimit(Duration.ofSeconds(60));
    for (int index = 0; index < 600; index++) {
      script.await(script.table.put("k", FAMILY, "event" + index, "v"));
      script.simulation.runFor(Duration.ofMillis(100));
    }
    script.put("k", DOCUMENT);
    owner.getProcess().setBackgroundLatency(Duration.ofMillis(300));

    assertThat(script.await(claimDocument())).isTrue();
  }

  @Test
  void servesIncrementsBetweenContinuousCostlyConditions() {
    script.put("k", DOCUMENT);
    owner.getProcess().setBackgroundLatency(Duration.ofMillis(300));
    var conditions = IntStream.range(0, 3).mapToObj(_ -> repeatCostlyCondition()).toList();
    AsyncTable writer = script.createClient().getAsyncTable(TABLE);

    for (long count = 1; count <= 40; count++) {
      assertThat(script.await(writer.increment("k", FAMILY, "count", 1))).isEqualTo(count);
      script.simulation.runFor(Duration.ofSeconds(1));
    }
    assertThat(conditions).noneMatch(CompletableFuture::isDone);
  }

  /** The result completes only if a conditional write fails. */
  private CompletableFuture<Void> repeatCostlyCondition() {
    return script
        .table
        .checkAndMutate(
            Condition.cellExists(SEARCH), RowMutation.create(KEY).setCell(FAMILY, "flag", "v"))
        .thenCompose(_ -> repeatCostlyCondition());
  }

  private CompletableFuture<Boolean> claimDocument() {
    return script.table.checkAndMutate(
        Condition.cellExists(SEARCH), RowMutation.create(KEY).setCell(FAMILY, "q", "claimed"));
  }

  private void setAgeLimit(Duration maxAge) {
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetRetention(FAMILY, Retention.keepFor(maxAge)))));
  }

  @Test
  void acceptsAnyNumberOfUnsortedCells() {
    script.await(script.table.mutate(createUnsortedPut()));

    assertThat(readCells()).hasSize(EXCESSIVE_COUNT);
  }

  @Test
  void acceptsAnyNumberOfUnsortedCellsInAConditionalUpdate() {
    script.await(script.table.checkAndMutate(Condition.rowIsAbsent(), createUnsortedPut()));

    assertThat(readCells()).hasSize(EXCESSIVE_COUNT);
  }

  @Test
  void rejectsTooManyMutationsThatCannotBeSortedInAdvance() {
    RowMutation mutation = createUnsortedPut().setCell(FAMILY, QUALIFIER, 5, VALUE);

    assertThatThrownBy(() -> script.await(script.table.mutate(mutation)))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("the limit is 100000");
  }

  @Test
  void appliesAlternatingPutsAndDeletesUpToTheColumnLimit() {
    script.await(script.table.mutate(createAlternatingMutation(10_000)));

    assertThat(readCells()).hasSize(5_000);
    assertThatThrownBy(() -> script.await(script.table.mutate(createAlternatingMutation(10_001))))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("more than 10000 columns");
  }

  @Test
  void copiesAValueAConstantNumberOfTimesForManyAppends() {
    int valueBytes = 1 << 20;
    int appendCount = 2_000;
    script.put("k", "x".repeat(valueBytes));
    RowUpdate update = RowUpdate.create(KEY);
    for (int index = 0; index < appendCount; index++) {
      update = update.withAppend(FAMILY, QUALIFIER, VALUE);
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    script.await(script.table.update(update));

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / valueBytes)
        .isLessThan(appendCount / 10);
    assertThat(script.get("k")).contains("x".repeat(valueBytes) + "v".repeat(appendCount));
  }

  @Test
  void rejectsARequestOfTooManyFieldsBeforeParsingIt() {
    var selection =
        CellSelection.newBuilder()
            .addAllColumns(Collections.nCopies(500_001, ColumnSelector.getDefaultInstance()));
    byte[] request = GetRequest.newBuilder().setSelection(selection).build().toByteArray();

    assertThatThrownBy(() -> DataMethods.GET.requestCodec().decode(Unpooled.wrappedBuffer(request)))
        .hasMessageContaining("more than 500000 fields");
  }

  @Test
  void survivesALongStepOnALargeRow() {
    script.put("k", "x".repeat(9 << 20));

    assertThat(findOwnerAfterPause(Duration.ofSeconds(4))).isEqualTo(owner);
    assertThat(findOwnerAfterPause(Duration.ofSeconds(8))).isNotEqualTo(owner);
  }

  @Test
  void survivesALongStepOnALargeFilterOutput() {
    script.put("k", "x".repeat(5 << 20));
    script.await(
        script.table.get(
            KEY,
            Selection.NEWEST.withFilter(
                RowFilter.interleave(RowFilter.PASS_ALL, RowFilter.PASS_ALL))));

    assertThat(findOwnerAfterPause(Duration.ofSeconds(4))).isEqualTo(owner);
  }

  @Test
  void restoresTheFailureTimeoutAfterLargeRows() {
    script.put("k", "x".repeat(9 << 20));
    script.simulation.runFor(Duration.ofSeconds(11));

    assertThat(findOwnerAfterPause(Duration.ofSeconds(4))).isNotEqualTo(owner);
  }

  private Node findOwnerAfterPause(Duration duration) {
    owner.getProcess().pause();
    script.simulation.runFor(duration);
    owner.getProcess().resume();
    return script.findOwner("k");
  }

  private GetRequest createGetRequest(List<byte[]> keys) {
    return GetRequest.newBuilder()
        .setTableId(tableId)
        .setSchemaVersion(1)
        .addAllKeys(keys.stream().map(ByteString::copyFrom).toList())
        .build();
  }

  private List<Cell> readCells() {
    return script.await(script.table.get(KEY)).orElseThrow().getCells();
  }

  private static RowMutation createAlternatingMutation(int columnCount) {
    var mutation = RowMutation.create(KEY);
    for (int index = 0; index < columnCount; index++) {
      mutation
          .setCell(FAMILY, encodeNumber(index), index % 2, VALUE)
          .deleteColumn(FAMILY, encodeNumber(index), 1, 2);
    }
    return mutation;
  }

  private static RowMutation createUnsortedPut() {
    var mutation = RowMutation.create(KEY);
    for (int index = EXCESSIVE_COUNT; index > 0; index--) {
      mutation.setCell(FAMILY, encodeNumber(index), VALUE);
    }
    return mutation;
  }

  private static byte[] encodeNumber(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
