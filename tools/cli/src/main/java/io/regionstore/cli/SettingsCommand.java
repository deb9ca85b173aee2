package io.regionstore.cli;

import io.regionstore.launcher.SettingCatalog;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "settings",
    description = "Print every server setting with its default and description, as Markdown.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore settings | grep memtable")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class SettingsCommand implements Runnable {
  @Spec private CommandSpec command;

  @Override
  public void run() {
    command.commandLine().getOut().print(SettingCatalog.formatReference());
  }
}
