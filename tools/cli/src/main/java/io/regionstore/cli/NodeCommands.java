package io.regionstore.cli;

import io.regionstore.client.NodeInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.launcher.StopGate;
import io.regionstore.options.ParsingConverter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "List the server processes, check whether one may stop, and declare one lost.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore node list",
    subcommands = {
      NodeCommands.ListNodes.class,
      NodeCommands.CheckStop.class,
      NodeCommands.DeclareLost.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class NodeCommands {
  private NodeCommands() {}

  @Command(
      name = "list",
      description = "List every known process of every role, including those that are down.",
      footer = "  regionstore node list --format json")
  static final class ListNodes extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      output.printTable(client.getAdmin().listNodes().stream().map(NodeResult::fromInfo).toList());
    }
  }

  @Command(
      name = "check-stop",
      description = {
        "Check whether the cluster keeps serving if a process stops now. Exit with 1 if not.",
        "After a success, the checks of other processes of that role fail until it has stopped, for at most 30 s."
      },
      footer = "  regionstore node check-stop file-server-2 --wait 30m")
  static final class CheckStop extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the process, from 'node list'.")
    private String nodeName;

    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        converter = ParsingConverter.ToDuration.class,
        description = "Wait up to this long until the process may stop. Default: check once.")
    private Duration waitTimeout = Duration.ZERO;

    @Override
    void execute(RegionStoreClient client) {
      List<String> reasons =
          new StopGate(client).waitUntilSafeToStop(nodeName, waitTimeout, output::printProgress);
      output.printResult(
          new StopResult(nodeName, reasons.isEmpty(), reasons),
          () -> nodeName + (reasons.isEmpty() ? " may stop now" : " must keep running"));
      StopGate.checkNoReasons(nodeName, reasons);
    }
  }

  record StopResult(String name, boolean mayStop, List<String> reasons) {}

  @Command(
      name = "declare-lost",
      description = {
        "State that a process and its disk will not return.",
        "This ends every wait for it, and removes it from 'node list'. If another disk has also"
            + " lost data, the writes that only these two held are lost permanently."
      },
      footer = "  regionstore node declare-lost file-server-2 --yes")
  static final class DeclareLost extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The name of the process, from 'node list'.")
    private String nodeName;

    @Mixin private Confirmation confirmation;

    @Override
    void execute(RegionStoreClient client) {
      confirmation.requireAgreement(
          command,
          "Declare '%s' and its disk permanently lost?".formatted(nodeName),
          "node '" + nodeName + "'");
      client.getAdmin().declareNodeLost(nodeName);
    }
  }

  record NodeResult(
      String name,
      String role,
      String state,
      String address,
      @Nullable String version,
      @Nullable Integer supportedFeatureLevel,
      @Nullable Long downSeconds,
      boolean awaited,
      String unreadyReason) {
    static NodeResult fromInfo(NodeInfo node) {
      return new NodeResult(
          node.name(),
          node.role(),
          node.state(),
          node.address(),
          node.version().isEmpty() ? null : node.version(),
          node.version().isEmpty() ? null : node.supportedFeatureLevel(),
          node.downDuration().map(Duration::toSeconds).orElse(null),
          node.isAwaited(),
          node.unreadyReason());
    }
  }
}
