package io.regionstore.bench;

import io.regionstore.options.ParsingConverter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import picocli.CommandLine.Option;

/** Repeats a query in a closed loop, and checks each result. It is a picocli mixin. */
final class QueryTimer {
  /** The times of one query. {@code violationCount} is the number of wrong results. */
  record Result(
      String query,
      int runCount,
      double firstMs,
      double medianMs,
      double p99Ms,
      double maxMs,
      int violationCount) {}

  @Option(
      names = "--repeats",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "The least runs of each query. Default: 9.")
  private int repeatCount = 9;

  @Option(
      names = "--warmup",
      paramLabel = "DURATION",
      converter = ParsingConverter.ToDuration.class,
      description = "How long each query runs before it is timed. Default: 0s.")
  private Duration warmup = Duration.ZERO;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = ParsingConverter.ToDuration.class,
      description = "The least time for which each query is repeated. Default: 0s.")
  private Duration duration = Duration.ZERO;

  /** Passes the index of each run to {@code query} and {@code isCorrect}, which is not timed. */
  <T> Result measureQuery(String name, IntFunction<T> query, BiPredicate<Integer, T> isCorrect) {
    List<Double> millis = new ArrayList<>();
    double firstMillis = 0;
    int violationCount = 0;
    long warmupEndNanos = System.nanoTime() + warmup.toNanos();
    for (int run = 0;
        millis.size() < repeatCount || System.nanoTime() - warmupEndNanos < duration.toNanos();
        run++) {
      long startNanos = System.nanoTime();
      T result = query.apply(run);
      double runMillis = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos) / 1e3;
      firstMillis = run == 0 ? runMillis : firstMillis;
      if (startNanos - warmupEndNanos >= 0) {
        millis.add(runMillis);
      }
      violationCount += isCorrect.test(run, result) ? 0 : 1;
    }
    Collections.sort(millis);
    return new Result(
        name,
        millis.size(),
        firstMillis,
        millis.get(millis.size() / 2),
        millis.get(Math.ceilDiv(99 * millis.size(), 100) - 1),
        millis.getLast(),
        violationCount);
  }
}
