package io.regionstore.regionserver.traffic;

import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.LimitDemands;
import io.regionstore.protocol.LimitFractions;
import io.regionstore.protocol.LimitShares;
import io.regionstore.protocol.LimitSubject;
import io.regionstore.protocol.RateLimit;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One process's shares of the cluster's rate limits, for all of its shards. While a limit exists,
 * it reports its demands to the master every second, and receives its shares. Without a response it
 * keeps the last ones. Thread-safe.
 */
public final class RateLimiter {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);

  private record State(
      ConfigurationRecord record, Map<LimitSubject, LimitBuckets> bucketsBySubject) {}

  private volatile Supplier<ConfigurationRecord> recordSupplier =
      ConfigurationRecord::getDefaultInstance;
  private volatile State state = new State(ConfigurationRecord.getDefaultInstance(), Map.of());

  /** Confined to the loop of {@link #start}. */
  private long lastReportNanos;

  /** Enforces the limits of the thread-safe {@code recordSupplier}. Runs on {@code loop}. */
  public void start(
      EventLoop loop,
      Supplier<ConfigurationRecord> recordSupplier,
      String serverName,
      Function<LimitDemands, CompletableFuture<LimitShares>> allocator) {
    this.recordSupplier = recordSupplier;
    lastReportNanos = loop.getMonotonicNanos();
    PeriodicTasks.repeatAtInterval(
        loop,
        REPORT_INTERVAL,
        () -> true,
        () -> {
          LimitDemands demands = takeDemands(serverName, loop.getMonotonicNanos());
          if (!state.bucketsBySubject().isEmpty()) {
            Futures.handleOutcome(
                allocator.apply(demands),
                shares -> applyShares(shares, loop.getMonotonicNanos()),
                _ -> {});
          }
        });
  }

  /** Returns the limits that apply to a request of {@code clientName} to {@code tableName}. */
  List<LimitBuckets> findLimits(String tableName, String clientName, long nowNanos) {
    Map<LimitSubject, LimitBuckets> bucketsBySubject = getBuckets(nowNanos);
    if (bucketsBySubject.isEmpty()) {
      return List.of();
    }
    var limits = new ArrayList<LimitBuckets>(2);
    for (LimitSubject subject :
        List.of(
            createSubject(LimitSubject.Kind.TABLE, tableName),
            createSubject(LimitSubject.Kind.CLIENT, clientName))) {
      LimitBuckets buckets = bucketsBySubject.get(subject);
      if (buckets != null) {
        limits.add(buckets);
      }
    }
    return limits;
  }

  private static LimitSubject createSubject(LimitSubject.Kind kind, String name) {
    return LimitSubject.newBuilder().setKind(kind).setName(name).build();
  }

  @SuppressWarnings("ReferenceEquality") // A change replaces the instance.
  private Map<LimitSubject, LimitBuckets> getBuckets(long nowNanos) {
    if (state.record() != recordSupplier.get()) {
      applyRecord(nowNanos);
    }
    return state.bucketsBySubject();
  }

  private synchronized void applyRecord(long nowNanos) {
    ConfigurationRecord record = recordSupplier.get();
    var bucketsBySubject = new LinkedHashMap<LimitSubject, LimitBuckets>();
    for (RateLimit limit : record.getRateLimitsList()) {
      LimitBuckets buckets = state.bucketsBySubject().get(limit.getSubject());
      if (buckets == null) {
        buckets = LimitBuckets.create(limit.getSubject(), nowNanos);
      }
      buckets.requests().setLimit(limit.getRequestsPerSecond());
      buckets.bytes().setLimit(limit.getBytesPerSecond());
      bucketsBySubject.put(limit.getSubject(), buckets);
    }
    state = new State(record, bucketsBySubject);
  }

  private LimitDemands takeDemands(String serverName, long nowNanos) {
    long elapsedNanos = nowNanos - lastReportNanos;
    lastReportNanos = nowNanos;
    LimitDemands.Builder demands = LimitDemands.newBuilder().setServerName(serverName);
    getBuckets(nowNanos)
        .forEach(
            (subject, buckets) -> {
              double requestDemand = buckets.requests().takeDemand(elapsedNanos, nowNanos);
              double byteDemand = buckets.bytes().takeDemand(elapsedNanos, nowNanos);
              if (requestDemand > 0 || byteDemand > 0) {
                demands
                    .addDemandsBuilder()
                    .setSubject(subject)
                    .setRequestFraction(requestDemand)
                    .setByteFraction(byteDemand);
              }
            });
    return demands.build();
  }

  private void applyShares(LimitShares response, long nowNanos) {
    double minShare = response.getMinShare();
    if (minShare == 0) {
      return;
    }
    var sharesBySubject = new HashMap<LimitSubject, LimitFractions>();
    response.getSharesList().forEach(shares -> sharesBySubject.put(shares.getSubject(), shares));
    getBuckets(nowNanos)
        .forEach(
            (subject, buckets) -> {
              LimitFractions shares =
                  sharesBySubject.getOrDefault(subject, LimitFractions.getDefaultInstance());
              buckets
                  .requests()
                  .setShare(Math.max(minShare, shares.getRequestFraction()), nowNanos);
              buckets.bytes().setShare(Math.max(minShare, shares.getByteFraction()), nowNanos);
            });
  }
}
