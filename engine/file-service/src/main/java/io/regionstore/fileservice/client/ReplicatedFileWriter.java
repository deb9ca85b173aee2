package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.AppendRequest;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileMethods.WriterMethods;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.BarrierResponse;
import io.regionstore.fileservice.wire.CreateRequest;
import io.regionstore.fileservice.wire.ForwardingPeer;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.fileservice.wire.WriterRequest;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fans a file's appends and barriers out to its replicas, and completes them on two.
 *
 * <p>Memory is bounded twice: at most {@link #WINDOW_BYTES} are sent beyond what two replicas have
 * synced, and the third replica is dropped when it falls too far behind them. The writer of a store
 * file first waits for the {@link StoreFilePacer} of each replica, so that only a failed or very
 * slow server falls that far behind.
 */
final class ReplicatedFileWriter implements FileWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedFileWriter.class);
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int MAX_LAG_BYTES = 32 << 20;
  private static final int MAX_LAG_CALL_COUNT = 8192;

  /** A move waits for a flush of its regions, at times offline, so a small file is never paced. */
  private static final int MAX_UNPACED_FILE_BYTES = 1 << 20;

  private static final Duration STORE_FILE_CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** The owner of a writer. */
  interface Listener {
    /** Records the file's length in the catalog, and returns the length that is recorded. */
    CompletableFuture<Long> sealRecord(long length);

    /** See {@link CatalogEpochCheck#advanceVersions}. */
    CompletableFuture<Boolean> advanceCatalogVersions();

    /** Called when two of the file's servers have stored a new catalog version. */
    void onCatalogVersionStored();

    /**
     * Called when {@code serverNames} count for no later barrier, nor beyond {@code durableLength}.
     */
    void onReplicasAbandoned(List<String> serverNames, long durableLength);

    /** Called once, when two replicas have synced the first {@code durableLength} bytes. */
    void onFirstBytesDurable(long durableLength);

    /** Called once, when the writer will acknowledge nothing beyond {@code durableLength}. */
    void onClosed(long durableLength);
  }

  /** A future that completes after {@code permit}, once two replicas have {@code length} bytes. */
  private record Waiter(long length, CompletableFuture<?> permit, CompletableFuture<Void> future) {}

  private final EventLoop loop;
  private final long fileId;
  private final FileKind kind;
  private final boolean isMetadata;
  private final List<RemoteServer> listedServers;
  private final ServerDirectory directory;
  private final boolean wasPlacedLocally;
  private final Listener listener;
  private final WriterMethods methods;
  private final BarrierSender barrierSender;

  /** Null unless forwarding is enabled for a log segment whose first of three replicas is local. */
  private final @Nullable ForwardedAppends forwardedAppends;

  /** The replicas that have not been dropped after a failed call. */
  private final List<ReplicaStream> replicas = new ArrayList<>();

  private final List<String> replicaFailures = new ArrayList<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  /** Bytes beyond the window, and the part of a store file that does not fill a chunk yet. */
  private final UnsentChunks unsentChunks;

  private BooleanSupplier retryCondition = () -> false;
  private long appendedLength;
  private long sentLength;
  private long durableLength;
  private @Nullable CompletableFuture<Void> sealResult;
  private @Nullable StoreException closeReason;

  ReplicatedFileWriter(
      ProcessContext context,
      ServerDirectory directory,
      long fileId,
      FileKind kind,
      boolean isMetadata,
      List<ServerStatus> servers,
      Listener listener) {
    this.loop = context.environment().getEventLoop();
    this.fileId = fileId;
    this.kind = kind;
    this.isMetadata = isMetadata;
    this.listedServers =
        servers.stream().map(it -> directory.getServer(it.getServerName())).toList();
    this.directory = directory;
    this.wasPlacedLocally = servers.stream().anyMatch(directory::isLocal);
    this.listener = listener;
    this.unsentChunks = new UnsentChunks(context.transport());
    this.barrierSender = new BarrierSender(loop, this::callBarrier);
    boolean isLog = kind == FileKind.LOG_SEGMENT;
    this.methods = isLog ? FileMethods.LOG_SEGMENT_WRITER : FileMethods.STORE_FILE_WRITER;
    for (ServerStatus server : servers) {
      replicas.add(
          new ReplicaStream(
              loop,
              directory.getServer(server.getServerName()),
              server.getIncarnation(),
              isLog ? FileMethods.LOG_CALL_TIMEOUT : STORE_FILE_CALL_TIMEOUT));
    }
    this.forwardedAppends =
        isLog
                && directory.isForwardingEnabled()
                && servers.size() == FileRecords.REPLICA_COUNT
                && directory.isLocal(servers.getFirst())
            ? new ForwardedAppends(loop, replicas, this::sendDirectly, this::advanceDurableLength)
            : null;
  }

  /** Creates the replicas on {@code servers}, which the constructor was given. */
  CompletableFuture<Void> createReplicas(
      List<ServerStatus> servers, long expectedLength, boolean isSpill) {
    Iterator<ServerStatus> statuses = servers.iterator();
    var calls = new ArrayList<CompletableFuture<NoContent>>();
    for (ReplicaStream replica : List.copyOf(replicas)) {
      CreateRequest.Builder request =
          CreateRequest.newBuilder()
              .setFileId(fileId)
              .setIncarnation(replica.getIncarnation())
              .setDiskEpoch(statuses.next().getDiskEpoch())
              .setIsLogSegment(kind == FileKind.LOG_SEGMENT)
              .setExpectedLength(expectedLength)
              .setIsMetadata(isMetadata)
              .setIsSpill(isSpill);
      if (forwardedAppends != null && calls.isEmpty()) {
        servers.stream().skip(1).map(this::describePeer).forEach(request::addForwardingPeers);
      }
      calls.add(dropOnFailure(replica, replica.call(methods.create(), request.build())));
    }
    return Quorum.awaitQuorum(calls, FileRecords.WRITE_QUORUM, methods.create().name())
        .exceptionallyCompose(this::failWithCloseReason);
  }

  private ForwardingPeer describePeer(ServerStatus server) {
    return ForwardingPeer.newBuilder()
        .setAddress(
            directory.getServer(server.getServerName()).getAddress().orElseThrow().toString())
        .setMountId(server.getMountId())
        .setIncarnation(server.getIncarnation())
        .build();
  }

  @Override
  public long getFileId() {
    return fileId;
  }

  @Override
  public CompletableFuture<Void> append(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    if (!isOpen()) {
      return rejectCall();
    }
    appendedLength += length;
    CompletableFuture<Void> result =
        kind == FileKind.LOG_SEGMENT
            ? awaitDurableLength(appendedLength, Futures.completedVoid())
            : awaitCapacity(appendedLength, length);
    unsentChunks.addBytes(
        bytes, offset, length, kind == FileKind.STORE_FILE && length > FileMethods.CHUNK_BYTES / 2);
    sendChunks();
    return result;
  }

  @Override
  public CompletableFuture<Void> confirmNotFenced() {
    if (!isOpen()) {
      return rejectCall();
    }
    if (forwardedAppends != null) {
      forwardedAppends.resendOverdueAppends();
    }
    dropLaggingReplica();
    return barrierSender
        .sendBarrier(List.copyOf(replicas), methods.barrier().name())
        .exceptionallyCompose(this::failWithCloseReason);
  }

  @Override
  public CompletableFuture<Void> checkCoordinatorsAreCurrent() {
    return listener
        .advanceCatalogVersions()
        .thenAccept(
            isStored -> {
              if (isStored) {
                listener.onCatalogVersionStored();
              } else {
                close(
                    ErrorCode.UNAVAILABLE,
                    "fewer than two servers of fileId=%d have stored a catalog version"
                        .formatted(fileId));
              }
            });
  }

  @Override
  public CompletableFuture<Void> advanceCatalogVersions() {
    return listener.advanceCatalogVersions().thenRun(() -> {});
  }

  @Override
  public void setRetryCondition(BooleanSupplier condition) {
    retryCondition = condition;
  }

  @Override
  public boolean isClosed() {
    return closeReason != null;
  }

  boolean isLogSegment() {
    return kind == FileKind.LOG_SEGMENT;
  }

  List<RemoteServer> getListedServers() {
    return listedServers;
  }

  @Override
  public boolean shouldReplace() {
    // Logs that started before their hosts' file servers would overload the servers that were
    // first.
    if (closeReason != null || (!wasPlacedLocally && directory.hasLocalLogServer())) {
      return true;
    }
    if (isFullyReplicated()) {
      return false;
    }
    List<ReplicaStream> stalled = replicas.stream().filter(ReplicaStream::isStalled).toList();
    if (stalled.size() == 1) {
      stalled.getFirst().getServer().reportWriteFailure(stalled.getFirst().getIncarnation());
    }
    long healthyCount = replicas.stream().filter(replica -> replica.isHealthy(kind)).count();
    return healthyCount < FileRecords.REPLICA_COUNT
        && directory.countHealthyDomains(kind) > Math.max(healthyCount, 1);
  }

  @Override
  public long getAdmissibleBytes() {
    if (isMetadata) {
      return Long.MAX_VALUE;
    }
    long largest = Long.MIN_VALUE;
    long secondLargest = Long.MIN_VALUE;
    for (RemoteServer server : listedServers) {
      long admissibleBytes = server.estimateLogSpace().getAdmissibleBytes();
      secondLargest = Math.max(secondLargest, Math.min(largest, admissibleBytes));
      largest = Math.max(largest, admissibleBytes);
    }
    return secondLargest;
  }

  @Override
  public long getUnreservedBytes() {
    long leastBytes = Long.MAX_VALUE;
    for (RemoteServer server : listedServers) {
      leastBytes = Math.min(leastBytes, server.estimateLogSpace().getUnreservedBytes());
    }
    return isMetadata ? Long.MAX_VALUE : leastBytes;
  }

  @Override
  public boolean isDiskFull() {
    int acceptingCount = 0;
    for (RemoteServer server : listedServers) {
      acceptingCount += server.estimateLogSpace().acceptsAppends(isMetadata) ? 1 : 0;
    }
    return acceptingCount < FileRecords.WRITE_QUORUM;
  }

  /** Runs for every log commit, where streams would cost a lean server 2% of its time. */
  private boolean isFullyReplicated() {
    for (ReplicaStream replica : replicas) {
      if (replica.isStalled() || !replica.isHealthy(kind)) {
        return false;
      }
    }
    return replicas.size() == FileRecords.REPLICA_COUNT;
  }

  @Override
  public CompletableFuture<Void> seal() {
    if (sealResult != null) {
      return sealResult;
    }
    if (closeReason != null) {
      return failedFuture(closeReason);
    }
    long length = appendedLength;
    var result = new CompletableFuture<Void>();
    sealResult = result;
    Futures.forward(
        awaitDurableLength(length, Futures.completedVoid())
            .thenCompose(
                _ -> {
                  abandon();
                  return listener.sealRecord(length);
                })
            .thenAccept(
                sealedLength -> {
                  if (sealedLength != length) {
                    throw new StoreException(
                        ErrorCode.FENCED,
                        "fileId=%d was sealed at length=%d, not %d"
                            .formatted(fileId, sealedLength, length));
                  }
                }),
        result);
    sendChunks();
    return result;
  }

  @Override
  public void abandon() {
    close(ErrorCode.UNAVAILABLE, "the writer of fileId=%d is closed".formatted(fileId));
  }

  /** Fails the calls in progress and all later ones, and lets the replicas finish. */
  void close(ErrorCode code, String message) {
    if (closeReason != null) {
      return;
    }
    closeReason = new StoreException(code, message);
    unsentChunks.releaseChunks();
    // The finish call would overtake a forwarded append.
    stopForwarding();
    for (ReplicaStream replica : replicas) {
      // A replica that misses this call is scanned after its server's next start.
      Futures.handleOutcome(
          replica.call(methods.finish(), createWriterRequest(replica)), (_, failure) -> {});
    }
    if (sealResult == null) {
      listener.onReplicasAbandoned(
          replicas.stream().map(it -> it.getServer().getName()).toList(), durableLength);
    }
    listener.onClosed(durableLength);
    while (!waiters.isEmpty()) {
      waiters.remove().future().completeExceptionally(closeReason);
    }
  }

  private boolean isOpen() {
    return closeReason == null && sealResult == null;
  }

  private CompletableFuture<Void> rejectCall() {
    return closeReason != null
        ? failedFuture(closeReason)
        : Futures.fail(ErrorCode.UNAVAILABLE, "fileId=%d is being sealed".formatted(fileId));
  }

  /**
   * Completes when a store file may take the append after the one that ends at {@code endOffset}.
   */
  private CompletableFuture<Void> awaitCapacity(long endOffset, int length) {
    if (endOffset <= MAX_UNPACED_FILE_BYTES) {
      return awaitDurableLength(0, Futures.completedVoid());
    }
    List<StoreFilePacer> pacers =
        replicas.stream().map(replica -> replica.getServer().getStoreFilePacer()).toList();
    // If all disks are slow, all pacers are suspended. Full windows would overflow the servers.
    boolean hasQuorumCapacity =
        pacers.stream().filter(StoreFilePacer::isKeepingUp).count() >= FileRecords.WRITE_QUORUM;
    return awaitDurableLength(
        endOffset - (hasQuorumCapacity ? WINDOW_BYTES : FileMethods.CHUNK_BYTES),
        Futures.awaitAll(pacers.stream().map(pacer -> pacer.awaitPermit(length)).toList()));
  }

  private CompletableFuture<Void> awaitDurableLength(long length, CompletableFuture<?> permit) {
    if (length <= durableLength && permit.isDone() && waiters.isEmpty()) {
      return Futures.completedVoid();
    }
    var waiter = new Waiter(length, permit, new CompletableFuture<>());
    waiters.add(waiter);
    if (!permit.isDone()) {
      Futures.handleOutcome(permit, (_, _) -> completeWaiters());
    }
    return waiter.future();
  }

  private void completeWaiters() {
    while (closeReason == null
        && !waiters.isEmpty()
        && waiters.element().length() <= durableLength
        && waiters.element().permit().isDone()) {
      waiters.remove().future().complete(null);
    }
  }

  /** Sends as many chunks as the window allows. Store files keep their pages full. */
  private void sendChunks() {
    int minLength = kind == FileKind.STORE_FILE && sealResult == null ? FileMethods.CHUNK_BYTES : 1;
    while (closeReason == null
        && unsentChunks.getFirstChunkLength() >= minLength
        && sentLength - durableLength < WINDOW_BYTES) {
      ByteBuf chunk = unsentChunks.takeFirstChunk();
      try {
        sendChunk(chunk);
      } finally {
        chunk.release();
      }
    }
  }

  private void sendChunk(ByteBuf bytes) {
    var request =
        new AppendRequest(
            fileId, /* incarnation= */ 0, sentLength, bytes, AppendRequest.computeChecksum(bytes));
    sentLength += bytes.readableBytes();
    if (forwardedAppends != null) {
      forwardedAppends.sendAppend(request);
    } else {
      sendDirectly(request);
    }
    for (ReplicaStream replica : List.copyOf(replicas)) {
      replica.getServer().reportAppend(bytes.readableBytes());
    }
  }

  /** Sends {@code request} to each replica that has not acknowledged it. */
  private void sendDirectly(AppendRequest request) {
    long endOffset = request.offset() + request.bytes().readableBytes();
    for (ReplicaStream replica : List.copyOf(replicas)) {
      if (replica.getDurableLength() >= endOffset) {
        continue;
      }
      Futures.handleOutcome(
          callAppend(replica, request.withIncarnation(replica.getIncarnation())),
          (response, failure) -> {
            if (failure != null) {
              dropReplica(replica, failure);
            } else {
              replica.acknowledgeThrough(endOffset);
              advanceDurableLength();
            }
          });
    }
  }

  private CompletableFuture<NoContent> callAppend(ReplicaStream replica, AppendRequest request) {
    if (kind == FileKind.STORE_FILE) {
      CompletableFuture<NoContent> call = replica.call(methods.append(), request);
      replica.getServer().getStoreFilePacer().trackAppend(request.bytes().readableBytes(), call);
      return call;
    }
    // A log's replica acknowledges a repeated append after its sync, and rejects one after a gap.
    request.bytes().retain();
    return callWithRetries(replica, () -> replica.call(methods.append(), request))
        .whenComplete((_, _) -> request.bytes().release());
  }

  private void advanceDurableLength() {
    long longest = 0;
    long secondLongest = 0;
    for (ReplicaStream replica : replicas) {
      secondLongest = Math.max(secondLongest, Math.min(longest, replica.getDurableLength()));
      longest = Math.max(longest, replica.getDurableLength());
    }
    if (secondLongest > durableLength && closeReason == null) {
      if (durableLength == 0) {
        listener.onFirstBytesDurable(secondLongest);
      }
      durableLength = secondLongest;
      dropLaggingReplica();
      sendChunks();
      completeWaiters();
    }
  }

  private CompletableFuture<?> callBarrier(ReplicaStream replica) {
    // Recovery does not fence a sealed file, so no barrier may be sent once a seal has begun.
    if (!isOpen()) {
      return rejectCall();
    }
    return dropOnFailure(replica, callWithRetries(replica, () -> attemptBarrier(replica)));
  }

  private CompletableFuture<Void> attemptBarrier(ReplicaStream replica) {
    long sendNanos = loop.getMonotonicNanos();
    return replica
        .call(methods.barrier(), createWriterRequest(replica))
        .thenAccept(response -> reportClock(replica, response, sendNanos));
  }

  private void reportClock(ReplicaStream replica, BarrierResponse response, long sendNanos) {
    if (response.hasWallClockMicros()) {
      var bootClock =
          new BootClockReading(
              response.getBootId(),
              response.getBootClockMicros(),
              response.getSuspendMicros(),
              response.getSlewMicros(),
              response.getIsSlewKnown());
      directory
          .getClockListener()
          .recordClock(
              replica.getServer().getName(), response.getWallClockMicros(), bootClock, sendNanos);
    }
  }

  /** Repeats a failed {@code attempt} as {@link #setRetryCondition} describes. */
  private <R> CompletableFuture<R> callWithRetries(
      ReplicaStream replica, Supplier<CompletableFuture<R>> attempt) {
    var result = new CompletableFuture<R>();
    runAttempt(replica, attempt, result);
    return result;
  }

  private <R> void runAttempt(
      ReplicaStream replica, Supplier<CompletableFuture<R>> attempt, CompletableFuture<R> result) {
    Futures.handleOutcome(
        attempt.get(),
        (response, failure) -> {
          if (failure == null) {
            result.complete(response);
          } else if (shouldRetry(replica, failure)) {
            replica.getServer().reportWriteFailure(replica.getIncarnation());
            loop.schedule(
                RETRY_DELAY,
                () -> {
                  if (isOpen()) {
                    runAttempt(replica, attempt, result);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  private boolean shouldRetry(ReplicaStream replica, Throwable failure) {
    return isOpen()
        && StoreException.getCode(failure) != ErrorCode.FENCED
        && replicas.size() == FileRecords.WRITE_QUORUM
        && replicas.contains(replica)
        && retryCondition.getAsBoolean();
  }

  private <R> CompletableFuture<R> dropOnFailure(ReplicaStream replica, CompletableFuture<R> call) {
    return call.whenComplete(
        (response, failure) -> {
          if (failure != null) {
            dropReplica(replica, Futures.unwrap(failure));
          }
        });
  }

  private CompletableFuture<Void> failWithCloseReason(Throwable failure) {
    return failedFuture(closeReason != null ? closeReason : failure);
  }

  private void dropLaggingReplica() {
    if (replicas.size() <= FileRecords.WRITE_QUORUM) {
      return;
    }
    for (ReplicaStream replica : replicas) {
      long lagBytes = durableLength - replica.getDurableLength();
      if (lagBytes > MAX_LAG_BYTES || replica.getPendingCallCount() > MAX_LAG_CALL_COUNT) {
        String message =
            "%s lags by %d bytes and %d calls"
                .formatted(replica.getServer().getName(), lagBytes, replica.getPendingCallCount());
        dropReplica(replica, new StoreException(ErrorCode.UNAVAILABLE, message));
        return;
      }
    }
  }

  private void dropReplica(ReplicaStream replica, Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    if (StoreException.getCode(failure) == ErrorCode.FENCED) {
      close(ErrorCode.FENCED, message);
    } else if (closeReason == null && replicas.remove(replica)) {
      LOGGER.info("dropping a replica of fileId={} with kind={}: {}", fileId, kind, message);
      replica.getServer().reportWriteFailure(replica.getIncarnation());
      replicaFailures.add(message);
      listener.onReplicasAbandoned(List.of(replica.getServer().getName()), durableLength);
      if (replicas.size() < FileRecords.WRITE_QUORUM) {
        close(
            ErrorCode.OUTCOME_UNKNOWN,
            "fileId=%d has fewer than two replicas left: %s".formatted(fileId, replicaFailures));
      }
      stopForwarding();
    }
  }

  private void stopForwarding() {
    if (forwardedAppends != null) {
      forwardedAppends.stopForwarding();
    }
  }

  private WriterRequest createWriterRequest(ReplicaStream replica) {
    return WriterRequest.newBuilder()
        .setFileId(fileId)
        .setIncarnation(replica.getIncarnation())
        .build();
  }
}
