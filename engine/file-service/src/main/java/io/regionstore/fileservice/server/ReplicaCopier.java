package io.regionstore.fileservice.server;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Extent;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.SpaceClass;
import io.regionstore.fileservice.erasure.ShardIds;
import io.regionstore.fileservice.wire.BuildRequest;
import io.regionstore.fileservice.wire.BuildResponse;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Completes this server's replicas from other servers, and removes those that the catalog does not
 * list.
 *
 * <p>Both run one at a time for each file. Repair lists a server before it asks for a copy, so a
 * removal either reads that listing, or ends before the copy begins.
 */
final class ReplicaCopier {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  /** A server sends faster than it receives, because a lost disk has fewer sources than targets. */
  private static final int SEND_RATE_FACTOR = 2;

  private final ProcessContext context;
  private final EventLoop loop;
  private final Catalog catalog;
  private final ReplicaStore store;
  private final ContentVerifier verifier;
  private final LongSupplier sendBytesPerSecond;
  private final Throttle receiveThrottle;
  private final Throttle sendThrottle;
  private final Map<Long, CompletableFuture<?>> lastTasksByFileId = new HashMap<>();

  ReplicaCopier(
      ProcessContext context, Catalog catalog, ReplicaStore store, ContentVerifier verifier) {
    this.context = context;
    this.loop = context.environment().getEventLoop();
    this.catalog = catalog;
    this.store = store;
    this.verifier = verifier;
    Supplier<Long> receiveBytesPerSecond =
        context.settings().watchValue(FileServiceSettings.REPAIR_RATE);
    this.sendBytesPerSecond = () -> SEND_RATE_FACTOR * receiveBytesPerSecond.get();
    this.receiveThrottle = new Throttle(loop, receiveBytesPerSecond::get);
    this.sendThrottle = new Throttle(loop, sendBytesPerSecond::getAsLong);
  }

  /** Reads a range for another server's copy. */
  CompletableFuture<byte[]> readForRepair(RangeRequest range) {
    Replica replica = store.getReplica(range.fileId());
    if (replica.hasInvalidContent()) {
      // Its pages are valid, so a copy would count as intact and replace the correct replicas.
      return Futures.fail(
          ErrorCode.CORRUPTED,
          "the replica of fileId=%d fails its block checksums".formatted(range.fileId()));
    }
    return sendThrottle
        .awaitPermit(range.length())
        .thenCompose(_ -> replica.read(Priority.BULK_READ, range.offset(), range.length()));
  }

  /** Completes once this server holds the requested prefix durably, with no known damage. */
  CompletableFuture<Void> copyReplica(CopyRequest request) {
    return runExclusively(request.getFileId(), new Transfer(request)::run);
  }

  /** Completes once this server has synced and verified what {@code request} names. */
  CompletableFuture<BuildResponse> buildShard(BuildRequest request) {
    var build =
        new ShardBuild(context.environment(), store, receiveThrottle, this::readThrottled, request);
    return runExclusively(build.getReplicaId(), build::run);
  }

  /** Deletes a replica or shard if its file is deleted, or is sealed and does not list it here. */
  CompletableFuture<Void> deleteIfUnlisted(long replicaId, Runnable deletion) {
    List<Long> ownerIds = ShardIds.listOwnerIds(replicaId);
    return runExclusively(
        replicaId,
        () ->
            catalog
                .readFiles(ownerIds)
                .thenAcceptBoth(
                    catalog.getHalts().checkNotHalted(),
                    (files, _) -> {
                      if (IntStream.range(0, files.size())
                          .allMatch(
                              index ->
                                  isUnlisted(replicaId, ownerIds.get(index), files.get(index)))) {
                        deletion.run();
                      }
                    }));
  }

  private boolean isUnlisted(long replicaId, long fileId, Optional<FileRecord> file) {
    return file.isEmpty()
        || (file.get().hasSealedLength()
            && !ShardLayouts.isListed(fileId, file.get(), replicaId, context.name()));
  }

  private CompletableFuture<byte[]> readThrottled(Address source, RangeRequest range) {
    long maxQueuedBytes = (long) FileMethods.MAX_CONCURRENT_COPIES * FileMethods.CHUNK_BYTES;
    Duration timeout = READ_TIMEOUT.plusSeconds(maxQueuedBytes / sendBytesPerSecond.getAsLong());
    return context.transport().call(source, FileMethods.READ_FOR_REPAIR, range, timeout);
  }

  private <T> CompletableFuture<T> runExclusively(
      long fileId, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result =
        lastTasksByFileId
            .getOrDefault(fileId, Futures.completedVoid())
            .handle((_, failure) -> task)
            .thenCompose(Supplier::get);
    lastTasksByFileId.put(fileId, result);
    Futures.handleOutcome(result, (_, failure) -> lastTasksByFileId.remove(fileId, result));
    return result;
  }

  /** One copy request in progress. */
  private final class Transfer {
    private final CopyRequest request;
    private final Priority priority;
    private int sourceIndex;
    private long offset;

    /** The damaged replica whose readable pages take precedence over those of the sources. */
    private @Nullable Replica preservedReplica;

    Transfer(CopyRequest request) {
      this.request = request;
      this.priority = request.getIsRecovery() ? Priority.URGENT : Priority.BULK_WRITE;
    }

