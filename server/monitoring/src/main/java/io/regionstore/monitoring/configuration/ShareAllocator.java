package io.regionstore.monitoring.configuration;

import io.regionstore.protocol.LimitDemands;
import io.regionstore.protocol.LimitFractions;
import io.regionstore.protocol.LimitShares;
import io.regionstore.protocol.LimitSubject;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Divides each rate limit among the region servers, max-min fairly by their reported demands. Its
 * state is only in the master's memory. See journal/decisions/rate-limits.md. Confined to the event
 * loop.
 */
public final class ShareAllocator {
  private static final long REPORT_LIFETIME_NANOS = Duration.ofMillis(2_500).toNanos();

  /** Every running server reports within this time. */
  private static final long COLLECTION_NANOS = Duration.ofMillis(1_500).toNanos();

  private static final long DIVISION_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A server below the fair share may grow by this factor without a rejection. */
  private static final double HEADROOM_FACTOR = 2;

  private record Report(List<LimitFractions> demands, long receiveNanos) {}

  /**
   * The division of one rate.
   *
   * @param maxShare the most that one server can use beside the demands of the others
   * @param spareShare an equal part of what no server demands
   */
  private record Division(double maxShare, double spareShare) {
    static Division compute(List<LimitFractions> reports, ToDoubleFunction<LimitFractions> getter) {
      double[] demands = reports.stream().mapToDouble(getter).sorted().toArray();
      double remainder = 1;
      for (int index = 0; index < demands.length; index++) {
        double equalShare = remainder / (demands.length - index);
        if (demands[index] >= equalShare) {
          return new Division(equalShare, 0);
        }
        remainder -= demands[index];
      }
      return new Division(demands[demands.length - 1] + remainder, remainder / demands.length);
    }

    double getShare(double demand) {
      return Math.min(maxShare, HEADROOM_FACTOR * demand + spareShare);
    }
  }

  private record Divisions(Division requests, Division bytes) {}

  private final Map<String, Report> reportsByServerName = new HashMap<>();
  private final Map<LimitSubject, Divisions> divisionsBySubject = new HashMap<>();
  private long collectionStartNanos;
  private long divisionNanos;

  /** Records {@code request}, and returns the shares of its sender. */
  public LimitShares allocateShares(LimitDemands request, long nowNanos) {
    if (reportsByServerName.isEmpty() || nowNanos - divisionNanos > REPORT_LIFETIME_NANOS) {
      collectionStartNanos = nowNanos;
      divisionNanos = nowNanos;
    }
    reportsByServerName.put(
        request.getServerName(), new Report(request.getDemandsList(), nowNanos));
    if (nowNanos - divisionNanos >= DIVISION_INTERVAL_NANOS) {
      divideLimits(nowNanos);
    }
    if (nowNanos - collectionStartNanos < COLLECTION_NANOS) {
      return LimitShares.getDefaultInstance();
    }
    LimitShares.Builder response =
        LimitShares.newBuilder().setMinShare(1.0 / reportsByServerName.size());
    for (LimitFractions demand : request.getDemandsList()) {
      Divisions divisions = divisionsBySubject.get(demand.getSubject());
      if (divisions != null) {
        response
            .addSharesBuilder()
            .setSubject(demand.getSubject())
            .setRequestFraction(divisions.requests().getShare(demand.getRequestFraction()))
            .setByteFraction(divisions.bytes().getShare(demand.getByteFraction()));
      }
    }
    return response.build();
  }

  private void divideLimits(long nowNanos) {
    divisionNanos = nowNanos;
    reportsByServerName
        .values()
        .removeIf(report -> nowNanos - report.receiveNanos() > REPORT_LIFETIME_NANOS);
    divisionsBySubject.clear();
    reportsByServerName.values().stream()
        .flatMap(report -> report.demands().stream())
        .collect(Collectors.groupingBy(LimitFractions::getSubject))
        .forEach(
            (subject, demands) ->
                divisionsBySubject.put(
                    subject,
                    new Divisions(
                        Division.compute(demands, LimitFractions::getRequestFraction),
                        Division.compute(demands, LimitFractions::getByteFraction))));
  }
}
