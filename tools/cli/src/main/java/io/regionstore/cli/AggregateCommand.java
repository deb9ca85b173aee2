package io.regionstore.cli;

import io.regionstore.client.AggregateGroup;
import io.regionstore.client.Aggregation;
import io.regionstore.client.ColumnSummary;
import io.regionstore.client.NumericColumn;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.options.ParsingConverter;
import io.regionstore.protocol.ByteText;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code regionstore aggregate}. */
@Command(
    name = "aggregate",
    description =
        "Print the count, min, max, sum, first and last of a column's numbers, computed in the servers.",
    footer =
        "  regionstore aggregate readings --prefix van- --column r:json --json-field speed_kmh --group-by-series --bucket 5m")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class AggregateCommand extends ClientCommand.ForTable {
  private static final String HEADER = "SERIES\tBUCKET_START\tCOUNT\tMIN\tMAX\tSUM\tFIRST\tLAST";

  private enum ValueType {
    TEXT,
    INT64,
    FLOAT64;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Mixin private ReadCommands.RangeArguments range;
  @Mixin private TimeRangeArguments timeRange;
  @Mixin private ReadCommands.SeriesArguments series;

  @Option(
      names = "--column",
      required = true,
      paramLabel = "FAMILY:QUALIFIER",
      converter = Converters.ToColumn.class,
      description = "The column that holds the numbers.")
  private ColumnName column;

  @Option(
      names = "--value-type",
      paramLabel = "TYPE",
      description = "text (the default) for decimals, or int64 or float64 for 8 big-endian bytes.")
  private ValueType valueType = ValueType.TEXT;

  @Option(
      names = "--json-field",
      paramLabel = "NAME",
      description =
          "Values are JSON objects, and this top-level field is the number. Cells without it are left out.")
  private @Nullable String jsonField;

  @Option(names = "--group-by-series", description = "Print groups for each series.")
  private boolean groupsBySeries;

  @Option(
      names = "--bucket",
      paramLabel = "DURATION",
      converter = ParsingConverter.ToPositiveDuration.class,
      description = "Print a group for each such interval of cell timestamps, counted from 1970.")
  private @Nullable Duration bucketLength;

  @Option(
      names = "--versions",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "The newest N versions of the column in each row. Default: 1.")
  private int maxVersions = 1;

  private boolean hasPrintedGroup;

  @Override
  void execute(RegionStoreClient client) {
    Selection selection =
        Selection.NEWEST
            .withMaxVersions(maxVersions)
            .withColumn(column.family(), column.requireQualifier());
    Scan scan =
        series.applyTo(range.createScan()).withSelection(timeRange.restrictSelection(selection));
    client.getTable(tableName).aggregate(scan, createAggregation(), this::printGroup);
    if (!hasPrintedGroup) {
      output.printProgress("No selected cell has such a value.");
    }
  }

  private Aggregation createAggregation() {
    Aggregation aggregation = Aggregation.of(createColumn());
    if (groupsBySeries) {
      aggregation = aggregation.withSeriesGroups();
    }
    return bucketLength == null ? aggregation : aggregation.withTimeBuckets(bucketLength);
  }

  private NumericColumn createColumn() {
    byte[] qualifier = column.requireQualifier();
    if (jsonField != null) {
      if (valueType != ValueType.TEXT) {
        throw new ParameterException(
            command.commandLine(), "expected either --json-field or --value-type " + valueType);
      }
      return NumericColumn.ofJsonField(column.family(), qualifier, jsonField);
    }
    return switch (valueType) {
      case TEXT -> NumericColumn.ofText(column.family(), qualifier);
      case INT64 -> NumericColumn.ofInt64(column.family(), qualifier);
      case FLOAT64 -> NumericColumn.ofFloat64(column.family(), qualifier);
    };
  }

  private void printGroup(AggregateGroup group) {
    ColumnSummary summary = group.summaries().getFirst().orElse(null);
    if (summary == null) {
      return;
    }
    var result =
        new GroupResult(
            groupsBySeries ? ByteText.format(group.series()) : null,
            bucketLength == null ? null : group.bucketStartMicros(),
            summary.count(),
            summary.min(),
            summary.max(),
            summary.sum(),
            summary.first(),
            summary.last());
    output.printResult(result, () -> (hasPrintedGroup ? "" : HEADER + "\n") + result.formatText());
    hasPrintedGroup = true;
  }

  /** {@code bucketStart} is in microseconds, as a cell's timestamp is. */
  record GroupResult(
      @Nullable String series,
      @Nullable Long bucketStart,
      long count,
      BigDecimal min,
      BigDecimal max,
      BigDecimal sum,
      BigDecimal first,
      BigDecimal last) {
    String formatText() {
      return String.join(
          "\t",
          series == null ? "-" : series,
          bucketStart == null ? "-" : TimeRangeArguments.formatTime(bucketStart),
          Long.toString(count),
          min.toString(),
          max.toString(),
          sum.toString(),
          first.toString(),
          last.toString());
    }
  }
}
