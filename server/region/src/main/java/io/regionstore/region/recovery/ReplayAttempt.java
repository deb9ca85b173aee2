package io.regionstore.region.recovery;

import static java.util.Objects.requireNonNull;

import io.regionstore.log.LogService;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.LargeEntryReservation;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.ReplayBudget;
import io.regionstore.region.core.ReplayMemory;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to rebuild the unflushed rows of regions that need the same sequence of logs. The
 * rows end up either all in memtables or, if the {@link ReplayBudget} demands it, all in files.
 *
 * <p>The log's decoder uses the buffers on the recovery executor. The event loop uses them only
 * while that decoder is paused or has ended.
 */
final class ReplayAttempt {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayAttempt.class);

  /** Buffers insert in parallel, but each has a fixed cost. Further regions share them. */
  private static final int MAX_BUFFERS_PER_TABLE = 32;

  private final HostContext host;
  private final LogService logService;
  private final ReplayBudget budget;
  private final LargeEntryReservation largeEntries;
  private final SpilledFiles spilledFiles;
  private final boolean defersSpill;

  /** Has the rows of the only log through its position. The buffers then get only the tail. */
  private final @Nullable LogCopy copy;

  private final ReplayMemory memory = new ReplayMemory();
  private final List<RecoveryBuffer> buffers = new ArrayList<>();
  private final Map<Region, RecoveryBuffer> buffersByRegion = new LinkedHashMap<>();

  /** The {@code regions} of each table are in key order. The attempt releases {@code copy}. */
  ReplayAttempt(
      HostContext host,
      LogService logService,
      ReplayBudget budget,
      LargeEntryReservation largeEntries,
      SpilledFiles spilledFiles,
      List<Region> regions,
      boolean defersSpill,
      @Nullable LogCopy copy) {
    this.copy = copy;
    this.defersSpill = defersSpill;
    this.host = host;
    this.logService = logService;
    this.budget = budget;
    this.largeEntries = largeEntries;
    this.spilledFiles = spilledFiles;
    regions.stream()
        .collect(Collectors.groupingBy(Region::getTableId))
        .forEach(this::createBuffers);
  }

  /** Replays {@code logIds}, which the regions' redo points name in this order. */
  CompletableFuture<Void> replayLogs(List<Long> logIds) {
    if (!host.isRunning()) {
      return failAsFenced();
    }
    CompletableFuture<Void> replay =
        copy == null ? replayLogsFrom(logIds, 0) : replayTail(logIds.getFirst(), copy);
    // After a failure too, the insertions end before the memtables are released.
    return Futures.awaitEnd(replay)
        .thenCompose(_ -> drainBuffers())
        .whenCompleteAsync((_, _) -> {}, host.environment().getEventLoop())
        .thenCompose(_ -> replay)
        .thenCompose(
            _ ->
                spilledFiles.hasSpilled() || budget.isExceeded(defersSpill)
                    ? spillMemtables()
                    : Futures.completedVoid());
  }

  /** Gives the replayed rows to the regions, each of which is claimed or no longer owned. */
  CompletableFuture<Void> installRows() {
    if (!spilledFiles.hasSpilled()) {
      if (copy != null) {
        copy.installMemtables(buffersByRegion.keySet().stream().filter(Region::isOwned).toList());
      }
      // Even an empty memtable is kept: its flush releases the earlier owners' logs.
      buffersByRegion.forEach(
          (region, buffer) -> {
            if (region.isOwned()) {
              buffer.getMemtable().retain();
              region.addFrozenMemtable(buffer.getMemtable(), Region.NO_LSN, region.getRedoLsn());
            }
          });
    }
    releaseMemtables();
    return spilledFiles.hasSpilled() ? spilledFiles.commitFiles() : Futures.completedVoid();
  }

  /** Discards the rows of a failed replay. */
  void discardRows() {
    releaseMemtables();
    spilledFiles.abandonFiles();
  }

  private void releaseMemtables() {
    buffers.forEach(buffer -> buffer.getMemtable().release());
    if (copy != null) {
      copy.release();
    }
  }

  private void createBuffers(long tableId, List<Region> regions) {
    int regionsPerBuffer = Math.ceilDiv(regions.size(), MAX_BUFFERS_PER_TABLE);
    for (int index = 0; index < regions.size(); index++) {
      if (index % regionsPerBuffer == 0) {
        buffers.add(
            new RecoveryBuffer(
                host.engine(),
                host.getSchema(tableId),
                memory,
                host.environment().getRecoveryExecutor()));
      }
      buffersByRegion.put(regions.get(index), buffers.getLast());
    }
  }

  private CompletableFuture<Void> replayLogsFrom(List<Long> logIds, int redoIndex) {
    if (redoIndex == logIds.size()) {
      return Futures.completedVoid();
    }
    long logId = logIds.get(redoIndex);
    List<EntryRouter.Target> targets = createTargets(redoIndex);
    long fromLsn = targets.stream().mapToLong(EntryRouter.Target::fromLsn).min().orElseThrow();
    var router = new EntryRouter(targets, this::awaitCapacity, largeEntries::reserveEntry);
    long startNanos = host.environment().getEventLoop().getMonotonicNanos();
    return logService
        .replayLog(logId, fromLsn, router)
        .thenRun(() -> finishLog(logId, router, startNanos))
        .thenCompose(_ -> replayLogsFrom(logIds, redoIndex + 1));
  }

  private CompletableFuture<Void> replayTail(long logId, LogCopy prefix) {
    long startNanos = host.environment().getEventLoop().getMonotonicNanos();
    CompletableFuture<Void> insertions = prefix.completeMemtables();
    Set<Long> incompleteTableIds = prefix.listIncompleteTableIds();
    if (buffersByRegion.keySet().stream()
        .map(Region::getTableId)
        .anyMatch(incompleteTableIds::contains)) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE, "the copy needs newer schemas of tableIds=" + incompleteTableIds);
    }
    var router = new EntryRouter(createTargets(0), this::awaitCapacity, largeEntries::reserveEntry);
    return logService
        .replayTail(logId, prefix.getPosition(), router)
        .thenRun(() -> finishLog(logId, router, startNanos))
        .thenCompose(_ -> insertions)
        .whenCompleteAsync((_, _) -> {}, host.environment().getEventLoop());
  }

  private List<EntryRouter.Target> createTargets(int redoIndex) {
    return buffersByRegion.keySet().stream()
        .map(region -> createTarget(region, redoIndex))
        .toList();
  }

  private EntryRouter.Target createTarget(Region region, int redoIndex) {
    long fromLsn = region.getRecord().getRedoPoints(redoIndex).getFromLsn();
    return new EntryRouter.Target(
        region.getTableId(), region.getRange(), fromLsn, getBuffer(region));
  }

  private RecoveryBuffer getBuffer(Region region) {
    return requireNonNull(buffersByRegion.get(region));
  }

  private void finishLog(long logId, EntryRouter router, long startNanos) {
    router.getMaxTimestampsByTableId().forEach(host.timestamps()::advanceTo);
    LOGGER.info(
        "Replayed {} bytes of logId={} for {} regions in {} ms",
        router.getEntryBytes(),
        logId,
        buffersByRegion.size(),
        Duration.ofNanos(host.environment().getEventLoop().getMonotonicNanos() - startNanos)
            .toMillis());
  }

  /** Called by the decoder. Only a spill makes it wait for a turn of the event loop. */
  private CompletableFuture<Void> awaitCapacity() {
    if (budget.isSpillDue(memory, defersSpill)) {
      return drainBuffers()
          .thenComposeAsync(_ -> spillMemtables(), host.environment().getEventLoop());
    }
    return budget.isDrainDue(memory)
        ? drainBuffers().thenCompose(_ -> awaitCapacity())
        : Futures.completedVoid();
  }

  private CompletableFuture<Void> drainBuffers() {
    return Futures.awaitAll(buffers.stream().map(RecoveryBuffer::drainEntries).toList());
  }

  private CompletableFuture<Void> spillMemtables() {
    if (!host.isRunning()) {
      return failAsFenced();
    }
    if (copy != null) {
      // The files would hold newer rows than the memtables of the copy.
      return Futures.fail(
          ErrorCode.UNAVAILABLE, "the copy and the log's tail exceed the memtable memory");
    }
    LOGGER.info("Spilling {} bytes of replayed rows to files", memory.getMemtableBytes());
    memory.recordSpill();
    return spilledFiles
        .writeMemtables(region -> getBuffer(region).getMemtable())
        .thenRun(() -> buffers.forEach(RecoveryBuffer::clearMemtable));
  }

  private CompletableFuture<Void> failAsFenced() {
    return Futures.fail(ErrorCode.FENCED, "serverId=" + host.getServerId() + " has stopped");
  }
}
