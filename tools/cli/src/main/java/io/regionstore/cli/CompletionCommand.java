package io.regionstore.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "completion",
    description = "Print the completion script for Bash and Zsh.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore completion >~/.local/share/bash-completion/completions/regionstore")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CompletionCommand implements Runnable {
  @Spec private CommandSpec command;

  @Override
  public void run() {
    command
        .commandLine()
        .getOut()
        .println(AutoComplete.bash("regionstore", Main.createCommandLine()));
  }
}
