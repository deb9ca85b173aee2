package io.regionstore.cli;

import java.io.Console;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The picocli mixin of a destructive command. It prompts only on a terminal. */
final class Confirmation {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask.")
  private boolean isConfirmed;

  /**
   * Returns whether the user agrees, or nothing if there is neither {@code --yes} nor a terminal.
   */
  @SuppressWarnings("SystemConsoleNull") // It is null without a terminal on this JDK.
  Optional<Boolean> askUser(String question) {
    if (isConfirmed) {
      return Optional.of(true);
    }
    Console console = System.console();
    if (console == null || !console.isTerminal()) {
      return Optional.empty();
    }
    String response = console.readLine("%s [y/N] ", question);
    return Optional.of(response != null && response.strip().matches("(?i)y|yes"));
  }
}
