package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Change;
import io.regionstore.client.ChangeBatch;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.TableChange;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.protocol.ReplicationStatus.State;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader of a stream returns every change from its start on, or fails. */
class StreamHistoryTest extends ReplicationScenario {
  private static final byte[] UNBOUNDED = new byte[0];
  private static final Duration RETENTION = Duration.ofDays(1);

  enum StreamStart {
    ENABLED,
    ENABLED_AGAIN,
    UNDROPPED
  }

  private final Environment trueClock =
      source.cluster.startClientProcess("clock").getContext().environment();

  @ParameterizedTest
  @EnumSource
  void rejectsStartTimeBeforeStream(StreamStart start) {
    if (start != StreamStart.ENABLED) {
      setChangeRetention(RETENTION);
    }
    long earlierMicros = trueClock.getWallClockMicros();
    source.put("omitted", "1");
    if (start == StreamStart.UNDROPPED) {
      source.await(source.admin.dropTable(TABLE));
      source.await(source.admin.undropTable(TABLE));
    } else {
      setChangeRetention(Duration.ZERO);
      setChangeRetention(RETENTION);
    }
    long laterMicros = trueClock.getWallClockMicros();
    source.put("streamed", "1");

    assertExpired(getOldestToken().withStartPosition(earlierMicros), "precedes that of the stream");
    assertThat(readChanges(getOldestToken().withStartPosition(laterMicros)).changes()).hasSize(1);
    assertThat(readChanges(getOldestToken()).changes()).hasSize(1);
  }

  @Test
  void acceptsStartTimeAfterCorrectionOfClocksThatDatedStream() {
    long earlierMicros = trueClock.getWallClockMicros();
    stepClocks(source, Duration.ofDays(3));
    setChangeRetention(Duration.ofDays(7));
    stepClocks(source, Duration.ZERO);
    source.await(source.admin.confirmClock());
    simulation.runFor(Duration.ofSeconds(1));
    long laterMicros = trueClock.getWallClockMicros();
    simulation.runFor(Duration.ofSeconds(1));
    source.put("streamed", "1");

    assertThat(readChanges(getOldestToken().withStartPosition(laterMicros)).changes()).hasSize(1);
    assertExpired(getOldestToken().withStartPosition(earlierMicros), "precedes that of the stream");
  }

  @Test
  void rejectsStartTimeBeforeStreamAfterCorrectionOfConfirmedSlowClocks() {
    long earlierMicros = trueClock.getWallClockMicros();
    source.put("unstreamed", "1");
    simulation.runFor(Duration.ofSeconds(1));
    setChangeRetention(Duration.ofDays(7));
    for (Duration offset : List.of(Duration.ofDays(-3), Duration.ofDays(-4), Duration.ZERO)) {
      stepClocks(source, offset);
      source.await(source.admin.confirmClock());
      simulation.runFor(Duration.ofSeconds(1));
    }
    long laterMicros = trueClock.getWallClockMicros();
    simulation.runFor(Duration.ofSeconds(1));
    source.put("streamed", "1");

    assertExpired(getOldestToken().withStartPosition(earlierMicros), "precedes that of the stream");
    assertThat(readChanges(getOldestToken().withStartPosition(laterMicros)).changes()).hasSize(1);
  }

  @Test
  void continuesConsumerAfterTimeReachesStartThatFastClocksHaveDated() {
    stepClocks(source, Duration.ofMinutes(2));
    setChangeRetention(Duration.ofDays(7));
    stepClocks(source, Duration.ZERO);
    source.await(source.admin.confirmClock());
    simulation.runFor(Duration.ofSeconds(1));
    long startMicros = trueClock.getWallClockMicros();
    ChangeToken token = readChanges(getOldestToken().withStartPosition(startMicros)).token();

    simulation.runFor(Duration.ofMinutes(3));
    source.put("streamed", "1");

    assertThat(readChanges(token).changes()).hasSize(1);
    assertExpired(getOldestToken().withStartPosition(startMicros), "precedes that of the stream");
  }

