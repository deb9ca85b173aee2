package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AggregateGroup;
import io.regionstore.client.AggregateReader;
import io.regionstore.client.Aggregation;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.TableChange;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers whose caller completes their futures itself, as {@code completeOnTimeout} does. */
class CompletedReadTest {
  private static final byte[] UNBOUNDED = new byte[0];
  private static final Duration RETENTION = Duration.ofHours(1);
  private static final List<String> KEYS =
      IntStream.range(100, 400).mapToObj(Integer::toString).toList();

  private final ScriptedCluster script =
      new ScriptedCluster(
          1, ScriptedCluster.defineTable().withChangeRetention(RETENTION), Map.of());

  @BeforeEach
  void writeRows() {
    script.splitAt("200");
    script.splitAt("300");
    script
        .await(
            script.table.mutateBatch(
                KEYS.stream()
                    .map(key -> RowMutation.create(key).setCell(FAMILY, "q", "1"))
                    .toList()))
        .throwIfFailed();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void changeReaderSkipsNoChange(int delayMillis) {
    ChangeReader reader = script.table.newChangeReader(getOldestToken());
    var keys = new ArrayList<String>();

    ChangeBatch batch;
    do {
      batch = readAfterCompletedRead(reader::readNextBatch, delayMillis);
      batch.changes().forEach(change -> keys.add(decodeUtf8(((Change.RowWrite) change).key())));
    } while (!batch.isCaughtUp());

    assertThat(keys).containsExactlyInAnyOrderElementsOf(KEYS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aggregateReaderSkipsNoGroup(int delayMillis) {
    AggregateReader reader = createAggregateReader(script.table);
    var groups = new ArrayList<AggregateGroup>();

    boolean hasGroups;
    do {
      hasGroups = groups.addAll(readAfterCompletedRead(reader::readNextGroups, delayMillis));
    } while (hasGroups);

    assertThat(groups).map(group -> decodeUtf8(group.series())).isEqualTo(KEYS);
  }

  /** A timeout on another thread can fire while the event loop requests further pages. */
  @Test
  void aggregateReaderKeepsGroupsWhoseFutureCompletesDuringDelivery() {
    KEYS.stream().filter(key -> key.endsWith("5")).forEach(script::splitAt);
    var latestRead = new AtomicReference<CompletableFuture<List<AggregateGroup>>>();
    AggregateReader reader =
        createAggregateReader(connectTable(() -> latestRead.get().complete(null)));
    var groups = new ArrayList<AggregateGroup>();

    List<AggregateGroup> nextGroups;
    do {
      latestRead.set(reader.readNextGroups());
      nextGroups = script.await(latestRead.get());
    } while (nextGroups == null || groups.addAll(nextGroups));

    assertThat(groups).map(group -> decodeUtf8(group.series())).isEqualTo(KEYS);
  }

  @Test
  void readsFailAfterCancellation() {
    AggregateReader aggregateReader = createAggregateReader(script.table);
    ChangeReader changeReader = script.table.newChangeReader(getOldestToken());

    aggregateReader.readNextGroups().cancel(false);
    changeReader.readNextBatch().cancel(false);

    script.assertRejected(aggregateReader.readNextGroups(), "previous read");
    script.assertRejected(changeReader.readNextBatch(), "previous read");
  }

  @Test
  void returnsTokenOfStreamThatReplacedCachedOne() {
    ChangeToken firstToken = getOldestToken();
    for (Duration retention : List.of(Duration.ZERO, RETENTION)) {
      script.await(
          script.admin.alterTable(TABLE, List.of(new TableChange.SetChangeRetention(retention))));
    }

    ChangeToken secondToken = getOldestToken();

    script.assertRejected(
        script.table.newChangeReader(firstToken).readNextBatch(), "cannot resume");
    assertThat(script.await(script.table.newChangeReader(secondToken).readNextBatch()).changes())
        .isEmpty();
  }

  private <T> T readAfterCompletedRead(Supplier<CompletableFuture<T>> read, int delayMillis) {
    assertThat(read.get().complete(null)).isTrue();
    script.simulation.runFor(Duration.ofMillis(delayMillis));
    return script.await(read.get());
  }

  /** Returns the table of a new client, which runs {@code callListener} before each call. */
  private AsyncTable connectTable(Runnable callListener) {
    ProcessContext context = script.cluster.startClientProcess("observed-client").getContext();
    Transport transport =
        new Transport() {
          @Override
          public <Q, R> CompletableFuture<R> call(
              Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
            callListener.run();
            return context.transport().call(address, method, request, timeout);
          }

          @Override
          public <Q, R> void serve(
              RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            context.transport().serve(method, handler);
          }
        };
    ClientOptions options =
        ClientOptions.forSeeds(script.findOwner("100").getProcess().getAddress().toString());
    return RegionStoreClient.create(context.environment(), transport, options).getAsyncTable(TABLE);
  }

  private static AggregateReader createAggregateReader(AsyncTable table) {
    return table.newAggregateReader(
        Scan.ALL.withSeriesPrefixLength(3), Aggregation.of().withSeriesGroups());
  }

  private ChangeToken getOldestToken() {
    return script.await(script.table.getOldestChangeToken(UNBOUNDED, UNBOUNDED));
  }

  private static String decodeUtf8(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
