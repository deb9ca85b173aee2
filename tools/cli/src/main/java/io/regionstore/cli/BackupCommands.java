package io.regionstore.cli;

import io.regionstore.backup.S3Location;
import io.regionstore.client.Admin;
import io.regionstore.client.BackupInfo;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.PruneResult;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.options.ParsingConverter;
import io.regionstore.runtime.LocalPaths;
import io.regionstore.runtime.StoreException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Manage incremental backups in object storage or a directory.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore backup create vehicles /mnt/backups/vehicles",
    subcommands = {
      BackupCommands.Create.class,
      BackupCommands.Verify.class,
      BackupCommands.Restore.class,
      BackupCommands.Prune.class,
      BackupJobCommands.ListJobs.class,
      BackupJobCommands.Wait.class,
      BackupJobCommands.Cancel.class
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

    <T> T runInLocation(
        String location,
        @Nullable Integer number,
        BiFunction<URI, BackupOptions, T> urlOperation,
        BiFunction<Path, BackupOptions, T> directoryOperation) {
      try (var progress = new ByteProgress(command)) {
        BackupOptions options =
            parseArgument(() -> createOptions(number)).withProgressListener(progress);
        return location.toLowerCase(Locale.ROOT).startsWith("s3:")
            ? urlOperation.apply(
                parseArgument(() -> URI.create(S3Location.parse(location).toString())), options)
            : directoryOperation.apply(parseArgument(() -> parseDirectory(location)), options);
      }
    }

    /** An empty {@code text}, as from an unset shell variable, would be the working directory. */
    private static Path parseDirectory(String text) {
      StoreException.checkArgument(
          !text.isEmpty(), "LOCATION is empty. For the working directory, pass '.'");
      return LocalPaths.parsePath(text);
    }

    private BackupOptions createOptions(@Nullable Integer number) {
      BackupOptions options = BackupOptions.DEFAULT.withParallelism(parallelism);
      options = number == null ? options : options.withNumber(number);
      return maxBytesPerSecond == null ? options : options.withMaxBytesPerSecond(maxBytesPerSecond);
    }

    /** Reports a failure of {@code parser} as wrong usage. */
    private <T> T parseArgument(Supplier<T> parser) {
      try {
        return parser.get();
      } catch (StoreException | IllegalArgumentException failure) {
        throw new ParameterException(command.commandLine(), failure.getMessage(), failure);
      }
    }
  }

  @Command(
      name = "create",
      description =
          "Back up every acknowledged write. Copies only the files that the location lacks, so it also resumes an interrupted backup.",
      footer = {
        "  regionstore backup create vehicles s3://backups/vehicles",
        "  regionstore backup create vehicles /mnt/backups/vehicles --max-rate 1GiB"
      })
  static final class Create extends Transfer {
    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String tableName;

    @Parameters(
        index = "1",
        paramLabel = "LOCATION",
        description =
            "s3://BUCKET/PREFIX or a directory, for this table's backups. A directory is created if necessary.")
    private String location;

    @Override
    void execute(RegionStoreClient client) {
      Admin admin = client.getAdmin();
      BackupInfo backup =
          runInLocation(
              location,
              null,
              (url, options) -> admin.createBackup(tableName, url, options),
              (directory, options) -> admin.createBackup(tableName, directory, options));
      output.printResult(BackupResult.fromInfo(backup));
    }
  }

  /** A command whose first parameter is a location with backups. */
  abstract static class ForLocation extends Transfer {
    @Parameters(
        index = "0",
        paramLabel = "LOCATION",
        description = "s3://BUCKET/PREFIX or a directory.")
    String location;
  }

  /** A command that can select one backup. */
  abstract static class ForBackup extends ForLocation {
    @Option(names = "--number", paramLabel = "N", description = "Use the backup with this number.")
    @Nullable Integer number;
  }

  @Command(
      name = "verify",
      description =
          "Check every file of a location's backups, and list them. A directory needs no cluster.",
      footer = "  regionstore backup verify /mnt/backups/vehicles")
  static final class Verify extends ForBackup {
    @Override
    void execute(RegionStoreClient client) {
      Admin admin = client.getAdmin();
      List<BackupInfo> backups =
          runInLocation(location, number, admin::verifyBackups, admin::verifyBackups);
      output.printTable(backups.stream().map(BackupResult::fromInfo).toList());
    }
  }

  @Command(
      name = "restore",
      description =
          "Create a table from the newest backup, in any cluster, and wait until its regions serve.",
      footer = "  regionstore backup restore s3://backups/vehicles vehicles-restored")
  static final class Restore extends ForBackup {
    @Parameters(index = "1", paramLabel = "NEW_TABLE", description = "The new table's name.")
    private String newTableName;

    @Override
    void execute(RegionStoreClient client) {
      Admin admin = client.getAdmin();
      BackupInfo backup =
          runInLocation(
              location,
              number,
              (url, options) -> admin.restoreBackup(url, newTableName, options),
              (directory, options) -> admin.restoreBackup(directory, newTableName, options));
      output.printResult(BackupResult.fromInfo(backup));
    }
  }

  @Command(
      name = "prune",
      description =
          "Verify the newest backup, then remove old backups and the files that only they need.",
      footer = "  regionstore backup prune s3://backups/vehicles --keep 7")
  static final class Prune extends ForLocation {
    @Option(
        names = "--keep",
        paramLabel = "N",
        required = true,
        description = "Keep the newest N backups, at least 1.")
    private int keepCount;

    @Override
    void execute(RegionStoreClient client) {
      if (keepCount < 1) {
        throw new ParameterException(
            command.commandLine(), "--keep is " + keepCount + ", and must be at least 1");
      }
      Admin admin = client.getAdmin();
      PruneResult result =
          runInLocation(
              location,
              null,
              (url, options) -> admin.pruneBackups(url, keepCount, options),
              (directory, options) -> admin.pruneBackups(directory, keepCount, options));
      output.printResult(
          new PruneSummary(
              result.keptBackups().size(),
              result.removedBackupCount(),
              result.removedFileCount(),
              result.removedBytes()));
    }
  }

  record PruneSummary(
      int keptBackupCount, int removedBackupCount, int removedFileCount, long removedBytes) {}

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
