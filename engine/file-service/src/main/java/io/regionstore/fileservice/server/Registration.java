package io.regionstore.fileservice.server;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.wire.DiskIdentity;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a file server, as published in the coordination store.
 *
 * <p>A disk epoch is synced to the disk and then published, so a disk whose id differs from the
 * published one, or whose disk epoch is lower, has lost writes. Such a disk takes a new id, and its
 * first incarnation is recorded: it confirms no file that was created earlier. The journal has an
 * identity of its own, and the server counts as current only if both are.
 */
final class Registration {
  private static final Logger LOGGER = LoggerFactory.getLogger(Registration.class);

  private final ProcessContext context;
  private final Catalog catalog;
  private final IdentityFile dataIdentityFile;
  private final IdentityFile journalIdentityFile;
  private final DiskScheduler scheduler;
  private DiskIdentity identity = DiskIdentity.getDefaultInstance();
  private DiskIdentity journalIdentity = DiskIdentity.getDefaultInstance();
  private ServerRecord published = ServerRecord.getDefaultInstance();

  Registration(
      ProcessContext context,
      Catalog catalog,
      Disk disk,
      Disk journalDisk,
      DiskScheduler scheduler) {
    this.context = context;
    this.catalog = catalog;
    this.dataIdentityFile = new IdentityFile(disk, IdentityFile.DATA_NAME);
    this.journalIdentityFile = new IdentityFile(journalDisk, IdentityFile.JOURNAL_NAME);
    this.scheduler = scheduler;
  }

  ServerRecord getPublishedRecord() {
    return published;
  }

  /**
   * Publishes a new incarnation. Waits for as long as the coordination store is unavailable.
   *
   * @param hasLostWrites whether the disk counts as old whatever its disk epoch is
   */
  CompletableFuture<Void> register(StartupListing listing, boolean hasLostWrites) {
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
                .thenCompose(_ -> catalog.readServer(context.name()))
                .thenCompose(
                    stored ->
                        checkNameIsUnused(stored)
                            .thenCompose(
                                _ ->
                                    publishDiskEpoch(
                                        stored, createIncarnation(stored, hasLostWrites)))));
  }

  /** Publishes the next disk epoch. Fails with {@code FENCED} if another process has this name. */
  CompletableFuture<Void> advanceDiskEpoch() {
    return catalog
        .readServer(context.name())
        .thenCompose(
            stored -> {
              if (stored.isEmpty()
                  || stored.get().value().getIncarnation() != published.getIncarnation()) {
                return Futures.fail(
                    ErrorCode.FENCED,
                    "another process has registered as file server " + context.name());
              }
              return publishDiskEpoch(stored, published.toBuilder());
            });
  }

  private CompletableFuture<Void> loadIdentities(StartupListing listing, long clusterId) {
    return readIdentity(dataIdentityFile, listing.dataNames(), "data directory", clusterId)
        .thenAccept(stored -> identity = stored)
        .thenCompose(
            _ -> readIdentity(journalIdentityFile, listing.journalNames(), "journal", clusterId))
        .thenAccept(stored -> journalIdentity = stored)
        .thenRun(() -> checkJournalHasMoved(listing));
  }

  /** A wrong setting on all servers would otherwise make all their disks count as lost. */
  private void checkJournalHasMoved(StartupListing listing) {
    boolean wasElsewhere =
        !identity.getJournalDirectory().equals(getJournalDirectory())
            || (listing.dataNames().contains(IdentityFile.JOURNAL_NAME)
                && !listing.journalNames().contains(IdentityFile.JOURNAL_NAME));
    StoreException.checkArgument(
        !identity.getHasJournal()
            || !wasElsewhere
            || journalIdentity.getDiskEpoch() >= identity.getDiskEpoch(),
        "%s was '%s', and '%s' lacks that journal: move its files journal-* there, or restore the setting"
            .formatted(
                FileServiceSettings.JOURNAL_DIRECTORY.key(),
                identity.getJournalDirectory(),
                getJournalDirectory()));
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
    if (stored.isEmpty()
        || stored.get().value().getAddress().equals(context.address().toString())) {
      return Futures.completedVoid();
    }
    var publishedServer = new RemoteServer(context, catalog, context.name());
    return publishedServer
        .probeStatus()
        .thenRun(
            () ->
                StoreException.checkArgument(
                    !publishedServer.isResponsive(),
                    "file server %s is running at %s: give this process another server.name"
                        .formatted(context.name(), stored.get().value().getAddress())));
  }

  private ServerRecord.Builder createIncarnation(
      Optional<Versioned<ServerRecord>> stored, boolean hasLostWrites) {
    ServerRecord previous = stored.map(Versioned::value).orElse(ServerRecord.getDefaultInstance());
    String failureDomain = context.settings().get(FileServiceSettings.FAILURE_DOMAIN);
    ServerRecord.Builder next =
        previous.toBuilder()
            .setFormatVersion(Catalog.SERVER_FORMAT_VERSION)
            .setAddress(context.address().toString())
            .setFailureDomain(failureDomain.isEmpty() ? context.address().host() : failureDomain)
            .setIncarnation(previous.getIncarnation() + 1);
    boolean isCurrent =
        stored.isPresent()
            && isCurrent(identity, previous)
            && (!identity.getHasJournal() || isCurrent(journalIdentity, previous))
            && !hasLostWrites;
    if (!isCurrent) {
      if (stored.isPresent()) {
        LOGGER.warn(
            "the disk of {} is empty or old: disk epoch={}, journal epoch={}, published epoch={}, lost journal commits={}",
            context.name(),
            identity.getDiskEpoch(),
            journalIdentity.getDiskEpoch(),
            previous.getDiskEpoch(),
            hasLostWrites);
      }
      // With a new id, the disk is still behind if the process dies before it has published.
      next.setDiskId(context.environment().getRandom().nextLong())
          .setFirstCurrentIncarnation(next.getIncarnation());
    }
    return next;
  }

  private static boolean isCurrent(DiskIdentity stored, ServerRecord record) {
    return stored.getDiskId() == record.getDiskId()
        && stored.getDiskEpoch() >= record.getDiskEpoch();
  }

  private CompletableFuture<Void> publishDiskEpoch(
      Optional<Versioned<ServerRecord>> stored, ServerRecord.Builder next) {
    long storedDiskEpoch = Math.max(identity.getDiskEpoch(), journalIdentity.getDiskEpoch());
    long diskEpoch = Math.max(storedDiskEpoch, next.getDiskEpoch()) + 1;
    ServerRecord server = next.setDiskEpoch(diskEpoch).clearIsDeclaredLost().build();
    DiskIdentity nextIdentity =
        identity.toBuilder()
            .setDiskId(server.getDiskId())
            .setDiskEpoch(diskEpoch)
            .setHasJournal(true)
            .setJournalDirectory(getJournalDirectory())
            .build();
    return scheduler
        .run(
            Priority.URGENT,
            () -> {
              journalIdentityFile.write(nextIdentity);
              dataIdentityFile.write(nextIdentity);
            })
        .thenCompose(
            _ -> {
              identity = nextIdentity;
              return catalog.replaceServer(context.name(), stored, server);
            })
        .thenRun(() -> published = server);
  }
}
