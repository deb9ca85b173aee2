package io.regionstore.cli;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.runtime.StoreException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "snapshot",
    description = "Create, clone, list and drop snapshots of tables. None of these copies data.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore snapshot create vehicles before-import",
    subcommands = {
      SnapshotCommands.Create.class,
      SnapshotCommands.Clone.class,
      SnapshotCommands.ListSnapshots.class,
      SnapshotCommands.Drop.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class SnapshotCommands {
  private SnapshotCommands() {}

  @Command(
      name = "create",
      description =
          "Take a snapshot that has every acknowledged write. It lasts until it is dropped.",
      footer = "  regionstore snapshot create vehicles before-import")
  static final class Create extends ClientCommand.ForTable {
    @Parameters(index = "1", paramLabel = "NAME", description = "The new snapshot's name.")
    private String snapshotName;

    @Override
    void execute(RegionStoreClient client) {
      output.printResult(
          SnapshotResult.fromInfo(client.getAdmin().createSnapshot(tableName, snapshotName)));
    }
  }

  /** A command whose first parameter is a snapshot. */
  abstract static class ForSnapshot extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The snapshot's name.")
    String snapshotName;
  }

  @Command(
      name = "clone",
      description = "Create a table from a snapshot, and wait until its regions serve.",
      footer = "  regionstore snapshot clone before-import vehicles-restored")
  static final class Clone extends ForSnapshot {
    @Parameters(index = "1", paramLabel = "NEW_TABLE", description = "The new table's name.")
    private String newTableName;

    @Override
    void execute(RegionStoreClient client) {
      TableCommands.printTable(client.getAdmin().cloneSnapshot(snapshotName, newTableName), output);
    }
  }

  @Command(
      name = "list",
      description = "List the snapshots, oldest first, including those that can undo a change.",
      footer = "  regionstore snapshot list")
  static final class ListSnapshots extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      output.printTable(
          client.getAdmin().listSnapshots().stream().map(SnapshotResult::fromInfo).toList());
    }
  }

  @Command(
      name = "drop",
      description =
          "Drop a snapshot permanently. Its clones keep their rows. On a terminal, ask first.",
      footer = "  regionstore snapshot drop before-import --yes")
  static final class Drop extends ForSnapshot {
    @Mixin private Confirmation confirmation;

    @Override
    void execute(RegionStoreClient client) {
      StoreException.checkArgument(
          confirmation
              .askUser("Drop snapshot '%s' permanently?".formatted(snapshotName))
              .orElse(true),
          "not confirmed: snapshot '" + snapshotName + "' is unchanged");
      client.getAdmin().dropSnapshot(snapshotName);
    }
  }

  record SnapshotResult(
      String name,
      String table,
      String cause,
      String createdAt,
      @Nullable String expiresAt,
      int regionCount,
      long sizeBytes,
      boolean complete) {
    static SnapshotResult fromInfo(SnapshotInfo snapshot) {
      return new SnapshotResult(
          snapshot.name(),
          snapshot.tableName(),
          snapshot.cause().name().toLowerCase(Locale.ROOT),
          formatTime(snapshot.creationTime()),
          snapshot.expiryTime().map(SnapshotCommands::formatTime).orElse(null),
          snapshot.regionCount(),
          snapshot.sizeBytes(),
          snapshot.isComplete());
    }
  }

  static String formatTime(Instant time) {
    return time.truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
