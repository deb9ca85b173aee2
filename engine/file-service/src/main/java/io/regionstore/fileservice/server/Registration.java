package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.server.DiskHistory.isCurrent;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.CatalogVersions;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.journal.JournalRecovery;
import io.regionstore.fileservice.server.CatalogRollbackCheck.RollbackException;
import io.regionstore.fileservice.wire.DiskIdentity;
import io.regionstore.fileservice.wire.DiskRecord;
import io.regionstore.fileservice.wire.IncarnationRange;
import io.regionstore.fileservice.wire.JournalCheckpoint;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a file server, as published in the coordination store.
 *
 * <p>A disk epoch is synced to the disk and then published, so a disk whose id differs from the
 * published one, or whose disk epoch is lower, has lost writes. Such a disk takes a new id, and its
 * first incarnation is recorded: it confirms no file that was created earlier. The journal has an
 * identity of its own, and the server counts as current only if both are. A replaced disk is
 * current again if it returns: see {@link DiskHistory}. The opposite case, a record that has lost
 * writes, is detected by {@link CatalogRollbackCheck}.
 */
final class Registration {
  private static final Logger LOGGER = LoggerFactory.getLogger(Registration.class);

  private final ProcessContext context;
  private final Catalog catalog;
  private final Disk dataDisk;
  private final CatalogRollbackCheck rollbackCheck;
  private final IdentityFile dataIdentityFile;
  private final IdentityFile journalIdentityFile;
  private final DiskScheduler scheduler;
  private final JoinState joinState;
  private final RestartCheckEvidence restartCheckEvidence;
  private final TaskLimiter identityWrites = new TaskLimiter(1);
  private DiskIdentity identity = DiskIdentity.getDefaultInstance();
  private DiskIdentity journalIdentity = DiskIdentity.getDefaultInstance();
  private List<DiskRecord> previousDisks = List.of();
  private ServerRecord published = ServerRecord.getDefaultInstance();

  /** The newest catalog version that a client has sent to this incarnation, or 0. */
  private int receivedCatalogVersion;

  /** The result of the last read of the halt records. */
  private Optional<String> haltReason = Optional.empty();

  Registration(
      ProcessContext context,
      Catalog catalog,
      Disk disk,
      Disk journalDisk,
      DiskScheduler scheduler) {
    this.context = context;
    this.catalog = catalog;
    this.dataDisk = disk;
    this.rollbackCheck = new CatalogRollbackCheck(context.name());
    this.dataIdentityFile = new IdentityFile(disk, IdentityFile.DATA_NAME);
    this.journalIdentityFile = new IdentityFile(journalDisk, IdentityFile.JOURNAL_NAME);
    this.scheduler = scheduler;
    this.joinState = new JoinState(context, catalog);
    this.restartCheckEvidence = new RestartCheckEvidence(context.environment().getEventLoop());
  }

  JoinState getJoinState() {
    return joinState;
  }

  RestartCheckEvidence getRestartCheckEvidence() {
    return restartCheckEvidence;
  }

  ServerRecord getPublishedRecord() {
    return published;
  }

  /**
   * Returns a description if the coordination store was last found older than any server's disk.
   */
  Optional<String> findRollbackReason() {
    Optional<String> ownReason = rollbackCheck.findFailureReason();
    return ownReason.isPresent() ? ownReason : haltReason;
  }

  /**
   * Publishes a new incarnation. Waits for as long as the coordination store is unavailable, or
   * older than any server's disk.
   */
  CompletableFuture<Void> register(StartupListing listing, JournalRecovery.Result recovered) {
    long proposedClusterId = context.environment().getRandom().nextLong();
    return Futures.retry(
            context.environment(),
            failure ->
                Futures.isTransient(failure)
                    && !(Futures.unwrap(failure) instanceof DiskScheduler.DiskException),
            () ->
                catalog
                    .establishClusterId(proposedClusterId)
                    .thenCompose(clusterId -> loadIdentities(listing, clusterId))
                    .thenRun(() -> applyRollbackOverride(listing))
                    .thenCompose(
                        _ ->
                            publishIncarnation(
                                new JournalStartCheck(
                                    listing,
                                    recovered,
                                    identity,
                                    journalIdentity,
                                    getJournalDirectory()))))
        .thenCompose(_ -> deleteRollbackOverride(listing));
  }

