package io.regionstore.fileservice.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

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
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Decides whether a server may start although a part of its disk is missing, such as an unmounted
 * journal device. Such a start overwrites the identity of the intact part, and the disk counts as
 * lost. So does the last disk after a start on empty directories, an old copy or an earlier disk.
 * The start is refused if a log segment would then have two lost disks.
 */
final class PartialLossCheck {
  private static final int MAX_CONCURRENT_BUCKETS = 16;

  /** Why the disk does not count as current. */
  enum Cause {
    /** A sealed segment counts only if the missing part may have its last replica. */
    MISSING_PART,
    /** They may be mount points, on which two servers would acknowledge appends. */
    EMPTY_DIRECTORIES,
    /** No directory has the last disk epoch of its disk. */
    OLD_COPY,
    /** The directories belong to a disk that another has replaced since. */
    RETURNED_DISK,
    /** The start discards commits that may be intact. */
    READ_ERRORS
  }

  private final ProcessContext context;
  private final Catalog catalog;
  private final List<IncarnationRange> lostIncarnations;
  private final Cause cause;
  private final LongPredicate isReplicaMissing;

  PartialLossCheck(
      ProcessContext context,
      Catalog catalog,
      List<IncarnationRange> lostIncarnations,
      Cause cause,
      LongPredicate isReplicaMissing) {
    this.context = context;
    this.catalog = catalog;
    this.lostIncarnations = lostIncarnations;
    this.cause = cause;
    this.isReplicaMissing = isReplicaMissing;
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
                    this::checkBucket))
        .exceptionallyCompose(
            failure ->
                Futures.awaitEnd(restoreRecord(stored.value(), withoutDisk))
                    .thenCompose(_ -> CompletableFuture.failedFuture(failure)));
  }

  /**
   * A returned disk is no evidence that the last one is lost, so its refusal must not cause that of
   * another server.
   */
  private CompletableFuture<Void> restoreRecord(ServerRecord original, ServerRecord withoutDisk) {
    if (cause != Cause.RETURNED_DISK) {
      return Futures.completedVoid();
    }
    return catalog
        .readServer(context.name())
        .thenCompose(
            stored ->
                stored.filter(it -> it.value().equals(withoutDisk)).isPresent()
                    ? catalog.replaceServer(context.name(), stored, original)
                    : Futures.completedVoid());
  }

  private CompletableFuture<Void> checkBucket(int bucket) {
    return catalog
        .listFileIds(bucket)
        .thenCompose(
            fileIds ->
                AsyncLoops.forEach(
                    context.environment().getEventLoop(),
                    SealedFileCache.splitIntoReads(Arrays.stream(fileIds).boxed().toList()),
                    1,
                    this::checkFiles));
  }

  private CompletableFuture<Void> checkFiles(List<Long> fileIds) {
    return catalog
        .readFiles(fileIds)
        .thenCompose(
            files ->
                Futures.awaitAll(
                    IntStream.range(0, fileIds.size())
                        .mapToObj(
                            index ->
                                files
                                    .get(index)
                                    .filter(this::isAffectedSegment)
                                    .map(file -> checkSegment(fileIds.get(index), file)))
                        .flatMap(Optional::stream)
                        .toList()));
  }

  private CompletableFuture<Void> checkSegment(long fileId, FileRecord file) {
    List<ReplicaLocation> otherReplicas =
        file.getReplicasList().stream().filter(replica -> !isOwnReplica(replica)).toList();
    if (cause == Cause.MISSING_PART && file.hasSealedLength()) {
      return isReplicaMissing.test(fileId)
          ? checkAnyReplica(fileId, file, otherReplicas)
          : Futures.completedVoid();
    }
    return Futures.awaitAll(
        otherReplicas.stream().map(replica -> checkReplica(fileId, file, replica)).toList());
  }

  private CompletableFuture<Void> checkAnyReplica(
      long fileId, FileRecord file, List<ReplicaLocation> replicas) {
    return Futures.collectAll(
            replicas.stream().map(replica -> isReplicaRetained(fileId, file, replica)).toList())
        .thenAccept(
            results ->
                StoreException.checkArgument(
                    results.contains(true),
                    describeMissingPart("may have had the only replica of fileId=" + fileId)));
  }

  private boolean isAffectedSegment(FileRecord file) {
    return file.getIsLogSegment()
        && (!file.hasSealedLength() || file.getSealedLength() > 0)
        && file.getReplicasList().stream()
            .anyMatch(it -> isOwnReplica(it) && FileRecords.isCreatedIn(it, lostIncarnations));
  }

  private boolean isOwnReplica(ReplicaLocation replica) {
    return replica.getServerName().equals(context.name());
  }

  private CompletableFuture<Void> checkReplica(
      long fileId, FileRecord file, ReplicaLocation replica) {
    return isReplicaRetained(fileId, file, replica)
        .thenAccept(
            hasReplica ->
                StoreException.checkArgument(
                    hasReplica, describeRefusal(replica.getServerName(), file)));
  }

  private CompletableFuture<Boolean> isReplicaRetained(
      long fileId, FileRecord file, ReplicaLocation replica) {
    return catalog
        .readServer(replica.getServerName())
        .thenCompose(
            stored ->
                stored
                    .map(Versioned::value)
                    .filter(server -> !server.getIsDeclaredLost())
                    .map(server -> hasReplica(server, fileId, file, replica))
                    .orElseGet(() -> completedFuture(false)));
  }

  /** Repair updates the location of a refilled replica only once all three servers respond. */
  private CompletableFuture<Boolean> hasReplica(
      ServerRecord server, long fileId, FileRecord file, ReplicaLocation replica) {
    boolean isCurrent =
        FileRecords.isCreatedIn(
            replica, new DiskHistory(server).getPublishedDisk().getIncarnationsList());
    if (isCurrent || !file.hasSealedLength() || cause == Cause.READ_ERRORS) {
      return completedFuture(isCurrent);
    }
    return new JournalRedundancyCheck(context, catalog)
        .checkLength(server, fileId, file.getSealedLength())
        .handle((_, failure) -> failure == null);
  }

  private String describeRefusal(String otherServerName, FileRecord file) {
    String otherLoss =
        "the disk of %s, which shares %s log segment with it, counts as lost too"
            .formatted(otherServerName, file.hasSealedLength() ? "a" : "an open");
    if (cause == Cause.RETURNED_DISK) {
      return ("the directories of %s are those of an earlier disk. The disk on which it last ran would count as lost, and %s:"
              + " start it on the directories that it last ran on, which may be under a mount or on another machine."
              + " Then change one server's disk at a time, each after 'regionstore check' reports under_replicated_files=0."
              + " If the last disk is lost, %s")
          .formatted(context.name(), otherLoss, describeDeclaration());
    }
    if (cause == Cause.OLD_COPY) {
      return ("the directories of %s are an old copy, and %s: start it on the directories that it last ran on."
              + " If they are lost, %s")
          .formatted(context.name(), otherLoss, describeDeclaration());
    }
    return describeMissingPart(otherLoss);
  }

  private String describeDeclaration() {
    return "run 'regionstore node declare-lost %s' before the start".formatted(context.name());
  }

  private String describeMissingPart(String consequence) {
    return ("the data directory or the journal of %s is %s, and %s:"
            + " mount or restore the directories. If they are lost, %s")
        .formatted(
            context.name(),
            cause == Cause.READ_ERRORS ? "unreadable" : "empty, old or damaged",
            consequence,
            cause == Cause.EMPTY_DIRECTORIES
                ? describeDeclaration()
                : "delete the files '%s' and '%s' to start with an old disk"
                    .formatted(IdentityFile.DATA_NAME, IdentityFile.JOURNAL_NAME));
  }
}
