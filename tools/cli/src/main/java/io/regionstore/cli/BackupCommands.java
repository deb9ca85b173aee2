package io.regionstore.cli;

import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.options.ParsingConverter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description =
        "Create, verify and restore incremental backups in a directory outside the cluster.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore backup create vehicles /mnt/backups/vehicles",
    subcommands = {
      BackupCommands.Create.class,
      BackupCommands.Verify.class,
      BackupCommands.Restore.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BackupCommands {
  private BackupCommands() {}

  /** A command that reads or writes the files of a backup, and shows its progress. */
  abstract static class Transfer extends ClientCommand {
    @Option(
        names = "--parallelism",
        paramLabel = "N",
        description = "The files in progress, from 1 to 16. Default: ${DEFAULT-VALUE}.")
    private int parallelism = BackupOptions.DEFAULT.parallelism();

    @Option(
        names = "--max-rate",
        paramLabel = "SIZE",
        converter = ParsingConverter.ToSize.class,
        description = "The most bytes a second. Default: 200MiB for create, otherwise no limit.")
    private @Nullable Long maxBytesPerSecond;

    <T> T runWithProgress(@Nullable Integer number, Function<BackupOptions, T> operation) {
      try (var progress = new ByteProgress(command)) {
        return operation.apply(createOptions(number).withProgressListener(progress));
      }
    }

    private BackupOptions createOptions(@Nullable Integer number) {
      try {
        BackupOptions options = BackupOptions.DEFAULT.withParallelism(parallelism);
        options = number == null ? options : options.withNumber(number);
        return maxBytesPerSecond == null
            ? options
            : options.withMaxBytesPerSecond(maxBytesPerSecond);
      } catch (InvalidRequestException failure) {
        throw new ParameterException(command.commandLine(), failure.getMessage(), failure);
      }
    }
  }

  @Command(
      name = "create",
      description =
          "Back up every acknowledged write. Copies only the files that the directory lacks, so it also resumes an interrupted backup.",
      footer = "  regionstore backup create vehicles /mnt/backups/vehicles --max-rate 1GiB")
  static final class Create extends Transfer {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String tableName;

    @Parameters(
        index = "1",
        paramLabel = "DIRECTORY",
        description = "The directory for this table's backups. It is created if necessary.")
    private Path directory;

    @Override
    void execute(RegionStoreClient client) {
      BackupInfo backup =
          runWithProgress(
              null, options -> client.getAdmin().createBackup(tableName, directory, options));
      output.printResult(BackupResult.fromInfo(backup));
    }
  }

  /** A command whose first parameter is a directory with backups. */
  abstract static class ForDirectory extends Transfer {
    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The backup directory.")
    Path directory;

    @Option(names = "--number", paramLabel = "N", description = "Use the backup with this number.")
    @Nullable Integer number;
  }

  @Command(
      name = "verify",
      description = "Check every file of the directory's backups, and list them. Needs no cluster.",
      footer = "  regionstore backup verify /mnt/backups/vehicles")
  static final class Verify extends ForDirectory {
    @Override
    void execute(RegionStoreClient client) {
      List<BackupInfo> backups =
          runWithProgress(number, options -> client.getAdmin().verifyBackups(directory, options));
      output.printTable(backups.stream().map(BackupResult::fromInfo).toList());
    }
  }

  @Command(
      name = "restore",
      description =
          "Create a table from the newest backup, in any cluster, and wait until its regions serve.",
      footer = "  regionstore backup restore /mnt/backups/vehicles vehicles-restored")
  static final class Restore extends ForDirectory {
    @Parameters(index = "1", paramLabel = "NEW_TABLE", description = "The new table's name.")
    private String newTableName;

    @Override
    void execute(RegionStoreClient client) {
      BackupInfo backup =
          runWithProgress(
              number, options -> client.getAdmin().restoreBackup(directory, newTableName, options));
      output.printResult(BackupResult.fromInfo(backup));
    }
  }

  record BackupResult(
      int number,
      String table,
      String createdAt,
      int regionCount,
      int fileCount,
      long sizeBytes,
      long copiedBytes) {
    static BackupResult fromInfo(BackupInfo backup) {
      return new BackupResult(
          backup.number(),
          backup.tableName(),
          SnapshotCommands.formatTime(backup.creationTime()),
          backup.regionCount(),
          backup.fileCount(),
          backup.sizeBytes(),
          backup.copiedBytes());
    }
  }
}
