package io.regionstore.operations;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The metrics of one request. Adding a value only copies it, which is all that the event loop does;
 * {@link #formatText} does the rest in a registry of its own, so no series outlives its subject.
 */
final class Scrape implements MetricSink {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final String PREFIX = "regionstore.";

  private record Sample(String name, String description, Double value, String[] labels) {}

  private record Histogram(String description, long[] counts, double sumSeconds, String[] labels) {}

  private final List<Sample> gauges = new ArrayList<>();
  private final List<Sample> counters = new ArrayList<>();
  private final Map<String, List<Histogram>> histogramsByName = new TreeMap<>();

  @Override
  public void addGauge(String name, String description, double value, String... labels) {
    gauges.add(new Sample(name, description, value, labels));
  }

  @Override
  public void addCounter(String name, String description, double value, String... labels) {
    counters.add(new Sample(name, description, value, labels));
  }

  @Override
  public void addHistogram(
      String name, String description, LatencyHistogram histogram, String... labels) {
    histogramsByName
        .computeIfAbsent(name, _ -> new ArrayList<>())
        .add(new Histogram(description, histogram.copyCounts(), histogram.getSumSeconds(), labels));
  }

  /** Returns the added metrics and those of the JVM, in the Prometheus text format. */
  String formatText() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      bindJvmMetrics(registry);
      for (Sample sample : gauges) {
        Gauge.builder(PREFIX + sample.name(), sample::value)
            .description(sample.description())
            .tags(sample.labels())
            .register(registry);
      }
      for (Sample sample : counters) {
        FunctionCounter.builder(PREFIX + sample.name(), sample, Sample::value)
            .description(sample.description())
            .tags(sample.labels())
            .register(registry);
      }
      // Micrometer has no histogram over existing counts, so these go to its Prometheus registry.
      histogramsByName.forEach(
          (name, histograms) ->
              registry
                  .getPrometheusRegistry()
                  .register((Collector) () -> createSnapshot(name, histograms)));
      return registry.scrape();
    } finally {
      // The registry refers to the counters weakly.
      Reference.reachabilityFence(this);
      registry.close();
    }
  }

  private static void bindJvmMetrics(PrometheusMeterRegistry registry) {
    Stream.of(
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics())
        .forEach(binder -> binder.bindTo(registry));
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      FunctionCounter.builder(
              "jvm.gc.collection.seconds", collector, bean -> bean.getCollectionTime() / 1e3)
          .description("Time spent in garbage collection")
          .tag("collector", collector.getName())
          .register(registry);
    }
  }

  private static HistogramSnapshot createSnapshot(String name, List<Histogram> histograms) {
    HistogramSnapshot.Builder snapshot =
        HistogramSnapshot.builder()
            .name((PREFIX + name).replace('.', '_'))
            .help(histograms.getFirst().description());
    for (Histogram histogram : histograms) {
      snapshot.dataPoint(
          HistogramDataPointSnapshot.builder()
              .labels(Labels.of(histogram.labels()))
              .classicHistogramBuckets(
                  ClassicHistogramBuckets.of(
                      LatencyHistogram.getUpperBoundsSeconds(), histogram.counts()))
              .sum(histogram.sumSeconds())
              .build());
    }
    return snapshot.build();
  }
}
