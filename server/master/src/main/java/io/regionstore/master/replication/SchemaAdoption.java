package io.regionstore.master.replication;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.master.backup.RestoreRules;
import io.regionstore.master.table.SchemaRules;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.SchemaProgress;
import io.regionstore.protocol.StreamHistories;
import io.regionstore.protocol.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives a replica the schema of its source, as far as its rows have come. With the source's family
 * ids and retired rules, the source's logged mutations have the same effect in the replica.
 *
 * <p>A change of a rule, and the drop of a family, wait until every segment has applied the writes
 * that preceded them. Otherwise a row would lose cells before it has those that replace them.
 */
final class SchemaAdoption {
  /** The change of rules with which the retention version {@code version} began. */
  private record RuleChange(int version, boolean relaxesAgeLimit, boolean canDestroyCells) {}

  private SchemaAdoption() {}

  /**
   * A master of release 0.4.0 adopts a version of {@code source} without its history, and does not
   * record a chain.
   */
  static boolean needsAdoption(ReplicaSource adopted, TableSchema source) {
    return adopted.getSchemaVersion() < source.getVersion()
        || (adopted.getSchemaVersion() == source.getVersion()
            && (adopted.getHistory().getRestartCount() < source.getRestartCount()
                || (source.hasReplicaSource() && !adopted.getIsChained())));
  }

  /** For a replica without rows. */
  static void adoptWholeSchema(TableSchema.Builder schema, TableSchema source) {
    adoptSettings(schema, source);
    schema
        .addAllFamilies(source.getFamiliesList())
        .setLastFamilyId(source.getLastFamilyId())
        .addAllRetiredRules(source.getRetiredRulesList())
        .getReplicaSourceBuilder()
        .setSchemaVersion(source.getVersion());
  }

  /** {@code segments} are the committed ones of the whole replica. */
  static void adoptReachedSchema(
      TableSchema.Builder schema, TableSchema source, List<ReplicaSegment> segments) {
    adoptSettings(schema, source);
    if (source.hasReplicaSource()) {
      schema.getReplicaSourceBuilder().setIsChained(true);
    }
    SchemaProgress progress = findSlowestProgress(segments);
    int ownVersion = schema.getRetiredRulesCount();
    List<RuleChange> changes = listRuleChanges(source, ownVersion);
    int retentionVersion = selectRetentionVersion(changes, ownVersion, progress);

    var familiesById = new TreeMap<Integer, FamilySchema>();
    if (progress.getSchemaVersion() < source.getVersion()) {
      schema.getFamiliesList().forEach(family -> familiesById.put(family.getFamilyId(), family));
    }
    int lastFamilyId = source.getLastFamilyId();
    for (FamilySchema family : source.getFamiliesList()) {
      if (family.getFamilyId() > schema.getLastFamilyId()
          && family.getFamilyId() > progress.getFamilyId()
          && familiesById.values().stream().anyMatch(own -> hasSameName(own, family))) {
        lastFamilyId = family.getFamilyId() - 1;
        break; // Its name belongs to a family whose drop some segment has yet to reach.
      }
      familiesById.values().removeIf(own -> hasSameName(own, family));
      familiesById.put(family.getFamilyId(), family);
    }
    List<FamilySchema> families =
        applyRules(familiesById.values(), source, ownVersion, retentionVersion);
    schema
        .clearFamilies()
        .addAllFamilies(families)
        .setLastFamilyId(Math.max(schema.getLastFamilyId(), lastFamilyId))
        .clearRetiredRules()
        .addAllRetiredRules(source.getRetiredRulesList().subList(0, retentionVersion));
    // The replica may have erased cells that the source keeps, so it copies every row again.
    if (changes.stream()
        .anyMatch(change -> change.relaxesAgeLimit() && change.version() <= retentionVersion)) {
      schema
          .getReplicaSourceBuilder()
          .setCopyGeneration(schema.getReplicaSource().getCopyGeneration() + 1);
    }
    if (retentionVersion == source.getRetiredRulesCount()
        && families.equals(source.getFamiliesList())) {
      schema.getReplicaSourceBuilder().setSchemaVersion(source.getVersion());
    }
  }

  private static void adoptSettings(TableSchema.Builder schema, TableSchema source) {
    RestoreRules.checkSchema(source.toBuilder().clearPendingSchemaChange().build());
    checkArgument(source.getChangeRetentionMicros() != 0, "the source has no change stream");
    schema
        .setMaxRegionSizeBytes(source.getMaxRegionSizeBytes())
        .setSeriesPrefixLength(source.getSeriesPrefixLength())
        .setHasMillisecondTimestamps(source.getHasMillisecondTimestamps())
        .clearDroppedFamilies()
        .addAllDroppedFamilies(source.getDroppedFamiliesList())
        .getReplicaSourceBuilder()
        .setHistory(StreamHistories.getCurrentHistory(source));
    SchemaRules.setChangeRetention(schema, source.getChangeRetentionMicros());
  }

