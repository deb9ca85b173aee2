package io.regionstore.cli;

import io.regionstore.launcher.SystemCalls;
import io.regionstore.runtime.StoreException;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The picocli mixin of a destructive command. It prompts only if standard input is a terminal. */
final class Confirmation {
  private static final int STANDARD_INPUT = 0;

  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask.")
  private boolean isConfirmed;

  boolean hasYesOption() {
    return isConfirmed;
  }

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
  Optional<Boolean> askUser(String question) {
    if (isConfirmed) {
      return Optional.of(true);
    }
    // System.console() would also require that standard output is a terminal.
    if (!SystemCalls.isTerminal(STANDARD_INPUT)) {
      return Optional.empty();
    }
    System.err.printf("%s [y/N] ", question);
    System.err.flush();
    String response = IO.readln();
    return Optional.of(response != null && response.strip().matches("(?i)y|yes"));
  }
}
