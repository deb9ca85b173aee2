package io.regionstore.coordinator;

import static java.util.stream.Collectors.toUnmodifiableMap;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.coordination.CoordinatorMessages.PinRecord;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The evidence with which a minimal majority restarts without the absent members.
 *
 * <p>While only a minimal majority serves, each of its members stores a pin: it neither leads nor
 * follows the others, the excluded members. A transaction that is committed after the pins' log
 * positions is thus on every disk of that majority, and one rollback cannot remove it.
 *
 * <p>A newer disk epoch of an excluded member makes a pin obsolete. A member releases its pin only
 * when a second member of the majority has stored that disk epoch too ({@link
 * DiskEpochFile#mergeResponse}), so one rollback cannot make all pins valid again.
 *
 * <p>Confined to the event loop, except for {@link #isExcluded}.
 */
final class QuorumPin {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumPin.class);

  /** A peer that refuses connections must restart, and then needs both other members anyway. */
  private static final int STOPPED_PEER_DISK_EPOCHS = 2;

  /** Excluding a peer that is only paused or partitioned costs availability, so it comes late. */
  private static final int UNRESPONSIVE_PEER_DISK_EPOCHS = 60;

  private final Ensemble ensemble;
  private final EmbeddedZooKeeper zooKeeper;
  private final DiskEpochFile diskEpochs;
  private final PeerExchange peers;

  /** By member index, for how many disk epochs of this member the known one has not changed. */
  private final long[] unchangedCounts;

  private List<Long> previousDiskEpochs;

  /** The members that are excluded while the pin is being stored. */
  private volatile Set<Integer> pendingIndexes = Set.of();

  QuorumPin(
      Ensemble ensemble,
      EmbeddedZooKeeper zooKeeper,
      DiskEpochFile diskEpochs,
      PeerExchange peers) {
    this.ensemble = ensemble;
    this.zooKeeper = zooKeeper;
    this.diskEpochs = diskEpochs;
    this.peers = peers;
    this.unchangedCounts = new long[ensemble.getMemberCount()];
    this.previousDiskEpochs = diskEpochs.getKnownDiskEpochs();
  }

  /** Returns whether this member must not lead or follow that member. Thread-safe. */
  boolean isExcluded(int memberIndex) {
    return pendingIndexes.contains(memberIndex)
        || diskEpochs.getPin().containsExcludedDiskEpochs(memberIndex);
  }

  /** Stores a pin if exactly a minimal majority serves. Called once per disk epoch. */
  CompletableFuture<Void> pinMinimalMajority() {
    Map<Integer, Long> absentDiskEpochs = updateAbsentDiskEpochs();
    if (diskEpochs.getPin().hasLogPosition()
        || absentDiskEpochs.size() != ensemble.getQuorumPeerCount()
        || peers.countServingPeers() != ensemble.getQuorumPeerCount()) {
      return Futures.completedVoid();
    }
    // The exclusion takes effect before the position is read, so no transaction falls in between.
    pendingIndexes = absentDiskEpochs.keySet();
    return zooKeeper
        .findProposedPosition()
        .map(position -> storePin(absentDiskEpochs, position))
        .orElseGet(Futures::completedVoid)
        .whenComplete((_, _) -> pendingIndexes = Set.of());
  }

  /**
   * If every member of the majority holds the same pin, returns the position after which each
   * committed transaction was logged by all of them. The response of a peer whose pin is obsolete
   * has released this member's pin.
   */
  Optional<LogPosition> findConfirmedPosition() {
    PinRecord ownPin = diskEpochs.getPin();
    List<LogPosition> positions =
        Stream.concat(Stream.of(ownPin), streamPeerPins())
            .filter(pin -> pin.getExcludedDiskEpochsMap().equals(ownPin.getExcludedDiskEpochsMap()))
            .filter(PinRecord::hasLogPosition)
            .map(PinRecord::getLogPosition)
            .toList();
    return positions.size() > ensemble.getQuorumPeerCount()
        ? positions.stream().max(LeaderApproval.POSITION_ORDER)
        : Optional.empty();
  }

  /** Returns the highest disk epoch at which the pin of a responding peer excludes this member. */
  Optional<Long> findOwnExcludedDiskEpoch() {
    return streamPeerPins()
        .flatMap(pin -> Stream.ofNullable(pin.getExcludedDiskEpochsMap().get(ensemble.ownIndex())))
        .max(Long::compare);
  }

  private Stream<PinRecord> streamPeerPins() {
    return peers.listCurrentStatuses().stream().map(MemberStatus::getPin);
  }

  /** Returns the known disk epoch of each absent peer, by member index. */
  private Map<Integer, Long> updateAbsentDiskEpochs() {
    List<Long> knownDiskEpochs = diskEpochs.getKnownDiskEpochs();
    for (int index : ensemble.listPeerIndexes()) {
      boolean isUnchanged = knownDiskEpochs.get(index).equals(previousDiskEpochs.get(index));
      unchangedCounts[index] = isUnchanged ? unchangedCounts[index] + 1 : 0;
    }
    previousDiskEpochs = knownDiskEpochs;
    return peers.listFailedPeers().stream()
        .filter(this::isAbsent)
        .collect(toUnmodifiableMap(index -> index, knownDiskEpochs::get));
  }

  private boolean isAbsent(int peerIndex) {
    return unchangedCounts[peerIndex]
        >= (peers.isConnectionRefused(peerIndex)
            ? STOPPED_PEER_DISK_EPOCHS
            : UNRESPONSIVE_PEER_DISK_EPOCHS);
  }

  private CompletableFuture<Void> storePin(
      Map<Integer, Long> excludedDiskEpochs, LogPosition position) {
    LOGGER.info(
        "Pinning the quorum without {}, so that it can restart without waiting",
        excludedDiskEpochs.keySet().stream().map(diskEpochs::getMemberName).toList());
    return diskEpochs.storePin(
        PinRecord.newBuilder()
            .putAllExcludedDiskEpochs(excludedDiskEpochs)
            .setLogPosition(position)
            .build());
  }
}
