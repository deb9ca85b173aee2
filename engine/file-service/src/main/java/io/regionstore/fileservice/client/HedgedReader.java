package io.regionstore.fileservice.client;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.HedgedRequest;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads ranges from a file's replicas. It moves to the next replica at once after a failure, and
 * also when a response takes several times as long as usual.
 *
 * <p>A bulk read also waits for its own transfer, and for those ahead of it on the connection. A
 * hedge cannot shorten either if the network is the limit, and adds a copy to the network's load.
 */
final class HedgedReader {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(3);
  private static final int HEDGE_LATENCY_FACTOR = 4;

  /** 20 MB/s: one reader's share of a 1 Gbit/s link while several servers replay a log. */
  private static final long TRANSFER_NANOS_PER_BYTE = 50;

  private final EventLoop loop;
  private final ServerDirectory directory;
  private final SealedFileCache cache;
  private final ReadClass smallReads =
      new ReadClass(FileMethods.READ_SMALL, Duration.ofMillis(4), HEDGE_LATENCY_FACTOR);
  private final ReadClass bulkReads =
      new ReadClass(FileMethods.READ_BULK, Duration.ofMillis(50), HEDGE_LATENCY_FACTOR);

  /**
   * Their usual latency is the wait behind each other, which says nothing about an unresponsive
   * server.
   */
  private final ReadClass replayReads =
      new ReadClass(FileMethods.READ_FOR_REPLAY, Duration.ofMillis(150), /* latencyFactor= */ 0);

  private long logReadCount;

  HedgedReader(ProcessContext context, ServerDirectory directory, SealedFileCache cache) {
    this.loop = context.environment().getEventLoop();
    this.directory = directory;
    this.cache = cache;
  }

  /** Fails with {@code CORRUPTED} if all replicas do, and otherwise with {@code UNAVAILABLE}. */
  CompletableFuture<byte[]> read(FileRecord file, RangeRequest range) {
    // The sort is stable, so a file is usually read from one server and fills one page cache.
    var servers = new ArrayList<>(directory.getServers(file));
    if (file.getIsLogSegment()) {
      // Several servers replay a log at the same time, so every replica sends a share.
      Collections.rotate(servers, Math.floorMod(++logReadCount, servers.size()));
    }
    servers.sort(Comparator.comparingInt(this::rankServer));
    if (file.getIsLogSegment()) {
      preferRecentlyResponsive(servers);
    }
    ReadClass largeReads = file.getIsLogSegment() ? replayReads : bulkReads;
    return new Read(range, range.isSmall() ? smallReads : largeReads, servers).start();
  }

  /** A replay often follows the loss of a machine, and a hedge would add 200 ms to it. */
  private static void preferRecentlyResponsive(List<RemoteServer> servers) {
    servers.sort(Comparator.comparing(server -> !server.hasRespondedRecently()));
    for (RemoteServer server : servers) {
      if (!server.hasRespondedRecently()) {
        Futures.logFailure(server.probeStatus(), "probing " + server.getName());
      }
    }
  }

  /** One slow response gives a live server a penalty too, so a missing response must weigh more. */
  private int rankServer(RemoteServer server) {
    return (server.isResponsive() ? 0 : 8)
        + (server.isUnresponsiveSinceReadFailure() ? 4 : 0)
        + (server.hasReadPenalty() || server.hasWritePenalty() ? 2 : 0)
        + (server.isLocal() ? 0 : 1);
  }

  /** Reads of a similar size, and their moving mean latency. */
  static final class ReadClass {
    private static final int SMOOTHING_SAMPLE_COUNT = 32;

    final RpcMethod<RangeRequest, byte[]> method;
    private final long minHedgeDelayNanos;
    private final int latencyFactor;
    private long meanLatencyNanos;

    ReadClass(RpcMethod<RangeRequest, byte[]> method, Duration minHedgeDelay, int latencyFactor) {
      this.method = method;
      this.minHedgeDelayNanos = minHedgeDelay.toNanos();
      this.latencyFactor = latencyFactor;
    }

    private Duration getHedgeDelay() {
      return Duration.ofNanos(Math.max(minHedgeDelayNanos, latencyFactor * meanLatencyNanos));
    }

    /** Adds the time that the transfer of a bulk read may take. */
    Duration getHedgeDelay(RangeRequest range) {
      return getHedgeDelay()
          .plusNanos(range.isSmall() ? 0 : range.length() * TRANSFER_NANOS_PER_BYTE);
    }

    void recordLatency(long latencyNanos) {
      meanLatencyNanos += (latencyNanos - meanLatencyNanos) / SMOOTHING_SAMPLE_COUNT;
    }
  }

  /** One read in progress. */
  private final class Read extends HedgedRequest<RemoteServer, byte[]> {
    private final RangeRequest range;
    private final ReadClass readClass;

    Read(RangeRequest range, ReadClass readClass, List<RemoteServer> servers) {
      super(loop, servers);
      this.range = range;
      this.readClass = readClass;
    }

    @Override
    protected CompletableFuture<byte[]> callServer(RemoteServer server) {
      long startNanos = loop.getMonotonicNanos();
      return server
          .call(readClass.method, range, READ_TIMEOUT)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  recordResponse(server, startNanos);
                } else if (StoreException.getCode(failure) == ErrorCode.NOT_FOUND) {
                  // The replica may have moved. Later reads use the current replica set.
                  var _ = cache.reloadFile(range.fileId());
                }
              });
    }

    private void recordResponse(RemoteServer server, long startNanos) {
      if (!range.isSmall()) {
        server.reportBulkResponse();
      }
      if (!isDone()) {
        readClass.recordLatency(loop.getMonotonicNanos() - startNanos);
      }
    }

    @Override
    protected Duration getHedgeDelay(int hedgeCount) {
      return readClass.getHedgeDelay(range);
    }

    @Override
    protected long getProgressCount(RemoteServer server) {
      return range.isSmall() ? 0 : server.getBulkResponseCount();
    }

    @Override
    protected void penalizeServer(RemoteServer server) {
      server.reportReadFailure();
    }

    @Override
    protected StoreException combineFailures(Map<RemoteServer, Throwable> failuresByServer) {
      Collection<Throwable> failures = failuresByServer.values();
      boolean isCorrupted =
          failures.stream().allMatch(it -> StoreException.getCode(it) == ErrorCode.CORRUPTED);
      return new StoreException(
          isCorrupted ? ErrorCode.CORRUPTED : ErrorCode.UNAVAILABLE,
          "no replica could serve %s: %s"
              .formatted(range, failures.stream().map(Throwable::getMessage).toList()));
    }
  }
}
