package io.regionstore.cli;

import io.regionstore.client.Admin;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.UndoMode;
import io.regionstore.commandsupport.OutputArguments;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** The picocli mixin of a command that can destroy data, and takes an undo snapshot by default. */
final class UndoArguments {
  @Option(names = "--purge", description = "Take no undo snapshot. The change is then final.")
  private boolean isPurge;

  /** Runs {@code change}, and prints to standard error how to undo it. */
  void runChange(Admin admin, String tableName, OutputArguments output, Consumer<UndoMode> change) {
    if (isPurge) {
      change.accept(UndoMode.PURGE);
      return;
    }
    Set<Long> earlierIds =
        admin.listSnapshots().stream().map(SnapshotInfo::id).collect(Collectors.toSet());
    change.accept(UndoMode.SNAPSHOT);
    admin.listSnapshots().stream()
        .filter(
            snapshot ->
                snapshot.tableName().equals(tableName)
                    && (snapshot.cause() == SnapshotInfo.Cause.DROP
                        || snapshot.cause() == SnapshotInfo.Cause.ALTER)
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
