package io.regionstore.coordinator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.apache.jute.Record;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.data.StatPersisted;
import org.apache.zookeeper.server.ByteBufferInputStream;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.DigestCalculator;
import org.apache.zookeeper.server.NodeHashMapImpl;
import org.apache.zookeeper.txn.CheckVersionTxn;
import org.apache.zookeeper.txn.CloseSessionTxn;
import org.apache.zookeeper.txn.CreateSessionTxn;
import org.apache.zookeeper.txn.CreateTxn;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.ErrorTxn;
import org.apache.zookeeper.txn.MultiTxn;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.Txn;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/**
 * Computes the digest that a tree will have after a proposal, without changing the tree. That
 * digest is the sum of the znodes' digests. The caller holds the tree's lock.
 */
final class DigestPredictor {
  /** A znode after the proposal {@code zxid}. {@code node} is null if that deletes it. */
  private record PendingNode(long zxid, @Nullable DataNode node) {}

  private final DataTree tree;

  /** In zxid order. */
  private final SequencedMap<String, PendingNode> pendingNodesByPath = new LinkedHashMap<>();

  private long lastZxid = -1;
  private long treeDigest;
  private boolean isDigestKnown;

  DigestPredictor(DataTree tree) {
    this.tree = tree;
  }

  /**
   * Takes every proposal after {@code lastAppliedZxid}, in order. After one of a type that {@code
   * LeaderStore} never causes, it returns nothing until the tree has applied all proposals.
   */
  OptionalLong predictDigest(TxnHeader header, @Nullable Record proposal, long lastAppliedZxid) {
    while (!pendingNodesByPath.isEmpty()
        && pendingNodesByPath.firstEntry().getValue().zxid() <= lastAppliedZxid) {
      pendingNodesByPath.pollFirstEntry();
    }
    if (lastZxid <= lastAppliedZxid) {
      treeDigest = tree.getTreeDigest();
      isDigestKnown = true;
    }
    lastZxid = header.getZxid();
    applyChange(header, proposal);
    return isDigestKnown ? OptionalLong.of(treeDigest) : OptionalLong.empty();
  }

  private void applyChange(TxnHeader header, @Nullable Record proposal) {
    switch (proposal) {
      case CreateTxn creation when !creation.getEphemeral() -> {
        updateParent(creation.getPath(), stat -> stat.setCversion(creation.getParentCVersion()));
        StatPersisted stat = DataTree.createStat(lastZxid, header.getTime(), 0);
        replaceNode(creation.getPath(), new DataNode(creation.getData(), 0L, stat));
      }
      case DeleteTxn deletion -> {
        updateParent(deletion.getPath(), _ -> {});
        replaceNode(deletion.getPath(), null);
      }
      case SetDataTxn update -> {
        StatPersisted stat = copyStat(findNode(update.getPath()));
        stat.setVersion(update.getVersion());
        stat.setMzxid(lastZxid);
        stat.setMtime(header.getTime());
        replaceNode(update.getPath(), new DataNode(update.getData(), 0L, stat));
      }
      case MultiTxn multi -> {
        if (multi.getTxns().stream().noneMatch(part -> part.getType() == OpCode.error)) {
          multi.getTxns().forEach(part -> applyChange(header, decodePart(part)));
        }
      }
      case CloseSessionTxn closure -> isDigestKnown &= closure.getPaths2Delete().isEmpty();
      case CheckVersionTxn _, CreateSessionTxn _, ErrorTxn _ -> {}
      case null, default -> isDigestKnown = false;
    }
  }

  /** Returns null for a type that {@code LeaderStore} never causes. */
  private static @Nullable Record decodePart(Txn part) {
    Record change =
        switch (part.getType()) {
          case OpCode.create -> new CreateTxn();
          case OpCode.delete -> new DeleteTxn();
          case OpCode.setData -> new SetDataTxn();
          case OpCode.check -> new CheckVersionTxn();
          default -> null;
        };
    if (change != null) {
      try {
        ByteBufferInputStream.byteBuffer2Record(ByteBuffer.wrap(part.getData()), change);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return change;
  }

  private void updateParent(String childPath, Consumer<StatPersisted> change) {
    String path = childPath.substring(0, childPath.lastIndexOf('/'));
    DataNode parent = findNode(path);
    if (parent != null) {
      StatPersisted stat = copyStat(parent);
      stat.setPzxid(lastZxid);
      change.accept(stat);
      replaceNode(path, new DataNode(parent.getData(), 0L, stat));
    }
  }

  private void replaceNode(String path, @Nullable DataNode node) {
    treeDigest += computeDigest(path, node) - computeDigest(path, findNode(path));
    pendingNodesByPath.putLast(path, new PendingNode(lastZxid, node));
  }

  private @Nullable DataNode findNode(String path) {
    PendingNode pending = pendingNodesByPath.get(path);
    return pending == null ? tree.getNode(path) : pending.node();
  }

  private static StatPersisted copyStat(@Nullable DataNode node) {
    var stat = new StatPersisted();
    if (node != null) {
      stat.copyFrom(node.stat);
    }
    return stat;
  }

  /** ZooKeeper exposes its digest function only through a map of znodes. */
  static long computeDigest(String path, @Nullable DataNode node) {
    var nodes = new NodeHashMapImpl(new DigestCalculator());
    if (node != null) {
      nodes.put(path, node);
    }
    return nodes.getDigest();
  }
}
