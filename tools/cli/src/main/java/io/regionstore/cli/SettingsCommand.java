package io.regionstore.cli;

import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.launcher.SettingCatalog;
import io.regionstore.protocol.ChangeSettingsRequest;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.OperatorMethods;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "settings",
    description =
        "Print every server setting with its default and description, as Markdown. The subcommands change a running cluster.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore settings | grep memtable",
    subcommands = {
      SettingsCommand.ListValues.class,
      SettingsCommand.SetValues.class,
      SettingsCommand.ResetValues.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class SettingsCommand implements Runnable {
  @Spec private CommandSpec command;

  @Override
  public void run() {
    command.commandLine().getOut().print(SettingCatalog.formatReference());
  }

  @Command(
      name = "list",
      description =
          "List the cluster-wide settings, which take precedence over the configuration files.",
      footer = "  regionstore settings list")
  static final class ListValues extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      printSettings(
          OperatorClient.fromClient(client)
              .readFromAnyServer(OperatorMethods.GET_CONFIGURATION, Empty.getDefaultInstance()),
          output);
    }
  }

  @Command(
      name = "set",
      description =
          "Change live settings in every process. An invalid key or value changes nothing.",
      footer = "  regionstore settings set server.log-level=debug file-server.repair-rate=128MiB")
  static final class SetValues extends ClientCommand {
    @Parameters(
        arity = "1..*",
        paramLabel = "KEY=VALUE",
        description = "A setting that 'regionstore settings' marks as live.")
    private Map<String, String> textsByKey;

    @Override
    void execute(RegionStoreClient client) {
      changeSettings(
          client, ChangeSettingsRequest.newBuilder().putAllNewSettings(textsByKey).build(), output);
    }
  }

  @Command(
      name = "reset",
      description = "Return live settings to the values of the configuration files.",
      footer = "  regionstore settings reset server.log-level")
  static final class ResetValues extends ClientCommand {
    @Parameters(arity = "1..*", paramLabel = "KEY", description = "A key from 'settings list'.")
    private List<String> keys;

    @Override
    void execute(RegionStoreClient client) {
      changeSettings(
          client, ChangeSettingsRequest.newBuilder().addAllResetKeys(keys).build(), output);
    }
  }

  private static void changeSettings(
      RegionStoreClient client, ChangeSettingsRequest request, OutputArguments output) {
    printSettings(
        ConfigurationChanges.applyChange(client, OperatorMethods.CHANGE_SETTINGS, request, output),
        output);
  }

  private static void printSettings(ConfigurationRecord record, OutputArguments output) {
    output.printTable(
        new TreeMap<>(record.getSettingsMap())
            .entrySet().stream()
                .map(entry -> new SettingResult(entry.getKey(), entry.getValue()))
                .toList());
  }

  record SettingResult(String key, String value) {}
}
