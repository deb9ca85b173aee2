package io.regionstore.bench.local;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Runs other programs to their end. */
final class Commands {
  private Commands() {}

  static List<String> runCommand(List<String> command) throws IOException {
    return runCommand(command, _ -> {});
  }

  /** Returns the lines of standard output and error, or throws if the exit status is not 0. */
  static List<String> runCommand(List<String> command, Consumer<String> lineListener)
      throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    var lines = new ArrayList<String>();
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      output.lines().forEach(lineListener.andThen(lines::add));
    }
    int exitStatus = process.onExit().join().exitValue();
    if (exitStatus != 0) {
      throw new IOException(
          "'%s' exited with status %d: %s"
              .formatted(String.join(" ", command), exitStatus, String.join("\n", lines)));
    }
    return lines;
  }
}
