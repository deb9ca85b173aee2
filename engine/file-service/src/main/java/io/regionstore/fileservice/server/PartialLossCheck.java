package io.regionstore.fileservice.server;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.client.SealedFileCache;
import io.regionstore.fileservice.wire.DiskRecord;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.IncarnationRange;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether a server may start although a part of its disk is missing, such as an unmounted
 * journal device. Such a start overwrites the identity of the intact part, and the disk counts as
 * lost. It is refused if an open log segment would then have two lost disks.
 */
final class PartialLossCheck {
  private static final int MAX_CONCURRENT_BUCKETS = 16;

  /** Why the disk does not count as current. */
  enum Cause {
    MISSING_PART,
    /** They may be mount points, on which two servers would acknowledge appends. */
    EMPTY_DIRECTORIES,
    /** Sealed segments count too, because the start discards commits that may be intact. */
    READ_ERRORS
  }

  private final ProcessContext context;
  private final Catalog catalog;
  private final List<IncarnationRange> lostIncarnations;
  private final Cause cause;

  PartialLossCheck(
      ProcessContext context,
      Catalog catalog,
      List<IncarnationRange> lostIncarnations,
      Cause cause) {
    this.context = context;
    this.catalog = catalog;
    this.lostIncarnations = lostIncarnations;
    this.cause = cause;
  }

  /**
   * Publishes the loss, reversibly, before it reads the other servers' records. So of two servers
   * that start concurrently, at least one sees the other's loss.
   */
  CompletableFuture<Void> checkLossIsTolerable(Versioned<ServerRecord> stored) {
    ServerRecord withoutDisk =
        new DiskHistory(stored.value())
            .switchToDisk(DiskRecord.getDefaultInstance())
            .setFormatVersion(Catalog.SERVER_FORMAT_VERSION)
            .build();
    return catalog
        .replaceServer(context.name(), Optional.of(stored), withoutDisk)
        .thenCompose(_ -> catalog.listBuckets())
        .thenCompose(
            buckets ->
                AsyncLoops.forEach(
                    context.environment().getEventLoop(),
                    buckets,
                    MAX_CONCURRENT_BUCKETS,
                    this::checkBucket));
  }

  private CompletableFuture<Void> checkBucket(String bucket) {
    return catalog
        .listFileIds(bucket)
        .thenCompose(
            fileIds ->
                AsyncLoops.forEach(
                    context.environment().getEventLoop(),
                    SealedFileCache.splitIntoReads(fileIds),
                    1,
                    batch -> catalog.readFiles(batch).thenCompose(this::checkFiles)));
  }

  private CompletableFuture<Void> checkFiles(List<Optional<FileRecord>> files) {
    return Futures.awaitAll(
        files.stream()
            .flatMap(Optional::stream)
            .filter(this::isAffectedSegment)
            .flatMap(file -> file.getReplicasList().stream())
            .filter(replica -> !isOwnReplica(replica))
            .map(this::checkReplicaIsCurrent)
            .toList());
  }

  private boolean isAffectedSegment(FileRecord file) {
    return file.getIsLogSegment()
        && (!file.hasSealedLength() || (cause == Cause.READ_ERRORS && file.getSealedLength() > 0))
        && file.getReplicasList().stream()
            .anyMatch(it -> isOwnReplica(it) && FileRecords.isCreatedIn(it, lostIncarnations));
  }

  private boolean isOwnReplica(ReplicaLocation replica) {
    return replica.getServerName().equals(context.name());
  }

  private CompletableFuture<Void> checkReplicaIsCurrent(ReplicaLocation replica) {
    return catalog
        .readServer(replica.getServerName())
        .thenAccept(
            server ->
                StoreException.checkArgument(
                    server.isPresent()
                        && !server.get().value().getIsDeclaredLost()
                        && FileRecords.isCreatedIn(
                            replica,
                            new DiskHistory(server.get().value())
                                .getPublishedDisk()
                                .getIncarnationsList()),
                    describeRefusal(replica.getServerName())));
  }

  private String describeRefusal(String otherServerName) {
    String remedy =
        cause == Cause.EMPTY_DIRECTORIES
            ? "run 'regionstore node declare-lost %s' before the start".formatted(context.name())
            : "delete the files '%s' and '%s' to start with an old disk"
                .formatted(IdentityFile.DATA_NAME, IdentityFile.JOURNAL_NAME);
    return ("the data directory or the journal of %s is %s, and the disk of %s, which shares %s log segment with it, counts as lost too:"
            + " mount or restore the directories. If they are lost, %s")
        .formatted(
            context.name(),
            cause == Cause.READ_ERRORS ? "unreadable" : "empty, old or damaged",
            otherServerName,
            cause == Cause.READ_ERRORS ? "a" : "an open",
            remedy);
  }
}
