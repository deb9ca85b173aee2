package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.LoadAttempts;
import io.regionstore.client.LoadFile;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RowMutation;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a load whose deadline has passed while it waits for the throttle. */
class LoadDeadlineTest {
  private static final Duration COMPLETION_TIME = Duration.ofSeconds(20);

  private final ScriptedCluster script =
      new ScriptedCluster(1, defineTable(), Map.of("storage.compaction-rate", "1MiB"));
  private final LoadFile file = createFile();

  @BeforeEach
  void startExpiredLoad() {
    assertThatThrownBy(
            () -> script.await(script.table.withDeadlineAfter(Duration.ofMillis(300)).load(file)))
        .isInstanceOf(OutcomeUnknownException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoesNoWriteThatFollowsItsDeadline(boolean isRangeDelete) {
    script.await(isRangeDelete ? script.table.deletePrefix("b") : script.table.deleteRow("b"));
    script.simulation.runFor(COMPLETION_TIME);

    assertThat(script.get("b")).isEmpty();
  }

  /** A load that is slower than the timeout of each attempt would otherwise never complete. */
  @Test
  void completesWithoutConflict() {
    script.put("c", "unrelated");
    script.simulation.runFor(COMPLETION_TIME);

    assertThat(script.get("b")).contains("loaded");
  }

  @Test
  void completesForItsRepetition() {
    script.put("b", "earlier");

    // The repetition reports a skip only if the first attempt has committed.
    assertThat(script.await(script.table.loadAndListSkipped(file, new LoadAttempts()))).hasSize(1);
    assertThat(script.get("b")).contains("loaded");
  }

  /** The row "b", and 4 MiB of others. */
  private static LoadFile createFile() {
    var files = new ArrayList<LoadFile>();
    var builder = new LoadFileBuilder(/* loadId= */ 1, List.of(), files::add);
    builder.add(RowMutation.create("b").setCell(FAMILY, "q", "loaded"));
    var random = new Random(1);
    var bytes = new byte[48 << 10];
    for (int index = 100; index < 164; index++) {
      random.nextBytes(bytes);
      builder.add(
          RowMutation.create("z" + index)
              .setCell(FAMILY, "q", Base64.getEncoder().encodeToString(bytes)));
    }
    builder.finish();
    return files.getFirst();
  }
}
