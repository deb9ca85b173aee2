package io.regionstore.master.membership;

import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ShardReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Decides which heartbeats request a shard's report, and applies the reports to the sessions. */
final class ReportCollector {
  private static final Duration MIN_REPORT_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the periodic reports at 50,000 regions a second. */
  private static final Duration REPORT_INTERVAL_PER_REGION = Duration.ofNanos(20_000);

  /** The first reports of a term may run this far ahead of that bound. */
  private static final Duration FIRST_REPORT_BURST = Duration.ofMillis(200);

  private final MasterTerm term;
  private final MetadataState state;
  private final List<Consumer<ServerSession>> listeners = new ArrayList<>();

  /** When the first reports so far would have been due within the bound. */
  private long firstReportsEndNanos;

  private long ratesCompleteNanos;

  ReportCollector(MasterTerm term, MetadataState state) {
    firstReportsEndNanos = term.getNowNanos();
    ratesCompleteNanos = firstReportsEndNanos;
    this.term = term;
    this.state = state;
  }

  void addListener(Consumer<ServerSession> listener) {
    listeners.add(listener);
  }

  Duration getReportInterval() {
    Duration interval = REPORT_INTERVAL_PER_REGION.multipliedBy(state.getRegionCount());
    return interval.compareTo(MIN_REPORT_INTERVAL) > 0 ? interval : MIN_REPORT_INTERVAL;
  }

  /** Returns whether the periodic report of {@code session} is due, and then schedules the next. */
  boolean takeDueReport(ServerSession session) {
    long nowNanos = term.getNowNanos();
    boolean isDue =
        (!session.isJoined() && !session.isFirstReportDeferred)
            || nowNanos - session.nextReportNanos >= 0;
    if (isDue) {
      session.nextReportNanos = nowNanos + getReportInterval().toNanos();
    }
    return isDue;
  }

  /**
   * Returns whether a query needs a new report of {@code session}. Unless its regions are changing,
   * queries stay within the bound of the periodic reports, so they get current sizes from a small
   * cluster and cached ones from a large one.
   */
  boolean isReportStale(ServerSession session) {
    if (session.isFirstReportDeferred) {
      return false;
    }
    return session.load.onlineCount() != state.getOwnedRegions(session.getId()).size()
        || term.getNowNanos() - session.lastReportNanos
            >= REPORT_INTERVAL_PER_REGION.toNanos() * state.getRegionCount();
  }

  /** Gives a server of an earlier term its turn, so that a failover brings no burst of reports. */
  void scheduleFirstReport(ServerSession session) {
    long turnNanos = firstReportsEndNanos - FIRST_REPORT_BURST.toNanos();
    firstReportsEndNanos +=
        REPORT_INTERVAL_PER_REGION.toNanos() * state.getOwnedRegions(session.getId()).size();
    if (turnNanos - term.getNowNanos() > 0) {
      session.isFirstReportDeferred = true;
      session.nextReportNanos = turnNanos;
      ratesCompleteNanos = turnNanos + getReportInterval().plus(MIN_REPORT_INTERVAL).toNanos();
    }
  }

  boolean areRatesIncomplete() {
    return term.getNowNanos() - ratesCompleteNanos < 0;
  }

  void markReportDue(ServerSession session) {
    session.nextReportNanos = term.getNowNanos();
  }

  void applyReport(ServerSession session, ShardReport report) {
    long nowNanos = term.getNowNanos();
    session.load =
        session.load.advance(report.getRegionsList(), (nowNanos - session.lastReportNanos) / 1e9);
    session.lastReportNanos = nowNanos;
    session.isFirstReportDeferred = false;
    session.unreachableFileServerNames = report.getUnreachableFileServerNamesList();
    session.relayedFileServerNames = report.getRelayedFileServerNamesList();
    session.unsealedSegmentIds = report.getUnsealedSegmentIdsList();
    session.splits = report.getSplitsList();
    session.requests = report.getRequests();
    session.latency.recordReport(session.requests);
    listeners.forEach(listener -> listener.accept(session));
  }
}
