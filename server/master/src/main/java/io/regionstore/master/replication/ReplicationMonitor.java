package io.regionstore.master.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.TableRecord;
import io.regionstore.master.table.TableAdmin;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ReplicaClock;
import io.regionstore.protocol.ReplicaReport;
import io.regionstore.protocol.ReplicaReportRequest;
import io.regionstore.protocol.ReplicaReports;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.ReplicaTarget;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.ReplicationList;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ReplicationStatus;
import io.regionstore.protocol.ReplicationStatus.State;
import io.regionstore.protocol.ReportReplicaRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.TableSchemaOrBuilder;
import io.regionstore.region.replication.SourceClients;
import io.regionstore.region.replication.SourceConnection;
import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Knows the status of this cluster's replications. Once a second it polls the owners of each
 * replica's regions, sends the result to the source's master, and adopts the schema in the
 * response.
 */
public final class ReplicationMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(10);

  private record Observation(ReplicationStatus status, long timeNanos) {}

  /** {@code error} is empty after a success. */
  private record ExchangeOutcome(SourceConnection connection, String error) {
    /** A success also applies to a later connection with the same seeds. */
    boolean appliesTo(ReplicaSource source) {
      return error.isEmpty()
          ? connection.seeds().equals(source.getSeedsList())
          : connection.equals(SourceConnection.fromSource(source));
    }
  }

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor servers;
  private final TableAdmin tableAdmin;
  private final ClusterClock clock;

  // All by replication id. Both sides of a replication can be in this cluster.
  private final Map<Long, Observation> ownReplicas = new HashMap<>();
  private final Map<Long, Observation> reportedReplicas = new HashMap<>();

  private final Map<SourceConnection, CompletableFuture<Void>> lastExchanges = new HashMap<>();

  /** By replication id. Absent before the first exchange with the source has ended. */
  private final Map<Long, ExchangeOutcome> exchangeOutcomes = new HashMap<>();

  private long clusterId;

  public ReplicationMonitor(
      MetadataStore store, ServerMonitor servers, TableAdmin tableAdmin, ClusterClock clock) {
    this.term = store.getTerm();
    this.store = store;
    this.state = store.getState();
    this.servers = servers;
    this.tableAdmin = tableAdmin;
    this.clock = clock;
  }

  public void start(SourceClients clients) {
    term.runInBackground(
        term.retry(() -> DeploymentCheck.readDeploymentId(term.getContext().coordinationStore()))
            .thenAccept(
                deploymentId -> {
                  clusterId = deploymentId;
                  term.repeatTask(
                      POLL_INTERVAL, "polling the replicas", () -> pollReplicas(clients));
                }),
        "reading the cluster's id");
    term.addCleanup(() -> clients.retainClients(Set.of()));
  }

  public CompletableFuture<ReplicationList> listReplications() {
    // The age of an observation counts as lag, so the owners are asked first.
    var reportsByOwnerId = new HashMap<Long, CompletableFuture<ReplicaReports>>();
    return Futures.awaitAll(
            state.getTables().stream()
                .map(TableRecord::getSchema)
                .filter(TableSchema::hasReplicaSource)
                .map(schema -> observeReplica(schema, reportsByOwnerId))
                .toList())
        .thenCompose(
            _ ->
                store.read(
                    () ->
                        ReplicationList.newBuilder()
                            .addAllReplications(describeReplications())
                            .build()));
  }

  /** Handles the report of a target's master. */
  public CompletableFuture<TableSchema> recordReport(ReportReplicaRequest request) {
    long replicationId = request.getStatus().getReplicationId();
    String reporterName = CurrentCaller.getCaller().identity().clientName();
    Consumer<TableSchema.Builder> bindReporter =
        schema -> {
          ReplicaTarget target =
              Replicas.findTarget(schema, replicationId)
                  .orElseThrow(
                      () ->
                          new StoreException(
                              ErrorCode.INVALID_ARGUMENT,
                              "the source's table '%s' no longer has this replica"
                                  .formatted(schema.getName())));
          schema.setReplicaTargets(
              schema.getReplicaTargetsList().indexOf(target),
              ReplicaSchemas.bindReporter(target, request.getClusterId(), reporterName));
        };
    return store
        .read(() -> state.getTable(request.getTableName()).getSchema())
        .thenCompose(
            schema -> {
              TableSchema.Builder bound = schema.toBuilder();
              bindReporter.accept(bound);
              return bound.getReplicaTargetsList().equals(schema.getReplicaTargetsList())
                  ? completedFuture(schema)
                  : tableAdmin.updateSchema(schema.getName(), bindReporter);
            })
        .thenApply(
            schema -> {
              reportedReplicas.put(
                  replicationId, new Observation(request.getStatus(), term.getNowNanos()));
              return clock.exportSchema(schema).toBuilder()
                  .setLifetimeExtensionsTimeMicros(
                      clock.isSynchronized() ? clock.estimateTimeMicros() : 0)
                  .build();
            });
  }

  /** Returns false once {@code target} has not reported for {@link #REPORT_TIMEOUT}. */
  boolean isReporting(ReplicaTarget target) {
    Observation report = reportedReplicas.get(target.getReplicationId());
    return report == null || term.getNowNanos() - report.timeNanos <= REPORT_TIMEOUT.toNanos();
  }

  public List<ReplicationStatus> describeReplications() {
    var statuses = new ArrayList<ReplicationStatus>();
    for (TableRecord table : state.getTables()) {
      TableSchema schema = table.getSchema();
      if (schema.hasReplicaSource() || schema.hasPromotedSource()) {
        statuses.add(describeReplica(schema));
      }
      schema
          .getReplicaTargetsList()
          .forEach(target -> statuses.add(describeTarget(schema, target)));
    }
    return statuses;
  }

  public void reportMetrics(MetricSink sink) {
    for (ReplicationStatus status : describeReplications()) {
      if (status.getState() == State.PROMOTED || status.getState() == State.STOPPED) {
        continue;
      }
      String[] labels = {
        "table", status.getTableName(),
        "side", status.getIsSource() ? "source" : "target",
        "replication", "%016x".formatted(status.getReplicationId())
      };
      if (status.hasLagMicros()) {
        sink.addGauge(
            "replication.lag.seconds",
            "The replica has every write that the source acknowledged this long ago",
            status.getLagMicros() / 1e6,
            labels);
      }
      sink.addGauge(
          "replication.failing",
          "1 while the replica cannot follow its source, or does not report",
          status.getState() == State.FAILING ? 1 : 0,
          labels);
      sink.addGauge(
          "replication.copying.regions",
          "The replica's regions that are copying their rows",
          status.getCopyingRegionCount(),
          labels);
    }
  }

  /** Completes when the owners have committed the progress of a replica, or after a timeout. */
  CompletableFuture<Void> requestCheckpoints(long tableId) {
    return Futures.awaitAll(
        groupByOwner(tableId).keySet().stream()
            .map(ownerId -> fetchReports(ownerId, /* needsCheckpoint= */ true))
            .toList());
  }

  ReplicationStatus describeReplica(TableSchema schema) {
    ReplicaSource source = getSource(schema);
    Observation observation = ownReplicas.get(source.getReplicationId());
    ReplicationStatus.Builder status =
        observation == null ? ReplicationStatus.newBuilder() : extrapolateLag(observation);
    ExchangeOutcome exchange = exchangeOutcomes.get(source.getReplicationId());
    if (schema.hasPromotedSource()) {
      status.clear().setState(State.PROMOTED).setCompletePosition(source.getCompletePosition());
    } else if (source.getIsStopped()) {
      status.setState(State.STOPPED).clearError();
    } else if (exchange == null || !exchange.appliesTo(source)) {
      status.setState(State.STARTING).clearError();
    } else if (!exchange.error.isEmpty()) {
      status.setState(State.FAILING).setError(exchange.error);
    }
    return status
        .setReplicationId(source.getReplicationId())
        .setTableName(schema.getName())
        .addAllPeerSeeds(source.getSeedsList())
        .setPeerTableName(source.getTableName())
        .build();
  }

  /** Throws {@code INVALID_ARGUMENT} if the table is a replica that may lack rows of any age. */
  public void checkRowsComplete(TableSchema schema) {
    if (schema.hasReplicaSource()
        && findCompletePosition(schema.getTableId(), schema.getReplicaSource()) == 0) {
      throw createIncompleteError(schema);
    }
  }

  StoreException createIncompleteError(TableSchemaOrBuilder schema) {
    return ReplicaSchemas.createIncompleteError(schema, listSegments(schema.getTableId()));
  }

  /**
   * A segment clears its position before the replica adopts a schema under which its rows are
   * incomplete. A stopped replica adopts none, so the position at its stop stays valid.
   */
  long findCompletePosition(long tableId, ReplicaSource source) {
    List<ReplicaSegment> segments = listSegments(tableId);
    long position =
        segments.isEmpty()
            ? 0
            : readClock().summarizeSegments(segments, source).getCompletePosition();
    return position == 0 && source.getIsStopped() ? source.getCompletePosition() : position;
  }

  private List<ReplicaSegment> listSegments(long tableId) {
    return streamSegments(state.getTableRegions(tableId)).toList();
  }

  private ReplicaClock readClock() {
    return new ReplicaClock(
        clock.estimateTimeMicros(), clock.isAvailable() ? clock.getUptimeMicros() : 0);
  }

  private ReplicationStatus describeTarget(TableSchema schema, ReplicaTarget target) {
    Observation report =
        reportedReplicas.computeIfAbsent(
            target.getReplicationId(),
            _ -> new Observation(ReplicationStatus.getDefaultInstance(), term.getNowNanos()));
    ReplicationStatus.Builder status = extrapolateLag(report);
    Duration age = Duration.ofNanos(term.getNowNanos() - report.timeNanos);
    if (age.compareTo(REPORT_TIMEOUT) > 0 && status.getState() != State.PROMOTED) {
      status
          .setState(State.FAILING)
          .setError("the target has not reported for %d s".formatted(age.toSeconds()));
    }
    return status
        .setReplicationId(target.getReplicationId())
        .setTableName(schema.getName())
        .setIsSource(true)
        .clearPeerSeeds()
        .addAllPeerSeeds(target.getSeedsList())
        .setPeerTableName(target.getTableName())
        .build();
  }

  private ReplicationStatus.Builder extrapolateLag(Observation observation) {
    ReplicationStatus.Builder status = observation.status.toBuilder();
    long ageNanos = term.getNowNanos() - observation.timeNanos;
    return status.hasLagMicros()
        ? status.setLagMicros(status.getLagMicros() + TimeUnit.NANOSECONDS.toMicros(ageNanos))
        : status;
  }

  private CompletableFuture<Void> pollReplicas(SourceClients clients) {
    List<TableSchema> replicas =
        state.getTables().stream()
            .map(TableRecord::getSchema)
            .filter(schema -> schema.hasReplicaSource() || schema.hasPromotedSource())
            .toList();
    Set<SourceConnection> connections =
        replicas.stream()
            .map(schema -> SourceConnection.fromSource(getSource(schema)))
            .collect(Collectors.toSet());
    clients.retainClients(connections);
    lastExchanges.keySet().retainAll(connections);
    Set<Long> replicationIds =
        connections.stream().map(SourceConnection::replicationId).collect(Collectors.toSet());
    Stream.of(ownReplicas, exchangeOutcomes).forEach(map -> map.keySet().retainAll(replicationIds));
    // This also starts the timeout of each target that has yet to report.
    reportedReplicas
        .keySet()
        .retainAll(
            describeReplications().stream()
                .map(ReplicationStatus::getReplicationId)
                .collect(Collectors.toSet()));
    var reportsByOwnerId = new HashMap<Long, CompletableFuture<ReplicaReports>>();
    return Futures.awaitAll(
        replicas.stream()
            .map(
                schema ->
                    (schema.hasReplicaSource()
                            ? observeReplica(schema, reportsByOwnerId)
                            : Futures.completedVoid())
                        .thenRun(() -> exchangeWithSource(schema, clients)))
            .toList());
  }

  private CompletableFuture<Void> observeReplica(
      TableSchema schema, Map<Long, CompletableFuture<ReplicaReports>> reportsByOwnerId) {
    long startNanos = term.getNowNanos();
    var reports = new ArrayList<CompletableFuture<ReplicaReport>>();
    groupByOwner(schema.getTableId())
        .forEach(
            (ownerId, records) ->
                reports.add(
                    reportsByOwnerId
                        .computeIfAbsent(
                            ownerId, _ -> fetchReports(ownerId, /* needsCheckpoint= */ false))
                        .thenApply(
                            all ->
                                completeReport(
                                    all.getReportsByTableIdOrDefault(
                                        schema.getTableId(), ReplicaReport.getDefaultInstance()),
                                    records))));
    return Futures.collectAll(reports)
        .thenAccept(
            results ->
                ownReplicas.put(
                    schema.getReplicaSource().getReplicationId(),
                    new Observation(summarizeReplica(schema, results), startNanos)));
  }

  /** If the report lacks regions, their checkpoints bound the lag. */
  private ReplicaReport completeReport(ReplicaReport report, List<RegionRecord> records) {
    if (report.getRegionCount() >= records.size()) {
      return report;
    }
    return report.toBuilder()
        .setLagMicros(
            streamSegments(records)
                .mapToLong(readClock()::computeLagMicros)
                .reduce(report.getLagMicros(), Math::max))
        .build();
  }

  private ReplicationStatus summarizeReplica(TableSchema schema, List<ReplicaReport> reports) {
    Collection<RegionRecord> records = state.getTableRegions(schema.getTableId());
    int copyGeneration = schema.getReplicaSource().getCopyGeneration();
    long copyingCount =
        records.stream()
            .filter(
                record ->
                    Replicas.listSegments(record).stream()
                        .anyMatch(
                            segment ->
                                segment.getCursor().hasCopyKey()
                                    || segment.getCopyGeneration() != copyGeneration))
            .count();
    ReplicationStatus.Builder status =
        ReplicationStatus.newBuilder()
            .setState(copyingCount > 0 ? State.COPYING : State.FOLLOWING)
            .setRegionCount(records.size())
            .setCopyingRegionCount((int) copyingCount)
            .setCompletePosition(
                findCompletePosition(schema.getTableId(), schema.getReplicaSource()));
    if (status.getCompletePosition() > 0) {
      status.setLagMicros(reports.stream().mapToLong(ReplicaReport::getLagMicros).max().orElse(0));
    }
    reports.stream()
        .filter(report -> !report.getError().isEmpty())
        .findFirst()
        .ifPresent(report -> status.setState(State.FAILING).setError(report.getError()));
    return status.build();
  }

  /** Completes with no report if the server does not respond in time. */
  private CompletableFuture<ReplicaReports> fetchReports(long serverId, boolean needsCheckpoint) {
    ServerSession session = servers.findSession(serverId);
    if (session == null) {
      return completedFuture(ReplicaReports.getDefaultInstance());
    }
    return term.getContext()
        .transport()
        .call(
            session.address,
            ClusterMethods.GET_REPLICA_REPORTS,
            ReplicaReportRequest.newBuilder()
                .setServerId(serverId)
                .setNeedsCheckpoint(needsCheckpoint)
                .build(),
            needsCheckpoint ? CHECKPOINT_TIMEOUT : POLL_INTERVAL)
        .exceptionally(_ -> ReplicaReports.getDefaultInstance());
  }

  private void exchangeWithSource(TableSchema schema, SourceClients clients) {
    ReplicaSource source = getSource(schema);
    SourceConnection connection = SourceConnection.fromSource(source);
    if (!term.isActive()
        || !lastExchanges.getOrDefault(connection, Futures.completedVoid()).isDone()) {
      return;
    }
    ReportReplicaRequest request =
        ReportReplicaRequest.newBuilder()
            .setTableName(source.getTableName())
            .setStatus(describeReplica(schema))
            .setClusterId(clusterId)
            .build();
    lastExchanges.put(
        connection,
        Futures.invoke(
                () ->
                    clients
                        .getClient(source)
                        .callMaster(
                            ReplicationMethods.REPORT_REPLICA, request, /* isWrite= */ false))
            .thenCompose(
                sourceSchema ->
                    adoptSchema(schema, sourceSchema)
                        .thenCompose(_ -> adoptExtensions(schema, sourceSchema)))
            .handle(
                (_, failure) -> {
                  exchangeOutcomes.put(
                      connection.replicationId(),
                      new ExchangeOutcome(
                          connection,
                          failure == null
                              ? ""
                              : "the call to the source failed: "
                                  + Futures.unwrap(failure).getMessage()));
                  return null;
                }));
  }

  private CompletableFuture<Void> adoptSchema(TableSchema replica, TableSchema source) {
    if (Replicas.isFollowing(replica)) {
      Replicas.checkHistory(replica.getReplicaSource(), source);
    }
    Predicate<TableSchema> isOutdated =
        schema ->
            schema.getTableId() == replica.getTableId()
                && Replicas.isFollowing(schema)
                && SchemaAdoption.needsAdoption(schema.getReplicaSource(), source);
    return !term.isActive() || !isOutdated.test(replica)
        ? Futures.completedVoid()
        : tableAdmin
            .updateSchema(
                replica.getName(),
                schema -> {
                  if (isOutdated.test(schema.build())) {
                    SchemaAdoption.adoptReachedSchema(
                        schema, source, listSegments(schema.getTableId()));
                  }
                })
            .thenAccept(_ -> {});
  }

  /** The source's extensions follow its clocks, and change without a new version of its schema. */
  private CompletableFuture<Void> adoptExtensions(TableSchema replica, TableSchema source) {
    TableRecord table = state.findTable(replica.getName());
    if (!term.isActive() || table == null || !clock.isSynchronized()) {
      return Futures.completedVoid();
    }
    Consumer<TableSchema.Builder> adoption =
        schema -> {
          if (schema.getTableId() == replica.getTableId() && Replicas.isFollowing(schema.build())) {
            ExtensionAdoption.adoptExtensions(
                schema,
                clock.importExtensions(schema.getLifetimeExtensionsList()),
                clock.importExtensions(source.getLifetimeExtensionsList()),
                source,
                clock.estimateTimeMicros());
          }
        };
    TableSchema.Builder adopted = table.getSchema().toBuilder();
    adoption.accept(adopted);
    return adopted.getLifetimeExtensionsList().equals(table.getSchema().getLifetimeExtensionsList())
        ? Futures.completedVoid()
        : tableAdmin.updateSchema(adopted.getName(), adoption).thenAccept(_ -> {});
  }

  private Map<Long, List<RegionRecord>> groupByOwner(long tableId) {
    return state.getTableRegions(tableId).stream()
        .collect(
            Collectors.groupingBy(RegionRecord::getOwnerId, TreeMap::new, Collectors.toList()));
  }

  private static ReplicaSource getSource(TableSchema schema) {
    return schema.hasReplicaSource() ? schema.getReplicaSource() : schema.getPromotedSource();
  }

  private static Stream<ReplicaSegment> streamSegments(Collection<RegionRecord> records) {
    return records.stream().flatMap(record -> Replicas.listSegments(record).stream());
  }
}
