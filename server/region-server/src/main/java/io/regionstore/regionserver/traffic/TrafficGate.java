package io.regionstore.regionserver.traffic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.Rejection;
import io.regionstore.regionserver.traffic.CallAccounting.Prefix;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.MetricSink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rate limits to one shard's reads and writes, and measures them per table. Requests
 * that the handler rejects are refunded, so the retries during a split use no tokens. Confined to
 * the event loop.
 */
public final class TrafficGate {
  private final EventLoop loop;
  private final RateLimiter limiter;
  private final TableLabels labels;
  private final LongFunction<@Nullable String> tableNameFinder;
  private final Map<Long, TableMeter> metersByTableId = new HashMap<>();
  private @Nullable TableMeter overflowMeter;

  /** The lowest balance among some limits, with the rejection of the limit that has it. */
  private record Allowance(double balance, Rejection rejection) {
    static final Allowance UNLIMITED =
        new Allowance(Double.POSITIVE_INFINITY, Rejection.getDefaultInstance());
  }

  public TrafficGate(
      EventLoop loop,
      RateLimiter limiter,
      TableLabels labels,
      LongFunction<@Nullable String> tableNameFinder) {
    this.loop = loop;
    this.limiter = limiter;
    this.labels = labels;
    this.tableNameFinder = tableNameFinder;
  }

  /**
   * Passes as many requests of {@code call} to {@code handler} as the limits allow, and runs {@code
   * rejectionListener} if they allow not all.
   */
  public <Q, R> CompletableFuture<R> admitCall(
      CallAccounting<Q, R> accounting,
      Q call,
      Function<Q, CompletableFuture<R>> handler,
      Runnable rejectionListener) {
    long tableId = accounting.getTableId(call);
    String tableName = tableNameFinder.apply(tableId);
    if (tableName == null) {
      return handler.apply(call); // It rejects the unknown table.
    }
    TableMeter meter = metersByTableId.computeIfAbsent(tableId, _ -> createMeter(tableName));
    TableMeter.Counters counters = accounting.isWrite() ? meter.writes() : meter.reads();
    long startNanos = loop.getMonotonicNanos();
    List<LimitBuckets> limits =
        limiter.findLimits(
            tableName, CurrentCaller.getCaller().identity().clientName(), startNanos);
    CallKind callKind = accounting.getKind(call);
    Allowance requests = findAllowance(limits, LimitBuckets::requests, callKind, startNanos);
    Allowance bytes = findAllowance(limits, LimitBuckets::bytes, callKind, startNanos);
    if (requests.balance() <= 0 || (bytes.balance() <= 0 && callKind != CallKind.LOAD)) {
      counters.limitedCallCount++;
      rejectionListener.run();
      return completedFuture(
          accounting.rejectCall(call, (requests.balance() <= 0 ? requests : bytes).rejection()));
    }
    Prefix<Q> prefix =
        accounting.selectPrefix(call, (int) Math.ceil(requests.balance()), bytes.balance());
    CallKind kind =
        callKind == CallKind.WRITE
                && exceedsBurst(limits, (double) prefix.writtenBytes() - bytes.balance())
            ? CallKind.LARGE_WRITE
            : callKind;
    Rejection rejection = takeInitialTokens(limits, kind, prefix, startNanos);
    if (rejection != null) {
      counters.limitedCallCount++;
      rejectionListener.run();
      return completedFuture(accounting.rejectCall(call, rejection));
    }
    return handler
        .apply(prefix.call())
        .thenApply(
            response -> {
              recordResponse(accounting, kind, prefix, response, limits, counters, startNanos);
              if (prefix.excessCount() == 0) {
                return response;
              }
              counters.limitedCallCount++;
              rejectionListener.run();
              Allowance exceeded = prefix.requestCount() >= requests.balance() ? requests : bytes;
              return accounting.rejectExcess(response, prefix, exceeded.rejection());
            });
  }

  /** Removes the series of dropped tables, whose labels other tables can then take. */
  public void removeDroppedTables() {
    for (var entries = metersByTableId.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Long, TableMeter> entry = entries.next();
      String label = entry.getValue().label();
      if (label.equals(TableLabels.OVERFLOW_LABEL)
          || tableNameFinder.apply(entry.getKey()) == null) {
        labels.releaseLabel(label);
        entries.remove();
      }
    }
  }

