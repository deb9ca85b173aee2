package io.regionstore.faulttest.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableDefinition;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes, splits, merges and moves a table with a change stream, and compares what consumers have
 * received with the writers' outcomes and with the table's final content.
 */
final class ChangeStreamWorkload {
  private static final String TABLE = "streamed";
  private static final String FAMILY = "f";
  private static final byte[] UNBOUNDED = new byte[0];
  private static final int KEY_COUNT = 40;
  private static final int WRITER_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final AsyncAdmin admin;
  private final AsyncTable table;
  private final ChangeToken firstToken;
  private final List<StreamConsumer> consumers = new ArrayList<>();
  private final List<CompletableFuture<Void>> loops = new ArrayList<>();

  /** Each key has one writer, so its acknowledged values are in a known order. */
  private final Map<String, List<String>> acknowledgedValuesByKey = new TreeMap<>();

  private final Set<String> ambiguousValues = new HashSet<>();
  private final List<Long> incrementResults = new ArrayList<>();
  private int writeCount;
  private boolean isStopped;

  ChangeStreamWorkload(SimulatedCluster cluster, List<SimulatedProcess> processes) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    RegionStoreClient client = cluster.createClient(processes.getFirst());
    admin = client.getAsyncAdmin();
    table = client.getAsyncTable(TABLE);
    simulation.await(
        admin.createTable(
            TableDefinition.create(TABLE)
                .withFamily(FAMILY)
                .withChangeRetention(Duration.ofDays(1))),
        TIMEOUT);
    firstToken = simulation.await(table.getOldestChangeToken(UNBOUNDED, UNBOUNDED), TIMEOUT);
    AsyncTable consumerTable = cluster.createClient(processes.getLast()).getAsyncTable(TABLE);
    byte[] middleKey = formatKey(KEY_COUNT / 2).getBytes(UTF_8);
    consumers.add(new StreamConsumer(consumerTable, firstToken.withRange(UNBOUNDED, middleKey)));
    consumers.add(new StreamConsumer(consumerTable, firstToken.withRange(middleKey, UNBOUNDED)));
    consumers.forEach(consumer -> startLoop(cluster.choose(1, 20, 1000), consumer::readBatch));
    IntStream.range(0, WRITER_COUNT).forEach(index -> startLoop(30, () -> writeRow(index)));
    startLoop(
        50, () -> table.increment("counter", FAMILY, "q", 1).thenAccept(incrementResults::add));
    startLoop(1500, this::deleteRange);
    startLoop(300, this::changeLayout);
  }

  CompletableFuture<Void> stop() {
    isStopped = true;
    return Futures.awaitAll(loops);
  }

  /** Checks the consumers that ran during the faults, and one that reads everything afterwards. */
  void auditStream() {
    var lateConsumer = new StreamConsumer(table, firstToken);
    var expectedRows = new TreeMap<String, String>();
    for (Row row : simulation.await(table.scanToList(Scan.ALL), TIMEOUT)) {
      expectedRows.put(
          row.getKeyAsString(), formatValue(row.getKeyAsString(), row.getCells().getFirst()));
    }
    for (List<StreamConsumer> group : List.of(consumers, List.of(lateConsumer))) {
      var rows = new TreeMap<String, String>();
      var valuesByKey = new TreeMap<String, List<String>>();
      for (StreamConsumer consumer : group) {
        consumer.catchUp();
        assertThat(consumer.violations).isEmpty();
        rows.putAll(consumer.rows);
        valuesByKey.putAll(consumer.valuesByKey);
      }
      assertThat(rows).as("the replayed stream").isEqualTo(expectedRows);
      assertThat(Objects.requireNonNullElse(valuesByKey.remove("counter"), List.<String>of()))
          .isEqualTo(
              LongStream.rangeClosed(1, Long.parseLong(rows.getOrDefault("counter", "0")))
                  .mapToObj(Long::toString)
                  .toList())
          .hasSizeGreaterThanOrEqualTo(incrementResults.size());
      valuesByKey.values().forEach(values -> assertThat(values).doesNotHaveDuplicates());
      valuesByKey.values().forEach(values -> values.removeAll(ambiguousValues));
      valuesByKey.values().removeIf(List::isEmpty);
      assertThat(valuesByKey).isNotEmpty().isEqualTo(acknowledgedValuesByKey);
    }
  }

  private void startLoop(int maxPauseMillis, Supplier<CompletableFuture<?>> step) {
    var end = new CompletableFuture<Void>();
    loops.add(end);
    runStep(maxPauseMillis, step, end);
  }

  private void runStep(
      int maxPauseMillis, Supplier<CompletableFuture<?>> step, CompletableFuture<Void> end) {
    if (isStopped) {
      end.complete(null);
      return;
    }
    var _ =
        step.get()
            .whenComplete(
                (_, _) ->
                    simulation.schedule(
                        Duration.ofMillis(random.nextInt(maxPauseMillis) + 1L),
                        () -> runStep(maxPauseMillis, step, end)));
  }

  private CompletableFuture<?> writeRow(int writerIndex) {
    String key = formatKey(random.nextInt(KEY_COUNT / WRITER_COUNT) * WRITER_COUNT + writerIndex);
    String value = "value-" + ++writeCount;
    RowMutation mutation =
        random.nextInt(5) == 0 ? RowMutation.create(key).deleteRow() : RowMutation.create(key);
    return table
        .mutate(mutation.setCell(FAMILY, "q", value))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                acknowledgedValuesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
              } else if (Futures.unwrap(failure) instanceof OutcomeUnknownException) {
                ambiguousValues.add(value);
              }
            });
  }

  private CompletableFuture<?> deleteRange() {
    int startIndex = random.nextInt(KEY_COUNT);
    return table.deleteRange(
        formatKey(startIndex), formatKey(startIndex + random.nextInt(1, KEY_COUNT)));
  }

  private CompletableFuture<?> changeLayout() {
    return admin
        .listRegions(TABLE)
        .thenCompose(
            regions -> {
              int index = random.nextInt(regions.size());
              return switch (random.nextInt(3)) {
                case 0 ->
                    admin.splitRegion(TABLE, formatKey(random.nextInt(KEY_COUNT)).getBytes(UTF_8));
                case 1 ->
                    admin.moveRegion(
                        regions.get(index).id(),
                        cluster.chooseFrom(cluster.getNodes(Node.Role.REGION_SERVER)).getName());
                default ->
                    index == 0
                        ? admin.flushTable(TABLE)
                        : admin.mergeRegions(regions.get(index - 1).id(), regions.get(index).id());
              };
            });
  }

  private static String formatKey(int index) {
    return "key-%02d".formatted(index);
  }

  private static String formatValue(String key, Cell cell) {
    return key.equals("counter") ? Long.toString(cell.getValueAsLong()) : cell.getValueAsString();
  }

  /** Applies changes to a copy of the table, and often resumes from the text of its token. */
  private final class StreamConsumer {
    final NavigableMap<String, String> rows = new TreeMap<>();
    final Map<String, List<String>> valuesByKey = new TreeMap<>();
    final List<String> violations = new ArrayList<>();
    private final NavigableMap<String, Long> positionsByKey = new TreeMap<>();
    private final AsyncTable source;
    private ChangeToken token;
    private ChangeReader reader;

    StreamConsumer(AsyncTable source, ChangeToken token) {
      this.source = source;
      this.token = token;
      reader = source.newChangeReader(token);
    }

    CompletableFuture<ChangeBatch> readBatch() {
      return reader
          .readNextBatch()
          .whenComplete(
              (batch, failure) -> {
                if (failure == null) {
                  batch.changes().forEach(this::applyChange);
                  token = batch.token();
                } else if (!Futures.isTransient(failure)) {
                  violations.add("a read failed with " + failure);
                }
                if (failure != null || (!isStopped && random.nextInt(10) == 0)) {
                  reader = source.newChangeReader(ChangeToken.parse(token.toString()));
                }
              });
    }

    void catchUp() {
      reader = source.newChangeReader(token);
      ChangeBatch batch;
      do {
        batch = simulation.await(readBatch(), TIMEOUT);
      } while (!batch.isCaughtUp());
    }

    private void applyChange(Change change) {
      if (change.position() <= token.getWatermark()) {
        violations.add(
            "position=%d follows watermark=%d".formatted(change.position(), token.getWatermark()));
      }
      switch (change) {
        case Change.RangeDelete(long position, byte[] startKey, byte[] endKey) -> {
          for (String key :
              List.copyOf(
                  positionsByKey
                      .subMap(new String(startKey, UTF_8), new String(endKey, UTF_8))
                      .keySet())) {
            advancePosition(key, position);
            rows.remove(key);
          }
        }
        case Change.RowWrite(long position, byte[] keyBytes, var mutations) -> {
          var key = new String(keyBytes, UTF_8);
          String value = formatValue(key, ((Change.SetCell) mutations.getLast()).cell());
          advancePosition(key, position);
          rows.put(key, value);
          valuesByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
        }
      }
    }

    private void advancePosition(String key, long position) {
      Long previousPosition = positionsByKey.put(key, position);
      if (previousPosition != null && previousPosition >= position) {
        violations.add(
            "key=%s has position=%d after position=%d".formatted(key, position, previousPosition));
      }
    }
  }
}
