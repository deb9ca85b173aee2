package io.regionstore.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.LatencyHistogram;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScrapeTest {
  @Test
  void mergesTheSeriesOfShards() {
    var scrape = new Scrape();
    var histogram = new LatencyHistogram();
    histogram.recordNanos(1);
    for (int value : List.of(3, 2)) {
      scrape.addGauge("hosted.regions", "Regions", value);
      scrape.addGauge("log.stall.seconds", "Stall", value);
      scrape.addCounter("splits", "Splits", value, "outcome", "committed");
      scrape.addCounter("splits", "Splits", 1, "outcome", "aborted");
      scrape.addHistogram("split.stall.seconds", "Stalls", histogram);
    }

    assertThat(scrape.formatText().lines())
        .contains(
            "regionstore_hosted_regions 5.0",
            "regionstore_log_stall_seconds 3.0",
            "regionstore_splits_total{outcome=\"committed\"} 5.0",
            "regionstore_splits_total{outcome=\"aborted\"} 2.0",
            "regionstore_split_stall_seconds_count 2");
  }
}