  /**
   * Syncs a checkpoint to both pages of the journal's identity, so that neither has an older one.
   */
  CompletableFuture<Void> storeCheckpoint(Supplier<JournalCheckpoint> checkpoint) {
    return identityWrites.submit(
        () -> {
          DiskIdentity nextIdentity =
              identity.toBuilder().setJournalCheckpoint(checkpoint.get()).build();
          return scheduler.run(
              Priority.URGENT,
              () -> {
                journalIdentityFile.write(nextIdentity);
                journalIdentityFile.write(nextIdentity);
              });
        });
  }

  int getCatalogVersion() {
    return identity.getCatalogVersion();
  }

  /** Syncs {@code version} or a newer one. The calls that wait for one write share the next. */
  CompletableFuture<Void> storeCatalogVersion(int version) {
    if (!CatalogVersions.isOlder(version, receivedCatalogVersion)) {
      receivedCatalogVersion = version;
    }
    return identityWrites.submit(
        () -> {
          int storedVersion = identity.getCatalogVersion();
          if (version == storedVersion || CatalogVersions.isOlder(version, storedVersion)) {
            return Futures.completedVoid();
          }
          DiskIdentity nextIdentity =
              identity.toBuilder().setCatalogVersion(receivedCatalogVersion).build();
          return scheduler
              .run(Priority.URGENT, () -> dataIdentityFile.write(nextIdentity))
              .thenRun(() -> identity = nextIdentity);
        });
  }

  /** Publishes the next disk epoch. Fails with {@code FENCED} if another process has this name. */
  CompletableFuture<Void> advanceDiskEpoch(Supplier<JournalCheckpoint> checkpoint) {
    var currentRecord = readCurrentRecord(identity);
    CompletableFuture<Void> haltCheck = checkNotHalted();
    // A rollback is reported in preference to the halt that it causes.
    return currentRecord
        .thenCompose(stored -> haltCheck.thenApply(_ -> stored))
        .thenCompose(
            stored -> {
              if (stored.isEmpty()
                  || stored.get().value().getIncarnation() != published.getIncarnation()) {
                return Futures.fail(
                    ErrorCode.FENCED,
                    "another process has registered as file server " + context.name());
              }
              return publishDiskEpoch(stored, published.toBuilder(), checkpoint);
            });
  }

