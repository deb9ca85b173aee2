package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.coordinator.DiskHook.Operation;
import io.regionstore.runtime.DirectoryIdentity;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One member's database on real files, which receives the transactions of a leader's tree. */
class VerifiedDatabaseTest {
  private static final long FIRST_EPOCH_ZXID = 1L << 32;
  private static final long SECOND_EPOCH_ZXID = 2L << 32;
  private static final int DIGEST_VERSION = 2;

  @TempDir private Path directory;
  private final DataTree leader = new DataTree();
  private long lastZxid = FIRST_EPOCH_ZXID;
  private DiskHook hook = DiskHook.NONE;
  private DurableZooKeeperFiles files;
  private VerifiedDatabase database;

  @BeforeEach
  void createDatabase() throws IOException {
    openDatabase();
    saveSnapshot();
    database.loadDataBase();
  }

  @AfterEach
  void closeDatabase() throws IOException {
    database.close();
  }

  @ParameterizedTest
  @EnumSource
  void writesNothingAfterAFailure(Operation failingOperation) {
    hook =
        operation -> {
          if (operation == failingOperation) {
            throw new IOException("injected");
          }
        };
    assertThatThrownBy(() -> commitCreation("/first")).hasMessage("injected");
    hook = DiskHook.NONE;

    assertThatThrownBy(() -> commitCreation("/second")).hasRootCauseMessage("injected");
    assertThatThrownBy(database::commit).hasRootCauseMessage("injected");
    assertThatThrownBy(this::saveSnapshot).hasRootCauseMessage("injected");
  }

  @Test
  void discardsATreeThatIsAheadOfTheLog() {
    applyRequest(proposeCreation("/unlogged"));

    assertThatThrownBy(database::fastForwardDataBase).isInstanceOf(IncompleteLogException.class);
  }

  @Test
  void rejectsALogWithAGapBeforeANewEpoch() throws IOException {
    commitCreation("/lost");
    database.rollLog();
    lastZxid = SECOND_EPOCH_ZXID;
    commitCreation("/later");
    corruptFile(getPath("log.100000001"));

    assertThatThrownBy(this::restartDatabase).isInstanceOf(DigestMismatchException.class);
  }

  @Test
  void rejectsAnOlderSnapshotThatTheLogCannotComplete() throws IOException {
    applyRequest(proposeCreation("/received"));
    corruptFile(saveSnapshot());

    assertThatThrownBy(this::restartDatabase).isInstanceOf(IncompleteLogException.class);
  }

  @Test
  void loadsAnOlderSnapshotThatTheLogCompletes() throws IOException {
    commitCreation("/logged");
    corruptFile(saveSnapshot());

    restartDatabase();

    assertThat(listNames()).containsExactly("logged");
  }

  @Test
  void syncsThePreviousLogBeforeALoad() throws IOException {
    database.append(proposeCreation("/unsynced"));
    Path recordingPath = directory.resolve("syncs.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      restartDatabase();
      recording.dump(recordingPath);
    }

    assertThat(listNames()).containsExactly("unsynced");
    assertThat(RecordingFile.readAllEvents(recordingPath))
        .extracting(event -> event.getString("path"))
        .contains(getPath("log.100000001").toString(), files.getSnapDir().toString());
  }

  @Test
  void truncatesSnapshotsWithTheLog() throws IOException {
    commitCreation("/committed");
    commitCreation("/uncommitted");
    saveSnapshot();

    assertNamesAfterTruncation(FIRST_EPOCH_ZXID + 1, "committed");
  }

  @Test
  void truncatesToAZxidThatIsInNoLog() throws IOException {
    commitCreation("/committed");
    lastZxid = SECOND_EPOCH_ZXID;
    commitCreation("/uncommitted");

    assertNamesAfterTruncation(SECOND_EPOCH_ZXID, "committed");
  }

  @Test
  void keepsTheOnlySnapshotThatHasTheTruncationTarget() throws IOException {
    applyRequest(proposeCreation("/first"));
    applyRequest(proposeCreation("/second"));
    Path snapshot = saveSnapshot();

    assertThatThrownBy(() -> database.truncateLog(FIRST_EPOCH_ZXID + 1))
        .hasCauseInstanceOf(IncompleteLogException.class);
    assertThat(snapshot).exists();
  }

  @Test
  void logsNoProposalOfADivergedLeader() throws IOException {
    commitCreation("/shared");
    proposeCreation("/only-on-leader");

    assertThatThrownBy(() -> database.append(proposeCreation("/next")))
        .isInstanceOf(DivergenceException.class);

    restartDatabase();
    assertThat(listNames()).containsExactly("shared");
  }

  /** A flipped bit in a value does not change the sender's incremental digest. */
  @Test
  void savesNoReceivedSnapshotWithCorruptValue() throws IOException, InterruptedException {
    commitCreation("/record");
    database.getNode("/record").getData()[0] ^= 1;
    // The sender then omits its own check of the znode, as release 0.4.0 does.
    database.getNode("/record").setDigestCached(false);
    var snapshot = new ByteArrayOutputStream();
    database.serializeSnapshot(BinaryOutputArchive.getArchive(snapshot));

    database.deserializeSnapshot(
        BinaryInputArchive.getArchive(new ByteArrayInputStream(snapshot.toByteArray())));

    assertThatThrownBy(this::saveSnapshot).hasCauseInstanceOf(DigestMismatchException.class);
    restartDatabase();
    assertThat(database.getNode("/record").getData()).containsExactly(0);
  }

