package io.regionstore.importexport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepeatedKeyQueueTest {
  @ParameterizedTest
  @CsvSource({"1000000, a1 b1 c1 | a2 b2 | a3", "15000, a1 | a2 | a3 | b1 c1 | b2"})
  void separatesTheWritesOfEachKeyByABarrier(long maxBufferedBytes, String expectedEvents) {
    var events = new StringJoiner(" ");
    var queue = new RepeatedKeyQueue(maxBufferedBytes, () -> events.add("|"));

    for (String write : List.of("a1", "a2", "a3", "b1", "b2", "c1")) {
      queue.addWrite(
          write.substring(0, 1).getBytes(UTF_8), 10_000, () -> events.add(write), events::add);
    }
    queue.drainWrites();

    assertThat(events).hasToString(expectedEvents);
  }
}
