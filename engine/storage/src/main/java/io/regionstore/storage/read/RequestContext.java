package io.regionstore.storage.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RowReservation;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.cache.RequestBlocks;
import io.regionstore.storage.columnar.Projection;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The engine's {@link ReadContext}. It is confined to the event loop. */
public final class RequestContext implements ReadContext {
  /** Keeps cheap filters from reading the clock for each row. */
  private static final long COST_BYTES_PER_YIELD_CHECK = 16 << 10;

  private final RequestBlocks blocks;
  private ArrayScope arrays = ArrayScope.UNPOOLED;
  private AccessPattern accessPattern = AccessPattern.ROWS;
  private @Nullable Projection projection;
  private long newestLsn;
  private long filterCostBytes;
  private BooleanSupplier yieldCondition = () -> false;
  private BooleanSupplier timeoutCondition = () -> false;
  private long costBytesSinceYieldCheck;
  private long costBytesSinceTimeoutCheck;
  private int pageRowCount;
  private @Nullable Runnable longStepListener;
  private @Nullable RowReservation rowReservation;
  private boolean requiresCurrentRows;
  private int nextReadIndex;
  private @Nullable BackgroundResults backgroundResults;

  /** Completes when the loads that the current attempt lacks have. */
  private @Nullable CompletableFuture<Void> pendingLoads;

  public RequestContext(RequestBlocks blocks) {
    this.blocks = blocks;
  }

  @Override
  public long getNewestLsn() {
    return newestLsn;
  }

  @Override
  public void restoreNewestLsn(long lsn) {
    newestLsn = lsn;
  }

  @Override
  public int getPageRowCount() {
    return pageRowCount;
  }

  @Override
  public long takeFilterCostBytes() {
    long costBytes = filterCostBytes;
    filterCostBytes = 0;
    return costBytes;
  }

  @Override
  public void requireCurrentRows() {
    requiresCurrentRows = true;
    nextReadIndex = 0;
  }

  @Override
  public void setReadIndex(int readIndex) {
    nextReadIndex = readIndex;
  }

  @Override
  public void setArrayScope(ArrayScope arrays) {
    this.arrays = arrays;
  }

  /** Returns the parts of rows that the running scan needs, or null if it needs all. */
  public @Nullable Projection getProjection() {
    return projection;
  }

  public AccessPattern getAccessPattern() {
    return accessPattern;
  }

  void setScanAccess(AccessPattern accessPattern, @Nullable Projection projection) {
    this.accessPattern = accessPattern;
    this.projection = projection;
  }

  public ArrayScope getArrayScope() {
    return arrays;
  }

  @Override
  public void setYieldCondition(BooleanSupplier condition) {
    yieldCondition = condition;
  }

  @Override
  public void setTimeoutCondition(BooleanSupplier condition) {
    timeoutCondition = condition;
  }

  /** Returns whether a page has run out of time after a row that cost {@code costBytes}. */
  boolean isTimedOutAfter(long costBytes) {
    costBytesSinceTimeoutCheck += costBytes;
    if (costBytesSinceTimeoutCheck < COST_BYTES_PER_YIELD_CHECK) {
      return false;
    }
    costBytesSinceTimeoutCheck = 0;
    return timeoutCondition.getAsBoolean();
  }

  /** Returns whether a page should end after a row whose filter cost {@code filterCostBytes}. */
  boolean shouldYieldAfter(long filterCostBytes) {
    costBytesSinceYieldCheck += filterCostBytes;
    if (costBytesSinceYieldCheck < COST_BYTES_PER_YIELD_CHECK) {
      return false;
    }
    costBytesSinceYieldCheck = 0;
    return yieldCondition.getAsBoolean();
  }

  @Override
  public void setLongStepListener(Runnable listener) {
    longStepListener = listener;
  }

  @Override
  public void announceLongStep() {
    if (longStepListener != null) {
      longStepListener.run();
    }
  }

  @Override
  public void setRowReservation(RowReservation reservation) {
    rowReservation = reservation;
  }

  @Override
  public void reserveRowMemory(long rowBytes) {
    if (rowReservation != null) {
      rowReservation.reserveBytes(rowBytes);
    }
  }

  @Override
  public void releaseRowMemory() {
    if (rowReservation != null) {
      rowReservation.releaseBytes();
    }
  }

  public boolean requiresCurrentRows() {
    return requiresCurrentRows;
  }

  /**
   * Numbers the filtered reads of an attempt that requires current rows. Otherwise returns the
   * index of {@link #setReadIndex}.
   */
  public int allocateReadIndex() {
    return requiresCurrentRows ? nextReadIndex++ : nextReadIndex;
  }

  public boolean hasBackgroundResults() {
    return backgroundResults != null;
  }

  public BackgroundResults getBackgroundResults() {
    if (backgroundResults == null) {
      backgroundResults = new BackgroundResults();
    }
    return backgroundResults;
  }

  public void addFilterCostBytes(long costBytes) {
    filterCostBytes += costBytes;
  }

  void setPageRowCount(int rowCount) {
    pageRowCount = rowCount;
  }

  public void observeLsn(long lsn) {
    newestLsn = Math.max(newestLsn, lsn);
  }

  public RequestBlocks getBlocks() {
    return blocks;
  }

  @Override
  public boolean isAtLoadLimit() {
    return blocks.isAtLoadLimit();
  }

  @Override
  public void releaseBlocks() {
    blocks.releaseBlocks();
    clearPendingLoads();
  }

  /** Makes the current attempt wait for {@code load}, which is a load or its admission. */
  public void addPendingLoad(CompletableFuture<Void> load) {
    pendingLoads = pendingLoads == null ? load : CompletableFuture.allOf(pendingLoads, load);
  }

  /** Ends an attempt that has a result although it started loads. */
  public void clearPendingLoads() {
    pendingLoads = null;
  }

  /** Ends an attempt with {@link WouldBlockException} if it lacked a block. */
  public void throwIfBlocked() {
    CompletableFuture<Void> loads = pendingLoads;
    if (loads != null) {
      pendingLoads = null;
      throw new WouldBlockException(loads);
    }
  }

  /** Repeats {@code attempt}, with a context of its own, until it lacks no block. */
  public static <T> CompletableFuture<T> runUntilLoaded(
      BlockLoader loader, Function<RequestContext, T> attempt) {
    RequestContext context = loader.createContext();
    return Futures.invoke(() -> context.runAttempt(attempt))
        .whenComplete((_, _) -> context.releaseBlocks());
  }

  private <T> CompletableFuture<T> runAttempt(Function<RequestContext, T> attempt) {
    try {
      T result = attempt.apply(this);
      throwIfBlocked();
      return completedFuture(result);
    } catch (WouldBlockException blocked) {
      return blocked.awaitReady().thenCompose(_ -> runAttempt(attempt));
    }
  }
}
