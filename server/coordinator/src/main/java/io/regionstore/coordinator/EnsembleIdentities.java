package io.regionstore.coordinator;

import io.regionstore.coordination.ClusterIdCheck;
import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import io.regionstore.coordination.CoordinatorMessages.EnsembleIdentity;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the disk epochs of different clusters apart. A disk gets its {@link EnsembleIdentity}
 * together with the first disk epoch that it stores. Once it has a disk epoch of its own, it never
 * takes another identity.
 */
final class EnsembleIdentities {
  private static final Logger LOGGER = LoggerFactory.getLogger(EnsembleIdentities.class);

  private EnsembleIdentities() {}

  static boolean hasIdentity(List<Long> knownDiskEpochs) {
    return knownDiskEpochs.stream().anyMatch(diskEpoch -> diskEpoch > 0);
  }

  /** Precedes a merge of {@code status}. Throws if its sender's directory is of another cluster. */
  static void mergeIdentity(DiskEpochRecord.Builder record, MemberStatus status) {
    if (!hasIdentity(status.getKnownDiskEpochsList())) {
      return;
    }
    EnsembleIdentity ownIdentity = record.getIdentity();
    EnsembleIdentity peerIdentity = status.getIdentity();
    boolean isAssigned = hasIdentity(record.getKnownDiskEpochsList());
    if (areDifferentClusters(ownIdentity.getClusterId(), peerIdentity.getClusterId())
        || (isAssigned && !isSameEnsemble(record, status))) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          ("the data directories of coordinator %d (%s) and coordinator %d (%s) belong to different"
                  + " clusters. Start the wrong one on its own directory, or on an empty one")
              .formatted(
                  status.getMemberIndex() + 1,
                  formatIdentity(peerIdentity),
                  record.getMemberIndex() + 1,
                  formatIdentity(ownIdentity)));
    }
    if (!isAssigned) {
      record.mergeIdentity(peerIdentity);
    }
  }

  /** An id of 0 is unknown. */
  static boolean areDifferentClusters(long firstClusterId, long secondClusterId) {
    return firstClusterId != 0 && secondClusterId != 0 && firstClusterId != secondClusterId;
  }

  /** Returns 0 if {@code tree} has no cluster id. */
  static long getClusterId(DataTree tree) {
    DataNode node = tree.getNode(ClusterIdCheck.PATH);
    byte[] value = node == null ? null : node.getData();
    return value == null || value.length != Long.BYTES ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Returns the cluster id in the readable part of a stopped member's data, or 0. Blocks. */
  static long readClusterId(Path zooKeeperDirectory) throws IOException {
    if (Files.notExists(zooKeeperDirectory)) {
      return 0;
    }
    var files = new FileTxnSnapLog(zooKeeperDirectory.toFile(), zooKeeperDirectory.toFile());
    var tree = new SnapshotAwareTree(_ -> {});
    try {
      files.restore(tree, new HashMap<>(), (_, _, _) -> {});
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("Cannot read all of {}: {}", zooKeeperDirectory, exception.toString());
    }
    // The tree also has the znodes of a snapshot that has failed its checksum.
    boolean isSnapshotIntact = files.getLastSnapshotInfo() != null;
    files.close();
    return isSnapshotIntact ? getClusterId(tree) : 0;
  }

  /**
   * Ensembles of release 0.2.0 or older all have {@code ensembleId=0}. If such a peer cannot show a
   * cluster id either, it may raise no disk epoch but its own.
   */
  private static boolean isSameEnsemble(DiskEpochRecord.Builder record, MemberStatus status) {
    boolean isUnidentified =
        status.hasIdentity()
            && status.getIdentity().equals(EnsembleIdentity.getDefaultInstance())
            && record.getIdentity().getClusterId() != 0;
    return record.getIdentity().getEnsembleId() == status.getIdentity().getEnsembleId()
        && !(isUnidentified && raisesOtherDiskEpochs(record, status));
  }

  private static boolean raisesOtherDiskEpochs(
      DiskEpochRecord.Builder record, MemberStatus status) {
    return IntStream.range(0, record.getKnownDiskEpochsCount())
        .filter(index -> index != status.getMemberIndex())
        .anyMatch(index -> status.getKnownDiskEpochs(index) > record.getKnownDiskEpochs(index));
  }

  private static String formatIdentity(EnsembleIdentity identity) {
    return "ensembleId=%x, clusterId=%x"
        .formatted(identity.getEnsembleId(), identity.getClusterId());
  }
}
