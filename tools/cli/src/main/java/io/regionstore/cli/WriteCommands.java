package io.regionstore.cli;

import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.RowMutation;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.TimestampUnit;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** The commands that change rows. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class WriteCommands {
  private WriteCommands() {}

  @Command(
      name = "put",
      description = "Write cells of one row atomically.",
      footer = "  regionstore put vehicles van-7 status:depot=north 'status:flags=\\x00\\xff'")
  static final class Put extends ClientCommand.ForRow {
    @Parameters(
        index = "2..*",
        arity = "1..*",
        paramLabel = "FAMILY:QUALIFIER=VALUE",
        converter = Converters.ToAssignment.class,
        description = "The cells to write.")
    private List<CellAssignment> assignments;

    @Option(
        names = "--timestamp",
        paramLabel = "MICROS",
        description = "Microseconds since the Unix epoch. Default: assigned by the server.")
    private @Nullable Long timestampMicros;

    @Option(
        names = "--allow-any-timestamp",
        description =
            "Accept a timestamp that is probably in seconds, milliseconds or nanoseconds, or a date.")
    private boolean allowsAnyTimestamp;

    @Override
    void execute(RegionStoreClient client) {
      if (timestampMicros != null && !allowsAnyTimestamp) {
        checkUnit(timestampMicros);
      }
      RowMutation mutation = RowMutation.create(getRowKey()).allowAnyTimestamp();
      for (CellAssignment assignment : assignments) {
        String family = assignment.column().family();
        byte[] qualifier = assignment.column().requireQualifier();
        if (timestampMicros == null) {
          mutation.setCell(family, qualifier, assignment.value());
        } else {
          mutation.setCell(family, qualifier, timestampMicros, assignment.value());
        }
      }
      client.getTable(tableName).mutate(mutation);
    }

    private static void checkUnit(long timestamp) {
      String mismatch = TimestampUnit.MICROSECONDS.findMismatch(timestamp).orElse(null);
      if (mismatch != null) {
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT,
            "--timestamp %d %s. Convert it, or give --allow-any-timestamp"
                .formatted(timestamp, mismatch));
      }
    }
  }

  @Command(
      name = "delete",
      description = "Delete a row, or some of its families and columns.",
      footer = {
        "  regionstore delete vehicles van-7",
        "  regionstore delete vehicles van-7 status:depot"
      })
  static final class Delete extends ClientCommand.ForRow {
    @Parameters(
        index = "2..*",
        paramLabel = "FAMILY[:QUALIFIER]",
        converter = Converters.ToFamilyOrColumn.class,
        description = "What to delete. Default: the whole row.")
    private List<ColumnName> columns = new ArrayList<>();

    @Override
    void execute(RegionStoreClient client) {
      RowMutation mutation = RowMutation.create(getRowKey());
      if (columns.isEmpty()) {
        mutation.deleteRow();
      }
      for (ColumnName column : columns) {
        byte[] qualifier = column.qualifier();
        if (qualifier == null) {
          mutation.deleteFamily(column.family());
        } else {
          mutation.deleteColumn(column.family(), qualifier);
        }
      }
      client.getTable(tableName).mutate(mutation);
    }
  }

  @Command(
      name = "delete-range",
      description =
          "Delete all rows of a key range, at a cost that does not grow with their number.",
      footer = "  regionstore delete-range readings --prefix 'van-7#'")
  static final class DeleteRange extends ClientCommand.ForTable {
    @Mixin private ReadCommands.RangeArguments rangeArguments;

    @Option(names = "--all", description = "Delete every row, in place of a range.")
    private boolean deletesAllRows;

    @Override
    void execute(RegionStoreClient client) {
      KeyRange range = rangeArguments.requireNonEmptyRange(command);
      if (range.equals(KeyRange.ALL) != deletesAllRows) {
        throw new ParameterException(
            command.commandLine(),
            "expected either --all, or a non-empty --prefix, --start or --end");
      }
      // An unset shell variable would otherwise remove that bound.
      for (String name : List.of("--prefix", "--start", "--end")) {
        if (command.commandLine().getParseResult().matchedOptionValue(name, "absent").isEmpty()) {
          throw new ParameterException(
              command.commandLine(),
              "%s is empty. To delete without that bound, omit the option".formatted(name));
        }
      }
      client
          .getTable(tableName)
          .deleteRange(range.start().toByteArray(), range.end().toByteArray());
    }
  }

  @Command(
      name = "increment",
      description = "Add to a counter, an 8-byte big-endian integer, and print its new value.",
      footer = "  regionstore increment vehicles van-7 status:trips --by 2")
  static final class Increment extends ClientCommand.ForRow {
    @Parameters(
        index = "2",
        paramLabel = "FAMILY:QUALIFIER",
        converter = Converters.ToColumn.class,
        description = "The counter. An absent cell counts as 0.")
    private ColumnName column;

    @Option(names = "--by", paramLabel = "N", description = "The amount to add. Default: 1.")
    private long amount = 1;

    @Override
    void execute(RegionStoreClient client) {
      long value =
          client
              .getTable(tableName)
              .increment(getRowKey(), column.family(), column.requireQualifier(), amount);
      output.printResult(Map.of("value", value), () -> Long.toString(value));
    }
  }
}
