package io.regionstore.log;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One physical log for all shards of a process. Each shard keeps a log id and LSNs of its own,
 * whose record points to the physical log, so fencing one shard fences all. Owned by the loop of
 * shard 0.
 */
public final class SharedLog {
  /** Set in the ids of physical logs, which no incarnation has. */
  static final long PHYSICAL_ID_FLAG = 1L << 40;

  /** The entries of one turn of a shard's loop. */
  private record Group(long lastShardLsn, long firstPhysicalLsn) {}

  private final EventLoop loop;
  private final ReplicatedLogService service;
  private final Map<ShardLog, Deque<Group>> retainedGroupsByShard = new LinkedHashMap<>();
  private @Nullable CompletableFuture<WriteAheadLog> physicalLog;

  public SharedLog(EventLoop loop, ReplicatedLogService service) {
    this.loop = loop;
    this.service = service;
  }

  /** As {@link LogService#createLog}. It is called, and completes, on {@code shardLoop}. */
  public CompletableFuture<WriteAheadLog> createShardLog(EventLoop shardLoop, long logId) {
    return Futures.invokeOn(
            loop,
            () ->
                getOrCreatePhysicalLog(logId)
                    .thenCompose(physical -> addShard(physical, shardLoop, logId)))
        .whenCompleteAsync((_, _) -> {}, shardLoop);
  }

  private CompletableFuture<WriteAheadLog> getOrCreatePhysicalLog(long logId) {
    if (physicalLog == null
        || physicalLog.isCompletedExceptionally()
        || (physicalLog.isDone() && physicalLog.join().awaitFenced().isDone())) {
      retainedGroupsByShard.clear();
      physicalLog = service.createLog(logId | PHYSICAL_ID_FLAG);
    }
    return physicalLog;
  }

  private CompletableFuture<WriteAheadLog> addShard(
      WriteAheadLog physical, EventLoop shardLoop, long logId) {
    var shard = new ShardLog(this, physical, shardLoop, logId);
    retainedGroupsByShard.put(shard, new ArrayDeque<>());
    Futures.logFailure(
        physical.awaitFenced().thenRunAsync(shard::markFenced, shardLoop), "fencing a shard");
    return service.createAlias(logId, physical.getLogId()).thenApply(_ -> shard);
  }

  EventLoop getLoop() {
    return loop;
  }

  CompletableFuture<Void> appendEntries(ShardLog shard, List<byte[]> entries, long lastShardLsn) {
    WriteAheadLog physical = shard.getPhysicalLog();
    retainedGroupsByShard
        .getOrDefault(shard, new ArrayDeque<>(0))
        .add(new Group(lastShardLsn, physical.getLastLsn() + 1));
    entries.forEach(entry -> physical.append(entry, 0, entry.length));
    return physical.awaitDurable(physical.getLastLsn());
  }

  /** Also tells {@code shard} how far it must flush, so that a quiet shard does not pin the log. */
  void truncateShard(ShardLog shard, long shardLsn, long maxShardBytes) {
    Deque<Group> groups = retainedGroupsByShard.get(shard);
    if (groups == null) {
      return;
    }
    while (!groups.isEmpty() && groups.getFirst().lastShardLsn <= shardLsn) {
      groups.removeFirst();
    }
    WriteAheadLog physical = shard.getPhysicalLog();
    physical.truncateThrough(
        retainedGroupsByShard.values().stream()
            .filter(retained -> !retained.isEmpty())
            .mapToLong(retained -> retained.getFirst().firstPhysicalLsn - 1)
            .min()
            .orElse(physical.getLastLsn()));
    int shardCount = retainedGroupsByShard.size();
    long physicalLsn = physical.findTruncationLsn(maxShardBytes * shardCount);
    shard.publishStatus(
        new ShardLog.Status(
            groups.stream()
                .takeWhile(group -> group.firstPhysicalLsn <= physicalLsn)
                .mapToLong(Group::lastShardLsn)
                .max()
                .orElse(0),
            physical.getRetainedBytes() / shardCount,
            physical.getStallDuration()));
  }
}