    CompletableFuture<Void> run() {
      Replica replica = store.findReplica(request.getFileId());
      if (replica == null) {
        return rebuildReplica();
      }
      return replica
          .loadExtentAfterWrites(priority)
          .exceptionally(failure -> Extent.EMPTY.withDamage())
          .thenCompose(
              extent ->
                  extent.isDamaged()
                      ? replaceReplica(replica)
                      : fillReplica(replica, extent.length()));
    }

    private CompletableFuture<Void> rebuildReplica() {
      return store.rebuildReplica(
          request.getFileId(), request.getIsRecovery(), replica -> fillReplica(replica, 0));
    }

    /**
     * A read error may have been transient, so {@code damaged} may have the only right bytes. A
     * copy that fails its content checksums therefore replaces only the pages that are corrupt.
     */
    private CompletableFuture<Void> replaceReplica(Replica damaged) {
      return store
          .rebuildReplica(
              request.getFileId(),
              request.getIsRecovery(),
              copy -> fillReplica(copy, 0).thenCompose(_ -> verifyCopy(copy)))
          .exceptionallyCompose(
              failure -> {
                if (StoreException.getCode(failure) != ErrorCode.CORRUPTED) {
                  return CompletableFuture.failedFuture(failure);
                }
                preservedReplica = damaged;
                return rebuildReplica();
              });
    }

    private CompletableFuture<Void> verifyCopy(Replica copy) {
      return verifier
          .scanReplica(copy, request.getLength(), _ -> Futures.completedVoid())
          .thenCompose(
              isValid ->
                  isValid
                      ? Futures.completedVoid()
                      : Futures.fail(
                          ErrorCode.CORRUPTED,
                          "the copy of fileId=%d fails its content checksums"
                              .formatted(request.getFileId())));
    }

    /** Overwrites {@code bytes} with what {@link #preservedReplica} can read of {@code range}. */
    private CompletableFuture<Void> overlayReadablePages(RangeRequest range, byte[] bytes) {
      Replica replica = preservedReplica;
      if (replica == null) {
        return Futures.completedVoid();
      }
      return ignoreCorruption(
          replica
              .loadExtent(priority)
              .thenCompose(
                  extent ->
                      overlayRange(
                          replica,
                          range.offset(),
                          Math.min(range.offset() + range.length(), extent.length()),
                          bytes)));
    }

    private CompletableFuture<Void> overlayRange(
        Replica replica, long startOffset, long endOffset, byte[] bytes) {
      LongUnaryOperator findPageEnd =
          it -> (it / Page.MAX_PAYLOAD_BYTES + 1) * Page.MAX_PAYLOAD_BYTES;
      return AsyncLoops.forEach(
          loop,
          LongStream.iterate(startOffset, it -> it < endOffset, findPageEnd).boxed().toList(),
          1,
          pageOffset -> {
            int length =
                (int) (Math.min(findPageEnd.applyAsLong(pageOffset), endOffset) - pageOffset);
            return ignoreCorruption(
                replica
                    .read(priority, pageOffset, length)
                    .thenAccept(
                        page ->
                            System.arraycopy(
                                page, 0, bytes, (int) (pageOffset - startOffset), length)));
          });
    }

    /** Repair tries again after a disk error. A log's recovery cannot wait for a bad sector. */
    private CompletableFuture<Void> ignoreCorruption(CompletableFuture<Void> read) {
      return read.exceptionallyCompose(
          failure ->
              StoreException.getCode(failure) == ErrorCode.CORRUPTED || request.getIsRecovery()
                  ? Futures.completedVoid()
                  : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> fillReplica(Replica replica, long startOffset) {
      if (startOffset >= request.getLength()) {
        return Futures.completedVoid();
      }
      offset = startOffset;
      return AsyncLoops.repeatWhile(
              loop, () -> offset < request.getLength(), () -> copyChunk(replica))
          .thenCompose(_ -> replica.finish());
    }

    private CompletableFuture<Void> copyChunk(Replica replica) {
      int length = (int) Math.min(FileMethods.CHUNK_BYTES, request.getLength() - offset);
      var range = new RangeRequest(request.getFileId(), offset, length);
      offset += length;
      CompletableFuture<Void> permit = Futures.completedVoid();
      if (!request.getIsRecovery()) {
        store.getSpace().claimSpace(SpaceClass.STORE_FILE, length);
        permit = receiveThrottle.awaitPermit(length);
      }
      return permit
          .thenCompose(_ -> readChunk(range, new ArrayList<>()))
          .thenCompose(bytes -> overlayReadablePages(range, bytes).thenApply(_ -> bytes))
          .thenCompose(bytes -> replica.appendCopy(priority, range.offset(), bytes));
    }

    private CompletableFuture<byte[]> callSource(Address source, RangeRequest range) {
      if (request.getIsRecovery()) {
        return context.transport().call(source, FileMethods.READ_BULK, range, READ_TIMEOUT);
      }
      return readThrottled(source, range);
    }

    /** Reads from the source that responded last, and then from each of the others. */
    private CompletableFuture<byte[]> readChunk(RangeRequest range, List<String> failures) {
      int sourceCount = request.getSourceAddressesCount();
      if (failures.size() == sourceCount) {
        return Futures.fail(
            ErrorCode.UNAVAILABLE, "no source could serve %s: %s".formatted(range, failures));
      }
      Address source = Address.parse(request.getSourceAddresses(sourceIndex));
      return callSource(source, range)
          .exceptionallyCompose(
              failure -> {
                failures.add(source + ": " + Futures.unwrap(failure).getMessage());
                sourceIndex = (sourceIndex + 1) % sourceCount;
                return readChunk(range, failures);
              });
    }
  }
}
