package io.regionstore.fileservice.client;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.erasure.RangeSource;
import io.regionstore.fileservice.erasure.ShardRead;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads ranges of erasure-coded files. A range comes from the server of its data shard. If that
 * fails or is slow, a degraded read computes it from the same range of other shards.
 *
 * <p>If the network is the limit, a degraded read shortens nothing and multiplies the load. So a
 * server that delivers other responses counts as neither failed nor suspect, and few reads are
 * hedged at a time.
 */
final class ShardReader {
  /** A call fails once its server has responded to no read for this long. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(3);

  /** Bounds the wait behind other responses. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  /** A hedge costs up to six reads, so it waits much longer than one between replicas. */
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(30);

  private static final int HEDGE_LATENCY_FACTOR = 8;
  private static final int MAX_HEDGED_READ_COUNT = 2;
  private static final Duration MIN_RELOAD_INTERVAL = Duration.ofSeconds(5);

  private final Environment environment;
  private final EventLoop loop;
  private final ServerDirectory directory;
  private final SealedFileCache cache;
  private final HedgedReader.ReadClass smallReads =
      new HedgedReader.ReadClass(FileMethods.READ_SMALL, MIN_HEDGE_DELAY, HEDGE_LATENCY_FACTOR);
  private final HedgedReader.ReadClass bulkReads =
      new HedgedReader.ReadClass(
          FileMethods.READ_BULK, MIN_HEDGE_DELAY.multipliedBy(10), HEDGE_LATENCY_FACTOR);
  private final Set<Long> recentlyReloadedFileIds = new HashSet<>();
  private final TaskLimiter hedgedReads;
  private final Map<RemoteServer, Long> lastResponseNanosByServer = new HashMap<>();

  ShardReader(Environment environment, ServerDirectory directory, SealedFileCache cache) {
    this.environment = environment;
    this.loop = environment.getEventLoop();
    this.hedgedReads = new TaskLimiter(MAX_HEDGED_READ_COUNT, loop);
    this.directory = directory;
    this.cache = cache;
  }

  CompletableFuture<byte[]> read(FileRecord file, RangeRequest range) {
    ErasureCode code = ErasureCode.fromLayout(file.getShards());
    var shards = new FileShards(range.fileId(), code, directory.getServers(file.getShards()));
    return RangeSource.joinShards(
            code.getShardLength(file.getSealedLength()),
            index ->
                (offset, length) ->
                    new Read(shards, index, new RangeRequest(range.fileId(), offset, length))
                        .start())
        .readRange(range.offset(), range.length());
  }

  private record FileShards(long fileId, ErasureCode code, List<RemoteServer> servers) {}

  /** A probe also times out on a busy link. */
  private boolean isSuspect(RemoteServer server) {
    return server.isUnresponsiveSinceReadFailure()
        || (!server.isResponsive() && !hasRespondedWithin(server, PROGRESS_TIMEOUT));
  }

  private boolean hasRespondedWithin(RemoteServer server, Duration period) {
    Long responseNanos = lastResponseNanosByServer.get(server);
    return responseNanos != null && loop.getMonotonicNanos() - responseNanos < period.toNanos();
  }

  /**
   * Fails {@code call} after a {@link #PROGRESS_TIMEOUT} without any response of {@code server}.
   */
  private void failWithoutProgress(RemoteServer server, CompletableFuture<byte[]> call) {
    EventLoop.ScheduledTask timer =
        loop.schedule(
            PROGRESS_TIMEOUT,
            () -> {
              if (hasRespondedWithin(server, PROGRESS_TIMEOUT)) {
                failWithoutProgress(server, call);
              } else {
                call.completeExceptionally(
                    new StoreException(
                        ErrorCode.UNAVAILABLE,
                        "%s: no read has completed in %s"
                            .formatted(server.getName(), PROGRESS_TIMEOUT)));
              }
            });
    Futures.handleOutcome(call, (_, _) -> timer.cancel());
  }

  /** One read of a range of one shard. */
  private final class Read {
    private final FileShards shards;
    private final int shardIndex;
    private final RangeRequest range;
    private final HedgedReader.ReadClass readClass;
    private final ShardRead read;
    private final long startNanos = loop.getMonotonicNanos();
    private final Set<RemoteServer> awaitedServers = new HashSet<>();

