package io.regionstore.region.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ReplicaClock;
import io.regionstore.protocol.ReplicaReport;
import io.regionstore.protocol.ReplicaReports;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.commit.CommitBatches;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.request.ReplicaAccess;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts followers for the hosted regions of replicas, and commits their checkpoints. Only a
 * region's owner writes it, so replication needs no fencing of its own. Owned by the event loop.
 */
public final class Replicator {
  /**
   * How soon a new region of a replica starts to follow. A host without replicas does not check.
   */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private static final Duration MIN_CHECKPOINT_INTERVAL = Duration.ofSeconds(5);

  /** Bounds the records that one host commits each second. */
  private static final Duration CHECKPOINT_INTERVAL_PER_REGION = Duration.ofMillis(200);

  private static final Duration CHECKPOINT_BATCH_DELAY = Duration.ofMillis(10);

  private final HostContext host;
  private final EventLoop loop;
  private final CommitQueue commitQueue;
  private final ReplicaAccess.Handlers handlers;
  private final SourceClients clients;
  private final Map<Region, RegionReplica> replicasByRegion = new LinkedHashMap<>();
  private final Set<Long> replicaTableIds = new TreeSet<>();
  private final Set<Region> checkpointRegions = new LinkedHashSet<>();
  private final Map<Long, PageWindow> windowsByReplicationId = new HashMap<>();
  private CompletableFuture<Void> lastCheckpoint = Futures.completedVoid();
  private Set<SourceConnection> lastConnections = Set.of();
  private long lastPeriodicCheckpointNanos;
  private boolean isChecking;

  public Replicator(
      HostContext host,
      CommitQueue commitQueue,
      ReplicaAccess.Handlers handlers,
      SourceClients clients) {
    this.host = host;
    this.loop = host.environment().getEventLoop();
    this.commitQueue = commitQueue;
    this.handlers = handlers;
    this.clients = clients;
    lastPeriodicCheckpointNanos = loop.getMonotonicNanos();
  }

  /** Call it before the host has a region. */
  public void start() {
    host.regions().addAdditionListener(this::handleNewRegion);
  }

  private void handleNewRegion(Region region) {
    if (findReplicaSchema(region.getTableId()) != null) {
      replicaTableIds.add(region.getTableId());
      if (!isChecking) {
        isChecking = true;
        loop.execute(this::runChecks);
      }
    }
  }

  public CompletableFuture<ReplicaReports> createReports(boolean needsCheckpoint) {
    if (needsCheckpoint) {
      replicasByRegion.values().forEach(this::requestCheckpoint);
      return awaitCheckpoint().thenApply(_ -> summarizeReplicas());
    }
    runCheck();
    return completedFuture(summarizeReplicas());
  }

  SourceClients getClients() {
    return clients;
  }

  PageWindow getWindow(ReplicaSource source) {
    return windowsByReplicationId.computeIfAbsent(
        source.getReplicationId(), _ -> new PageWindow(loop));
  }

  /** Checkpoints run in turn, so an earlier one never replaces a later one. */
  void requestCheckpoint(RegionReplica replica) {
    if (checkpointRegions.add(replica.region()) && checkpointRegions.size() == 1) {
      lastCheckpoint =
          Futures.awaitEnd(
              lastCheckpoint
                  .thenCompose(_ -> Futures.sleep(loop, CHECKPOINT_BATCH_DELAY))
                  .thenCompose(_ -> commitCheckpoints()));
    }
  }

  /** Completes after an attempt to commit the requested checkpoints, whatever its outcome. */
  CompletableFuture<Void> awaitCheckpoint() {
    return lastCheckpoint;
  }

  private CompletableFuture<Void> commitCheckpoints() {
    var segmentsByRegionId = new HashMap<Long, List<ReplicaSegment>>();
    List<Region> regions =
        checkpointRegions.stream().filter(replicasByRegion::containsKey).toList();
    checkpointRegions.clear();
    for (Region region : regions) {
      segmentsByRegionId.put(
          region.getId(), requireNonNull(replicasByRegion.get(region)).listSegments());
    }
    // A checkpoint must not pass a change that a crash could still lose.
    CompletableFuture<Void> commits = host.log().awaitDurable(host.log().getLastLsn());
    for (List<Region> batch :
        CommitBatches.partitionByRecordBytes(host, regions, region -> region)) {
      commits =
          commits.thenCompose(
              _ ->
                  commitQueue.runExclusively(
                      () ->
                          commitQueue.updateFirstBatch(
                              batch.stream().filter(Region::isOnline).toList(),
                              record ->
                                  RecordTransitions.setReplicaSegments(
                                      record,
                                      requireNonNull(
                                          segmentsByRegionId.get(record.getRegionId()))))));
    }
    return commits;
  }

