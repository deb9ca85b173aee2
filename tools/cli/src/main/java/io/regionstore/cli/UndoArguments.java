package io.regionstore.cli;

import io.regionstore.client.Admin;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.commandsupport.OutputArguments;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The picocli mixin of a command that can destroy data, and takes an undo snapshot by default. */
final class UndoArguments {
  @Option(names = "--purge", description = "Take no undo snapshot. The change is then final.")
  private boolean isPurge;

  /** Alters a table, and prints to standard error how to undo that. */
  TableDefinition alterTable(
      RegionStoreClient client,
      String tableName,
      List<TableChange> changes,
      OutputArguments output) {
    if (isPurge) {
      return client.getAdmin().alterTable(tableName, changes, UndoMode.PURGE);
    }
    OperatorClient.Alteration alteration =
        OperatorClient.fromClient(client).alterTableWithUndo(tableName, changes);
    alteration.undoSnapshots().forEach(snapshot -> printUndoCommand(snapshot, output));
    return alteration.table();
  }

  /** Drops a table, and prints to standard error how to undo that. */
  void dropTable(Admin admin, String tableName, OutputArguments output) {
    if (isPurge) {
      admin.dropTable(tableName, UndoMode.PURGE);
      return;
    }
    Set<Long> earlierIds =
        admin.listSnapshots().stream().map(SnapshotInfo::id).collect(Collectors.toSet());
    admin.dropTable(tableName, UndoMode.SNAPSHOT);
    admin.listSnapshots().stream()
        .filter(
            snapshot ->
                snapshot.tableName().equals(tableName)
                    && snapshot.cause() == SnapshotInfo.Cause.DROP
                    && !earlierIds.contains(snapshot.id()))
        .forEach(snapshot -> printUndoCommand(snapshot, output));
  }

  private static void printUndoCommand(SnapshotInfo snapshot, OutputArguments output) {
    String deadline =
        snapshot.expiryTime().map(time -> " until " + SnapshotCommands.formatTime(time)).orElse("");
    output.printProgress(
        snapshot.cause() == SnapshotInfo.Cause.DROP
            ? "You can restore the table%s: regionstore table undrop %s"
                .formatted(deadline, snapshot.tableName())
            : "You can restore the former cells%s: regionstore snapshot clone %s NEW_TABLE"
                .formatted(deadline, snapshot.name()));
    if (!snapshot.isComplete()) {
      output.printProgress(
          "warning: some regions could not be flushed, so snapshot '%s' may lack their latest writes"
              .formatted(snapshot.name()));
    }
  }
}
