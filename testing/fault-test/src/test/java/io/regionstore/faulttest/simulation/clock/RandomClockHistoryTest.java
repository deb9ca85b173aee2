package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Retention;
import io.regionstore.client.Scan;
import io.regionstore.faulttest.simulation.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares a cluster with the true time, in random histories of its clocks. */
class RandomClockHistoryTest extends ClockScenario {
  private static final Duration MAX_AGE = Duration.ofHours(1);

  /** The tolerated 1% of the age limit, and the duration of a request. */
  private static final Duration MARGIN = Duration.ofMinutes(2);

  private static final int EVENT_COUNT = 6;
  private static final List<Duration> ERRORS =
      List.of(
          Duration.ZERO,
          Duration.ofHours(2),
          Duration.ofHours(-2),
          CLOCK_ERROR,
          CLOCK_ERROR.negated());

  private enum Event {
    JUMP,
    SUSPEND,
    STOP,
    SUSPENDED_STOP,
    REBOOT,
    STEP_DELAY
  }

  private final Map<String, Duration> putTimesByKey = new TreeMap<>();
  private final List<String> history = new ArrayList<>();

  /** The true time that the simulation has skipped. */
  private Duration skippedTime = Duration.ZERO;

  private Duration error = Duration.ZERO;

  static IntStream listSeeds() {
    return IntStream.range(0, 6 * Integer.getInteger("simulation.scale", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void correctClocksExpireEachCellOnTime(int seed) {
    var random = new SplittableRandom(seed);
    setRetention(Retention.keepFor(MAX_AGE));
    for (int index = 0; index < EVENT_COUNT; index++) {
      runEvent(random, /* changesError= */ false);

      List<String> keys = script.scanKeys(Scan.ALL);
      assertThat(keys).as("%s", history).containsAll(listKeysYoungerThan(MAX_AGE.minus(MARGIN)));
      assertThat(listKeysYoungerThan(MAX_AGE.plus(MARGIN))).as("%s", history).containsAll(keys);
      runEvent(random, /* changesError= */ false);
      assertThat(tryPut("row" + index)).as("%s", history).isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void wrongClocksEraseNoLiveCell(int seed) {
    var random = new SplittableRandom(seed);
    setRetention(Retention.keepFor(MAX_AGE));
    tryPut("first");
    for (int index = 0; index < EVENT_COUNT; index++) {
      runEvent(random, /* changesError= */ true);
      tryPut("row" + index);
      compactTable();
    }

    stepClocks(skippedTime);
    confirmClock();
    compactTable();

    assertThat(script.scanKeys(Scan.ALL))
        .as("%s", history)
        .containsAll(listKeysYoungerThan(MAX_AGE.minus(MARGIN)));
  }

  /** Returns without a delay, so that the next request precedes the vote on the new time. */
  private void runEvent(SplittableRandom random, boolean changesError) {
    Event event = Event.values()[random.nextInt(Event.values().length)];
    Duration duration =
        event == Event.JUMP || event == Event.STEP_DELAY
            ? Duration.ZERO
            : Duration.ofMinutes(random.nextInt(1, changesError ? 15 : 50));
    Duration newError = changesError ? ERRORS.get(random.nextInt(ERRORS.size())) : error;
    // Clocks that are behind and advance while no monotonic clock runs look like a longer absence.
    if (event == Event.JUMP
        || event == Event.STOP
        || (event != Event.STEP_DELAY && (!error.isNegative() || newError.compareTo(error) < 0))) {
      error = newError;
    }
    skippedTime = skippedTime.plus(duration);
    history.add("%s duration=%s error=%s".formatted(event, duration, error));
    for (Node node : script.cluster.getNodes()) {
      switch (event) {
        case JUMP, STEP_DELAY -> {}
        case SUSPEND -> node.getBootClock().addSuspend(duration);
        case STOP -> {
          node.getProcess().kill();
          node.getBootClock().addRunningTime(duration);
        }
        case SUSPENDED_STOP -> {
          node.getProcess().kill();
          node.getBootClock().addSuspend(duration);
        }
        case REBOOT -> node.losePower();
      }
    }
    setClockOffsets(skippedTime.plus(error));
    script.cluster.getNodes().forEach(Node::start);
    if (event == Event.STEP_DELAY) {
      script.simulation.runFor(STEP_DELAY.plusSeconds(10));
    }
  }

  private boolean tryPut(String key) {
    CompletableFuture<Void> put = script.table.put(key, FAMILY, "q", "value");
    script.simulation.runUntil(put::isDone, Duration.ofMinutes(1));
    if (!put.isCompletedExceptionally()) {
      putTimesByKey.put(key, getTrueTime());
    }
    script.simulation.runFor(Duration.ofSeconds(2));
    return !put.isCompletedExceptionally();
  }

  private List<String> listKeysYoungerThan(Duration age) {
    return putTimesByKey.entrySet().stream()
        .filter(entry -> getTrueTime().minus(entry.getValue()).compareTo(age) < 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  private Duration getTrueTime() {
    return skippedTime.plusNanos(script.simulation.getNowNanos());
  }
}
