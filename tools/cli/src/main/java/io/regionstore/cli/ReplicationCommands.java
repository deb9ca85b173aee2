package io.regionstore.cli;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.launcher.Polling;
import io.regionstore.protocol.DropReplicationRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.PromoteReplicaRequest;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ReplicationStatus;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "replication",
    description = "Keep an asynchronous, read-only copy of a table in another cluster.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore replication create readings --target-seeds 10.1.0.1:7400,10.1.0.2:7400",
    subcommands = {
      ReplicationCommands.Create.class,
      ReplicationCommands.Status.class,
      ReplicationCommands.Promote.class,
      ReplicationCommands.Drop.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ReplicationCommands {
  private ReplicationCommands() {}

  @Command(
      name = "create",
      description = {
        "Run on the source. Create the table in the target cluster, whose servers then copy and follow it.",
        "Returns once they have reached the source. The copy continues in the background."
      },
      footer =
          "  regionstore replication create readings --target-seeds 10.1.0.1:7400,10.1.0.2:7400")
  static final class Create extends ClientCommand.ForTable {
    private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(30);

    @Option(
        names = "--target-seeds",
        required = true,
        paramLabel = "HOST:PORT,...",
        description = "Addresses of the target's masters or region servers.")
    private String targetSeeds;

    @Option(
        names = "--target-credential",
        paramLabel = "DIRECTORY",
        description = "The credential for a target that uses TLS, with the admin right on '*'.")
    private @Nullable Path targetCredential;

    @Option(
        names = "--target-table",
        paramLabel = "NAME",
        description = "The replica's name. Default: the table's.")
    private @Nullable String targetTableName;

    @Override
    void execute(RegionStoreClient client) {
      ClientOptions options;
      try {
        options = ClientOptions.forSeeds(Address.parseList(targetSeeds));
      } catch (IllegalArgumentException malformed) {
        throw new ParameterException(
            command.commandLine(),
            "Invalid value for --target-seeds: " + malformed.getMessage(),
            malformed);
      }
      try (var target =
          RegionStoreClient.connect(
              options.withCredential(
                  targetCredential == null ? null : Credential.load(targetCredential)))) {
        long replicationId =
            awaitResult(
                new ReplicationEndpoint(OperatorClient.fromClient(client), getSeeds(), tableName)
                    .createReplica(
                        new ReplicationEndpoint(
                            OperatorClient.fromClient(target),
                            options.seeds(),
                            Objects.requireNonNullElse(targetTableName, tableName)),
                        new SecureRandom().nextLong() | 1));
        Supplier<ReplicationStatus> statusReader =
            () ->
                listReplications(target).stream()
                    .filter(
                        status ->
                            !status.getIsSource() && status.getReplicationId() == replicationId)
                    .findAny()
                    .orElseThrow(
                        () ->
                            new StoreException(
                                ErrorCode.NOT_FOUND, "the replica has been dropped"));
        Polling.waitUntil(
            CONTACT_TIMEOUT,
            () -> statusReader.get().getState() != ReplicationStatus.State.STARTING);
        ReplicationStatus status = statusReader.get();
        output.printResult(StatusResult.fromStatus(status));
        if (status.getState() == ReplicationStatus.State.FAILING) {
          throw new StoreException(
              ErrorCode.UNAVAILABLE,
              "the replica exists, and its servers keep trying to read the source. Check that they reach the addresses of --seeds, and their security.replication-credential: "
                  + status.getError());
        }
      }
    }
  }

  @Command(
      name = "status",
      description = "Print the state and the lag of the replications from and to this cluster.",
      footer = "  regionstore replication status --format json")
  static final class Status extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      output.printTable(listReplications(client).stream().map(StatusResult::fromStatus).toList());
    }
  }

  @Command(
      name = "promote",
      description = {
        "Run on the target. Make the replica writable, and print up to which time it is complete.",
        "It takes no further change of its source, for good. The source may be unreachable."
      },
      footer = "  regionstore replication promote readings")
  static final class Promote extends ClientCommand.ForTable {
    @Option(
        names = "--allow-incomplete",
        description = "Promote it during a copy, although it may lack rows of any age.")
    private boolean allowsIncomplete;

    @Override
    void execute(RegionStoreClient client) {
      PromoteReplicaRequest request =
          PromoteReplicaRequest.newBuilder()
              .setTableName(tableName)
              .setAllowsIncomplete(allowsIncomplete)
              .build();
      output.printResult(
          StatusResult.fromStatus(
              awaitResult(
                  OperatorClient.fromClient(client)
                      .callMaster(ReplicationMethods.PROMOTE_REPLICA, request, true))));
    }
  }

  @Command(
      name = "drop",
      description = {
        "End the replications from and to a table, for good. It deletes no row.",
        "A replica stays read-only until it is promoted, and a source keeps its change stream."
      },
      footer = "  regionstore replication drop readings")
  static final class Drop extends ClientCommand.ForTable {
    @Option(
        names = "--id",
        paramLabel = "ID",
        description = "End only the replication with this id of 'replication status'.")
    private @Nullable String replicationId;

    @Override
    void execute(RegionStoreClient client) {
      List<ReplicationStatus> selected =
          listReplications(client).stream()
              .filter(status -> status.getTableName().equals(tableName))
              .filter(status -> replicationId == null || formatId(status).equals(replicationId))
              .toList();
      // The list omits the tables of other administrators, so only the drop itself is denied.
      long id = replicationId == null ? 0 : parseId(replicationId);
      DropReplicationRequest request =
          DropReplicationRequest.newBuilder().setTableName(tableName).setReplicationId(id).build();
      awaitResult(
          OperatorClient.fromClient(client)
              .callMaster(ReplicationMethods.DROP_REPLICATION, request, true));
      if (selected.isEmpty()) {
        throw new StoreException(
            ErrorCode.NOT_FOUND,
            "table '%s' has no replication%s"
                .formatted(tableName, replicationId == null ? "" : " with id=" + replicationId));
      }
      selected.forEach(
          status -> output.printProgress("Ended replication " + formatId(status) + "."));
    }

    /** The request's id 0 would select every replication. */
    private long parseId(String text) {
      if (!text.matches("[0-9a-f]{16}") || text.matches("0+")) {
        throw new StoreException(
            ErrorCode.NOT_FOUND,
            "table '%s' has no replication with id=%s".formatted(tableName, text));
      }
      return Long.parseUnsignedLong(text, 16);
    }
  }

  private static List<ReplicationStatus> listReplications(RegionStoreClient client) {
    return awaitResult(
            OperatorClient.fromClient(client)
                .callMaster(
                    ReplicationMethods.LIST_REPLICATIONS, Empty.getDefaultInstance(), false))
        .getReplicationsList();
  }

  private static <T> T awaitResult(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
    }
  }

  private static String formatId(ReplicationStatus status) {
    return "%016x".formatted(status.getReplicationId());
  }

  record StatusResult(
      String table,
      String side,
      String state,
      @Nullable Long lagMs,
      @Nullable String completeUntil,
      int copyingRegions,
      String peerTable,
      String peerSeeds,
      String id,
      @Nullable String error) {
    static StatusResult fromStatus(ReplicationStatus status) {
      return new StatusResult(
          status.getTableName(),
          status.getIsSource() ? "source" : "target",
          status.getState().name().toLowerCase(Locale.ROOT),
          status.hasLagMicros() ? status.getLagMicros() / 1000 : null,
          status.getCompletePosition() == 0
              ? null
              : TimeRangeArguments.formatTime(status.getCompletePosition()),
          status.getCopyingRegionCount(),
          status.getPeerTableName(),
          String.join(",", status.getPeerSeedsList()),
          formatId(status),
          status.getError().isEmpty() ? null : status.getError());
    }
  }
}