  /**
   * Reads this server's record. Halts the cluster and fails if the catalog is older than one of
   * {@code identities}.
   */
  private CompletableFuture<Optional<Versioned<ServerRecord>>> readCurrentRecord(
      DiskIdentity... identities) {
    var read = catalog.readServer(context.name());
    return read.thenCombine(
            readCatalogVersion(identities),
            (stored, version) -> {
              rollbackCheck.checkHistory(getHistory(stored), version, identities);
              return stored;
            })
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof RollbackException
                    // A stray process of a copy of the cluster must not halt the original.
                    ? read.thenCompose(this::checkNameIsUnused)
                        .thenCompose(_ -> catalog.getHalts().createRecord(context.name()))
                        .thenCompose(_ -> failedFuture(failure))
                    : failedFuture(failure));
  }

  /** A start without a stored version has nothing to compare, but may be a first registration. */
  private CompletableFuture<Integer> readCatalogVersion(DiskIdentity... identities) {
    if (published.getIncarnation() == 0
        && Stream.of(identities).allMatch(stored -> stored.getCatalogVersion() == 0)) {
      return joinState.readClusterState().thenApply(_ -> 0);
    }
    return catalog.getVersions().readVersions(List.of(context.name())).thenApply(List::getFirst);
  }

  private CompletableFuture<Void> checkNotHalted() {
    return catalog
        .getHalts()
        .findHaltReason()
        .thenAccept(
            reason -> {
              if (!reason.equals(haltReason)) {
                LOGGER.warn("{}", reason.orElse("the halt of the cluster has ended"));
              }
              haltReason = reason;
              if (reason.isPresent()) {
                throw new StoreException(ErrorCode.UNAVAILABLE, reason.get());
              }
            });
  }

  private CompletableFuture<Void> loadIdentities(StartupListing listing, long clusterId) {
    return readIdentity(dataIdentityFile, listing.dataNames(), "data directory", clusterId)
        .thenAccept(stored -> identity = stored)
        .thenCompose(
            _ -> readIdentity(journalIdentityFile, listing.journalNames(), "journal", clusterId))
        .thenAccept(stored -> journalIdentity = stored);
  }

  private void applyRollbackOverride(StartupListing listing) {
    if (listing.dataNames().contains(CatalogRollbackCheck.OVERRIDE_FILE_NAME)) {
      LOGGER.warn("{} accepts coordinators that are older than its data", context.name());
      identity = identity.toBuilder().clearPublishedDisk().clearCatalogVersion().build();
      journalIdentity =
          journalIdentity.toBuilder().clearPublishedDisk().clearCatalogVersion().build();
    }
  }

  private CompletableFuture<Void> deleteRollbackOverride(StartupListing listing) {
    return listing.dataNames().contains(CatalogRollbackCheck.OVERRIDE_FILE_NAME)
        ? scheduler.run(
            Priority.URGENT,
            () -> {
              dataDisk.deleteFile(CatalogRollbackCheck.OVERRIDE_FILE_NAME);
              dataDisk.syncDirectory();
            })
        : Futures.completedVoid();
  }

  private CompletableFuture<Void> publishIncarnation(JournalStartCheck journal) {
    journal.checkJournalHasMoved();
    return readCurrentRecord(identity, journalIdentity)
        .thenCompose(
            stored -> checkNameIsUnused(stored).thenCompose(_ -> checkDisk(stored, journal)))
        .thenCompose(
            stored ->
                catalog
                    .getHalts()
                    .deleteRecord(context.name())
                    .thenCompose(_ -> checkNotHalted())
                    .thenApply(_ -> stored))
        .thenCompose(
            stored -> {
              previousDisks = getHistory(stored).listPreviousDisks(identity, journalIdentity);
              return publishDiskEpoch(
                  stored,
                  createIncarnation(stored, journal.lacksCommits()),
                  journal.recovered()::createCheckpoint);
            });
  }

  /** Fails if the start would discard an incomplete disk needlessly. Returns the present record. */
  private CompletableFuture<Optional<Versioned<ServerRecord>>> checkDisk(
      Optional<Versioned<ServerRecord>> stored, JournalStartCheck journal) {
    DiskHistory history = getHistory(stored);
    if (history.findDisk(this::areIdentitiesCurrent).isPresent()) {
      journal.checkJournalIsComplete();
    }
    Optional<DiskRecord> currentDisk = findCurrentDisk(history, journal.lacksCommits());
    boolean isIdentityUnreadable =
        currentDisk.isEmpty()
            && (dataIdentityFile.hasUnreadablePage() || journalIdentityFile.hasUnreadablePage());
    boolean hasReadErrors =
        isIdentityUnreadable
            || (journal.lacksCommits() && journal.recovered().hasUnreadablePages());
    boolean isDeclaredLost = history.server().getIsDeclaredLost();
    boolean mayBeUnmounted = areDirectoriesUnused(journal.listing()) && !isDeclaredLost;
    boolean isOldCopy = isOldCopy(history) && !isDeclaredLost;
    Optional<DiskRecord> supersededDisk =
        history
            .findLastDiskIfEarlierHasReturned(this::isEitherIdentityCurrent)
            // If only the journal has returned, the data directory is part of the last disk too.
            .or(() -> history.findLastDiskIfEarlierHasReturned(this::areIdentitiesCurrent));
    PartialLossCheck.Cause cause;
    if (hasReadErrors) {
      cause = PartialLossCheck.Cause.READ_ERRORS;
    } else if (mayBeUnmounted) {
      cause = PartialLossCheck.Cause.EMPTY_DIRECTORIES;
    } else if (isOldCopy) {
      cause = PartialLossCheck.Cause.OLD_COPY;
    } else if (supersededDisk.isPresent() && !isDeclaredLost) {
      cause = PartialLossCheck.Cause.RETURNED_DISK;
    } else {
      cause = PartialLossCheck.Cause.MISSING_PART;
    }
    // The two directories may be parts of different disks. A declaration covers the superseded
    // disk, even if its data directory is present.
    List<IncarnationRange> lostIncarnations =
        history.listIncarnations(
            disk ->
                !currentDisk.equals(Optional.of(disk))
                    && (isIdentityUnreadable
                        || mayBeUnmounted
                        || isOldCopy
                        || (supersededDisk.equals(Optional.of(disk))
                            ? !isDeclaredLost
                            : isEitherIdentityCurrent(disk))));
    CompletableFuture<Optional<Versioned<ServerRecord>>> checked =
        lostIncarnations.isEmpty()
            ? completedFuture(stored)
            : new PartialLossCheck(
                    context,
                    catalog,
                    lostIncarnations,
                    cause,
                    createMissingReplicaPredicate(history, journal))
                .checkLossIsTolerable(stored.orElseThrow())
                .thenCompose(_ -> catalog.readServer(context.name()));
    return checked.thenCompose(server -> checkJournalIsUsable(journal).thenApply(_ -> server));
  }

  /** Matches the files of which the start finds no bytes, unless the server is declared lost. */
  private static LongPredicate createMissingReplicaPredicate(
      DiskHistory history, JournalStartCheck journal) {
    Set<Long> presentFileIds = journal.collectFileIds();
    return fileId -> !history.server().getIsDeclaredLost() && !presentFileIds.contains(fileId);
  }

  /** Returns whether the directories have an identity, but none that is current for any disk. */
  private boolean isOldCopy(DiskHistory history) {
    return (identity.getDiskId() != 0 || journalIdentity.getDiskId() != 0)
        && history
            .findDisk(disk -> isEitherIdentityCurrent(disk) || areIdentitiesCurrent(disk))
            .isEmpty();
  }

  /** A directory whose identity an operator has deleted still has its other files. */
  private boolean areDirectoriesUnused(StartupListing listing) {
    return identity.getDiskId() == 0
        && journalIdentity.getDiskId() == 0
        && !listing.dataNames().contains(DiskProbe.FILE_NAME)
        && !listing.journalNames().contains(DiskProbe.FILE_NAME);
  }

  private CompletableFuture<Void> checkJournalIsUsable(JournalStartCheck journal) {
    return journal.lacksDataDirectory()
        ? new JournalRedundancyCheck(context, catalog)
            .checkSegments(journal.recovered().index().listFileIds())
        : Futures.completedVoid();
  }

  private Optional<DiskRecord> findCurrentDisk(DiskHistory history, boolean hasLostWrites) {
    return hasLostWrites ? Optional.empty() : history.findDisk(this::areIdentitiesCurrent);
  }

  private String getJournalDirectory() {
    return context.settings().get(FileServiceSettings.JOURNAL_DIRECTORY);
  }

  private CompletableFuture<DiskIdentity> readIdentity(
      IdentityFile file, List<String> fileNames, String description, long clusterId) {
    DiskIdentity blank =
        DiskIdentity.newBuilder().setClusterId(clusterId).setServerName(context.name()).build();
    return scheduler
        .call(Priority.URGENT, () -> file.read(fileNames).orElse(blank))
        .thenApply(
            stored -> {
              if (stored.getClusterId() != clusterId
                  || !stored.getServerName().equals(context.name())) {
                throw new StoreException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the %s belongs to file server %s of cluster %x, not to %s of %x"
                        .formatted(
                            description,
                            stored.getServerName(),
                            stored.getClusterId(),
                            context.name(),
                            clusterId));
              }
              return stored;
            });
  }

  /**
   * Fails if the published server responds at another address. A copied configuration would
   * otherwise stop that server, and declare its disk lost.
   */
  private CompletableFuture<Void> checkNameIsUnused(Optional<Versioned<ServerRecord>> stored) {
    String publishedAddress = getHistory(stored).server().getAddress();
    if (publishedAddress.isEmpty() || publishedAddress.equals(context.address().toString())) {
      return Futures.completedVoid();
    }
    // A server with another mount id counts too: this process may be on a copy of its cluster.
    return context
        .transport()
        .call(
            Address.parse(publishedAddress),
            FileMethods.PROBE,
            NoContent.getDefaultInstance(),
            RemoteServer.PROBE_TIMEOUT)
        .handle(
            (status, _) ->
                status != null && status.getDiskId() == getHistory(stored).server().getDiskId())
        .thenAccept(
            isRunning ->
                StoreException.checkArgument(
                    !isRunning,
                    "file server %s is running at %s: give this process another server.name"
                        .formatted(context.name(), publishedAddress)));
  }

  private ServerRecord.Builder createIncarnation(
      Optional<Versioned<ServerRecord>> stored, boolean hasLostWrites) {
    DiskHistory history = getHistory(stored);
    Optional<DiskRecord> currentDisk = findCurrentDisk(history, hasLostWrites);
    if (currentDisk.isEmpty() && history.server().getIncarnation() > 0) {
      LOGGER.warn(
          "the disk of {} is empty or old: disk epoch={}, journal epoch={}, published epoch={}, lost journal commits={}",
          context.name(),
          identity.getDiskEpoch(),
          journalIdentity.getDiskEpoch(),
          history.server().getDiskEpoch(),
          hasLostWrites);
    }
    String failureDomain = context.settings().get(FileServiceSettings.FAILURE_DOMAIN);
    DiskRecord disk = currentDisk.orElseGet(this::createDisk);
    return history
        .switchToDisk(disk)
        .setMountId(disk.getDiskId() + context.environment().getWallClockMicros())
        .setFormatVersion(Catalog.SERVER_FORMAT_VERSION)
        .setAddress(context.address().toString())
        .setFailureDomain(failureDomain.isEmpty() ? context.address().host() : failureDomain)
        .setIncarnation(history.server().getIncarnation() + 1);
  }

  /** With a new id, the disk is still behind if the process dies before it has published. */
  private DiskRecord createDisk() {
    return DiskRecord.newBuilder().setDiskId(context.environment().getRandom().nextLong()).build();
  }

  private static DiskHistory getHistory(Optional<Versioned<ServerRecord>> stored) {
    return new DiskHistory(stored.map(Versioned::value).orElse(ServerRecord.getDefaultInstance()));
  }

  private boolean isEitherIdentityCurrent(DiskRecord disk) {
    return isCurrent(identity, disk) || isCurrent(journalIdentity, disk);
  }

  private boolean areIdentitiesCurrent(DiskRecord disk) {
    return DiskHistory.isDataCurrent(identity, disk)
        && (!identity.getHasJournal() || isCurrent(journalIdentity, disk));
  }

  private CompletableFuture<Void> writeIdentities(
      ServerRecord server, JournalCheckpoint checkpoint) {
    long directoryId = DiskHistory.getDataDirectoryId(identity);
    DiskIdentity nextIdentity =
        identity.toBuilder()
            .setDiskId(server.getDiskId())
            .setDiskEpoch(server.getDiskEpoch())
            .setDataDirectoryId(directoryId == 0 ? server.getDiskId() : directoryId)
            .clearPreviousDisks()
            .addAllPreviousDisks(previousDisks)
            .setHasJournal(true)
            .setJournalDirectory(getJournalDirectory())
            .setJournalCheckpoint(checkpoint)
            .build();
    return scheduler
        .run(
            Priority.URGENT,
            () -> {
              journalIdentityFile.write(nextIdentity);
              dataIdentityFile.write(nextIdentity);
            })
        .thenRun(() -> identity = nextIdentity);
  }

  private CompletableFuture<Void> publishDiskEpoch(
      Optional<Versioned<ServerRecord>> stored,
      ServerRecord.Builder next,
      Supplier<JournalCheckpoint> checkpoint) {
    long storedDiskEpoch = Math.max(identity.getDiskEpoch(), journalIdentity.getDiskEpoch());
    long diskEpoch = Math.max(storedDiskEpoch, next.getDiskEpoch()) + 1;
    next.setJoinDiskEpoch(joinState.chooseJoinDiskEpoch(getHistory(stored).server(), diskEpoch));
    ServerRecord server = next.setDiskEpoch(diskEpoch).clearIsDeclaredLost().build();
    return identityWrites
        .submit(() -> writeIdentities(server, checkpoint.get()))
        .thenCompose(_ -> catalog.replaceServer(context.name(), stored, server))
        .thenRun(() -> acceptPublishedRecord(server))
        .thenCompose(_ -> identityWrites.submit(() -> storePublishedDisk(server)));
  }

  private void acceptPublishedRecord(ServerRecord server) {
    published = server;
    joinState.acceptPublishedRecord(server);
    restartCheckEvidence.recordContact();
  }

  /** The journal's identity receives the value with its next write. */
  private CompletableFuture<Void> storePublishedDisk(ServerRecord server) {
    DiskIdentity nextIdentity =
        identity.toBuilder()
            .setPublishedDisk(
                DiskRecord.newBuilder()
                    .setDiskId(server.getDiskId())
                    .setDiskEpoch(server.getDiskEpoch()))
            .build();
    identity = nextIdentity;
    return scheduler.run(Priority.URGENT, () -> dataIdentityFile.write(nextIdentity));
  }
}
