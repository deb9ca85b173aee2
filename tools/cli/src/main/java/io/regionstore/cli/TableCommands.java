package io.regionstore.cli;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.options.ParsingConverter;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "table",
    description = "Create, inspect, change and drop tables.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore table create vehicles --family status",
    subcommands = {
      TableCommands.Create.class,
      TableCommands.ListTables.class,
      TableCommands.Describe.class,
      TableCommands.Alter.class,
      TableCommands.Drop.class,
      TableCommands.Undrop.class,
      TableCommands.Flush.class,
      TableCommands.Compact.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class TableCommands {
  private TableCommands() {}

  @Command(
      name = "create",
      description = "Create a table, and wait until its regions serve.",
      footer =
          "  regionstore table create vehicles --family status readings:max-age=100d --split-key m")
  static final class Create extends ClientCommand.ForTable {
    @Option(
        names = "--family",
        required = true,
        arity = "1..*",
        split = ",",
        paramLabel = FamilyText.LABEL,
        hideParamSyntax = true,
        converter = Converters.ToFamily.class,
        description = "One or more column families. " + FamilyText.RULE_DESCRIPTION)
    private List<FamilyDefinition> families;

    @Option(
        names = "--max-region-size",
        paramLabel = "SIZE",
        converter = ParsingConverter.ToSize.class,
        description = "The size at which a region splits. Default: 10GiB.")
    private long maxRegionSizeBytes;

    @Option(
        names = "--split-key",
        paramLabel = "KEY",
        description = "The start key of an initial region. Repeatable.")
    private List<String> splitKeys = new ArrayList<>();

    @Option(
        names = "--series-prefix-length",
        paramLabel = "BYTES",
        converter = ParsingConverter.ToCount.class,
        description =
            "The number of leading key bytes that name a series, such as one vehicle. It speeds up"
                + " scans within one series.")
    private int seriesPrefixLength;

    @Option(
        names = "--millisecond-timestamps",
        description =
            "Round assigned timestamps down to milliseconds, and reject finer ones, as Cloud Bigtable does.")
    private boolean hasMillisecondTimestamps;

    @Option(
        names = "--change-retention",
        paramLabel = "DURATION",
        converter = ParsingConverter.ToDuration.class,
        description = "Keep a change stream for this long, from 1m to 30d.")
    private Duration changeRetention = Duration.ZERO;

    @Override
    void execute(RegionStoreClient client) {
      printTable(
          client
              .getAdmin()
              .createTable(
                  new TableDefinition(
                      tableName,
                      families,
                      maxRegionSizeBytes,
                      seriesPrefixLength,
                      hasMillisecondTimestamps,
                      changeRetention),
                  splitKeys.stream().map(ByteText::parse).toList()),
          output);
    }
  }

  @Command(name = "list", description = "List the tables.", footer = "  regionstore table list")
  static final class ListTables extends ClientCommand {
    @Override
    void execute(RegionStoreClient client) {
      for (TableDefinition table : client.getAdmin().listTables()) {
        output.printResult(TableResult.fromDefinition(table), table::name);
      }
    }
  }

  @Command(
      name = "describe",
      description = "Print a table's definition.",
      footer = "  regionstore table describe vehicles")
  static final class Describe extends ClientCommand.ForTable {
    @Override
    void execute(RegionStoreClient client) {
      printTable(client.getAdmin().describeTable(tableName), output);
    }
  }

  @Command(
      name = "alter",
      description =
          "Change a table's definition atomically: drops first, then additions and updates.",
      footer = "  regionstore table alter vehicles --add-family notes --max-region-size 1GiB")
  static final class Alter extends ClientCommand.ForTable {
    @Option(
        names = "--add-family",
        paramLabel = FamilyText.LABEL,
        converter = Converters.ToFamily.class,
        description = "Add a family. Repeatable. " + FamilyText.RULE_DESCRIPTION)
    private List<FamilyDefinition> addedFamilies = new ArrayList<>();

    @Option(
        names = "--update-family",
        paramLabel = "NAME:RULE",
        converter = Converters.ToFamilyWithRule.class,
        description = "Replace the rules of a family. Repeatable.")
    private List<FamilyDefinition> updatedFamilies = new ArrayList<>();

    @Option(
        names = "--drop-family",
        paramLabel = "NAME",
        description = "Drop a family and its cells. Repeatable.")
    private List<String> droppedFamilies = new ArrayList<>();

    @Option(
        names = "--max-region-size",
        paramLabel = "SIZE",
        converter = ParsingConverter.ToSize.class,
        description = "The size at which a region splits.")
    private @Nullable Long maxRegionSizeBytes;

    @Option(
        names = "--series-prefix-length",
        paramLabel = "BYTES",
        description =
            "The number of leading key bytes that name a series, or 0 for none. Existing files gain"
                + " from it when they are next compacted.")
    private @Nullable Integer seriesPrefixLength;

    @Option(
        names = "--change-retention",
        paramLabel = "DURATION",
        converter = ParsingConverter.ToDuration.class,
        description = "Keep a change stream for this long, from 1m to 30d. 0s discards the stream.")
    private @Nullable Duration changeRetention;

    @Mixin private UndoArguments undo;

    @Override
    void execute(RegionStoreClient client) {
      var changes = new ArrayList<TableChange>();
      droppedFamilies.forEach(family -> changes.add(new TableChange.DropFamily(family)));
      addedFamilies.forEach(
          family -> changes.add(new TableChange.AddFamily(family.name(), family.retention())));
      updatedFamilies.forEach(
          family -> changes.add(new TableChange.SetRetention(family.name(), family.retention())));
      if (maxRegionSizeBytes != null) {
        changes.add(new TableChange.SetMaxRegionSize(maxRegionSizeBytes));
      }
      if (seriesPrefixLength != null) {
        changes.add(new TableChange.SetSeriesPrefixLength(seriesPrefixLength));
      }
      if (changeRetention != null) {
        changes.add(new TableChange.SetChangeRetention(changeRetention));
      }
      if (changes.isEmpty()) {
        throw new ParameterException(
            command.commandLine(),
            "expected --add-family, --update-family, --drop-family, --max-region-size,"
                + " --series-prefix-length or --change-retention");
      }
      printTable(undo.alterTable(client, tableName, changes, output), output);
    }
  }

  @Command(
      name = "drop",
      description =
          "Drop a table. 'table undrop' restores it for 24 hours. On a terminal, ask first.",
      footer = "  regionstore table drop vehicles --yes")
  static final class Drop extends ClientCommand.ForTable {
    @Mixin private Confirmation confirmation;
    @Mixin private UndoArguments undo;

    @Override
    void execute(RegionStoreClient client) {
      String question = "Drop table '%s' and all its rows?".formatted(tableName);
      if (!confirmation.askUser(question).orElse(true)) {
        throw new StoreException(
            ErrorCode.INVALID_ARGUMENT, "not confirmed: table '" + tableName + "' is unchanged");
      }
      undo.dropTable(client.getAdmin(), tableName, output);
    }
  }

  @Command(
      name = "undrop",
      description = "Restore the most recently dropped table of this name from its undo snapshot.",
      footer = "  regionstore table undrop vehicles")
  static final class Undrop extends ClientCommand.ForTable {
    @Override
    void execute(RegionStoreClient client) {
      printTable(client.getAdmin().undropTable(tableName), output);
    }
  }

  @Command(
      name = "flush",
      description = "Write a table's memtables to files. Durability does not require it.",
      footer = "  regionstore table flush vehicles")
  static final class Flush extends ClientCommand.ForTable {
    @Override
    void execute(RegionStoreClient client) {
      client.getAdmin().flushTable(tableName);
    }
  }

  @Command(
      name = "compact",
      description =
          "Rewrite the files of a table, or of the regions that overlap a key range, which removes references and deleted cells.",
      footer = {
        "  regionstore table compact vehicles",
        "  regionstore table compact readings --prefix 'van-7#'"
      })
  static final class Compact extends ClientCommand.ForTable {
    @Mixin private ReadCommands.RangeArguments rangeArguments;

    @Override
    void execute(RegionStoreClient client) {
      KeyRange range = rangeArguments.requireNonEmptyRange(command);
      client
          .getAdmin()
          .compactRange(tableName, range.start().toByteArray(), range.end().toByteArray());
    }
  }

  record FamilyResult(String name, String retention) {}

  record TableResult(
      String name,
      List<FamilyResult> families,
      long maxRegionSizeBytes,
      int seriesPrefixLength,
      boolean millisecondTimestamps,
      @Nullable String changeRetention) {
    static TableResult fromDefinition(TableDefinition table) {
      return new TableResult(
          table.name(),
          table.families().stream()
              .map(
                  family ->
                      new FamilyResult(
                          family.name(), FamilyText.formatRetention(family.retention())))
              .toList(),
          table.maxRegionSizeBytes(),
          table.seriesPrefixLength(),
          table.hasMillisecondTimestamps(),
          table.changeRetention().isZero()
              ? null
              : FamilyText.formatDuration(table.changeRetention()));
    }

    String formatText() {
      return """
      name                    %s
      families                %s
      max_region_size_bytes   %d
      series_prefix_length    %d
      millisecond_timestamps  %b\
      """
              .formatted(
                  name,
                  families.stream()
                      .map(family -> family.name() + ":" + family.retention())
                      .collect(Collectors.joining(" ")),
                  maxRegionSizeBytes,
                  seriesPrefixLength,
                  millisecondTimestamps)
          + (changeRetention == null ? "" : "\nchange_retention        " + changeRetention);
    }
  }

  static void printTable(TableDefinition table, OutputArguments output) {
    TableResult result = TableResult.fromDefinition(table);
    output.printResult(result, result::formatText);
  }
}
