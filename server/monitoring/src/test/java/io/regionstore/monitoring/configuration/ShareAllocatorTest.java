package io.regionstore.monitoring.configuration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.regionstore.protocol.LimitDemands;
import io.regionstore.protocol.LimitShares;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

class ShareAllocatorTest {
  private static final int SERVER_COUNT = 600;

  private final ShareAllocator allocator = new ShareAllocator();
  private final double[] shares = new double[SERVER_COUNT];
  private long nowNanos;

  ShareAllocatorTest() {
    Arrays.fill(shares, 1.0 / SERVER_COUNT);
  }

  @Test
  void givesWholeLimitToOnlyBusyServer() {
    assertThat(runRounds(4, SERVER_COUNT, index -> index == 7 ? 5 : 0)).isEqualTo(1);
  }

  @Test
  void servesLightServersFullyAndCapsTotal() {
    assertThat(runRounds(5, SERVER_COUNT, index -> index < 2 ? 5 : 0.001))
        .isCloseTo(1, within(0.01));
    assertThat(shares[2]).isGreaterThan(0.001);
  }

  @Test
  void convergesUnderZipfDemand() {
    assertThat(runRounds(8, SERVER_COUNT, index -> 0.3 / (index + 1))).isCloseTo(1, within(0.01));
  }

  @Test
  void redistributesSharesOfStoppedServers() {
    assertThat(runRounds(3, SERVER_COUNT, _ -> 1)).isCloseTo(1, within(0.01));
    assertThat(runRounds(5, SERVER_COUNT / 2, _ -> 1)).isCloseTo(1, within(0.01));
  }

  @Test
  void allocatesNothingUntilEveryServerHasReportedAfterPause() {
    runRounds(3, SERVER_COUNT, _ -> 1);
    nowNanos += 60_000_000_000L;

    assertThat(runRounds(2, SERVER_COUNT, _ -> 1)).isCloseTo(1, within(0.01));
  }

  /** Returns the fraction of the limit that the servers admit in the last one-second round. */
  private double runRounds(int roundCount, int serverCount, IntToDoubleFunction offeredLoad) {
    double admittedLoad = 0;
    for (int round = 0; round < roundCount; round++) {
      admittedLoad = 0;
      for (int index = 0; index < serverCount; index++) {
        double load = offeredLoad.applyAsDouble(index);
        admittedLoad += Math.min(load, shares[index]);
        LimitDemands.Builder demands = LimitDemands.newBuilder().setServerName("server-" + index);
        if (load > 0) {
          demands.addDemandsBuilder().setRequestFraction(load >= shares[index] ? 1 : load);
        }
        nowNanos += 1_000_000_000L / serverCount;
        LimitShares response = allocator.allocateShares(demands.build(), nowNanos);
        if (response.getMinShare() > 0) {
          double share =
              response.getSharesCount() == 0 ? 0 : response.getShares(0).getRequestFraction();
          shares[index] = Math.max(response.getMinShare(), share);
        }
      }
    }
    return admittedLoad;
  }
}
