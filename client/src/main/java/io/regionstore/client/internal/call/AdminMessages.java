package io.regionstore.client.internal.call;

import io.regionstore.client.CheckResult;
import io.regionstore.client.ClockInfo;
import io.regionstore.client.ClusterSummary;
import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.NodeInfo;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.Retention;
import io.regionstore.client.ServerInfo;
import io.regionstore.client.SnapshotInfo;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.CheckReport;
import io.regionstore.protocol.ClockStatus;
import io.regionstore.protocol.ClusterStatus;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetentionRules;
import io.regionstore.protocol.ServerSummary;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.protocol.TableSchema;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Converts between the value classes of the public API and the administrative messages. */
public final class AdminMessages {
  private AdminMessages() {}

  public static TableSchema encodeTable(TableDefinition table) {
    TableSchema.Builder schema =
        TableSchema.newBuilder()
            .setName(table.name())
            .setHasMillisecondTimestamps(table.hasMillisecondTimestamps())
            .setMaxRegionSizeBytes(table.maxRegionSizeBytes())
            .setSeriesPrefixLength(table.seriesPrefixLength())
            .setChangeRetentionMicros(TimeUnit.MICROSECONDS.convert(table.changeRetention()));
    table
        .families()
        .forEach(family -> schema.addFamilies(encodeFamily(family.name(), family.retention())));
    return schema.build();
  }

  public static TableDefinition decodeTable(TableSchema schema) {
    return new TableDefinition(
        schema.getName(),
        schema.getFamiliesList().stream()
            .map(
                family ->
                    new FamilyDefinition(family.getName(), decodeRetention(family.getRetention())))
            .toList(),
        schema.getMaxRegionSizeBytes(),
        schema.getSeriesPrefixLength(),
        schema.getHasMillisecondTimestamps(),
        Duration.of(schema.getChangeRetentionMicros(), ChronoUnit.MICROS));
  }

  /** Decodes the response to a creation or alteration, unless the master has ignored its stream. */
  public static TableDefinition decodeChangedTable(
      TableSchema schema, long requestedRetentionMicros) {
    if (requestedRetentionMicros != 0 && schema.getChangeRetentionMicros() == 0) {
      // Every other class of failure states that the request had no effect.
      throw new OutcomeUnknownException(
          "table '"
              + schema.getName()
              + "' has no change stream, because a master of release 0.3.0 or earlier ignores the change retention."
              + " The rest of the request was applied. Upgrade the cluster, and set the change retention again",
          null);
    }
    return decodeTable(schema);
  }

  public static void addChange(AlterTableRequest.Builder request, TableChange change) {
    if (change instanceof TableChange.AddFamily add) {
      request.addFamilyChangesBuilder().setAdd(encodeFamily(add.family(), add.retention()));
    } else if (change instanceof TableChange.SetRetention set) {
      request.addFamilyChangesBuilder().setUpdate(encodeFamily(set.family(), set.retention()));
    } else if (change instanceof TableChange.DropFamily drop) {
      request.addFamilyChangesBuilder().setDrop(drop.family());
    } else if (change instanceof TableChange.SetSeriesPrefixLength prefix) {
      request.setSeriesPrefixLength(prefix.length());
    } else if (change instanceof TableChange.SetChangeRetention stream) {
      request.setChangeRetentionMicros(TimeUnit.MICROSECONDS.convert(stream.retention()));
    } else {
      request.setMaxRegionSizeBytes(((TableChange.SetMaxRegionSize) change).sizeBytes());
    }
  }

  public static RegionInfo decodeRegion(RegionSummary region) {
    return new RegionInfo(
        region.getRegionId(),
        region.getStartKey().toByteArray(),
        region.getEndKey().toByteArray(),
        region.getEpoch(),
        region.getServerName(),
        region.getState().name().toLowerCase(Locale.ROOT),
        region.getSizeBytes(),
        region.getFileCount(),
        region.getReferenceCount());
  }

  public static SnapshotInfo decodeSnapshot(SnapshotSummary snapshot) {
    return new SnapshotInfo(
        snapshot.getSnapshotId(),
        snapshot.getName(),
        snapshot.getTableName(),
        switch (snapshot.getCause()) {
          case REQUEST -> SnapshotInfo.Cause.REQUEST;
          case DROP -> SnapshotInfo.Cause.DROP;
          case BACKUP -> SnapshotInfo.Cause.BACKUP;
          case RESTORE -> SnapshotInfo.Cause.RESTORE;
          case ALTER, UNRECOGNIZED -> SnapshotInfo.Cause.ALTER;
        },
        decodeTime(snapshot.getCreationTimeMicros()),
        Optional.of(snapshot.getExpiryTimeMicros())
            .filter(micros -> micros != 0)
            .map(AdminMessages::decodeTime),
        snapshot.getRegionCount(),
        snapshot.getSizeBytes(),
        !snapshot.getIsIncomplete());
  }

