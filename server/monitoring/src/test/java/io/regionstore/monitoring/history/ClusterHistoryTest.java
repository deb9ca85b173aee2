package io.regionstore.monitoring.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.protobuf.ByteString;
import io.regionstore.master.status.ServerActivity;
import io.regionstore.protocol.ClusterEvent;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.HotKey;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.RequestTotals;
import io.regionstore.protocol.SampledKey;
import io.regionstore.protocol.SlowRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterHistoryTest {
  private long nowMillis = 1_000_000_000;
  private final ClusterHistory history = new ClusterHistory(() -> nowMillis * 1_000);

  @Test
  void showsSteadyRateAlthoughReportsDoNotAlignWithIntervals() {
    for (int index = 0; index < 50; index++) {
      nowMillis += 1_100;
      recordReport(
          "server",
          RequestReport.newBuilder()
              .setDurationMillis(1_100)
              .setWrites(RequestTotals.newBuilder().setRowCount(1_100)));
    }
    assertThat(history.takeSnapshot().listMeasuredIntervals())
        .hasSize(5)
        .allMatch(
            interval ->
                interval.getWrites().getRowCount() == 10_000
                    && interval.getReportedMillis() == 10_000);
  }

  @Test
  void leavesGapForReportThatSpansAnOutage() {
    nowMillis += 49_000;
    recordSteadyLoad(45_000);
    nowMillis += 20_000;

    assertThat(history.takeSnapshot().listMeasuredIntervals()).isEmpty();
    assertThat(history.takeSnapshot().intervals())
        .flatExtracting(HistoryInterval::getSampledKeysList)
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 8_000})
  void dividesSampledKeysAmongTheIntervalsOfAReport(int durationMillis) {
    nowMillis += 10_100;
    recordSteadyLoad(durationMillis);
    nowMillis += 20_000;

    assertThat(history.takeSnapshot().listMeasuredIntervals())
        .hasSize(2)
        .allSatisfy(
            interval ->
                assertThat(
                        interval.getSampledKeysList().stream()
                            .mapToDouble(SampledKey::getRowCount)
                            .sum())
                    .isCloseTo(4.0 * interval.getReportedMillis(), withinPercentage(1)));
  }

  @Test
  void listsEventOnceThatTwoMastersRecordInAdjacentIntervals() {
    history.importInterval(
        HistoryInterval.newBuilder()
            .setStartMillis(nowMillis - ClusterHistory.INTERVAL_MILLIS)
            .addEvents(
                ClusterEvent.newBuilder().setTimeMillis(nowMillis - 700).setDescription("down"))
            .build());
    history.recordEvent("down", true);
    nowMillis += 20_000;
    history.recordEvent("down", true);

    assertThat(history.takeSnapshot().listEvents())
        .extracting(event -> nowMillis - event.getTimeMillis())
        .containsExactly(20_700L, 0L);
  }

  @Test
  void keepsOneHour() {
    for (int index = 0; index < 1_000; index++) {
      history.recordEvent("event " + index, true);
      nowMillis += ClusterHistory.INTERVAL_MILLIS;
    }
    List<HistoryInterval> intervals = history.takeSnapshot().intervals();
    assertThat(intervals).hasSize(360);
    assertThat(intervals.getFirst().getEvents(0).getDescription()).isEqualTo("event 640");
  }

  @Test
  void dropsFutureIntervalsAfterClockStepsBack() {
    history.recordEvent("before the step", true);
    nowMillis -= Duration.ofDays(1).toMillis();
    history.recordEvent("after the step", true);
    assertThat(history.takeSnapshot().intervals())
        .extracting(HistoryInterval::getStartMillis)
        .containsExactly(nowMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, Limits.MAX_KEY_BYTES})
  void boundsIntervalWith600Servers(int keyLength) {
    for (int index = 0; index < 6_000; index++) {
      ByteString key = ByteString.copyFromUtf8("k".repeat(keyLength - 4) + "%04d".formatted(index));
      history.recordEvent("event " + index, true);
      recordReport(
          "server-" + index % 600,
          RequestReport.newBuilder()
              .addSampledKeys(
                  SampledKey.newBuilder().setTableId(index % 1_000).setKey(key).setRowCount(64))
              .addHotKeys(HotKey.newBuilder().setKey(key).setReadCount(index == 7 ? 9_000 : 200))
              .addSlowRequests(
                  SlowRequest.newBuilder()
                      .setNumber(index)
                      .setFirstKey(key)
                      .setDurationNanos(index == 7 ? 2 : 1)));
    }
    HistoryInterval interval = history.takeSnapshot().intervals().getLast();
    assertThat(interval.getSerializedSize()).isLessThan(128 << 10);
    assertThat(interval.getHotKeys(0).getReadCount()).isEqualTo(9_000);
    assertThat(interval.getSlowRequests(0).getServerName()).isEqualTo("server-7");
  }

  @Test
  void estimatesRowsOfQuietTableBesideBusyTable() {
    for (int index = 0; index < 100_000; index++) {
      recordReport(
          "server",
          RequestReport.newBuilder()
              .addSampledKeys(
                  SampledKey.newBuilder()
                      .setTableId(index % 2)
                      .setKey(ByteString.copyFromUtf8("key-" + index))
                      .setRowCount(index % 2 == 0 ? 1 : 10_000)));
    }
    Map<Long, Double> rowCountsByTableId =
        history.takeSnapshot().intervals().getLast().getSampledKeysList().stream()
            .collect(
                Collectors.toMap(SampledKey::getTableId, SampledKey::getRowCount, Double::sum));
    assertThat(rowCountsByTableId.get(0L)).isCloseTo(5e4, withinPercentage(20));
    assertThat(rowCountsByTableId.get(1L)).isCloseTo(5e8, withinPercentage(20));
  }

  @Test
  void keepsSlowRequestsAndEventsOfBothMastersInIntervalOfFailover() {
    HistoryInterval imported =
        HistoryInterval.newBuilder()
            .setStartMillis(nowMillis)
            .setReportedMillis(7_000)
            .addEvents(ClusterEvent.newBuilder().setDescription("before"))
            .addSlowRequests(SlowRequest.newBuilder().setNumber(1))
            .build();
    nowMillis += 9_000;
    history.importInterval(imported);
    history.recordEvent("after", false);
    recordReport(
        "server",
        RequestReport.newBuilder().addSlowRequests(SlowRequest.newBuilder().setNumber(2)));
    nowMillis += 5_000;

    HistoryInterval merged = history.takeSnapshot().intervals().getLast();
    assertThat(merged.getSlowRequestsList())
        .extracting(SlowRequest::getNumber)
        .containsExactlyInAnyOrder(1L, 2L);
    assertThat(merged.getEventsList())
        .extracting(ClusterEvent::getDescription)
        .containsExactlyInAnyOrder("before", "after");
    history.importInterval(imported);
    assertThat(history.takeSnapshot().intervals()).containsExactly(merged);
  }

  /** Records a report of 4,000 rows a second. */
  private void recordSteadyLoad(int durationMillis) {
    recordReport(
        "server",
        RequestReport.newBuilder()
            .setDurationMillis(durationMillis)
            .setWrites(RequestTotals.newBuilder().setRowCount(4L * durationMillis))
            .addSampledKeys(SampledKey.newBuilder().setRowCount(4.0 * durationMillis)));
  }

  private void recordReport(String serverName, RequestReport.Builder report) {
    history.recordActivity(new ServerActivity(1, serverName, report.build(), List.of(), Map.of()));
  }
}
