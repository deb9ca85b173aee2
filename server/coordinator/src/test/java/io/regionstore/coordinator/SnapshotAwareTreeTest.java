package io.regionstore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.util.SerializeUtils;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.MultiTxn;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.Txn;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower loads a snapshot that has three of four transactions, and then replays all four. */
class SnapshotAwareTreeTest {
  private record Transaction(TxnHeader header, CreateTxn body, TxnDigest digest) {}

  private static final int DIGEST_VERSION = 2;

  private final DataTree leader = new DataTree();
  private final List<Transaction> transactions = new ArrayList<>();
  private final ByteArrayOutputStream snapshot = new ByteArrayOutputStream();

  @BeforeEach
  void sendSnapshotDuringWrites() throws IOException {
    for (int zxid = 1; zxid <= 3; zxid++) {
      transactions.add(commitCreate(zxid));
    }
    SerializeUtils.serializeSnapshot(
        leader, BinaryOutputArchive.getArchive(snapshot), new HashMap<>());
    transactions.add(commitCreate(4));
  }

  @Test
  void zooKeeperReportsAMismatchThatEndsByItself() throws IOException {
    assertThat(replayOverSnapshot(new DataTree())).containsExactly(false, false, true, true);
  }

  @Test
  void reportsOnlyADivergence() throws IOException {
    var mismatches = new ArrayList<IOException>();
    var follower = new SnapshotAwareTree(mismatches::add);
    assertThat(replayOverSnapshot(follower)).containsOnly(true);
    follower.finishReplay();

    commitCreate(5);

    Transaction transaction = commitCreate(6);
    assertThatThrownBy(() -> applyAndCompare(follower, transaction))
        .hasCauseInstanceOf(DigestMismatchException.class);
    assertThat(mismatches).singleElement().asString().endsWith("zxid=0x6");
  }

  @Test
  void reportsASnapshotThatNeverMatches() {
    var follower = new SnapshotAwareTree(_ -> {});
    applyAndCompare(follower, transactions.getLast());

    assertThatThrownBy(follower::finishReplay).isInstanceOf(DigestMismatchException.class);
  }

  @Test
  void acceptsProposalWithSeveralWritesOnlyWithItsDigest() throws IOException {
    var follower = new SnapshotAwareTree(_ -> {});
    transactions.forEach(transaction -> applyAndCompare(follower, transaction));
    var group =
        new MultiTxn(
            List.of(
                encodePart(
                    ZooDefs.OpCode.create,
                    new CreateTxn("/1/child", new byte[1], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, 1)),
                encodePart(ZooDefs.OpCode.setData, new SetDataTxn("/1", new byte[2], 1)),
                encodePart(ZooDefs.OpCode.delete, new DeleteTxn("/2"))));
    var header = new TxnHeader(1, 5, 5, 5, ZooDefs.OpCode.multi);
    leader.processTxn(header, group);
    var digest = new TxnDigest(DIGEST_VERSION, leader.getTreeDigest());

    follower.verifyProposal(header, group, digest);

    var laterGroup = new MultiTxn(List.of(encodePart(ZooDefs.OpCode.delete, new DeleteTxn("/3"))));
    assertThatThrownBy(
            () ->
                follower.verifyProposal(
                    new TxnHeader(1, 6, 6, 6, ZooDefs.OpCode.multi), laterGroup, digest))
        .isInstanceOf(DivergenceException.class);
  }

  private static Txn encodePart(int operationCode, Record change) throws IOException {
    var bytes = new ByteArrayOutputStream();
    change.serialize(BinaryOutputArchive.getArchive(bytes), "request");
    return new Txn(operationCode, bytes.toByteArray());
  }

  private Transaction commitCreate(int zxid) {
    var header = new TxnHeader(1, zxid, zxid, zxid, ZooDefs.OpCode.create);
    var body = new CreateTxn("/" + zxid, new byte[1], ZooDefs.Ids.OPEN_ACL_UNSAFE, false, zxid);
    leader.processTxn(header, body);
    return new Transaction(header, body, new TxnDigest(DIGEST_VERSION, leader.getTreeDigest()));
  }

  private List<Boolean> replayOverSnapshot(DataTree follower) throws IOException {
    SerializeUtils.deserializeSnapshot(
        follower,
        BinaryInputArchive.getArchive(new ByteArrayInputStream(snapshot.toByteArray())),
        new HashMap<>());
    return transactions.stream()
        .map(transaction -> applyAndCompare(follower, transaction))
        .toList();
  }

  private static boolean applyAndCompare(DataTree tree, Transaction transaction) {
    tree.processTxn(transaction.header, transaction.body);
    return tree.compareDigest(transaction.header, transaction.body, transaction.digest);
  }
}
