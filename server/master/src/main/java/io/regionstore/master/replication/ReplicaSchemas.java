package io.regionstore.master.replication;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.client.ClientOptions;
import io.regionstore.master.table.SchemaRules;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.ReplicaTarget;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.TableSchemaOrBuilder;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The transitions of the schemas of sources and replicas, as pure functions. */
final class ReplicaSchemas {
  /**
   * How long a replica can be cut off before it needs a new copy, unless the table sets a
   * retention.
   */
  private static final Duration DEFAULT_CHANGE_RETENTION = Duration.ofDays(1);

  private static final int MAX_TARGET_COUNT = 8;
  private static final int MAX_ENDPOINT_BYTES = 16 << 10;

  private ReplicaSchemas() {}

  static void addTarget(TableSchema.Builder schema, ReplicaTarget target, boolean isTentative) {
    checkEndpoint(
        target.getReplicationId(),
        target.getSeedsList(),
        target.getTableName(),
        target.getSerializedSize());
    removeTargets(schema, other -> other.getReplicationId() == target.getReplicationId());
    if (!isTentative || schema.getReplicaTargetsCount() == MAX_TARGET_COUNT) {
      removeTargets(
          schema,
          other ->
              other.getTableName().equals(target.getTableName())
                  && other.getSeedsList().equals(target.getSeedsList()));
    }
    checkArgument(
        schema.getReplicaTargetsCount() < MAX_TARGET_COUNT,
        "a table may have at most " + MAX_TARGET_COUNT + " replicas");
    schema.addReplicaTargets(target);
    if (schema.getChangeStreamId() == 0) {
      SchemaRules.alterChangeRetention(
          schema, TimeUnit.MICROSECONDS.convert(DEFAULT_CHANGE_RETENTION));
    }
  }

  /**
   * Returns {@code target} with the identity of its reporter. Throws if another one has reported.
   *
   * @param clusterId 0 if the reporter does not send it
   * @param reporterName empty without TLS, and for a server of this cluster
   */
  static ReplicaTarget bindReporter(ReplicaTarget target, long clusterId, String reporterName) {
    String advice = ": if the replica has %s, repeat 'replication create'";
    checkArgument(
        clusterId == 0 || target.getClusterId() == 0 || clusterId == target.getClusterId(),
        "its replica is in another cluster, of which this one is a copy"
            + advice.formatted("moved here"));
    checkArgument(
        reporterName.isEmpty()
            || target.getReporterName().isEmpty()
            || reporterName.equals(target.getReporterName()),
        "its replica reports as the client '%s'".formatted(target.getReporterName())
            + advice.formatted("another credential now"));
    return target.toBuilder()
        .setClusterId(clusterId == 0 ? target.getClusterId() : clusterId)
        .setReporterName(reporterName.isEmpty() ? target.getReporterName() : reporterName)
        .build();
  }

  static void removeTargets(TableSchema.Builder schema, Predicate<ReplicaTarget> isRemoved) {
    List<ReplicaTarget> keptTargets =
        schema.getReplicaTargetsList().stream().filter(isRemoved.negate()).toList();
    schema.clearReplicaTargets().addAllReplicaTargets(keptTargets);
  }

  /** {@code requested} is the source's schema, with the replica's name and its source. */
  static TableSchema createReplicaSchema(TableSchema requested) {
    ReplicaSource source = requested.getReplicaSource();
    checkEndpoint(
        source.getReplicationId(),
        source.getSeedsList(),
        source.getTableName(),
        source.getSerializedSize());
    TableSchema.Builder schema =
        TableSchema.newBuilder()
            .setName(requested.getName())
            .setVersion(1)
            .setReplicaSource(source);
    SchemaAdoption.adoptWholeSchema(schema, requested);
    return schema.build();
  }

  /**
   * Names the cause and the remedy for a replica whose {@code segments} have no complete position.
   */
  static StoreException createIncompleteError(
      TableSchemaOrBuilder schema, List<ReplicaSegment> segments) {
    ReplicaSource source = schema.getReplicaSource();
    String cause = "its copy or schema change has not ended";
    String remedy = "wait until 'replication status' shows complete_until, or ";
    if (segments.stream()
        .anyMatch(
            segment ->
                !segment.getCursor().hasCopyKey()
                    && Replicas.lacksOriginProgress(segment, source))) {
      cause =
          "its source is a replica too, whose progress region servers of 0.4.0 neither report nor check";
      remedy = "upgrade the region servers of this cluster and of the source's, and " + remedy;
    } else if (source.getIsChained()) {
      cause += ", or its source is a replica without complete_until";
    }
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "replica '%s' may lack rows of any age, because %s: %srun 'replication promote --allow-incomplete'"
            .formatted(schema.getName(), cause, source.getIsStopped() ? "" : remedy));
  }

  private static void checkEndpoint(
      long replicationId, List<String> seeds, String tableName, int sizeBytes) {
    checkArgument(replicationId != 0, "the replication id is 0");
    Limits.checkLength("list of seeds", sizeBytes, MAX_ENDPOINT_BYTES);
    var _ = ClientOptions.forSeeds(String.join(",", seeds));
    SchemaRules.checkTableName(tableName);
  }
}
