package io.regionstore.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.OutageProbe;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageProbeTest {
  @ParameterizedTest
  @CsvSource({"3, true, 11", "2000, true, 3", "2000, false, 11"})
  void callsLessOftenInLargeClusterUnlessCallsFail(
      int callerCount, boolean isReachable, int expectedCallCount) {
    var simulation = new Simulation(1);
    EventLoop loop =
        simulation
            .startProcess("server", new Settings(Map.of()))
            .getContext()
            .environment()
            .getEventLoop();
    var callCount = new AtomicInteger();

    new OutageProbe(loop, () -> callerCount)
        .startProbing(
            () -> true,
            () -> {
              callCount.incrementAndGet();
              return isReachable
                  ? Futures.completedVoid()
                  : Futures.fail(ErrorCode.UNAVAILABLE, "no response");
            });
    simulation.runFor(Duration.ofMillis(10_500));

    assertThat(callCount).hasValue(expectedCallCount);
  }
}
