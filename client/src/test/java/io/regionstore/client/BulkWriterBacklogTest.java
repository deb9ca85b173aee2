package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bulk writer whose buffer takes many operation timeouts to drain. */
class BulkWriterBacklogTest extends SimulatedClientTest {
  private final List<String> appliedKeys = new ArrayList<>();
  private double tokenCount;
  private long lastRefillNanos;

  @ParameterizedTest
  @CsvSource({"0.02, 5, true", "1, 150, true", "100, 15000, true", "100, 15000, false"})
  void finishesAtRateOfServer(double rowsPerSecond, int rowCount, boolean isRateLimit) {
    firstServer.serve(DataMethods.WRITE, request -> admitRows(request, rowsPerSecond, isRateLimit));
    firstServer.serve(
        DataMethods.LARGE_WRITE, request -> admitRows(request, rowsPerSecond, isRateLimit));
    List<String> keys = IntStream.range(0, rowCount).mapToObj(index -> formatKey(index)).toList();
    BulkWriter writer = table.newBulkWriter();
    keys.forEach(key -> assertThat(writer.tryAdd(createMutation(key, "value"))).isTrue());

    awaitWithinMillis(writer.flushAsync(), (long) (2000 * rowCount / rowsPerSecond));

    assertThat(appliedKeys.stream().sorted().toList()).isEqualTo(keys.stream().sorted().toList());
  }

  @Test
  void keepsOrderOfOneKeyAcrossTimeouts() {
    var isAdmitted = new boolean[1];
    firstServer.rejectionInjector =
        key -> key.equals("slow") && !isAdmitted[0] ? Rejection.Reason.OVERLOADED : null;
    BulkWriter writer = table.newBulkWriter();
    for (int index = 0; index < 10; index++) {
      writer.tryAdd(createMutation("slow", Integer.toString(index)));
      writer.tryAdd(createMutation("fast", "value"));
      runForMillis(10_000);
    }
    isAdmitted[0] = true;

    await(writer.flushAsync());

    assertThat(String.join("", cluster.listValues("slow"))).isEqualTo("0123456789");
  }

  @ParameterizedTest
  @CsvSource({"OFFLINE", "OVERLOADED"})
  void failsAllRowsWithinTwoTimeoutsWithoutProgress(Rejection.Reason reason) {
    firstServer.rejectionInjector = key -> key.equals(formatKey(0)) ? null : reason;
    BulkWriter writer = table.newBulkWriter();
    IntStream.range(0, 1000).forEach(index -> writer.tryAdd(createMutation(formatKey(index), "v")));

    assertThatThrownBy(() -> awaitWithinMillis(writer.flushAsync(), 61_000))
        .hasMessageContaining("999 row(s) failed");
  }

  private WriteResponse admitRows(WriteRequest request, double rowsPerSecond, boolean isRateLimit) {
    long nowNanos = simulation.getNowNanos();
    double elapsedSeconds = (double) (nowNanos - lastRefillNanos) / Duration.ofSeconds(1).toNanos();
    lastRefillNanos = nowNanos;
    tokenCount = Math.min(Math.max(1, rowsPerSecond), tokenCount + elapsedSeconds * rowsPerSecond);
    Rejection.Builder rejection =
        Rejection.newBuilder()
            .setReason(Rejection.Reason.OVERLOADED)
            .setIsRateLimited(isRateLimit)
            .setRetryDelayMicros(100_000);
    var entry = new RowEntryCursor();
    entry.reset(request.entries(), 0, request.length());
    for (int index = 0; entry.advance(); index++) {
      if (tokenCount >= 1) {
        tokenCount--;
        appliedKeys.add(new String(entry.copyKey(), StandardCharsets.UTF_8));
      } else {
        rejection.addRowIndexes(index);
      }
    }
    WriteResponse.Builder response =
        WriteResponse.newBuilder().setUptimeMicros(cluster.getUptimeMicros());
    return (rejection.getRowIndexesCount() == 0 ? response : response.addRejections(rejection))
        .build();
  }
}