  @Test
  void acceptsCompletePositionOfNewReplicaAsStartTime() {
    source.put("a", "copied");
    createReplica();
    assertEqualTables();
    long completeMicros = source.await(promoteTable(targetEndpoint)).getCompletePosition();
    source.put("a", "unreplicated");

    assertThat(readChanges(getOldestToken().withStartPosition(completeMicros)).changes())
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void rejectsOnlyTokensOfDiscardedHistory(int discardedRestartCount) {
    setChangeRetention(RETENTION);
    restartSource(() -> {});
    source.put("a", "kept");
    ChangeToken keptToken = readChanges(getOldestToken()).token();
    Runnable returnToCopy = copySource();
    IntStream.range(0, discardedRestartCount).forEach(_ -> restartSource(() -> {}));
    source.put("a", "discarded");
    ChangeReader runningReader = source.table.newChangeReader(keptToken);
    ChangeToken discardedToken = source.await(runningReader.readNextBatch()).token();

    restartSource(returnToCopy);
    source.put("a", "new");

    assertExpired(ChangeToken.parse(discardedToken.toString()), "returned to a copy");
    source.assertRejected(runningReader.readNextBatch(), "returned to a copy");
    assertThat(readChanges(keptToken).changes()).hasSize(1);
  }

  @Test
  void resumesTokenUnderSchemaFromBeforeRestartOfMasters() {
    byte[] splitKey = {'m'};
    setChangeRetention(RETENTION);
    source.splitAt("m");
    Node staleServer = source.findOtherServer(source.findOwner("a"));
    source.moveRegion("z", staleServer);
    source.put("z", "1");
    ChangeToken oldToken = getOldestToken();
    AsyncTable staleTable = source.createClient().getAsyncTable(TABLE);
    source.await(staleTable.getOldestChangeToken(UNBOUNDED, UNBOUNDED));
    int restartCount = readChanges(oldToken).token().content.getHistories(0).getRestartCount();

    List<Node> masters = source.cluster.getNodes(Node.Role.MASTER);
    masters.forEach(master -> master.getProcess().kill());
    masters.forEach(
        master -> simulation.getNetwork().partition(master.getAddress(), staleServer.getAddress()));
    masters.forEach(Node::start);
    ChangeToken lowerToken = oldToken.withRange(UNBOUNDED, splitKey);
    do {
      simulation.runFor(Duration.ofMillis(20));
      lowerToken = readChanges(lowerToken).token();
    } while (lowerToken.content.getHistories(0).getRestartCount() == restartCount);
    ChangeToken token = lowerToken.withCursors(oldToken.content.getCursorsList());

    assertThat(
            source
                .await(
                    staleTable
                        .newChangeReader(token.withRange(splitKey, UNBOUNDED))
                        .readNextBatch())
                .changes())
        .hasSize(1);
  }

  @Test
  void rejectsTokenOfStreamThatOnlyDiscardedHistoryHad() {
    Runnable returnToCopy = copySource();
    setChangeRetention(RETENTION);
    source.put("a", "discarded");
    ChangeToken token = readChanges(getOldestToken()).token();

    restartSource(returnToCopy);
    setChangeRetention(RETENTION);

    assertExpired(token, "returned to a copy");
  }

  @Test
  void resumesTokenAndReplicaAfterRestarts() {
    createReplica();
    ChangeToken token = getOldestToken();
    for (String value : List.of("1", "2", "3")) {
      restartSource(() -> {});
      source.put("a", value);
      ChangeBatch batch = readChanges(token);
      assertThat(batch.changes()).hasSize(1);
      token = batch.token();
    }
    assertEqualTables();
  }

  @Test
  void keepsSchemaInFailoverToStandby() {
    setChangeRetention(RETENTION);
    TableSchema schema = source.getSchema();
    source.cluster.getActiveMaster().getProcess().kill();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(source.getSchema()).isEqualTo(schema);
  }

  @Test
  void stopsReplicaWhoseSourceReturnsToCopy() {
    createReplica();
    Runnable returnToCopy = copySource();
    source.put("a", "discarded");
    assertEqualTables();

    restartSource(returnToCopy);
    source.put("b", "new");
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(getStatus(targetEndpoint).getState()).isEqualTo(State.FAILING);
    assertThat(getStatus(targetEndpoint).getError()).contains("returned to a copy");
    assertThat(target.scanValues(TABLE)).containsExactly("discarded");
  }

  @Test
  void discardsFilesOfDisabledStreamAfterItIsEnabledAgain() {
    setChangeRetention(RETENTION);
    source.put("a", "discarded");
    source.await(source.admin.flushTable(TABLE));
    setChangeRetention(Duration.ZERO);
    setChangeRetention(RETENTION);
    ChangeToken token = getOldestToken();
    simulation.runFor(SETTLING_TIME);

    assertThat(source.readMetadataRows())
        .allMatch(row -> row.getRegion().getChangeHistory().getFilesCount() == 0);
    assertThat(readChanges(token).changes()).isEmpty();
  }

  @Test
  void readsFlushedChangesOfMovedRegionWithoutCoordinators() {
    setChangeRetention(RETENTION);
    source.put("a", "1");
    source.await(source.admin.flushTable(TABLE));
    source.moveRegion("a", source.findOtherServer(source.findOwner("a")));
    ChangeToken token = getOldestToken();
    simulation.runFor(SETTLING_TIME);
    simulation.getCoordination().setAvailable(false);

    assertThat(readChanges(token).changes()).hasSize(1);
  }

  /** Returns the action that returns the stopped source to this copy. */
  private Runnable copySource() {
    var steps = new ArrayList<Runnable>();
    restartSource(
        () -> {
          var records = simulation.getCoordination().takeSnapshot();
          steps.add(() -> simulation.getCoordination().restoreSnapshot(records));
          for (Node node : source.cluster.getNodes(Node.Role.FILE_SERVER)) {
            var files = node.getDisk().takeSnapshot();
            steps.add(() -> node.getDisk().rollBack(files));
          }
        });
    return () -> steps.forEach(Runnable::run);
  }

  private void restartSource(Runnable actionWhileStopped) {
    source.cluster.getNodes().forEach(node -> node.getProcess().kill());
    simulation.runFor(Duration.ofSeconds(1));
    actionWhileStopped.run();
    source.cluster.getNodes().forEach(Node::start);
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void setChangeRetention(Duration retention) {
    alterSource(new TableChange.SetChangeRetention(retention));
  }

  private ChangeToken getOldestToken() {
    return source.await(
        source.createClient().getAsyncTable(TABLE).getOldestChangeToken(UNBOUNDED, UNBOUNDED));
  }

  /** Returns all changes after {@code token} as one batch. */
  private ChangeBatch readChanges(ChangeToken token) {
    ChangeReader reader = source.table.newChangeReader(token);
    var changes = new ArrayList<Change>();
    ChangeBatch batch;
    do {
      batch = source.await(reader.readNextBatch());
      changes.addAll(batch.changes());
    } while (!batch.isCaughtUp());
    return new ChangeBatch(changes, batch.token(), /* isCaughtUp= */ true);
  }

  private void assertExpired(ChangeToken token, String expectedMessage) {
    source.assertRejected(source.table.newChangeReader(token).readNextBatch(), expectedMessage);
  }
}
