package io.regionstore.monitoring;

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
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The metrics of one request. Adding a value only copies it, which is all that the event loop does;
 * {@link #formatText} does the rest in a registry of its own, so no series outlives its subject.
 *
 * <p>Shards add the same series. Their values are summed, but a gauge in seconds keeps its maximum.
 */
final class Scrape implements MetricSink {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final String PREFIX = "regionstore.";

  private record Series(String name, List<String> labels) {}

  private record Sample(String name, String description, Double value, String[] labels) {
    Sample add(Sample other) {
      return new Sample(name, description, value + other.value, labels);
    }
  }

  private record Histogram(String description, long[] counts, double sumSeconds, String[] labels) {
    Histogram add(Histogram other) {
      var sums = new long[counts.length];
      Arrays.setAll(sums, index -> counts[index] + other.counts[index]);
      return new Histogram(description, sums, sumSeconds + other.sumSeconds, labels);
    }
  }

  private final Map<Series, Sample> gauges = new LinkedHashMap<>();
  private final Map<Series, Sample> counters = new LinkedHashMap<>();
  private final Map<String, Map<List<String>, Histogram>> histogramsByName = new TreeMap<>();

  @Override
  public void addGauge(String name, String description, double value, String... labels) {
    gauges.merge(
        new Series(name, List.of(labels)),
        new Sample(name, description, value, labels),
        name.endsWith(".seconds")
            ? BinaryOperator.maxBy(Comparator.comparing(Sample::value))
            : Sample::add);
  }

  @Override
  public void addCounter(String name, String description, double value, String... labels) {
    counters.merge(
        new Series(name, List.of(labels)),
        new Sample(name, description, value, labels),
        Sample::add);
  }

  @Override
  public void addHistogram(
      String name, String description, LatencyHistogram histogram, String... labels) {
    histogramsByName
        .computeIfAbsent(name, _ -> new LinkedHashMap<>())
        .merge(
            List.of(labels),
            new Histogram(description, histogram.copyCounts(), histogram.getSumSeconds(), labels),
            Histogram::add);
  }

  /** Returns the added metrics and those of the JVM, in the Prometheus text format. */
  String formatText() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      bindJvmMetrics(registry);
      for (Sample sample : gauges.values()) {
        Gauge.builder(PREFIX + sample.name(), sample::value)
            .description(sample.description())
            .tags(sample.labels())
            .register(registry);
      }
      for (Sample sample : counters.values()) {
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
                  .register(
                      (Collector) () -> createSnapshot(name, List.copyOf(histograms.values()))));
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
