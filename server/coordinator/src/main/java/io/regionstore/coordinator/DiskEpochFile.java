package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorMessages.DiskEpochRecord;
import io.regionstore.coordination.CoordinatorMessages.EnsembleIdentity;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.coordination.CoordinatorMessages.PinRecord;
import io.regionstore.coordination.DiskTasks;
import io.regionstore.coordination.DiskTasks.DiskSupplier;
import io.regionstore.runtime.DurableFiles;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's durable {@link DiskEpochRecord}. Only what is on disk can be read from it, so
 * nothing is published before it is durable. Only the event loop writes, and any thread may read.
 *
 * <pre>
 * file "generations" = checksum:int32 formatVersion:int32 DiskEpochRecord
 * </pre>
 *
 * Numbers are big-endian, and the checksum is the CRC32C of all that follows it. A file that is
 * absent or fails its checksum represents an empty disk.
 */
final class DiskEpochFile {
  /** A read error, which may be transient. */
  static final class UnreadableFileException extends StoreException {
    private static final long serialVersionUID = 1;

    UnreadableFileException(Path file, IOException cause) {
      super(ErrorCode.UNAVAILABLE, "%s is unreadable: %s".formatted(file, cause), cause);
    }
  }

  static final String FILE_NAME = "generations";

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskEpochFile.class);

  /** All versions have one layout. Version 3 prevents the start of releases up to 0.3.0. */
  private static final int FORMAT_VERSION = 3;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_QUEUED_UPDATES = 64;

  /**
   * A declaration raises a member's known disk epoch to the next multiple of this, which a disk
   * takes 136 years to reach. Every disk of that member is then old, and the declaration lapses
   * when the member has retired its data and passes that disk epoch.
   */
  private static final long LOST_DISK_EPOCH_STEP = 1L << 32;

  private final Environment environment;
  private final Path directory;
  private final Ensemble ensemble;
  private final DiskMonitor monitor;
  private volatile DiskEpochRecord record;
  private CompletableFuture<Void> lastUpdate = Futures.completedVoid();
  private int queuedUpdateCount;
  private boolean isClosed;

  private DiskEpochFile(
      Environment environment,
      Path directory,
      Ensemble ensemble,
      DiskMonitor monitor,
      DiskEpochRecord record) {
    this.environment = environment;
    this.directory = directory;
    this.ensemble = ensemble;
    this.monitor = monitor;
    this.record = record;
  }

  /**
   * Blocks. Throws if the directory belongs to another member, or to a newer format. {@code
   * clusterIdReader} is called if the file has no {@link EnsembleIdentity}. A read error throws
   * {@link UnreadableFileException}, unless {@code isDataExpendable}: the disk then counts as
   * empty.
   */
  static DiskEpochFile open(
      Environment environment,
      Path directory,
      Ensemble ensemble,
      String ownName,
      DiskMonitor monitor,
      DiskSupplier<Long> clusterIdReader,
      boolean isDataExpendable)
      throws IOException {
    DiskEpochRecord record =
        readRecord(directory.resolve(FILE_NAME), isDataExpendable)
            .orElse(
                DiskEpochRecord.newBuilder()
                    .setMemberIndex(ensemble.ownIndex())
                    .addAllKnownDiskEpochs(Collections.nCopies(ensemble.getMemberCount(), 0L))
                    .build());
    if (record.getMemberIndex() != ensemble.ownIndex()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s belongs to coordinator %d of %d, but this is coordinator %d of %d"
              .formatted(
                  directory,
                  record.getMemberIndex() + 1,
                  record.getKnownDiskEpochsCount(),
                  ensemble.ownIndex() + 1,
                  ensemble.getMemberCount()));
    }
    DiskEpochRecord.Builder builder = record.toBuilder();
    if (builder.getMemberNamesCount() == 0) {
      builder.addAllMemberNames(Collections.nCopies(builder.getKnownDiskEpochsCount(), ""));
    }
    EnsembleGrowth.resizeRecord(builder, ensemble.getMemberCount());
    builder.setMemberNames(ensemble.ownIndex(), ownName);
    if (builder.getIdentity().equals(EnsembleIdentity.getDefaultInstance())) {
      builder.getIdentityBuilder().setClusterId(clusterIdReader.get());
    }
    return new DiskEpochFile(environment, directory, ensemble, monitor, builder.build());
  }

  DiskEpochRecord getRecord() {
    return record;
  }

  boolean hasIdentity() {
    return EnsembleIdentities.hasIdentity(getKnownDiskEpochs());
  }

  /** Returns whether the identity is from a peer, and this disk has never been admitted. */
  boolean hasUnusedIdentity() {
    return hasIdentity() && getDiskEpoch() == 0;
  }

  /** Removes all that peers have reported. {@code clusterId} is that of this disk's data, or 0. */
  CompletableFuture<Void> discardUnusedIdentity(long clusterId) {
    return updateRecord(
        builder -> {
          int memberCount = builder.getKnownDiskEpochsCount();
          builder
              .clearKnownDiskEpochs()
              .addAllKnownDiskEpochs(Collections.nCopies(memberCount, 0L))
              .clearKnownIncarnations()
              .setIdentity(EnsembleIdentity.newBuilder().setClusterId(clusterId));
        });
  }

  long getDiskEpoch() {
    return record.getDiskEpoch();
  }

  List<Long> getKnownDiskEpochs() {
    return record.getKnownDiskEpochsList();
  }

  /** Returns whether this member is known to have reached a state that its disk lacks. */
  boolean isDiskOld() {
    return record.getKnownDiskEpochs(record.getMemberIndex()) > record.getDiskEpoch()
        || isSuperseded();
  }

  /** Returns whether a process of this member has started on another disk since this one. */
  boolean isSuperseded() {
    return record.getKnownIncarnationsOrDefault(record.getMemberIndex(), 0)
        > record.getIncarnation();
  }

  List<String> getMemberNames() {
    return record.getMemberNamesList();
  }

  /** Returns the member's process name, or its address if the name is unknown. */
  String getMemberName(int memberIndex) {
    String name = record.getMemberNames(memberIndex);
    return name.isEmpty() ? ensemble.members().get(memberIndex).toString() : name;
  }

  boolean isDeclaredLost(int memberIndex) {
    return isLostDiskEpoch(record.getKnownDiskEpochs(memberIndex));
  }

  /** Returns the indexes of the peers that are declared lost. */
  List<Integer> listLostPeers() {
    return ensemble.listPeerIndexes().stream().filter(this::isDeclaredLost).toList();
  }

  /** Returns an empty record if there is no {@link QuorumPin}. */
  PinRecord getPin() {
    return record.getPin();
  }

  boolean isPinObsolete() {
    return isObsolete(getPin(), getKnownDiskEpochs());
  }

  /**
   * Also passes two disk epochs, so a copy of this disk without the pin is old even after its own
   * admission. It could otherwise serve with an excluded member, while this disk uses the pin.
   */
  CompletableFuture<Void> storePin(PinRecord pin) {
    return updateRecord(
        builder -> {
          if (!isDiskOld()) {
            passKnownDiskEpoch(builder.setPin(pin));
            passKnownDiskEpoch(builder);
          }
        });
  }

  /** Idempotent. */
  CompletableFuture<Void> declareLost(int memberIndex) {
    return updateRecord(
        builder -> {
          long diskEpoch = Math.max(1, builder.getKnownDiskEpochs(memberIndex));
          raiseDiskEpoch(
              builder,
              memberIndex,
              Math.ceilDiv(diskEpoch, LOST_DISK_EPOCH_STEP) * LOST_DISK_EPOCH_STEP);
        });
  }

  /**
   * Raises each known disk epoch to that in {@code status}. Fails if that is of another cluster.
   */
  CompletableFuture<Void> mergeDiskEpochs(MemberStatus status) {
    return updateRecord(builder -> raiseDiskEpochs(builder, status));
  }

  /**
   * Stores the disk epochs and names in a peer's response. Releases the pin if the peer belongs to
   * the pinned majority and has stored a disk epoch that makes the pin obsolete.
   */
  CompletableFuture<Void> mergeResponse(int peerIndex, MemberStatus status) {
    return updateRecord(
        builder -> {
          raiseDiskEpochs(builder, status);
          for (int index = 0; index < status.getMemberNamesCount(); index++) {
            if (index == peerIndex || builder.getMemberNames(index).isEmpty()) {
              builder.setMemberNames(index, status.getMemberNames(index));
            }
          }
          if (!builder.getPin().containsExcludedDiskEpochs(peerIndex)
              && isObsolete(builder.getPin(), status.getKnownDiskEpochsList())) {
            builder.clearPin();
          }
        });
  }

  /**
   * Starts the next disk epoch, unless the disk has turned out to be old.
   *
   * @param dataDescriber sets the fields that describe the ZooKeeper data
   */
  CompletableFuture<Void> advanceDiskEpoch(Consumer<DiskEpochRecord.Builder> dataDescriber) {
    return updateRecord(
        builder -> {
          dataDescriber.accept(builder);
          if (!isDiskOld()) {
            passKnownDiskEpoch(builder);
          }
        });
  }

  /** Starts the next disk epoch and incarnation, unless the disk has turned out to be old. */
  CompletableFuture<Void> admitDisk() {
    return updateRecord(
        builder -> {
          if (!hasIdentity()) {
            builder.getIdentityBuilder().setEnsembleId(environment.getRandom().nextLong());
          }
          if (!isDiskOld()) {
            startIncarnation(builder, getKnownStartCount() + 1);
          }
        });
  }

  /**
   * Makes an old disk current. Its ZooKeeper data must have been retired.
   *
   * <p>An absent peer may have stored a start or renewal of the lost disk that no other peer knows.
   * Its return would supersede a lower incarnation. So a renewal skips one start, and passes the
   * peers' mean disk epoch, which has risen since any earlier renewal.
   */
  CompletableFuture<Void> renewDisk() {
    return updateRecord(
        builder ->
            startIncarnation(
                builder.clearSyncedZxid(),
                Math.max(getKnownStartCount() + 2, computeMeanPeerDiskEpoch())));
  }

  /** Rejects further updates, and completes when the earlier ones have ended. */
  CompletableFuture<Void> close() {
    isClosed = true;
    return Futures.awaitEnd(lastUpdate);
  }

  static boolean isLostDiskEpoch(long diskEpoch) {
    return diskEpoch > 0 && diskEpoch % LOST_DISK_EPOCH_STEP == 0;
  }

  private static boolean isObsolete(PinRecord pin, List<Long> knownDiskEpochs) {
    return pin.getExcludedDiskEpochsMap().entrySet().stream()
        .anyMatch(excluded -> knownDiskEpochs.get(excluded.getKey()) > excluded.getValue());
  }

  private static void raiseDiskEpochs(DiskEpochRecord.Builder builder, MemberStatus status) {
    EnsembleIdentities.mergeIdentity(builder, status);
    for (int index = 0; index < builder.getKnownDiskEpochsCount(); index++) {
      long incarnation = status.getKnownIncarnationsOrDefault(index, 0);
      if (incarnation > builder.getKnownIncarnationsOrDefault(index, 0)) {
        builder.putKnownIncarnations(index, incarnation);
      }
      // The disk epoch of a superseded process would make the disk of its replacement old.
      if (index != status.getMemberIndex()
          || status.getIncarnation() >= builder.getKnownIncarnationsOrDefault(index, 0)) {
        raiseDiskEpoch(builder, index, status.getKnownDiskEpochs(index));
      }
    }
  }

  private static void raiseDiskEpoch(DiskEpochRecord.Builder builder, int index, long diskEpoch) {
    if (diskEpoch <= builder.getKnownDiskEpochs(index)) {
      return;
    }
    builder.setKnownDiskEpochs(index, diskEpoch);
    // A pinned majority that has lost a member can never serve again.
    if (isLostDiskEpoch(diskEpoch) && !builder.getPin().containsExcludedDiskEpochs(index)) {
      builder.clearPin();
    }
  }

  private long getKnownStartCount() {
    return record.getKnownIncarnationsOrDefault(record.getMemberIndex(), 0) >>> Integer.SIZE;
  }

  /** Omits the steps of declarations, and leaves half of the start counts for later starts. */
  private long computeMeanPeerDiskEpoch() {
    return (long)
        ensemble.listPeerIndexes().stream()
            .mapToLong(index -> record.getKnownDiskEpochs(index) % (LOST_DISK_EPOCH_STEP / 4))
            .average()
            .orElse(0);
  }

  private void startIncarnation(DiskEpochRecord.Builder builder, long startCount) {
    passKnownDiskEpoch(builder);
    int ownIndex = builder.getMemberIndex();
    // The random bits order the concurrent starts of two processes with one address.
    long incarnation =
        (startCount << Integer.SIZE) | Integer.toUnsignedLong(environment.getRandom().nextInt());
    builder.setIncarnation(incarnation).putKnownIncarnations(ownIndex, incarnation);
  }

  private static void passKnownDiskEpoch(DiskEpochRecord.Builder builder) {
    long diskEpoch = builder.getKnownDiskEpochs(builder.getMemberIndex()) + 1;
    builder.setDiskEpoch(diskEpoch).setKnownDiskEpochs(builder.getMemberIndex(), diskEpoch);
  }

  private CompletableFuture<Void> updateRecord(Consumer<DiskEpochRecord.Builder> change) {
    if (isClosed) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "the coordinator has stopped");
    }
    if (queuedUpdateCount >= MAX_QUEUED_UPDATES) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "writes to " + directory + " are stalled");
    }
    queuedUpdateCount++;
    lastUpdate =
        Futures.awaitEnd(lastUpdate)
            .thenCompose(_ -> writeRecord(change))
            .whenComplete((_, _) -> queuedUpdateCount--);
    return lastUpdate;
  }

  private CompletableFuture<Void> writeRecord(Consumer<DiskEpochRecord.Builder> change) {
    DiskEpochRecord.Builder builder = record.toBuilder();
    change.accept(builder);
    DiskEpochRecord newRecord = builder.build();
    if (newRecord.equals(record)) {
      return Futures.completedVoid();
    }
    DiskTasks.DiskTask write =
        () ->
            DurableFiles.replaceFile(
                directory.resolve(FILE_NAME), encodeRecord(newRecord), monitor::checkDirectory);
    return DiskTasks.runOnDisk(
            environment, () -> monitor.runOperation(DiskHook.Operation.WRITE, write))
        .thenRun(() -> record = newRecord);
  }

  static byte[] encodeRecord(DiskEpochRecord record) {
    ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + record.getSerializedSize());
    buffer.putInt(0).putInt(FORMAT_VERSION).put(record.toByteArray());
    return buffer.putInt(0, computeChecksum(buffer.array())).array();
  }

  static Optional<DiskEpochRecord> readRecord(Path file, boolean isDataExpendable)
      throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    byte[] content;
    // A failure to open the file, such as a missing permission, is not a fault of the disk.
    try (InputStream input = Files.newInputStream(file)) {
      try {
        content = input.readAllBytes();
      } catch (IOException exception) {
        if (!isDataExpendable) {
          throw new UnreadableFileException(file, exception);
        }
        LOGGER.warn("{} is unreadable, so this disk counts as empty", file, exception);
        return Optional.empty();
      }
    }
    ByteBuffer buffer = ByteBuffer.wrap(content);
    if (content.length < HEADER_BYTES || buffer.getInt() != computeChecksum(content)) {
      LOGGER.warn("{} fails its checksum, so this disk counts as empty", file);
      return Optional.empty();
    }
    int formatVersion = buffer.getInt();
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has format version %d, expected 1 to %d"
              .formatted(file, formatVersion, FORMAT_VERSION));
    }
    return Optional.of(DiskEpochRecord.parseFrom(buffer));
  }

  private static int computeChecksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content, Integer.BYTES, content.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
