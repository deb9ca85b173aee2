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
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads ranges of erasure-coded files. A range comes from the server of its data shard. If that
 * fails or is slow, a degraded read computes it from the same range of other shards.
 */
final class ShardReader {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);

  /** A hedge costs up to six reads, so it waits much longer than one between replicas. */
  private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(30);

  private static final int HEDGE_LATENCY_FACTOR = 8;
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

  ShardReader(Environment environment, ServerDirectory directory, SealedFileCache cache) {
    this.environment = environment;
    this.loop = environment.getEventLoop();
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
                    readShard(shards, index, new RangeRequest(range.fileId(), offset, length)))
        .readRange(range.offset(), range.length());
  }

  private record FileShards(long fileId, ErasureCode code, List<RemoteServer> servers) {}

  private CompletableFuture<byte[]> readShard(
      FileShards shards, int shardIndex, RangeRequest range) {
    HedgedReader.ReadClass readClass = range.isSmall() ? smallReads : bulkReads;
    List<Integer> sourceIndexes =
        shards
            .code()
            .streamIndexes()
            .sorted(
                Comparator.<Integer, Boolean>comparing(
                        index -> isSuspect(shards.servers().get(index)))
                    .thenComparing(index -> index != shardIndex))
            .toList();
    var read =
        new ShardRead(
            environment,
            shards.code(),
            shardIndex,
            sourceIndexes,
            index -> {
              if (index != shardIndex) {
                reloadRecordIfDue(shards.fileId());
              }
              return callServer(
                  shards.servers().get(index),
                  readClass,
                  new RangeRequest(
                      shards.code().getShardId(shards.fileId(), index),
                      range.offset(),
                      range.length()));
            });
    CompletableFuture<byte[]> content = read.start();
    scheduleHedges(shards, read, readClass.getHedgeDelay(), content);
    return content;
  }

  private static boolean isSuspect(RemoteServer server) {
    return !server.isResponsive() || server.isUnresponsiveSinceReadFailure();
  }

  private CompletableFuture<byte[]> callServer(
      RemoteServer server, HedgedReader.ReadClass readClass, RangeRequest range) {
    long startNanos = loop.getMonotonicNanos();
    return server
        .call(readClass.method, range, READ_TIMEOUT)
        .thenApply(
            bytes -> {
              readClass.recordLatency(loop.getMonotonicNanos() - startNanos);
              return bytes;
            });
  }

  private void scheduleHedges(
      FileShards shards, ShardRead read, Duration delay, CompletableFuture<byte[]> content) {
    EventLoop.ScheduledTask timer =
        loop.schedule(
            delay,
            () -> {
              for (int slowIndex : read.sendHedges()) {
                // Later reads avoid the server until it responds to the probe or to any other call.
                RemoteServer server = shards.servers().get(slowIndex);
                server.reportReadFailure();
                Futures.logFailure(server.probeStatus(), "probing " + server.getName());
              }
              scheduleHedges(shards, read, delay, content);
            });
    Futures.handleOutcome(content, (_, _) -> timer.cancel());
  }

  /** The shard may have moved. Later reads then go to its new server. */
  private void reloadRecordIfDue(long fileId) {
    if (recentlyReloadedFileIds.add(fileId)) {
      loop.schedule(MIN_RELOAD_INTERVAL, () -> recentlyReloadedFileIds.remove(fileId));
      var _ = cache.reloadFile(fileId);
    }
  }
}
