package io.regionstore.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** Causes the fault of a scenario whose event is not a load. */
public interface ScenarioFault {
  /** Injects the fault, and undoes it after {@code duration}. Blocks a thread of its own. */
  void injectFault(Duration duration) throws IOException, InterruptedException;

  /** Returns a fault that signals no process, and tells the operator when to act. */
  static ScenarioFault createOperatorPrompt(Scenario scenario, Consumer<String> printer) {
    return duration -> {
      printer.accept("OPERATOR: %s now".formatted(scenario.startDescription));
      Schedule.sleepFor(duration);
      printer.accept("OPERATOR: %s now".formatted(scenario.endDescription));
    };
  }
}
