package io.regionstore.faulttest;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.history.History;
import io.regionstore.faulttest.history.HistoryChecker;
import io.regionstore.faulttest.history.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class FaultTestCommandTest {
  @Test
  void shortRunOnRealProcessesHasNoViolation(@TempDir Path directory) throws IOException {
    String historyFile = directory.resolve("history.jsonl").toString();

    assertSuccess(
        "--duration=10s",
        "--faults=kill,pause,kill-at-failpoint,full-partition,lost-writes",
        "--output-directory=" + directory);

    Verdict verdict = HistoryChecker.checkHistory(History.readEvents(Path.of(historyFile)));
    assertThat(verdict.faultCount()).isPositive();
    assertThat(verdict.splitCount()).isPositive();
    assertThat(verdict.mergeCount()).isPositive();
    assertThat(verdict.rangeDeleteCount()).isPositive();
    assertThat(verdict.scanCount()).isPositive();
    assertThat(directory.resolve("timeline.svg")).content().contains("<circle");
    assertSuccess("verify", historyFile);
  }

  @Test
  void shortRunWithCoordinatorDiskFaultsHasNoViolation(@TempDir Path directory) throws IOException {
    assertSuccess(
        "--duration=10s",
        "--seed=1",
        "--faults=coordinator-full-disk,coordinator-failed-disk,coordinator-torn-log",
        "--output-directory=" + directory);

    Verdict verdict =
        HistoryChecker.checkHistory(History.readEvents(directory.resolve("history.jsonl")));
    assertThat(verdict.faultCount()).isPositive();
  }

  @Test
  void shortSoakSamplesEveryResource(@TempDir Path directory) throws IOException {
    assertSuccess(
        "soak", "--duration=1s", "--cycle=10s", "--rate=100", "--output-directory=" + directory);

    assertThat(directory.resolve("cycle-1/verdict.json")).isNotEmptyFile();
    assertThat(directory.resolve("resources.csv"))
        .content()
        .contains(Arrays.stream(Resource.values()).map(Resource::toString).toList());
  }

  private static void assertSuccess(String... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    int exitStatus =
        new CommandLine(new FaultTestCommand()).setOut(writer).setErr(writer).execute(arguments);
    assertThat(exitStatus).as("%s", output).isZero();
  }
}
