package io.regionstore.fileservice.server;

import io.regionstore.fileservice.wire.DiskIdentity;
import io.regionstore.fileservice.wire.DiskRecord;
import io.regionstore.fileservice.wire.IncarnationRange;
import io.regionstore.fileservice.wire.ServerRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The disks on which one file server name has run. A replica accepts appends only in the
 * incarnation that created it, so a disk that returns unchanged still has every write of its own
 * incarnations, whatever ran under its name meanwhile.
 */
record DiskHistory(ServerRecord server) {
  /** Bounds the replaced disks of a record, and the incarnation ranges of a disk. */
  private static final int MAX_ENTRY_COUNT = 16;

  /** Returns whether {@code identity} has every published disk epoch of {@code disk}. */
  static boolean isCurrent(DiskIdentity identity, DiskRecord disk) {
    return identity.getDiskId() == disk.getDiskId()
        && identity.getDiskEpoch() >= disk.getDiskEpoch();
  }

  /**
   * As {@link #isCurrent}, but also for a data directory that has since run with other journals.
   */
  static boolean isDataCurrent(DiskIdentity identity, DiskRecord disk) {
    return isCurrent(identity, disk)
        || identity.getPreviousDisksList().contains(clearIncarnations(disk));
  }

  /** Returns 0 for the identity of an empty directory. */
  static long getDataDirectoryId(DiskIdentity identity) {
    return identity.getDataDirectoryId() == 0
        ? identity.getDiskId()
        : identity.getDataDirectoryId();
  }

  /**
   * Returns the disks that {@code data} can form again with another journal than {@code journal}.
   */
  List<DiskRecord> listPreviousDisks(DiskIdentity data, DiskIdentity journal) {
    return streamDisks()
        .filter(disk -> isDataCurrent(data, disk) && disk.getDiskId() != journal.getDiskId())
        .map(DiskHistory::clearIncarnations)
        .toList();
  }

  /** Returns the incarnations of all disks that meet {@code condition}. */
  List<IncarnationRange> listIncarnations(Predicate<DiskRecord> condition) {
    return streamDisks()
        .filter(condition)
        .flatMap(disk -> disk.getIncarnationsList().stream())
        .toList();
  }

  /** Returns the newest disk that meets {@code condition}. */
  Optional<DiskRecord> findDisk(Predicate<DiskRecord> condition) {
    return streamDisks().filter(condition).findFirst();
  }

  /**
   * Returns the disk of the last incarnation if {@code isPresent} holds only for earlier disks. A
   * refused start does not change the result.
   */
  Optional<DiskRecord> findLastDiskIfEarlierHasReturned(Predicate<DiskRecord> isPresent) {
    return streamDisks()
        .findFirst()
        .filter(lastDisk -> !isPresent.test(lastDisk) && findDisk(isPresent).isPresent());
  }

  DiskRecord getPublishedDisk() {
    return DiskRecord.newBuilder()
        .setDiskId(server.getDiskId())
        .setDiskEpoch(server.getDiskEpoch())
        .addIncarnations(
            IncarnationRange.newBuilder()
                .setFirst(server.getFirstCurrentIncarnation())
                .setLast(server.getIncarnation()))
        .addAllIncarnations(
            server.getEarlierCurrentIncarnationsList().stream().limit(MAX_ENTRY_COUNT).toList())
        .build();
  }

  /** Returns the record in which later incarnations run on {@code disk}. */
  ServerRecord.Builder switchToDisk(DiskRecord disk) {
    if (disk.getDiskId() == server.getDiskId()) {
      return server.toBuilder();
    }
    var replacedDisks =
        new ArrayList<>(streamDisks().filter(it -> it.getDiskId() != disk.getDiskId()).toList());
    if (replacedDisks.size() > MAX_ENTRY_COUNT) {
      // Repeated starts on new empty directories must not evict the disk that preceded them.
      replacedDisks.remove(MAX_ENTRY_COUNT / 2);
    }
    return server.toBuilder()
        .setDiskId(disk.getDiskId())
        .setFirstCurrentIncarnation(server.getIncarnation() + 1)
        .clearEarlierCurrentIncarnations()
        .addAllEarlierCurrentIncarnations(disk.getIncarnationsList())
        .clearReplacedDisks()
        .addAllReplacedDisks(replacedDisks);
  }

  private static DiskRecord clearIncarnations(DiskRecord disk) {
    return disk.toBuilder().clearIncarnations().build();
  }

  private Stream<DiskRecord> streamDisks() {
    return Stream.concat(Stream.of(getPublishedDisk()), server.getReplacedDisksList().stream())
        .filter(disk -> disk.getDiskId() != 0);
  }
}
