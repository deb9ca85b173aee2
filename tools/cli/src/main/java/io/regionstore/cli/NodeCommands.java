package io.regionstore.cli;

import io.regionstore.client.NodeInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "List the server processes, and declare one permanently lost.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore node list",
    subcommands = {NodeCommands.ListNodes.class, NodeCommands.DeclareLost.class})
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
      boolean isConfirmed =
          confirmation
              .askUser("Declare '%s' and its disk permanently lost?".formatted(nodeName))
              .orElseThrow(
                  () ->
                      new ParameterException(
                          command.commandLine(), "--yes is required when there is no terminal"));
      StoreException.checkArgument(
          isConfirmed, "not confirmed: node '" + nodeName + "' is unchanged");
      client.getAdmin().declareNodeLost(nodeName);
    }
  }

  record NodeResult(
      String name,
      String role,
      String state,
      String address,
      @Nullable Long downSeconds,
      boolean awaited,
      String unreadyReason) {
    static NodeResult fromInfo(NodeInfo node) {
      return new NodeResult(
          node.name(),
          node.role(),
          node.state(),
          node.address(),
          node.downDuration().map(Duration::toSeconds).orElse(null),
          node.isAwaited(),
          node.unreadyReason());
    }
  }
}
