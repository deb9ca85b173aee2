package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmOptionFileTest {
  /** See journal/bugs/starved-threads-delay-safepoints.md. */
  @Test
  void limitsNiceValueOfThreadsThatSafepointsWaitFor() {
    assertThat(JvmOptionFile.THREAD_PRIORITY.readOptions())
        .filteredOn(option -> option.matches(".*(OSPriority|-nice)=.*"))
        .map(option -> Integer.parseInt(option.substring(option.indexOf('=') + 1)))
        .hasSize(2)
        .allSatisfy(niceValue -> assertThat(niceValue).isLessThanOrEqualTo(5));
  }
}
