package io.regionstore.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FleetPlanTest {
  @ParameterizedTest
  @CsvSource({"80000, 99", "80000, 173", "400000, 99"})
  void choosesSizeLimitForOneSplitPerSecond(int rowsPerSecond, double storedRowBytes) {
    var plan = new FleetPlan(FleetOptions.parseArguments(("--rate " + rowsPerSecond).split(" ")));
    double meanRegionBytes = plan.getMaxRegionSizeBytes(storedRowBytes) * Math.log(2);
    assertThat(rowsPerSecond * storedRowBytes / meanRegionBytes).isBetween(1.0, 2.0);
  }
}