  public static SnapshotHandle encodeHandle(SnapshotInfo snapshot) {
    return SnapshotHandle.newBuilder()
        .setSnapshotId(snapshot.id())
        .setTableName(snapshot.tableName())
        .build();
  }

  public static ClusterSummary decodeClusterStatus(ClusterStatus status) {
    return new ClusterSummary(
        status.getMasterName(),
        status.getRegionServersList().stream().map(AdminMessages::decodeServer).toList(),
        status.getLiveFileServerCount(),
        status.getRegionCount(),
        status.getOnlineRegionCount(),
        status.getGarbageFileCount());
  }

  public static NodeInfo decodeNode(NodeSummary node) {
    return new NodeInfo(
        node.getIdentity().getName(),
        NodeRoles.formatRole(node.getIdentity().getRole()),
        node.getState().name().toLowerCase(Locale.ROOT),
        node.getIdentity().getAddress(),
        node.hasDownMillis()
            ? Optional.of(Duration.ofMillis(node.getDownMillis()))
            : Optional.empty(),
        node.getIsAwaited(),
        node.getUnreadyReason(),
        node.getRelease().getVersion(),
        node.getRelease().getSupportedFeatureLevel());
  }

  static CheckResult decodeCheckReport(CheckReport report) {
    return new CheckResult(
        List.copyOf(report.getViolationsList()),
        report.getSplitsInTransition(),
        report.getUnderReplicatedFiles(),
        report.getGarbageFiles(),
        List.copyOf(report.getPendingFilesList()),
        List.copyOf(report.getWarningsList()),
        report.getErasureCodedFiles(),
        report.getLogicalBytes(),
        report.getDiskBytes());
  }

  public static ClockInfo decodeClockStatus(ClockStatus status) {
    return new ClockInfo(
        status.getIsConfirmed(),
        Instant.EPOCH.plus(status.getClusterTimeMicros(), ChronoUnit.MICROS),
        Instant.EPOCH.plus(status.getErasureTimeMicros(), ChronoUnit.MICROS),
        Instant.EPOCH.plus(status.getLatestTimeMicros(), ChronoUnit.MICROS),
        Duration.of(status.getRemainingDelayMicros(), ChronoUnit.MICROS),
        status.getHasMajority(),
        List.copyOf(status.getUnresponsiveProcessNamesList()));
  }

  public static Instant decodeTime(long timeMicros) {
    return Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS);
  }

  private static ServerInfo decodeServer(ServerSummary server) {
    return new ServerInfo(
        server.getName(), server.getAddress(), server.getRegionCount(), server.getIsDraining());
  }

  private static FamilySchema encodeFamily(String name, Retention retention) {
    return FamilySchema.newBuilder().setName(name).setRetention(encodeRetention(retention)).build();
  }

  private static RetentionRule encodeRetention(Retention retention) {
    var rule = RetentionRule.newBuilder();
    if (retention instanceof Retention.MaxVersions maxVersions) {
      rule.setMaxVersions(maxVersions.versionCount());
    } else if (retention instanceof Retention.MaxAge maxAge) {
      rule.setMaxAgeMicros(TimeUnit.MICROSECONDS.convert(maxAge.maxAge()));
    } else if (retention instanceof Retention.AnyOf anyOf) {
      rule.setAnyOf(encodeRules(anyOf.rules()));
    } else if (retention instanceof Retention.AllOf allOf) {
      rule.setAllOf(encodeRules(allOf.rules()));
    }
    return rule.build();
  }

  private static RetentionRules encodeRules(List<Retention> rules) {
    return RetentionRules.newBuilder()
        .addAllRules(rules.stream().map(AdminMessages::encodeRetention).toList())
        .build();
  }

  private static Retention decodeRetention(RetentionRule rule) {
    return switch (rule.getRuleCase()) {
      case MAX_VERSIONS -> new Retention.MaxVersions(rule.getMaxVersions());
      case MAX_AGE_MICROS ->
          new Retention.MaxAge(Duration.of(rule.getMaxAgeMicros(), ChronoUnit.MICROS));
      case ANY_OF -> new Retention.AnyOf(decodeRules(rule.getAnyOf()));
      case ALL_OF -> new Retention.AllOf(decodeRules(rule.getAllOf()));
      case RULE_NOT_SET -> Retention.KEEP_ALL;
    };
  }

  private static List<Retention> decodeRules(RetentionRules rules) {
    return rules.getRulesList().stream().map(AdminMessages::decodeRetention).toList();
  }
}