    /** Completes once the read has ended, and only calls to servers that may be down remain. */
    private final CompletableFuture<Void> transferEnd = new CompletableFuture<>();

    private EventLoop.ScheduledTask hedgeTimer = () -> {};
    private boolean isHedged;
    private boolean isDone;

    Read(FileShards shards, int shardIndex, RangeRequest range) {
      this.shards = shards;
      this.shardIndex = shardIndex;
      this.range = range;
      this.readClass = range.isSmall() ? smallReads : bulkReads;
      List<Integer> sourceIndexes =
          shards
              .code()
              .streamIndexes()
              .sorted(
                  Comparator.<Integer, Boolean>comparing(
                          index -> isSuspect(shards.servers().get(index)))
                      .thenComparing(index -> index != shardIndex))
              .toList();
      this.read =
          new ShardRead(environment, shards.code(), shardIndex, sourceIndexes, this::callServer);
    }

    CompletableFuture<byte[]> start() {
      CompletableFuture<byte[]> content = read.start();
      scheduleHedges();
      Futures.handleOutcome(
          content,
          (_, _) -> {
            isDone = true;
            hedgeTimer.cancel();
            detectTransferEnd();
          });
      return content;
    }

    private CompletableFuture<byte[]> callServer(int index) {
      if (index != shardIndex) {
        reloadRecordIfDue(shards.fileId());
      }
      RemoteServer server = shards.servers().get(index);
      long shardId = shards.code().getShardId(shards.fileId(), index);
      long callNanos = loop.getMonotonicNanos();
      awaitedServers.add(server);
      CompletableFuture<byte[]> call =
          server
              .call(
                  readClass.method,
                  new RangeRequest(shardId, range.offset(), range.length()),
                  READ_TIMEOUT)
              .thenApply(
                  bytes -> {
                    readClass.recordLatency(loop.getMonotonicNanos() - callNanos);
                    lastResponseNanosByServer.put(server, loop.getMonotonicNanos());
                    return bytes;
                  });
      failWithoutProgress(server, call);
      return call.whenComplete(
          (_, _) -> {
            awaitedServers.remove(server);
            detectTransferEnd();
          });
    }

    private void detectTransferEnd() {
      if (isDone && awaitedServers.size() <= ErasureCode.PARITY_SHARD_COUNT) {
        transferEnd.complete(null);
      }
    }

    private void scheduleHedges() {
      Duration delay = readClass.getHedgeDelay(range);
      hedgeTimer =
          loop.schedule(
              delay,
              () -> {
                var _ = isHedged ? hedgeIfDue(delay) : hedgedReads.submit(() -> hedgeIfDue(delay));
              });
    }

    /** Completes once this read no longer counts as hedged. */
    private CompletableFuture<Void> hedgeIfDue(Duration delay) {
      if (!isDone && !isQueuedBulkRead(delay)) {
        sendHedges(delay);
      }
      if (!isDone) {
        scheduleHedges();
      }
      return isHedged ? transferEnd : Futures.completedVoid();
    }

    /** An older read may be stuck on a sector, while its server responds to others. */
    private boolean isQueuedBulkRead(Duration delay) {
      return !range.isSmall()
          && loop.getMonotonicNanos() - startNanos < PROGRESS_TIMEOUT.toNanos()
          && awaitedServers.stream().allMatch(server -> hasRespondedWithin(server, delay));
    }

    private void sendHedges(Duration delay) {
      isHedged = true;
      for (int slowIndex : read.sendHedges()) {
        RemoteServer server = shards.servers().get(slowIndex);
        if (!hasRespondedWithin(server, delay)) {
          // Later reads avoid the server until it responds to the probe or to any other call.
          server.reportReadFailure();
          Futures.logFailure(server.probeStatus(), "probing " + server.getName());
        }
      }
    }
  }

  /** The shard may have moved. Later reads then go to its new server. */
  private void reloadRecordIfDue(long fileId) {
    if (recentlyReloadedFileIds.add(fileId)) {
      loop.schedule(MIN_RELOAD_INTERVAL, () -> recentlyReloadedFileIds.remove(fileId));
      var _ = cache.reloadFile(fileId);
    }
  }
}
