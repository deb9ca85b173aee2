package io.regionstore.storage.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.runtime.ArrayScope;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.cache.BlockId;
import io.regionstore.storage.cache.LoadedBlock;
import io.regionstore.storage.file.ExternalValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The engine's {@link ReadContext}. It is confined to the event loop. */
public final class RequestContext implements ReadContext {
  /** Keeps cheap filters from reading the clock for each row. */
  private static final long COST_BYTES_PER_YIELD_CHECK = 16 << 10;

  /** A request that holds more bytes of external values loads those of no further row. */
  private static final long MAX_EXTERNAL_BYTES = 8 << 20;

  private List<ExternalValue> externalValues = List.of();
  private ArrayScope arrays = ArrayScope.UNPOOLED;
  private long newestLsn;
  private long filterCostBytes;
  private BooleanSupplier yieldCondition = () -> false;
  private long costBytesSinceYieldCheck;
  private int pageRowCount;
  private @Nullable Runnable longStepListener;
  private boolean requiresCurrentRows;
  private @Nullable BackgroundResults backgroundResults;
  private @Nullable Map<BlockId, LoadedBlock> loadedBlocks;

  /** Completes when the loads that the current attempt lacks have. */
  private @Nullable CompletableFuture<Void> pendingLoads;

  @Override
  public long getNewestLsn() {
    return newestLsn;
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
  }

  @Override
  public void setArrayScope(ArrayScope arrays) {
    this.arrays = arrays;
  }

  public ArrayScope getArrayScope() {
    return arrays;
  }

  @Override
  public void setYieldCondition(BooleanSupplier condition) {
    yieldCondition = condition;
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

  public boolean requiresCurrentRows() {
    return requiresCurrentRows;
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

  public @Nullable LoadedBlock findLoadedBlock(BlockId id) {
    return loadedBlocks == null ? null : loadedBlocks.get(id);
  }

  public void retainBlock(LoadedBlock block) {
    if (loadedBlocks == null) {
      loadedBlocks = new HashMap<>();
    }
    loadedBlocks.putIfAbsent(block.getId(), block);
  }

  boolean hasExternalValues() {
    return !externalValues.isEmpty();
  }

  /** Lets the request load the values of one row, or throws {@code UNAVAILABLE}. */
  public void admitExternalValues(List<ExternalValue> values) {
    if (externalValues.containsAll(values)) {
      return;
    }
    if (externalValues.stream().mapToLong(ExternalValue::length).sum() > MAX_EXTERNAL_BYTES) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "the request has loaded too many large rows to load another");
    }
    externalValues = Stream.concat(externalValues.stream(), values.stream()).distinct().toList();
  }

  public void addPendingLoad(CompletableFuture<List<LoadedBlock>> load) {
    CompletableFuture<Void> retained = load.thenAccept(blocks -> blocks.forEach(this::retainBlock));
    pendingLoads =
        pendingLoads == null ? retained : CompletableFuture.allOf(pendingLoads, retained);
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
  public static <T> CompletableFuture<T> runUntilLoaded(Function<RequestContext, T> attempt) {
    return Futures.invoke(() -> new RequestContext().runAttempt(attempt));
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