  private void runChecks() {
    replicaTableIds.removeIf(tableId -> !host.isRunning() || findReplicaSchema(tableId) == null);
    runCheck();
    isChecking = !replicaTableIds.isEmpty();
    if (isChecking) {
      loop.schedule(CHECK_INTERVAL, this::runChecks);
    }
  }

  /** A stopped replica keeps its followers' state for the last checkpoint, before its promotion. */
  private void runCheck() {
    List.copyOf(replicasByRegion.values()).forEach(this::startDaughters);
    replicasByRegion
        .keySet()
        .removeIf(region -> !region.isOwned() || findReplicaSchema(region.getTableId()) == null);
    var connections = new HashSet<SourceConnection>();
    for (long tableId : replicaTableIds) {
      TableSchema schema = findReplicaSchema(tableId);
      if (schema != null && Replicas.isFollowing(schema)) {
        SourceConnection connection = SourceConnection.fromSource(schema.getReplicaSource());
        connections.add(connection);
        if (!lastConnections.contains(connection)) {
          clearErrors(tableId);
        }
        host.regions().getRanges(tableId).getValues().stream()
            .filter(region -> region.isOnline() && !replicasByRegion.containsKey(region))
            .forEach(
                region ->
                    startFollowers(
                        region,
                        Replicas.listSegments(region.getRecord()),
                        /* needsCommit= */ false));
      }
    }
    lastConnections = connections;
    clients.retainClients(connections);
    windowsByReplicationId
        .keySet()
        .retainAll(
            connections.stream().map(SourceConnection::replicationId).collect(Collectors.toSet()));
    long intervalNanos =
        Math.max(
            MIN_CHECKPOINT_INTERVAL.toNanos(),
            CHECKPOINT_INTERVAL_PER_REGION.toNanos() * replicasByRegion.size());
    if (loop.getMonotonicNanos() - lastPeriodicCheckpointNanos >= intervalNanos) {
      lastPeriodicCheckpointNanos = loop.getMonotonicNanos();
      replicasByRegion.values().stream()
          .filter(
              replica ->
                  !replica
                      .listSegments()
                      .equals(replica.region().getRecord().getReplicaSegmentsList()))
          .forEach(this::requestCheckpoint);
    }
  }

  private void clearErrors(long tableId) {
    replicasByRegion.values().stream()
        .filter(replica -> replica.region().getTableId() == tableId)
        .forEach(replica -> replica.followers().forEach(SegmentFollower::clearError));
  }

  private @Nullable TableSchema findReplicaSchema(long tableId) {
    TableSchema schema = host.cluster().findSchema(tableId);
    return schema != null && schema.hasReplicaSource() ? schema : null;
  }

  /**
   * The parent's progress is newer than its checkpoint, so the daughters search less of the
   * memtable that they share with all other regions. It may have divisions that no record has.
   */
  private void startDaughters(RegionReplica parent) {
    for (Region daughter : parent.region().getDaughters()) {
      if (daughter.isOwned() && !replicasByRegion.containsKey(daughter)) {
        startFollowers(
            daughter,
            Replicas.narrowSegments(parent.listSegments(), daughter.getRange()),
            /* needsCommit= */ true);
      }
    }
  }

  private void startFollowers(Region region, List<ReplicaSegment> segments, boolean needsCommit) {
    var replica =
        new RegionReplica(region, new ReplicaAccess(host, handlers, region), new ArrayList<>());
    replicasByRegion.put(region, replica);
    for (ReplicaSegment segment : segments) {
      replica.followers().add(new SegmentFollower(host, this, replica, segment, needsCommit));
    }
    List.copyOf(replica.followers()).forEach(SegmentFollower::startFollowing);
  }

  private ReplicaReports summarizeReplicas() {
    var reportsByTableId = new TreeMap<Long, ReplicaReport.Builder>();
    ReplicaClock clock = ReplicaAccess.readClock(host);
    for (RegionReplica replica : replicasByRegion.values()) {
      ReplicaReport.Builder report =
          reportsByTableId.computeIfAbsent(
              replica.region().getTableId(), _ -> ReplicaReport.newBuilder());
      report.setRegionCount(report.getRegionCount() + 1);
      for (SegmentFollower follower : replica.followers()) {
        report.setLagMicros(
            Math.max(report.getLagMicros(), clock.computeLagMicros(follower.getSegment())));
        if (!follower.getError().isEmpty()) {
          report.setError(follower.getError());
        }
      }
    }
    ReplicaReports.Builder reports = ReplicaReports.newBuilder();
    reportsByTableId.forEach(
        (tableId, report) -> reports.putReportsByTableId(tableId, report.build()));
    return reports.build();
  }
}
