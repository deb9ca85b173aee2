package io.regionstore.fileservice.client;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.erasure.RangeSource;
import io.regionstore.fileservice.erasure.ShardRead;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Reads ranges of erasure-coded files. A range comes from the server of its data shard. If that
 * fails or is slow, a degraded read computes it from the same range of other shards.
 *
 * <p>If the network is the limit, a hedge shortens nothing and multiplies the load. So a bulk read
 * is not hedged while its servers deliver other responses, and few reads are hedged at a time.
 */
final class ShardReader {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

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

  private static boolean isSuspect(RemoteServer server) {
    return !server.isResponsive() || server.isUnresponsiveSinceReadFailure();
  }

  /** One read of a range of one shard. */
  private final class Read {
    private final FileShards shards;
    private final int shardIndex;
    private final RangeRequest range;
    private final HedgedReader.ReadClass readClass;
    private final ShardRead read;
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
      long startNanos = loop.getMonotonicNanos();
      awaitedServers.add(server);
      return server
          .call(
              readClass.method,
              new RangeRequest(shardId, range.offset(), range.length()),
              READ_TIMEOUT)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  readClass.recordLatency(loop.getMonotonicNanos() - startNanos);
                  if (!range.isSmall()) {
                    server.reportBulkResponse();
                  }
                }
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
      Map<RemoteServer, Long> responseCounts =
          range.isSmall()
              ? Map.of()
              : awaitedServers.stream()
                  .collect(Collectors.toMap(it -> it, RemoteServer::getBulkResponseCount));
      hedgeTimer =
          loop.schedule(
              readClass.getHedgeDelay(range),
              () -> {
                if (isHedged) {
                  var _ = hedgeUnlessProgressing(responseCounts);
                } else {
                  var _ = hedgedReads.submit(() -> hedgeUnlessProgressing(responseCounts));
                }
              });
    }

    /** Completes once this read no longer counts as hedged. */
    private CompletableFuture<Void> hedgeUnlessProgressing(Map<RemoteServer, Long> responseCounts) {
      if (isDone) {
        return Futures.completedVoid();
      }
      if (awaitedServers.stream()
          .anyMatch(
              it -> it.getBulkResponseCount() <= responseCounts.getOrDefault(it, Long.MAX_VALUE))) {
        sendHedges();
      }
      if (!isDone) {
        scheduleHedges();
      }
      return isHedged ? transferEnd : Futures.completedVoid();
    }

    private void sendHedges() {
      isHedged = true;
      for (int slowIndex : read.sendHedges()) {
        // Later reads avoid the server until it responds to the probe or to any other call.
        RemoteServer server = shards.servers().get(slowIndex);
        server.reportReadFailure();
        Futures.logFailure(server.probeStatus(), "probing " + server.getName());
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
