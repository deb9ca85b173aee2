package io.regionstore.master.table;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.FamilyChange;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.StreamHistories;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.TableSchemaOrBuilder;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.FeatureGate;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Builds and changes table schemas, and throws {@code INVALID_ARGUMENT} for an invalid request. */
public final class SchemaRules {
  static final long DEFAULT_MAX_REGION_SIZE_BYTES = 10L << 30;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}");
  private static final String RESERVED_PREFIX = "regionstore.";
  private static final long MIN_REGION_SIZE_BYTES = 1 << 10;
  private static final int MAX_RULE_BYTES = 500;
  private static final Duration MIN_CHANGE_RETENTION = Duration.ofMinutes(1);
  private static final Duration MAX_CHANGE_RETENTION = Duration.ofDays(30);

  /** Holds over 5,000 changes to one family's simple rule, or one to the longest rule of all. */
  private static final int MAX_RETIRED_RULES_BYTES = 256 << 10;

  private SchemaRules() {}

  /** Returns the first version of a table, with the ids that the master assigns. */
  public static TableSchema createSchema(TableSchema requested, long tableId) {
    checkTableName(requested.getName());
    TableSchema.Builder schema =
        TableSchema.newBuilder()
            .setTableId(tableId)
            .setName(requested.getName())
            .setVersion(1)
            .setHasMillisecondTimestamps(requested.getHasMillisecondTimestamps());
    setSeriesPrefixLength(schema, requested.getSeriesPrefixLength());
    setMaxRegionSize(schema, requested.getMaxRegionSizeBytes());
    setChangeRetention(schema, requested.getChangeRetentionMicros());
    requested
        .getFamiliesList()
        .forEach(family -> addFamily(schema, family, ErrorCode.INVALID_ARGUMENT));
    return schema.build();
  }

  /** Returns the next version of a table. {@code clock} dates a change to a rule. */
  static TableSchema alterSchema(
      TableSchema current, AlterTableRequest request, Supplier<ClusterTimes> clock) {
    Replicas.checkWritable(current);
    checkArgument(
        current.getReplicaTargetsCount() == 0
            || !request.hasChangeRetentionMicros()
            || request.getChangeRetentionMicros() != 0,
        "a replica follows the change stream of table '%s': run 'replication drop' first"
            .formatted(current.getName()));
    TableSchema.Builder schema =
        current.toBuilder().setVersion(current.getVersion() + 1).clearPendingSchemaChange();
    for (FamilyChange change : request.getFamilyChangesList()) {
      switch (change.getChangeCase()) {
        case ADD -> addFamily(schema, change.getAdd(), ErrorCode.ALREADY_EXISTS);
        case UPDATE ->
            schema
                .getFamiliesBuilder(getFamilyIndex(schema, change.getUpdate().getName()))
                .setRetention(checkRetention(change.getUpdate()));
        case DROP -> schema.removeFamilies(getFamilyIndex(schema, change.getDrop()));
        case CHANGE_NOT_SET -> throw createError("a family change must add, update or drop");
      }
    }
    if (request.hasMaxRegionSizeBytes()) {
      setMaxRegionSize(schema, request.getMaxRegionSizeBytes());
    }
    if (request.hasSeriesPrefixLength()) {
      setSeriesPrefixLength(schema, request.getSeriesPrefixLength());
    }
    if (request.hasChangeRetentionMicros()) {
      alterChangeRetention(schema, request.getChangeRetentionMicros());
    }
    retireChangedRules(current, schema, clock);
    if (current.getReplicaTargetsCount() > 0) {
      recordDroppedFamilies(current, schema);
    }
    return schema.build();
  }

  private static void recordDroppedFamilies(TableSchema current, TableSchema.Builder next) {
    Set<Integer> changedFamilyIds =
        current.getRetiredRulesList().stream()
            .flatMap(retired -> retired.getRules().getFamiliesList().stream())
            .map(FamilySchema::getFamilyId)
            .collect(Collectors.toSet());
    for (FamilySchema family : current.getFamiliesList()) {
      if (changedFamilyIds.contains(family.getFamilyId())
          && DestructiveChanges.findFamily(next, family.getFamilyId()).isEmpty()) {
        next.addDroppedFamilies(family.toBuilder().clearName());
      }
    }
    while (next.getDroppedFamiliesCount() > Limits.MAX_FAMILY_COUNT) {
      next.removeDroppedFamilies(0);
    }
  }

  private static void retireChangedRules(
      TableSchema current, TableSchema.Builder next, Supplier<ClusterTimes> clock) {
    List<FamilySchema> changedFamilies =
        current.getFamiliesList().stream()
            .filter(
                family ->
                    next.getFamiliesList().stream()
                        .anyMatch(
                            other ->
                                other.getFamilyId() == family.getFamilyId()
                                    && !other.equals(family)))
            .map(family -> family.toBuilder().clearName().build())
            .toList();
    if (changedFamilies.isEmpty()) {
      return;
    }
    ClusterTimes times = clock.get();
    boolean relaxesAgeLimit = relaxesAgeLimit(current, next);
    if (relaxesAgeLimit && times.maxLagMicros() > 0) {
      throw times.createExpiredCellError("the longer age limit would keep");
    }
    checkArgument(
        !relaxesAgeLimit || times.isConfirmed(),
        "table '%s' is unchanged, because an unconfirmed downtime or step of cluster time leaves it open which cells its age limit has expired: %s"
            .formatted(current.getName(), ClusterTimes.CONFIRMATION_ADVICE));
    next.addRetiredRulesBuilder()
        .setRules(TableSchema.newBuilder().addAllFamilies(changedFamilies))
        // Otherwise the new rules also hide whatever has expired since the erasure time.
        .setRetiredAtMicros(relaxesAgeLimit ? times.nowMicros() : times.erasureMicros());
    checkRetiredRulesSize(next);
  }

  /** Returns whether {@code next} may keep a cell that {@code current} expires by age. */
  public static boolean relaxesAgeLimit(TableSchema current, TableSchemaOrBuilder next) {
    return current.getFamiliesList().stream()
        .anyMatch(
            family ->
                DestructiveChanges.findFamily(next, family.getFamilyId())
                    .filter(successor -> !successor.equals(family))
                    .filter(
                        successor ->
                            !DestructiveChanges.keepsAgeLimits(
                                successor.getRetention(), family.getRetention()))
                    .isPresent());
  }

  /** Returns whether {@code next} may lack a cell that {@code current} keeps. */
  public static boolean canDestroyCells(TableSchema current, TableSchema next) {
    return DestructiveChanges.canDestroyCells(current, next);
  }

  public static void checkRetiredRulesSize(TableSchemaOrBuilder schema) {
    checkArgument(
        schema.getRetiredRulesList().stream().mapToInt(RetiredRules::getSerializedSize).sum()
            <= MAX_RETIRED_RULES_BYTES,
        "the former retention rules of table '%s' would exceed %d bytes: copy it to a new table"
            .formatted(schema.getName(), MAX_RETIRED_RULES_BYTES));
  }

  /** Returns the ranges into which {@code splitKeys}, in any order, divide the key space. */
  static List<KeyRange> divideKeySpace(List<ByteString> splitKeys) {
    checkArgument(
        splitKeys.size() <= Limits.MAX_SPLIT_KEY_COUNT,
        splitKeys.size() + " split keys exceed the limit of " + Limits.MAX_SPLIT_KEY_COUNT);
    Limits.checkLength(
        "list of split keys",
        splitKeys.stream().mapToLong(ByteString::size).sum(),
        Limits.MAX_TOTAL_SPLIT_KEY_BYTES);
    var ranges = new ArrayList<KeyRange>();
    ByteString startKey = ByteString.EMPTY;
    for (ByteString splitKey : splitKeys.stream().sorted(KeyRange.KEY_ORDER).toList()) {
      checkSplitKey(splitKey);
      if (splitKey.equals(startKey)) {
        throw createError(
            "the split key '" + ByteText.format(splitKey.toByteArray()) + "' occurs twice");
      }
      ranges.add(new KeyRange(startKey, splitKey));
      startKey = splitKey;
    }
    ranges.add(new KeyRange(startKey, ByteString.EMPTY));
    return ranges;
  }

  static void checkSplitKey(ByteString splitKey) {
    checkArgument(!splitKey.isEmpty(), "a split key must not be empty");
    Limits.checkLength("split key", splitKey.size(), Limits.MAX_KEY_BYTES);
  }

  /** Throws unless users may create or change a table of this name. */
  public static void checkTableName(String name) {
    checkName("table", name);
    checkArgument(
        !name.startsWith(RESERVED_PREFIX),
        "table '%s' is read-only or reserved: names that start with '%s' belong to the system"
            .formatted(name, RESERVED_PREFIX));
  }

  /** Throws if {@code schema} needs a feature that is not enabled. */
  static void checkFeatures(TableSchema schema, FeatureGate features) {
    if (schema.getChangeStreamId() != 0) {
      features.checkEnabled(Feature.CHANGE_STREAMS);
    }
    if (schema.hasReplicaSource() || schema.getReplicaTargetsCount() > 0) {
      features.checkEnabled(Feature.REPLICATION);
    }
  }

  /** As {@link #setChangeRetention}, for a table that may have had writes without a stream. */
  public static void alterChangeRetention(TableSchema.Builder schema, long retentionMicros) {
    if (retentionMicros == 0) {
      schema.clearChangeStreamStartMicros();
    } else if (schema.getChangeStreamId() == 0) {
      schema.setChangeStreamStartMicros(StreamHistories.PENDING_START_MICROS);
    }
    setChangeRetention(schema, retentionMicros);
  }

  /**
   * A stream that is enabled again gets a new id, because its earlier tokens would skip changes.
   */
  public static void setChangeRetention(TableSchema.Builder schema, long retentionMicros) {
    if (retentionMicros == 0) {
      schema.clearChangeRetentionMicros().clearChangeStreamId();
      return;
    }
    Duration retention = Duration.of(retentionMicros, ChronoUnit.MICROS);
    checkArgument(
        retention.compareTo(MIN_CHANGE_RETENTION) >= 0
            && retention.compareTo(MAX_CHANGE_RETENTION) <= 0,
        "the change retention is %d s, and must be from %d minute to %d days"
            .formatted(
                retention.toSeconds(),
                MIN_CHANGE_RETENTION.toMinutes(),
                MAX_CHANGE_RETENTION.toDays()));
    schema.setChangeRetentionMicros(retentionMicros);
    if (schema.getChangeStreamId() == 0) {
      schema.setChangeStreamId(schema.getVersion());
    }
  }

  private static void setSeriesPrefixLength(TableSchema.Builder schema, int length) {
    checkArgument(
        Integer.toUnsignedLong(length) <= Limits.MAX_KEY_BYTES,
        "the series prefix length exceeds the longest row key of "
            + Limits.MAX_KEY_BYTES
            + " bytes");
    schema.setSeriesPrefixLength(length);
  }

  private static void setMaxRegionSize(TableSchema.Builder schema, long sizeBytes) {
    checkArgument(
        sizeBytes == 0 || sizeBytes >= MIN_REGION_SIZE_BYTES,
        "the maximum region size is %d bytes, and must be at least %d"
            .formatted(sizeBytes, MIN_REGION_SIZE_BYTES));
    schema.setMaxRegionSizeBytes(sizeBytes == 0 ? DEFAULT_MAX_REGION_SIZE_BYTES : sizeBytes);
  }

  private static void addFamily(
      TableSchema.Builder schema, FamilySchema family, ErrorCode duplicateCode) {
    checkName("column family", family.getName());
    if (listFamilyNames(schema).contains(family.getName())) {
      throw new StoreException(
          duplicateCode,
          "table '%s' already has a column family '%s'"
              .formatted(schema.getName(), family.getName()));
    }
    checkArgument(
        schema.getFamiliesCount() < Limits.MAX_FAMILY_COUNT,
        "a table may have at most " + Limits.MAX_FAMILY_COUNT + " column families");
    checkRetention(family);
    schema.setLastFamilyId(schema.getLastFamilyId() + 1);
    schema.addFamilies(family.toBuilder().setFamilyId(schema.getLastFamilyId()));
  }

  private static int getFamilyIndex(TableSchema.Builder schema, String name) {
    List<String> names = listFamilyNames(schema);
    checkArgument(
        names.contains(name),
        "table '%s' has no column family '%s'; it has %s".formatted(schema.getName(), name, names));
    return names.indexOf(name);
  }

  private static List<String> listFamilyNames(TableSchema.Builder schema) {
    return schema.getFamiliesList().stream().map(FamilySchema::getName).toList();
  }

  private static RetentionRule checkRetention(FamilySchema family) {
    RetentionRule rule = family.getRetention();
    String subject = "retention rule of column family '" + family.getName() + "'";
    Limits.checkLength(subject, rule.getSerializedSize(), MAX_RULE_BYTES);
    if (rule.getRuleCase() != RetentionRule.RuleCase.RULE_NOT_SET) {
      checkRule(rule, "the " + subject, 1);
    }
    return rule;
  }

  private static void checkRule(RetentionRule rule, String subject, int depth) {
    checkArgument(
        depth <= Limits.MAX_RETENTION_DEPTH,
        subject + " is nested deeper than " + Limits.MAX_RETENTION_DEPTH);
    switch (rule.getRuleCase()) {
      case MAX_VERSIONS ->
          checkArgument(rule.getMaxVersions() > 0, subject + " must keep at least 1 version");
      case MAX_AGE_MICROS ->
          checkArgument(rule.getMaxAgeMicros() > 0, subject + " needs a positive age");
      case ANY_OF, ALL_OF -> {
        List<RetentionRule> operands =
            (rule.hasAnyOf() ? rule.getAnyOf() : rule.getAllOf()).getRulesList();
        checkArgument(!operands.isEmpty(), subject + " combines no rules");
        operands.forEach(operand -> checkRule(operand, subject, depth + 1));
      }
      case RULE_NOT_SET -> throw createError(subject + " combines an empty rule");
    }
  }

  public static void checkName(String kind, String name) {
    checkArgument(
        NAME.matcher(name).matches(),
        ("invalid %s name '%.200s': expected 1 to 128 letters, digits, '_', '-' or '.', not starting"
                + " with '-' or '.'")
            .formatted(kind, name));
  }

  private static StoreException createError(String message) {
    return new StoreException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
