package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.GcRule;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.bigtable.admin.v2.ListTablesResponse;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import com.google.bigtable.admin.v2.Table;
import com.google.bigtable.admin.v2.UpdateTableRequest;
import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** Converts between the messages of the table service and the classes of the Java client. */
final class TableMessages {
  /** The granularity {@code MICROS}, which is newer than the generated classes. */
  private static final int MICROS_GRANULARITY = 2;

  private TableMessages() {}

  static TableDefinition decodeTable(String tableName, Table table) {
    Statuses.checkSupported(!table.getDeletionProtection(), "deletion protection");

    Statuses.checkSupported(!table.hasAutomatedBackupPolicy(), "an automated backup policy");
    Statuses.checkSupported(!table.hasRowKeySchema(), "a row key schema");
    boolean hasMicros = table.getGranularityValue() == MICROS_GRANULARITY;
    Statuses.checkSupported(
        hasMicros || table.getGranularity() != Table.TimestampGranularity.UNRECOGNIZED,
        "a granularity other than MILLIS or MICROS");
    List<FamilyDefinition> families =
        new TreeMap<>(table.getColumnFamiliesMap())
            .entrySet().stream()
                .map(
                    family ->
                        new FamilyDefinition(family.getKey(), decodeFamily(family.getValue())))
                .toList();
    var definition =
        new TableDefinition(tableName, families, 0, 0)
            .withChangeRetention(decodeChangeRetention(table));
    return hasMicros ? definition : definition.withMillisecondTimestamps();
  }

  static Table encodeTable(String resourceName, TableDefinition definition) {
    Table.Builder table = Table.newBuilder().setName(resourceName);
    if (definition.hasMillisecondTimestamps()) {
      table.setGranularity(Table.TimestampGranularity.MILLIS);
    }
    if (!definition.changeRetention().isZero()) {
      table
          .getChangeStreamConfigBuilder()
          .getRetentionPeriodBuilder()
          .setSeconds(definition.changeRetention().toSeconds())
          .setNanos(definition.changeRetention().toNanosPart());
    }
    for (FamilyDefinition family : definition.families()) {
      table.putColumnFamilies(
          family.name(),
          ColumnFamily.newBuilder().setGcRule(encodeRule(family.retention())).build());
    }
    return table.build();
  }

  /** The token of a page is the name of the last table before it. */
  static ListTablesResponse encodeTablePage(
      ListTablesRequest request, List<TableDefinition> tables) {
    checkArgument(request.getPageSize() >= 0, "page_size is negative");
    List<TableDefinition> remainingTables =
        tables.stream()
            .filter(table -> table.name().compareTo(request.getPageToken()) > 0)
            .sorted(Comparator.comparing(TableDefinition::name))
            .toList();
    var response = ListTablesResponse.newBuilder();
    if (request.getPageSize() > 0 && request.getPageSize() < remainingTables.size()) {
      remainingTables = remainingTables.subList(0, request.getPageSize());
      response.setNextPageToken(remainingTables.getLast().name());
    }
    for (TableDefinition table : remainingTables) {
      response.addTables(
          encodeTable(ResourceNames.formatTableName(request.getParent(), table.name()), table));
    }
    return response.build();
  }

  static List<TableChange> decodeChanges(ModifyColumnFamiliesRequest request) {
    checkArgument(request.getModificationsCount() > 0, "modifications is empty");
    return request.getModificationsList().stream().map(TableMessages::decodeChange).toList();
  }

  /** A table without {@code change_stream_config} disables the stream. */
  static TableChange decodeUpdate(UpdateTableRequest request) {
    List<String> paths = request.getUpdateMask().getPathsList();
    checkArgument(!paths.isEmpty(), "update_mask is empty");
    Statuses.checkSupported(
        List.of("change_stream_config", "change_stream_config.retention_period").containsAll(paths),
        "an update of a field other than change_stream_config");
    return new TableChange.SetChangeRetention(decodeChangeRetention(request.getTable()));
  }

  private static Duration decodeChangeRetention(Table table) {
    var period = table.getChangeStreamConfig().getRetentionPeriod();
    checkArgument(
        !table.hasChangeStreamConfig() || period.getSeconds() > 0,
        "change_stream_config.retention_period must be from 1 minute to 30 days");
    return Duration.ofSeconds(Math.min(Integer.MAX_VALUE, period.getSeconds()), period.getNanos());
  }

  private static TableChange decodeChange(Modification modification) {
    String family = modification.getId();
    if (modification.hasCreate()) {
      return new TableChange.AddFamily(family, decodeFamily(modification.getCreate()));
    }
    if (modification.hasUpdate()) {
      Statuses.checkSupported(
          modification.getUpdateMask().getPathsList().stream().allMatch("gc_rule"::equals),
          "an update of a field other than gc_rule");
      return new TableChange.SetRetention(family, decodeFamily(modification.getUpdate()));
    }
    checkArgument(modification.getDrop(), "a modification must create, update or drop its family");
    return new TableChange.DropFamily(family);
  }

  private static Retention decodeFamily(ColumnFamily family) {
    Statuses.checkSupported(
        family.getValueType().getSerializedSize() == 0, "a family with a value type");
    return decodeRule(family.getGcRule());
  }

  private static Retention decodeRule(GcRule rule) {
    return switch (rule.getRuleCase()) {
      case MAX_NUM_VERSIONS -> Retention.keepVersions(rule.getMaxNumVersions());
      case MAX_AGE -> {
        checkArgument(
            Math.abs((long) rule.getMaxAge().getNanos()) < 1_000_000_000,
            "max_age.nanos must be less than one second");
        yield Retention.keepFor(
            Duration.ofSeconds(rule.getMaxAge().getSeconds(), rule.getMaxAge().getNanos()));
      }
      case UNION -> decodeOperands(rule.getUnion().getRulesList(), Retention::expireOnAny);
      case INTERSECTION ->
          decodeOperands(rule.getIntersection().getRulesList(), Retention::expireOnAll);
      case RULE_NOT_SET -> Retention.KEEP_ALL;
    };
  }

  /** A union or intersection with no operand expires nothing. */
  private static Retention decodeOperands(
      List<GcRule> operands, Function<Retention[], Retention> combiner) {
    return operands.isEmpty()
        ? Retention.KEEP_ALL
        : combiner.apply(
            operands.stream().map(TableMessages::decodeRule).toArray(Retention[]::new));
  }

  private static GcRule encodeRule(Retention retention) {
    GcRule.Builder rule = GcRule.newBuilder();
    switch (retention) {
      case Retention.KeepAll _ -> {}
      case Retention.MaxVersions(int versionCount) -> rule.setMaxNumVersions(versionCount);
      case Retention.MaxAge(Duration maxAge) ->
          rule.getMaxAgeBuilder().setSeconds(maxAge.toSeconds()).setNanos(maxAge.toNanosPart());
      case Retention.AnyOf(List<Retention> operands) ->
          operands.forEach(operand -> rule.getUnionBuilder().addRules(encodeRule(operand)));
      case Retention.AllOf(List<Retention> operands) ->
          operands.forEach(operand -> rule.getIntersectionBuilder().addRules(encodeRule(operand)));
    }
    return rule.build();
  }
}
