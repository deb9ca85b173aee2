package io.regionstore.cli;

import io.regionstore.runtime.StoreException;
import java.io.Console;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The picocli mixin of a destructive command. It prompts only on a terminal. */
final class Confirmation {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask.")
  private boolean isConfirmed;

  /**
   * Throws unless the user agrees. Without a terminal, only {@code --yes} does that.
   *
   * @param subject what the command would change
   */
  void requireAgreement(CommandSpec command, String question, String subject) {
    boolean isAgreed =
        askUser(question)
            .orElseThrow(
                () ->
                    new ParameterException(
                        command.commandLine(), "--yes is required when there is no terminal"));
    StoreException.checkArgument(isAgreed, "not confirmed: " + subject + " is unchanged");
  }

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
