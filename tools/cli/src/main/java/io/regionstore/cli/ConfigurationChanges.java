package io.regionstore.cli;

import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.launcher.Polling;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;

/** Changes the cluster's configuration record, and waits for the processes to apply it. */
final class ConfigurationChanges {
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private ConfigurationChanges() {}

  /** Warns of the running processes that lack the change after {@link #PROPAGATION_TIMEOUT}. */
  static <Q> ConfigurationRecord applyChange(
      RegionStoreClient client,
      RpcMethod<Q, ConfigurationRecord> method,
      Q request,
      OutputArguments output) {
    OperatorClient operator = OperatorClient.fromClient(client);
    ConfigurationRecord record = operator.writeToAnyServer(method, request);
    List<String> laggingNames =
        Polling.pollUntilEmpty(
            PROPAGATION_TIMEOUT,
            POLL_INTERVAL,
            () -> listLaggingNames(operator, record.getRevision()));
    if (!laggingNames.isEmpty()) {
      output.printProgress(
          "warning: the change is stored, but these processes apply it only once they reach the coordinators: "
              + String.join(", ", laggingNames));
    }
    return record;
  }

  private static List<String> listLaggingNames(OperatorClient client, long revision) {
    return client
        .readFromAnyServer(AdminMethods.LIST_NODES, Empty.getDefaultInstance())
        .getNodesList()
        .stream()
        .filter(
            node ->
                node.getState() != NodeSummary.State.DOWN
                    && node.getConfigurationRevision() < revision)
        .map(node -> node.getIdentity().getName())
        .toList();
  }
}
