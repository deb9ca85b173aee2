package io.regionstore.faulttest.simulation;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Runs a scenario for many seeds, on all cores. System properties:
 *
 * <ul>
 *   <li>{@code simulation.seed} runs that one seed.
 *   <li>{@code simulation.first-seed} moves the range of seeds, which starts at 0.
 *   <li>{@code simulation.scale} multiplies the number of seeds.
 *   <li>{@code simulation.log=true} prints the log of every process, with the simulated time.
 * </ul>
 */
final class SeedRunner {
  private static final int MAX_REPORTED_FAILURES = 20;

  /** A prime above any number of cases, which spreads a few seeds over the whole list. */
  private static final int CASE_STRIDE = 1009;

  /**
   * A scenario and the name under which its failures are reported.
   *
   * @param fixedSettings replace the seed's choices
   */
  record Case(String name, Map<String, String> fixedSettings, Consumer<Scenarios> scenario) {
    Case(String name, Consumer<Scenarios> scenario) {
      this(name, Map.of(), scenario);
    }
  }

  private SeedRunner() {}

  /** Runs {@code seedCount} consecutive seeds. As many seeds as cases run each case once. */
  static void runCases(List<Case> cases, int seedCount) {
    Queue<ClusterRun.Result> results = new ConcurrentLinkedQueue<>();
    Map<Long, Throwable> failures = Collections.synchronizedMap(new TreeMap<>());
    try (var executor = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      selectSeeds(seedCount)
          .forEach(
              seed ->
                  executor.execute(
                      () -> {
                        try {
                          results.add(runSeed(cases, seed));
                        } catch (Throwable failure) {
                          failures.put(seed, failure);
                        }
                      }));
    }
    System.out.printf(
        "%d runs passed with %d faults, %d splits, %d merges and %d operations, and the trace hash %016x%n",
        results.size(),
        results.stream().mapToLong(ClusterRun.Result::faultCount).sum(),
        results.stream().mapToLong(ClusterRun.Result::splitCount).sum(),
        results.stream().mapToLong(ClusterRun.Result::mergeCount).sum(),
        results.stream().mapToLong(ClusterRun.Result::operationCount).sum(),
        results.stream().mapToLong(ClusterRun.Result::traceHash).sum());
    if (!failures.isEmpty()) {
      throw new AssertionError(
          describeFailures(cases, failures), failures.values().iterator().next());
    }
  }

  /** The seed alone selects the case, so that it is all that a replay needs. */
  static ClusterRun.Result runSeed(List<Case> cases, long seed) {
    Case selected = selectCase(cases, seed);
    return ClusterRun.runScenario(
        seed, selected.fixedSettings(), run -> selected.scenario().accept(new Scenarios(run)));
  }

  private static Case selectCase(List<Case> cases, long seed) {
    return cases.get(Math.floorMod(seed * CASE_STRIDE, cases.size()));
  }

  private static LongStream selectSeeds(int seedCount) {
    Long onlySeed = Long.getLong("simulation.seed");
    long firstSeed = Long.getLong("simulation.first-seed", 0);
    return onlySeed != null
        ? LongStream.of(onlySeed)
        : LongStream.range(firstSeed, firstSeed + seedCount * Long.getLong("simulation.scale", 1));
  }

  private static String describeFailures(List<Case> cases, Map<Long, Throwable> failures) {
    return failures.entrySet().stream()
        .limit(MAX_REPORTED_FAILURES)
        .map(
            entry ->
                "-Dsimulation.seed=%d (%s): %s"
                    .formatted(
                        entry.getKey(), selectCase(cases, entry.getKey()).name(), entry.getValue()))
        .collect(Collectors.joining("\n", failures.size() + " runs failed:\n", ""));
  }
}
