package io.regionstore.fileservice;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.DiskScheduler.Priority;
import io.regionstore.fileservice.wire.DiskIdentity;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One incarnation of a file server, as published in the coordination store.
 *
 * <p>A generation is synced to the disk and then published, so a disk whose id differs from the
 * published one, or whose generation is lower, has lost writes. Such a disk takes a new id, and its
 * first incarnation is recorded: it vouches for no file that was created earlier.
 */
final class Registration {
  private static final Logger LOGGER = LoggerFactory.getLogger(Registration.class);

  private final ProcessContext context;
  private final Catalog catalog;
  private final Disk disk;
  private final DiskScheduler scheduler;
  private DiskIdentity identity = DiskIdentity.getDefaultInstance();
  private ServerRecord published = ServerRecord.getDefaultInstance();

  Registration(ProcessContext context, Catalog catalog, Disk disk, DiskScheduler scheduler) {
    this.context = context;
    this.catalog = catalog;
    this.disk = disk;
    this.scheduler = scheduler;
  }

  ServerRecord getPublishedRecord() {
    return published;
  }

  /** Publishes a new incarnation. Waits for as long as the coordination store is unavailable. */
  CompletableFuture<Void> register() {
    long proposedClusterId = context.environment().getRandom().nextLong();
    return Futures.retry(
        context.environment(),
        failure ->
            Futures.isTransient(failure)
                && !(Futures.unwrap(failure) instanceof DiskScheduler.DiskException),
        () ->
            catalog
                .establishClusterId(proposedClusterId)
                .thenCompose(this::loadIdentity)
                .thenCompose(_ -> catalog.readServer(context.name()))
                .thenCompose(
                    stored ->
                        checkNameIsUnused(stored)
                            .thenCompose(
                                _ -> publishGeneration(stored, createIncarnation(stored)))));
  }

  /** Publishes the next generation. Fails with {@code FENCED} if another process has this name. */
  CompletableFuture<Void> advanceGeneration() {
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
              return publishGeneration(stored, published.toBuilder());
            });
  }

  private CompletableFuture<Void> loadIdentity(long clusterId) {
    DiskIdentity blank =
        DiskIdentity.newBuilder().setClusterId(clusterId).setServerName(context.name()).build();
    return scheduler
        .call(Priority.URGENT, () -> IdentityFile.read(disk).orElse(blank))
        .thenAccept(
            stored -> {
              if (stored.getClusterId() != clusterId
                  || !stored.getServerName().equals(context.name())) {
                throw new StoreException(
                    ErrorCode.INVALID_ARGUMENT,
                    "the data directory belongs to file server %s of cluster %x, not to %s of %x"
                        .formatted(
                            stored.getServerName(),
                            stored.getClusterId(),
                            context.name(),
                            clusterId));
              }
              identity = stored;
            });
  }

  /**
   * Fails if the published server answers at another address. A copied configuration would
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

  private ServerRecord.Builder createIncarnation(Optional<Versioned<ServerRecord>> stored) {
    ServerRecord previous = stored.map(Versioned::value).orElse(ServerRecord.getDefaultInstance());
    String failureDomain = context.settings().get(FileServiceSettings.FAILURE_DOMAIN);
    ServerRecord.Builder next =
        previous.toBuilder()
            .setFormatVersion(Catalog.FORMAT_VERSION)
            .setAddress(context.address().toString())
            .setFailureDomain(failureDomain.isEmpty() ? context.address().host() : failureDomain)
            .setIncarnation(previous.getIncarnation() + 1);
    boolean isCurrent =
        stored.isPresent()
            && identity.getDiskId() == previous.getDiskId()
            && identity.getGeneration() >= previous.getGeneration();
    if (!isCurrent) {
      if (stored.isPresent()) {
        LOGGER.warn(
            "the disk of {} is empty or old: generation={}, published generation={}",
            context.name(),
            identity.getGeneration(),
            previous.getGeneration());
      }
      // With a new id, the disk is still behind if the process dies before it has published.
      next.setDiskId(context.environment().getRandom().nextLong())
          .setFirstCurrentIncarnation(next.getIncarnation());
    }
    return next;
  }

  private CompletableFuture<Void> publishGeneration(
      Optional<Versioned<ServerRecord>> stored, ServerRecord.Builder next) {
    long generation = Math.max(identity.getGeneration(), next.getGeneration()) + 1;
    ServerRecord server = next.setGeneration(generation).clearIsDeclaredLost().build();
    DiskIdentity nextIdentity =
        identity.toBuilder().setDiskId(server.getDiskId()).setGeneration(generation).build();
    return scheduler
        .run(Priority.URGENT, () -> IdentityFile.write(disk, nextIdentity))
        .thenCompose(
            _ -> {
              identity = nextIdentity;
              return catalog.replaceServer(context.name(), stored, server);
            })
        .thenRun(() -> published = server);
  }
}
