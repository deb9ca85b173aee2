package io.regionstore.region.core;

import io.regionstore.metadata.RecordLimits;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a region can take a write now, so that memory and replay time stay bounded. */
public final class WriteAdmission {
  private static final long MAX_PENDING_LOG_BYTES = 64 << 20;
  public static final int LOG_LIMIT_FACTOR = 4;

  /** Above the share at which flushes run at full speed. */
  private static final double YIELDING_LIMIT_SHARE = 0.85;

  /** A larger request counts against the budget of the process. */
  public static final int MAX_SMALL_PAYLOAD_BYTES = 8 << 20;

  private final HostContext host;
  private final SpillSpace spillSpace;
  private final long maxPendingLogBytes;
  private final long maxMemtableBytes;
  private final long maxLogBytes;
  private final int maxFileCount;
  private long maxOperationTimeNanos;
  private int limitFactor = 1;

  public WriteAdmission(HostContext host, SpillSpace spillSpace) {
    this.host = host;
    this.spillSpace = spillSpace;
    this.maxPendingLogBytes = host.getShardLimitBytes(MAX_PENDING_LOG_BYTES);
    maxMemtableBytes = host.settings().get(RegionSettings.MEMTABLE_MEMORY);
    maxLogBytes = LOG_LIMIT_FACTOR * host.settings().get(RegionSettings.LOG_MAX_SIZE);
    maxFileCount = host.settings().get(RegionSettings.MAX_FILE_COUNT);
    host.processBudgets()
        .largeRows
        .addEngine(host.engine(), maxMemtableBytes, host.log().awaitFenced());
  }

  /** Starts a write or update of {@code payloadBytes}, or rejects it if they are not free. */
  public <T> CompletableFuture<T> runWithinPayloadBudget(
      int payloadBytes,
      Function<Rejection, T> createRejection,
      Supplier<CompletableFuture<T>> request) {
    if (payloadBytes <= MAX_SMALL_PAYLOAD_BYTES) {
      return request.get();
    }

    return host.processBudgets()
        .largeRows
        .getPayloadBudget()
        .runTask(
            host.environment().getEventLoop(),
            0,
            reservation ->
                reservation.tryGrowTo(payloadBytes)
                    ? request.get()
                    : CompletableFuture.completedFuture(
                        createRejection.apply(
                            Rejections.createOverloaded(OverloadCause.PENDING_WRITES))));
  }

  /**
   * Returns whether a write that is applied now would probably be durable only after its timeout.
   */
  public boolean isLogTooSlow(long timeoutNanos) {
    return host.log().getAppendDelayNanos() > timeoutNanos / 2;
  }

  /** Returns why the host takes no write now, or null. */
  public @Nullable Rejection checkHost() {
    return checkLimits(limitFactor);
  }

  /** Multiplies the limits of {@link #checkHost} on the memtables and the log. */
  public void setLimitFactor(int limitFactor) {
    this.limitFactor = limitFactor;
  }

  /** As {@link #checkHost}, for bulk writes that must leave a reserve to small ones. */
  public @Nullable Rejection checkHostForYieldingWrite() {
    return checkLimits(YIELDING_LIMIT_SHARE);
  }

  /** Returns whether a write is admitted even after the log has taken its dictionary. */
  public boolean canStageWrite(int length) {
    return checkHostForYieldingWrite() == null
        && host.log().getRetainedBytes() + 2L * length < YIELDING_LIMIT_SHARE * maxLogBytes
        && hasSpaceForEntry(2L * length, /* fileCount= */ 1);
  }

  /**
   * Returns whether the disks can hold {@code entryBytes} in the log and again in {@code fileCount}
   * files of a spill. The host's equal share is no limit here, since in a large cluster one row can
   * exceed it.
   */
  public boolean hasSpaceForEntry(long entryBytes, int fileCount) {
    return (1 + fileCount) * entryBytes + host.log().getPendingBytes()
        <= spillSpace.getUnusedBytes(host.engine().getUnflushedBytes());
  }

  private @Nullable Rejection checkLimits(double share) {
    if (host.log().isOutOfSpace()
        || host.engine().getUnflushedBytes() > spillSpace.getMaxMemtableBytes()) {
      return Rejections.createOverloaded(OverloadCause.DISK_FULL);
    }
    if (host.hasRestriction(GrowthRestriction.NO_WRITES)) {
      return Rejections.createOverloaded(OverloadCause.METADATA_SIZE);
    }
    if (host.log().getPendingBytes() > share * maxPendingLogBytes) {
      return Rejections.createOverloaded(OverloadCause.LOG_BACKLOG);
    }
    if (host.engine().getMemtableBytes() > share * maxMemtableBytes) {
      return Rejections.createOverloaded(OverloadCause.MEMTABLE_MEMORY);
    }
    if (host.log().getRetainedBytes() > share * maxLogBytes) {
      return Rejections.createOverloaded(OverloadCause.LOG_SIZE);
    }
    return null;
  }

  /** Returns why {@code region} does not take the given operation, or null. */
  public @Nullable Rejection checkRegion(Region region, long clientId, long operationTimeNanos) {
    long discardedTimeNanos = region.getRecord().getDiscardedOperationTimeNanos();
    if (clientId != RowEntryCursor.NO_CLIENT_ID
        && (operationTimeNanos <= discardedTimeNanos
            || isAhead(operationTimeNanos, discardedTimeNanos))) {
      return Rejections.createStaleOperationId(discardedTimeNanos);
    }
    return checkRecord(region, /* share= */ 1);
  }

  /** Returns why {@code region} takes no load now, or null. A load leaves a reserve to writes. */
  public @Nullable Rejection checkLoad(Region region, int fileBytes) {
    Rejection rejection = checkRecord(region, YIELDING_LIMIT_SHARE);
    if (rejection != null) {
      return rejection;
    }

    return hasSpaceForEntry(fileBytes, /* fileCount= */ 1)
        ? checkHostForYieldingWrite()
        : Rejections.createOverloaded(OverloadCause.DISK_FULL);
  }

  /** Reads the clock only if {@code operationTimeNanos} exceeds the cached bound. */
  private boolean isAhead(long operationTimeNanos, long discardedTimeNanos) {
    if (operationTimeNanos <= maxOperationTimeNanos) {
      return false;
    }
    maxOperationTimeNanos = host.getMaxOperationTimeNanos(/* discardedTimeNanos= */ 0);
    return operationTimeNanos > host.getMaxOperationTimeNanos(discardedTimeNanos);
  }

  public boolean isNearFileLimit(Region region) {
    return checkRecord(region, /* share= */ 0.5) != null;
  }

  private @Nullable Rejection checkRecord(Region region, double share) {
    if (region.getRecord().getFilesCount() > share * maxFileCount) {
      return Rejections.createOverloaded(OverloadCause.FILE_COUNT);
    }
    return region.getCompactableRecordBytes() > share * RecordLimits.MAX_COMPACTABLE_BYTES
        ? Rejections.createOverloaded(OverloadCause.RECORD_SIZE)
        : null;
  }
}
