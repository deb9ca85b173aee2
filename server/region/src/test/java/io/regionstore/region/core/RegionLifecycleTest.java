package io.regionstore.region.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.regionstore.protocol.RegionState;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionLifecycleTest {
  private final Job job = new Job();
  private final List<RegionLifecycle> states =
      List.of(
          new RegionLifecycle.Opening(job),
          new RegionLifecycle.Online(),
          new RegionLifecycle.Preparing(RegionState.MOVING, job),
          new RegionLifecycle.Committing(RegionState.MOVING, job),
          new RegionLifecycle.Lost(),
          new RegionLifecycle.Closed());

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # source,   toPreparing, toCommitting, toOnline, toLost, toClosed
          Opening,    illegal,     illegal,      Online,   Lost,   Closed
          Online,     Preparing,   illegal,      illegal,  Lost,   Closed
          Preparing,  illegal,     Committing,   Online,   Lost,   Closed
          Committing, illegal,     Committing,   Online,   Lost,   Closed
          Lost,       illegal,     Lost,         Lost,     Lost,   Closed
          Closed,     illegal,     Closed,       Closed,   Closed, illegal
          """)
  void allowsOnlyListedTransitions(
      String source,
      String toPreparing,
      String toCommitting,
      String toOnline,
      String toLost,
      String toClosed) {
    assertTransition(
        source, state -> state.transitionToPreparing(RegionState.MOVING, job), toPreparing);
    assertTransition(source, RegionLifecycle::transitionToCommitting, toCommitting);
    assertTransition(source, RegionLifecycle::transitionToOnline, toOnline);
    assertTransition(source, RegionLifecycle::transitionToLost, toLost);
    assertTransition(source, RegionLifecycle::transitionToClosed, toClosed);
  }

  @Test
  void servesOnlyWhileOnlineOrPreparing() {
    assertThat(states)
        .filteredOn(RegionLifecycle::isServing)
        .containsExactly(getState("Online"), getState("Preparing"));
  }

  @Test
  void exposesRunningJobOnlyDuringProtocol() {
    assertThat(states)
        .filteredOn(state -> state.getTransitionJob().isRunning())
        .containsExactly(getState("Opening"), getState("Preparing"), getState("Committing"));
  }

  private void assertTransition(
      String source, UnaryOperator<RegionLifecycle> transition, String expectedTarget) {
    if (expectedTarget.equals("illegal")) {
      assertThatIllegalStateException()
          .isThrownBy(() -> transition.apply(getState(source)))
          .withMessageContaining("from state=" + source);
    } else {
      assertThat(transition.apply(getState(source))).isEqualTo(getState(expectedTarget));
    }
  }

  private RegionLifecycle getState(String name) {
    return states.stream()
        .filter(state -> state.getClass().getSimpleName().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
