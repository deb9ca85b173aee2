package io.regionstore.cli;

import io.regionstore.client.Cell;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.options.ParsingConverter;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The commands that read rows. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ReadCommands {
  private ReadCommands() {}

  @Command(
      name = "get",
      description = "Print one row, or nothing if it is absent.",
      footer = "  regionstore get vehicles van-7 --column status:depot --versions 3")
  static final class Get extends ClientCommand.ForRow {
    @Mixin private SelectionArguments selection;

    @Override
    void execute(RegionStoreClient client) {
      client
          .getTable(tableName)
          .get(getRowKey(), selection.createSelection())
          .ifPresent(row -> printRow(row, output));
    }
  }

  @Command(
      name = "scan",
      description = "Print rows in key order.",
      footer = "  regionstore scan vehicles --prefix van- --reverse --limit 10 --format json")
  static final class ScanRows extends ClientCommand.ForTable {
    @Mixin private RangeArguments range;
    @Mixin private SelectionArguments selection;
    @Mixin private TimeRangeArguments timeRange;
    @Mixin private SeriesArguments series;

    @Option(names = "--reverse", description = "Print the same range in descending order.")
    private boolean isReverse;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N rows.")
    private long maxRowCount = Long.MAX_VALUE;

    @Override
    void execute(RegionStoreClient client) {
      if (maxRowCount < 0) {
        throw new ParameterException(
            command.commandLine(), "expected a --limit of at least 0, got " + maxRowCount);
      }
      Scan scan =
          series
              .applyTo(range.createScan())
              .withSelection(timeRange.restrictSelection(selection.createSelection()))
              .withLimit(maxRowCount);
      for (Row row : client.getTable(tableName).scan(isReverse ? scan.withReverseOrder() : scan)) {
        printRow(row, output);
        if (output.hasOutputFailed()) {
          return;
        }
      }
    }
  }

  @Command(
      name = "count",
      description = "Print the number of rows.",
      footer = "  regionstore count vehicles --prefix van-")
  static final class Count extends ClientCommand.ForTable {
    @Mixin private RangeArguments range;
    @Mixin private ColumnArguments columns;
    @Mixin private TimeRangeArguments timeRange;
    @Mixin private SeriesArguments series;

    @Override
    void execute(RegionStoreClient client) {
      Selection selection = timeRange.restrictSelection(columns.createSelection());
      Scan scan = series.applyTo(range.createScan()).withSelection(selection);
      long rowCount = client.getTable(tableName).countRows(scan);
      output.printResult(Map.of("count", rowCount), () -> Long.toString(rowCount));
    }
  }

  /** The options that restrict the keys. All of them apply. */
  static final class RangeArguments {
    @Option(names = "--prefix", paramLabel = "KEY", description = "Only keys with this prefix.")
    private String prefix = "";

    @Option(names = "--start", paramLabel = "KEY", description = "The lower bound, inclusive.")
    private String startKey = "";

    @Option(names = "--end", paramLabel = "KEY", description = "The upper bound, exclusive.")
    private String endKey = "";

    Scan createScan() {
      return Scan.forPrefix(ByteText.parse(prefix))
          .withRange(ByteText.parse(startKey), ByteText.parse(endKey));
    }

    /** Returns the selected keys. It is a usage error of {@code command} if there are none. */
    KeyRange requireNonEmptyRange(CommandSpec command) {
      byte[] prefixBytes = ByteText.parse(prefix);
      KeyRange range =
          KeyRange.copyOf(prefixBytes, KeyRange.computePrefixEnd(prefixBytes))
              .intersect(KeyRange.copyOf(ByteText.parse(startKey), ByteText.parse(endKey)));
      if (range.isEmpty()) {
        throw new ParameterException(
            command.commandLine(),
            "no key matches --prefix '%s', --start '%s' and --end '%s'"
                .formatted(prefix, startKey, endKey));
      }
      return range;
    }
  }

  /** The options that define and limit series. */
  static final class SeriesArguments {
    @Option(
        names = "--series-limit",
        paramLabel = "N",
        converter = ParsingConverter.ToCount.class,
        description = "Only the first N rows of each series, in the scan's direction.")
    private int maxRowCount;

    @Option(
        names = "--series-prefix-length",
        paramLabel = "BYTES",
        converter = ParsingConverter.ToCount.class,
        description = "The leading key bytes that name a series. Default: the table's setting.")
    private int prefixLength;

    Scan applyTo(Scan scan) {
      Scan limited = maxRowCount == 0 ? scan : scan.withSeriesLimit(maxRowCount);
      return prefixLength == 0 ? limited : limited.withSeriesPrefixLength(prefixLength);
    }
  }

  /** The options that select columns and versions. */
  static final class SelectionArguments {
    @Mixin private ColumnArguments columns;

    @Option(
        names = "--versions",
        paramLabel = "N",
        converter = ParsingConverter.ToCount.class,
        description = "The newest N versions of each column. Default: 1.")
    private int maxVersions = 1;

    Selection createSelection() {
      return columns.createSelection().withMaxVersions(maxVersions);
    }
  }

  /** The option that selects columns. */
  static final class ColumnArguments {
    @Option(
        names = "--column",
        paramLabel = "FAMILY[:QUALIFIER]",
        converter = Converters.ToFamilyOrColumn.class,
        description = "Only this family or column. Repeatable.")
    private List<ColumnName> columns = new ArrayList<>();

    Selection createSelection() {
      Selection selection = Selection.NEWEST;
      for (ColumnName column : columns) {
        byte[] qualifier = column.qualifier();
        selection =
            qualifier == null
                ? selection.withFamily(column.family())
                : selection.withColumn(column.family(), qualifier);
      }
      return selection;
    }
  }

  record CellResult(String family, String qualifier, long timestamp, String value) {
    static CellResult fromCell(Cell cell) {
      return new CellResult(
          cell.family(),
          ByteText.format(cell.qualifier()),
          cell.timestampMicros(),
          ByteText.format(cell.value()));
    }
  }

  record RowResult(String key, List<CellResult> cells) {
    /** Returns one line per cell. Its fields cannot hold a tab, since that is escaped. */
    String formatText() {
      return cells.stream()
          .map(
              cell ->
                  String.join(
                      "\t",
                      key,
                      cell.family() + ":" + cell.qualifier(),
                      Long.toString(cell.timestamp()),
                      cell.value()))
          .collect(Collectors.joining("\n"));
    }
  }

  private static void printRow(Row row, OutputArguments output) {
    var result =
        new RowResult(
            ByteText.format(row.getKey()),
            row.getCells().stream().map(CellResult::fromCell).toList());
    output.printResult(result, result::formatText);
  }
}
