package io.regionstore.cli;

import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.UpgradeStatus;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "upgrade",
    description = "Show and raise the cluster's feature level.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore upgrade status",
    subcommands = {UpgradeCommands.Status.class, UpgradeCommands.Finalize.class})
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class UpgradeCommands {
  private UpgradeCommands() {}

  @Command(
      name = "status",
      description =
          "Print the feature level, the level that every process supports, and the processes that have yet to be upgraded.",
      footer = "  regionstore upgrade status --format json")
  static final class Status extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      output.printResult(fetchStatus(client));
    }
  }

  @Command(
      name = "finalize",
      description = {
        "Enable the formats of the release that every process runs.",
        "Afterwards the cluster refuses earlier releases, so there is no downgrade."
      },
      footer = "  regionstore upgrade finalize --yes")
  static final class Finalize extends ClientCommand {
    @Mixin private Confirmation confirmation;

    @Override
    void execute(RegionStoreClient client) {
      confirmation.requireAgreement(
          command, "Finalize the upgrade, which rules out a downgrade?", "the feature level");
      ConfigurationChanges.applyChange(
          client, OperatorMethods.FINALIZE_UPGRADE, Empty.getDefaultInstance(), output);
      output.printResult(fetchStatus(client));
    }
  }

  private static StatusResult fetchStatus(RegionStoreClient client) {
    UpgradeStatus status =
        OperatorClient.fromClient(client)
            .readFromAnyServer(OperatorMethods.GET_UPGRADE_STATUS, Empty.getDefaultInstance());
    return new StatusResult(
        status.getFeatureLevel(),
        status.getSupportedFeatureLevel(),
        status.getNewestFeatureLevel(),
        status.getOutdatedNodeNamesList());
  }

  record StatusResult(
      int featureLevel,
      int supportedFeatureLevel,
      int newestFeatureLevel,
      List<String> outdatedNodes) {}
}