  public void reportMetrics(MetricSink sink) {
    metersByTableId.values().stream()
        .filter(meter -> !meter.label().equals(TableLabels.OVERFLOW_LABEL))
        .forEach(meter -> meter.reportMetrics(sink));
    if (overflowMeter != null) {
      overflowMeter.reportMetrics(sink);
    }
  }

  private <Q, R> void recordResponse(
      CallAccounting<Q, R> accounting,
      CallKind kind,
      Prefix<Q> prefix,
      R response,
      List<LimitBuckets> limits,
      TableMeter.Counters counters,
      long startNanos) {
    long nowNanos = loop.getMonotonicNanos();
    int servedCount = accounting.countServed(response, prefix.requestCount());
    long servedBytes = 0;
    if (servedCount > 0) {
      // The rows of a partly rejected write count with their mean size.
      servedBytes =
          prefix.writtenBytes() * servedCount / prefix.requestCount()
              + accounting.getReturnedBytes(response);
      counters.durations.recordNanos(nowNanos - startNanos);
      counters.requestCount += servedCount;
      counters.byteCount += servedBytes;
    }
    int addedRequestCount = servedCount - prefix.requestCount();
    long addedBytes = servedBytes - prefix.writtenBytes();
    for (LimitBuckets limit : limits) {
      if (kind == CallKind.LOAD) {
        limit.requests().takeTokens(kind, addedRequestCount, nowNanos);
        limit.bytes().refundSavedTokens(-addedBytes);
      } else {
        limit.takeTokens(kind, addedRequestCount, addedBytes, nowNanos);
      }
    }
  }

  private TableMeter createMeter(String tableName) {
    if (labels.tryAcquireLabel(tableName)) {
      return new TableMeter(tableName);
    }
    if (overflowMeter == null) {
      overflowMeter = new TableMeter(TableLabels.OVERFLOW_LABEL);
    }
    return overflowMeter;
  }

  private static Allowance findAllowance(
      List<LimitBuckets> limits,
      Function<LimitBuckets, TokenBucket> bucketGetter,
      CallKind kind,
      long nowNanos) {
    Allowance lowest = Allowance.UNLIMITED;
    for (LimitBuckets limit : limits) {
      double balance = bucketGetter.apply(limit).getBalance(kind, nowNanos);
      if (balance < lowest.balance()) {
        lowest = new Allowance(balance, limit.rejection());
      }
    }
    return lowest;
  }

  private static boolean exceedsBurst(List<LimitBuckets> limits, double byteCount) {
    return byteCount > 0
        && limits.stream().anyMatch(limit -> limit.bytes().exceedsBurst(byteCount));
  }

  /** Returns a rejection, and takes nothing, if a load or a large write has to wait. */
  private static @Nullable Rejection takeInitialTokens(
      List<LimitBuckets> limits, CallKind kind, Prefix<?> prefix, long nowNanos) {
    if (kind == CallKind.LOAD) {
      return takeLoadTokens(limits, prefix.writtenBytes(), nowNanos);
    }
    if (kind == CallKind.LARGE_WRITE) {
      Allowance bytes = findAllowance(limits, LimitBuckets::bytes, kind, nowNanos);
      if (bytes.balance() <= 0) {
        return bytes.rejection();
      }
    }
    for (LimitBuckets limit : limits) {
      limit.takeTokens(kind, prefix.requestCount(), prefix.writtenBytes(), nowNanos);
    }
    return null;
  }

  /** All limits save at the same time. */
  private static @Nullable Rejection takeLoadTokens(
      List<LimitBuckets> limits, long fileBytes, long nowNanos) {
    Rejection rejection = null;
    var chargedLimits = new ArrayList<LimitBuckets>();
    for (LimitBuckets limit : limits) {
      double waitSeconds = limit.bytes().takeSavedTokens(fileBytes, nowNanos);
      if (waitSeconds > 0) {
        rejection = limit.createRejection(waitSeconds);
      } else {
        chargedLimits.add(limit);
      }
    }
    for (LimitBuckets limit : chargedLimits) {
      if (rejection == null) {
        limit.requests().takeTokens(CallKind.LOAD, 1, nowNanos);
      } else {
        limit.bytes().refundSavedTokens(fileBytes);
      }
    }
    return rejection;
  }
}
