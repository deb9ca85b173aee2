package io.regionstore.cli;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.Selection;
import io.regionstore.importexport.BulkOptions;
import io.regionstore.importexport.Exporter;
import io.regionstore.importexport.ImportOptions;
import io.regionstore.importexport.Importer;
import io.regionstore.importexport.Progress;
import io.regionstore.importexport.TimestampOptions;
import io.regionstore.launcher.SystemCalls;
import io.regionstore.options.ParsingConverter;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleSupplier;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** The commands that move rows between files and tables. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class TransferCommands {
  private TransferCommands() {}

  @Command(
      name = "import",
      description = {
        "Write the rows of a CSV or JSON Lines file to a table.",
        "Each bad row is reported with its line number, and makes the exit status 1."
      },
      footer = {
        "  regionstore import readings readings.csv --key-columns vehicle,time --family data",
        "  regionstore import readings history.csv --key-columns vehicle,time --bulk",
        "  regionstore export readings | regionstore import readings-copy -"
      })
  static final class Import extends ClientCommand.ForTable {
    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "The file, or - for standard input.")
    private Path file;

    @Option(
        names = "--key-columns",
        paramLabel = "COLUMN",
        split = ",",
        description =
            "The columns that form the key, joined with #. In JSON, a.b is a nested field. Omit it for a file from 'export'.")
    private List<String> keyColumns = new ArrayList<>();

    @Option(
        names = "--skip-columns",
        paramLabel = "COLUMN",
        split = ",",
        description =
            "The columns not to store. In any option, column-N is the Nth CSV column if that has no name.")
    private List<String> skippedColumns = new ArrayList<>();

    @Option(
        names = "--family",
        paramLabel = "FAMILY",
        description =
            "The family of the other columns. Default: the one in a column name FAMILY:QUALIFIER, or the table's only family.")
    private String family = "";

    @Option(
        names = "--timestamp-column",
        paramLabel = "COLUMN",
        description =
            "The column with the cells' timestamp, from which max-age counts: a date and time, or a number since 1970. Default: the time of the import.")
    private String timestampColumn = "";

    @Mixin private TimestampArguments timestampArguments;

    @Option(
        names = "--encoding",
        paramLabel = "NAME",
        description = "The encoding of a file without a byte order mark. Default: UTF-8.")
    private Charset encoding = StandardCharsets.UTF_8;

    @Option(
        names = "--escapes",
        description = "Read \\xNN as one byte, as it always is in a file from 'export'.")
    private boolean hasEscapes;

    @Option(
        names = "--single-header",
        description = "Import a CSV record that resembles a header with other columns as a row.")
    private boolean hasSingleHeader;

    @Option(
        names = "--max-errors",
        paramLabel = "N",
        converter = ParsingConverter.ToCount.class,
        description = "Stop reading after N bad rows. Default: 100.")
    private int maxErrorCount = ImportOptions.DEFAULT_MAX_ERROR_COUNT;

    @Option(
        names = "--bulk",
        description =
            "Sort the rows, and add them as store files without the log. Without --timestamp-column, only the last record of a key sets each cell.")
    private boolean isBulk;

    @Option(
        names = "--load-id",
        paramLabel = "ID",
        description =
            "With --bulk, skip what an import of the same rows has loaded under this id, and reject other rows in its key range. Default: a new id, which is printed.")
    private String loadId = "";

    @Option(
        names = "--temporary-directory",
        paramLabel = "DIRECTORY",
        description =
            "Where --bulk sorts. It needs up to twice the size of the input. Default: the system's.")
    private @Nullable Path temporaryDirectory;

    record ImportResult(long rowCount, long errorCount, long unknownCount) {}

    @Override
    void execute(RegionStoreClient client) throws IOException {
      ImportOptions options = createImportOptions();
      double sizeBytes = isStandardInput() ? 0 : (double) file.toFile().length();
      Importer.Result result;
      String rate;
      try (var input = BoundedInputStream.builder().setInputStream(openInput()).get();
          Progress progress = createProgress(command, () -> input.getCount() / sizeBytes)) {
        result =
            isBulk
                ? Importer.loadRows(
                    client, tableName, input, options, createBulkOptions(), progress)
                : Importer.importRows(client, tableName, input, options, progress);
        rate = progress.formatRate(result.rowCount());
      }
      output.printProgress("Imported %s.".formatted(rate));
      if (output.isJson()) {
        output.printResult(
            new ImportResult(result.rowCount(), result.errorCount(), result.unknownCount()));
      }
      result.throwIfIncomplete();
    }

    private BulkOptions createBulkOptions() {
      Path directory =
          temporaryDirectory == null
              ? Path.of(System.getProperty("java.io.tmpdir"))
              : temporaryDirectory;
      checkUsage(
          Files.isDirectory(directory) && Files.isWritable(directory),
          "--temporary-directory %s is not a writable directory".formatted(directory));
      return new BulkOptions(loadId, directory);
    }

    private ImportOptions createImportOptions() {
      checkUsage(
          isBulk || (loadId.isEmpty() && temporaryDirectory == null),
          "--load-id and --temporary-directory require --bulk");
      checkUsage(family.isEmpty() || !keyColumns.isEmpty(), "--family requires --key-columns");
      checkUsage(
          timestampColumn.isEmpty() || !keyColumns.isEmpty(),
          "--timestamp-column requires --key-columns");
      TimestampOptions timestamps = timestampArguments.createOptions();
      checkUsage(
          keyColumns.isEmpty()
              || !timestampColumn.isEmpty()
              || timestamps.equals(TimestampOptions.DEFAULT),
          "with --key-columns, the timestamp and time zone options require --timestamp-column");
      checkUsage(
          timestamps.unit() == null || timestamps.format() == null,
          "expected either --timestamp-unit or --timestamp-format");
      return new ImportOptions(
          keyColumns.stream().map(String::strip).toList(),
          skippedColumns.stream().map(String::strip).toList(),
          family,
          timestampColumn.strip(),
          timestamps,
          encoding,
          hasEscapes,
          hasSingleHeader,
          maxErrorCount);
    }

    private void checkUsage(boolean isValid, String message) {
      if (!isValid) {
        throw new ParameterException(command.commandLine(), message);
      }
    }

    private boolean isStandardInput() {
      return file.toString().equals("-");
    }

    private InputStream openInput() {
      try {
        return isStandardInput() ? System.in : new FileInputStream(file.toFile());
      } catch (FileNotFoundException exception) {
        throw new StoreException(ErrorCode.NOT_FOUND, "cannot read " + exception.getMessage());
      }
    }
  }

  @Command(
      name = "export",
      description = "Print every version of every cell, in a form that 'import' restores exactly.",
      footer = "  regionstore export readings --prefix van- --format json >vans.jsonl")
  static final class Export extends ConnectedCommand {
    private enum Format {
      CSV,
      JSON;

      @Override
      public String toString() {
        return name().toLowerCase(Locale.ROOT);
      }
    }

    @Parameters(index = "0", paramLabel = "TABLE", description = "The table's name.")
    private String tableName;

    @Mixin private ReadCommands.RangeArguments range;
    @Mixin private ReadCommands.ColumnArguments columns;
    @Mixin private TimeRangeArguments timeRange;

    @Option(
        names = "--format",
        paramLabel = "FORMAT",
        description = "csv (the default) for one line per cell, or json for one object per row.")
    private Format format = Format.CSV;

    @Override
    void execute(RegionStoreClient client) throws IOException {
      Selection selection =
          timeRange.restrictSelection(columns.createSelection().withAllVersions());
      client.getAdmin().lookUpTable(tableName); // Fails before the header is printed.
      Iterable<Row> rows =
          client.getTable(tableName).scan(range.createScan().withSelection(selection));
      Writer output = StandardWriter.getThrowingWriter(command.commandLine().getOut());
      String rate;
      try (Progress progress = createProgress(command, () -> Double.NaN)) {
        rate =
            progress.formatRate(
                format == Format.CSV
                    ? Exporter.writeCsv(rows, output, progress)
                    : Exporter.writeJsonLines(rows, output, progress));
      }
      if (!command.commandLine().getOut().checkError()) {
        command.commandLine().getErr().println("Exported %s.".formatted(rate));
      }
    }
  }

  private static Progress createProgress(CommandSpec command, DoubleSupplier fraction) {
    return new Progress(command.commandLine().getErr(), isStandardErrorTerminal(), fraction);
  }

  /**
   * {@link System#console} describes only standard input and output, which these commands redirect.
   */
  static boolean isStandardErrorTerminal() {
    return SystemCalls.isTerminal(/* fileDescriptor= */ 2);
  }
}
