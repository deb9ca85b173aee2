package io.regionstore.commandsupport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

class OutputArgumentsTest {
  record Region(String startKey, long sizeBytes) {}

  @Command
  static final class ListCommand implements Runnable {
    @Mixin OutputArguments output;

    @Override
    public void run() {
      output.printTable(List.of(new Region("", 5), new Region("vehicle-0001", 1234)));
    }
  }

  @Test
  void printsOneJsonObjectPerLine() {
    assertThat(runCommand("--format", "json").lines())
        .containsExactly(
            "{\"start_key\":\"\",\"size_bytes\":5}",
            "{\"start_key\":\"vehicle-0001\",\"size_bytes\":1234}");
  }

  @Test
  void printsAlignedTableByDefault() {
    assertThat(runCommand().lines())
        .containsExactly("START_KEY     SIZE_BYTES", "-             5", "vehicle-0001  1234");
  }

  private static String runCommand(String... arguments) {
    var output = new StringWriter();
    new CommandLine(new ListCommand()).setOut(new PrintWriter(output, true)).execute(arguments);
    return output.toString();
  }
}
