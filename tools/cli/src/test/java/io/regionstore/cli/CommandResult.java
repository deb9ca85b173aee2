package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** What one run of the regionstore command printed and returned. */
record CommandResult(int exitStatus, String output, String errors) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Runs the command in this JVM. */
  static CommandResult execute(List<String> arguments) {
    var output = new StringWriter();
    var errors = new StringWriter();
    int exitStatus =
        Main.execute(
            new PrintWriter(output), new PrintWriter(errors), arguments.toArray(String[]::new));
    return new CommandResult(exitStatus, output.toString(), errors.toString());
  }

  /** Splits {@code commandLine} at spaces, and adds {@code extraArguments} unsplit. */
  static CommandResult execute(String commandLine, String... extraArguments) {
    return execute(
        Stream.of(commandLine.split(" "), extraArguments).flatMap(Arrays::stream).toList());
  }

  /** Asserts success, and returns the standard output. */
  String expectSuccess() {
    assertThat(exitStatus).as("exit status, with the errors: %s", errors).isZero();
    return output;
  }

  /** Asserts success, and parses each line of the standard output. */
  List<JsonNode> expectJsonLines() {
    return expectSuccess().lines().map(CommandResult::parseJson).toList();
  }

  /** Asserts an error message with {@code expectedTexts} and no stack trace, and no output. */
  void expectError(int expectedStatus, String... expectedTexts) {
    assertThat(errors).startsWith("error: ").contains(expectedTexts).doesNotContain("\tat ");
    assertThat(exitStatus).as("exit status, with the errors: %s", errors).isEqualTo(expectedStatus);
    assertThat(output).isEmpty();
  }

  private static JsonNode parseJson(String line) {
    try {
      return MAPPER.readTree(line);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