  /**
   * A segment in a later retention version has passed the additions of all earlier ones, although
   * it may have seen no write to those families.
   */
  private static SchemaProgress findSlowestProgress(List<ReplicaSegment> segments) {
    List<SchemaProgress> all = segments.stream().map(ReplicaSegment::getSchemaProgress).toList();
    return all.stream()
        .min(
            Comparator.comparingInt(SchemaProgress::getRetentionVersion)
                .thenComparingInt(SchemaProgress::getFamilyId))
        .orElseThrow()
        .toBuilder()
        .setSchemaVersion(
            all.stream().mapToInt(SchemaProgress::getSchemaVersion).min().orElseThrow())
        .build();
  }

  /** Returns the changes that followed {@code ownVersion}, oldest first. */
  private static List<RuleChange> listRuleChanges(TableSchema source, int ownVersion) {
    var laterFamiliesById = new HashMap<Integer, FamilySchema>();
    Stream.concat(source.getDroppedFamiliesList().stream(), source.getFamiliesList().stream())
        .forEach(family -> laterFamiliesById.put(family.getFamilyId(), family));
    Set<Integer> currentIds =
        source.getFamiliesList().stream()
            .map(FamilySchema::getFamilyId)
            .collect(Collectors.toSet());
    var changes = new ArrayList<RuleChange>();
    for (int version = source.getRetiredRulesCount(); version > ownVersion; version--) {
      TableSchema earlier = source.getRetiredRules(version - 1).getRules();
      TableSchema.Builder later = TableSchema.newBuilder();
      TableSchema.Builder undropped = TableSchema.newBuilder();
      for (FamilySchema family : earlier.getFamiliesList()) {
        FamilySchema successor = laterFamiliesById.put(family.getFamilyId(), family);
        if (successor != null) {
          later.addFamilies(successor);
          if (currentIds.contains(family.getFamilyId())) {
            undropped.addFamilies(successor);
          }
        }
      }
      changes.add(
          new RuleChange(
              version,
              SchemaRules.relaxesAgeLimit(earlier, undropped),
              SchemaRules.canDestroyCells(earlier, later.build())));
    }
    return changes.reversed();
  }

  /**
   * Returns the version that every segment has reached or, since the replica erases cells until
   * then, a later one that relaxes an age limit, if no change on the way can destroy a cell.
   */
  private static int selectRetentionVersion(
      List<RuleChange> changes, int ownVersion, SchemaProgress progress) {
    int selectedVersion = ownVersion;
    for (RuleChange change : changes) {
      boolean isReached = change.version() <= progress.getRetentionVersion();
      if (!isReached && change.canDestroyCells()) {
        break;
      }
      if (isReached || change.relaxesAgeLimit()) {
        selectedVersion = change.version();
      }
    }
    return selectedVersion;
  }

  /** Returns {@code families} with the rules that they had in {@code retentionVersion}. */
  private static List<FamilySchema> applyRules(
      Iterable<FamilySchema> families, TableSchema source, int ownVersion, int retentionVersion) {
    Map<Integer, RetentionRule> rulesByFamilyId = new HashMap<>();
    Stream.concat(source.getDroppedFamiliesList().stream(), source.getFamiliesList().stream())
        .forEach(family -> rulesByFamilyId.put(family.getFamilyId(), family.getRetention()));
    for (int version = source.getRetiredRulesCount() - 1; version >= ownVersion; version--) {
      for (FamilySchema retired : source.getRetiredRules(version).getRules().getFamiliesList()) {
        if (version >= retentionVersion) {
          rulesByFamilyId.put(retired.getFamilyId(), retired.getRetention());
        } else {
          // If the source lacks the last rule of a dropped family, no cell of it expires.
          rulesByFamilyId.putIfAbsent(retired.getFamilyId(), RetentionRule.getDefaultInstance());
        }
      }
    }
    var result = new ArrayList<FamilySchema>();
    for (FamilySchema family : families) {
      RetentionRule rule =
          rulesByFamilyId.getOrDefault(family.getFamilyId(), family.getRetention());
      result.add(
          rule.equals(family.getRetention())
              ? family
              : family.toBuilder().setRetention(rule).build());
    }
    return result;
  }

  private static boolean hasSameName(FamilySchema first, FamilySchema second) {
    return first.getName().equals(second.getName());
  }
}
