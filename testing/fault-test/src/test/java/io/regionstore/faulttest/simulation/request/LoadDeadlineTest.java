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
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.Node.Role;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.runtime.Failpoint;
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

  private ScriptedCluster script =
      new ScriptedCluster(1, defineTable(), Map.of("storage.compaction-rate", "1MiB"));
  private final LoadFile file = createFile(/* loadId= */ 1, /* largeCellCount= */ 0);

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

  @Test
  void undoesNoRangeDeleteThatStartsUnderItsLock() {
    // With this flush size, only the load flushes the row "c", while it holds its lock.
    script =
        new ScriptedCluster(
            1,
            defineTable(),
            Map.of("storage.compaction-rate", "1MiB", "region.flush-size", "256MiB"));
    startExpiredLoad();
    script.put("c", "unrelated");
    Node owner = script.findOwner("b");
    script.await(
        script.runAtFailpoint(
            owner, Failpoint.FLUSH_STARTED, () -> delayFileServerRequests(owner)));

    script.await(script.table.deletePrefix("b"));
    script.simulation.runFor(COMPLETION_TIME);

    assertThat(script.get("b")).isEmpty();
  }

  private void delayFileServerRequests(Node sender) {
    for (Node fileServer : script.cluster.getNodes(Role.FILE_SERVER)) {
      script
          .simulation
          .getNetwork()
          .delayMessages(
              message ->
                  message.source().equals(sender.getAddress())
                      && message.destination().equals(fileServer.getAddress()),
              Duration.ofMillis(100));
    }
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

  /** Two copies of this file exceed the server's memory for load files. */
  @Test
  void completesForRepetitionThatExceedsMemoryBudget() {
    script.simulation.runFor(COMPLETION_TIME);
    LoadFile largeFile = createFile(/* loadId= */ 2, /* largeCellCount= */ 30);
    assertThatThrownBy(
            () ->
                script.await(script.table.withDeadlineAfter(Duration.ofSeconds(2)).load(largeFile)))
        .isInstanceOf(OutcomeUnknownException.class);
    script.put("b", "earlier");

    assertThat(script.await(script.table.loadAndListSkipped(largeFile, new LoadAttempts())))
        .hasSize(1);
    assertThat(script.get("b")).contains("loaded");
  }

  /** The row "b", 4 MiB of others, and a last row with {@code largeCellCount} cells of 1 MiB. */
  private static LoadFile createFile(long loadId, int largeCellCount) {
    var files = new ArrayList<LoadFile>();
    var builder = new LoadFileBuilder(loadId, List.of(), files::add);
    builder.add(RowMutation.create("b").setCell(FAMILY, "q", "loaded"));
    var random = new Random(1);
    var bytes = new byte[48 << 10];
    for (int index = 100; index < 164; index++) {
      random.nextBytes(bytes);
      builder.add(
          RowMutation.create("z" + index)
              .setCell(FAMILY, "q", Base64.getEncoder().encodeToString(bytes)));
    }
    if (largeCellCount > 0) {
      RowMutation largeRow = RowMutation.create("zz");
      for (int index = 0; index < largeCellCount; index++) {
        largeRow.setCell(FAMILY, "q" + index, "x".repeat(1 << 20));
      }
      builder.add(largeRow);
    }
    builder.finish();
    return files.getFirst();
  }
}