  @Test
  void sendsNoSnapshotOfTreeThatChangedWithoutTransaction() throws IOException, KeeperException {
    commitCreation("/record");
    database.getTree().deleteNode("/record", 0);
    var output = BinaryOutputArchive.getArchive(new ByteArrayOutputStream());

    assertThatThrownBy(() -> database.serializeSnapshot(output))
        .hasCauseInstanceOf(DigestMismatchException.class);
    assertThat(files.findFailure()).isPresent();
  }

  @Test
  void savesNoSnapshotOfTreeThatChangedWithoutTransaction() throws IOException, KeeperException {
    commitCreation("/record");
    database.getTree().deleteNode("/record", 0);

    assertThatThrownBy(this::saveSnapshot).hasCauseInstanceOf(DigestMismatchException.class);
    restartDatabase();
    assertThat(listNames()).containsExactly("record");
  }

  @Test
  void acceptsProposalsWhileEarlierOnesAreUncommitted() throws IOException {
    var random = new Random(1);
    var uncommittedRequests = new ArrayDeque<Request>();
    commitCreation("/parent");
    for (int count = 0; count < 2000; count++) {
      String path = (random.nextBoolean() ? "/" : "/parent/") + random.nextInt(3);
      DataNode node = leader.getNode(path);
      Request request;
      if (node == null) {
        request = proposeCreation(path);
      } else if (random.nextBoolean()) {
        request = proposeTransaction(OpCode.delete, new DeleteTxn(path));
      } else {
        var update = new SetDataTxn(path, new byte[count % 7], node.stat.getVersion() + 1);
        request = proposeTransaction(OpCode.setData, update);
      }
      database.append(request);
      uncommittedRequests.add(request);
      while (!uncommittedRequests.isEmpty() && random.nextBoolean()) {
        applyRequest(uncommittedRequests.remove());
      }
    }

    database.fastForwardDataBase();

    assertThat(database.getTree().getTreeDigest()).isEqualTo(leader.getTreeDigest());
  }

  @Test
  void countsReplayedTransactionsTowardNextSnapshot() throws IOException {
    commitCreation("/first");
    saveSnapshot();
    commitCreation("/second");
    restartDatabase();
    commitCreation("/third");
    restartDatabase();

    assertThat(database.getTxnCount()).isEqualTo(2);
    database.rollLog();
    assertThat(database.getTxnCount()).isZero();
  }

  private void assertNamesAfterTruncation(long zxid, String... expectedNames) throws IOException {
    database.truncateLog(zxid);
    assertThat(listNames()).containsExactly(expectedNames);
    restartDatabase();
    assertThat(listNames()).containsExactly(expectedNames);
  }

  private void openDatabase() throws IOException {
    var monitor =
        new DiskMonitor(
            DirectoryIdentity.readIdentity(directory),
            operation -> hook.interceptOperation(operation),
            Duration.ZERO);
    files = new DurableZooKeeperFiles(directory.toFile(), monitor);
    files.recoverLog(0);
    database = new VerifiedDatabase(files, 0);
  }

  private void restartDatabase() throws IOException {
    database.close();
    openDatabase();
    database.loadDataBase();
  }

  private Path saveSnapshot() {
    return files.save(database.getTree(), database.getSessionWithTimeOuts(), true).toPath();
  }

  private void commitCreation(String path) throws IOException {
    Request request = proposeCreation(path);
    database.append(request);
    database.commit();
    applyRequest(request);
  }

  private void applyRequest(Request request) {
    database.processTxn(request.getHdr(), request.getTxn(), request.getTxnDigest());
  }

  private Request proposeCreation(String path) {
    int parentVersion = leader.getNode(path.substring(0, path.lastIndexOf('/'))).stat.getCversion();
    return proposeTransaction(
        OpCode.create,
        new CreateTxn(path, new byte[1], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, parentVersion + 1));
  }

  private Request proposeTransaction(int type, Record transaction) {
    var header = new TxnHeader(1, 1, ++lastZxid, lastZxid, type);
    leader.processTxn(header, transaction);
    var request = new Request(1, 1, type, header, transaction, lastZxid);
    request.setTxnDigest(new TxnDigest(DIGEST_VERSION, leader.getTreeDigest()));
    return request;
  }

  private List<String> listNames() {
    return database.getNode("/").getChildren().stream()
        .filter(name -> !name.equals("zookeeper"))
        .toList();
  }

  private Path getPath(String name) {
    return files.getSnapDir().toPath().resolve(name);
  }

  /** Zeroes the bytes that follow the file's header. */
  private static void corruptFile(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(content, 16, 100, (byte) 0);
    Files.write(file, content);
  }
}
