package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import io.regionstore.runtime.StoreException;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Adapts a member's record to a longer or shorter setting {@code coordinators}.
 *
 * <p>An added member is recorded as one whose disk was wiped. It therefore votes only after a
 * quorum of five has served without it, which takes all three original members, and so has every
 * record. See journal/decisions/coordinator-growth.md.
 */
final class EnsembleGrowth {
  /** Above the epoch of an empty disk. An admitted member has a higher one. */
  private static final long ADDED_MEMBER_DISK_EPOCH = 1;

  private static final int ORIGINAL_MEMBER_COUNT = 3;

  private EnsembleGrowth() {}

  /**
   * Returns whether no added member has been admitted, and the members whose index matches {@code
   * isLost} are a majority of the original ones. These may still have the list of three, with which
   * they never learn of their declarations.
   */
  static boolean canFormOriginalQuorum(DiskEpochRecord record, IntPredicate isLost) {
    int memberCount = record.getKnownDiskEpochsCount();
    return memberCount > ORIGINAL_MEMBER_COUNT
        && IntStream.range(ORIGINAL_MEMBER_COUNT, memberCount)
            .noneMatch(index -> isKnownAsAdmitted(record, index))
        && IntStream.range(0, ORIGINAL_MEMBER_COUNT).filter(isLost).count()
            > ORIGINAL_MEMBER_COUNT / 2;
  }

  private static boolean isKnownAsAdmitted(DiskEpochRecord record, int index) {
    long diskEpoch = record.getKnownDiskEpochs(index);
    return record.containsKnownIncarnations(index)
        || (diskEpoch > ADDED_MEMBER_DISK_EPOCH && !DiskEpochFile.isLostDiskEpoch(diskEpoch));
  }

  /** Throws {@code INVALID_ARGUMENT} if a change to {@code memberCount} could lose records. */
  static void resizeRecord(DiskEpochRecord.Builder record, int memberCount) {
    if (memberCount > record.getKnownDiskEpochsCount()) {
      addMembers(record, memberCount - record.getKnownDiskEpochsCount());
    } else if (memberCount < record.getKnownDiskEpochsCount()) {
      removeUnadmittedMembers(record, memberCount);
    }
  }

  private static void addMembers(DiskEpochRecord.Builder record, int addedCount) {
    List<Long> diskEpochs = record.getKnownDiskEpochsList();
    // A declaration would let the added members vote without data.
    StoreException.checkArgument(
        diskEpochs.stream().noneMatch(DiskEpochFile::isLostDiskEpoch),
        "cannot add coordinators while one is declared lost: restore the setting coordinators to its %d addresses, and replace that one first"
            .formatted(diskEpochs.size()));
    long diskEpoch = EnsembleIdentities.hasIdentity(diskEpochs) ? ADDED_MEMBER_DISK_EPOCH : 0;
    record
        .addAllKnownDiskEpochs(Collections.nCopies(addedCount, diskEpoch))
        .addAllMemberNames(Collections.nCopies(addedCount, ""));
  }

  /** Two original members store an added member's admission before it votes, and refuse this. */
  private static void removeUnadmittedMembers(DiskEpochRecord.Builder record, int memberCount) {
    DiskEpochRecord original = record.build();
    int originalCount = original.getKnownDiskEpochsCount();
    for (int index = memberCount; index < originalCount; index++) {
      StoreException.checkArgument(
          original.getKnownDiskEpochs(index) <= ADDED_MEMBER_DISK_EPOCH
              && !original.containsKnownIncarnations(index),
          "the data directory belongs to coordinator %d of %d, and their number cannot shrink to %d: restore the setting coordinators"
              .formatted(original.getMemberIndex() + 1, originalCount, memberCount));
      if (original.getPin().containsExcludedDiskEpochs(index)) {
        record.clearPin();
      }
    }
    record
        .clearKnownDiskEpochs()
        .addAllKnownDiskEpochs(original.getKnownDiskEpochsList().subList(0, memberCount))
        .clearMemberNames()
        .addAllMemberNames(original.getMemberNamesList().subList(0, memberCount));
  }
}
