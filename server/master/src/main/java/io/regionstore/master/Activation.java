package io.regionstore.master;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.PolicyRefresher;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.log.LogService;
import io.regionstore.log.ReplicatedLogService;
import io.regionstore.log.WriteAheadLog;
import io.regionstore.master.gc.GarbageCollector;
import io.regionstore.master.membership.FailoverProbes;
import io.regionstore.master.membership.MapPublisher;
import io.regionstore.master.recovery.EarlyRecovery;
import io.regionstore.master.standby.MetadataReplica;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RootStorage;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The steps from the claim of a term to its {@link ActiveMaster}. Three chains start together: the
 * takeover of the metadata region, which fences the predecessor, the creation of the term's log,
 * and the {@link EarlyRecovery} of the servers that failed with the predecessor. The region then
 * replays its logs while the standby's copy catches up. Only a term without a usable copy scans the
 * table.
 */
final class Activation {

  private final MasterTerm term;
  private final FileServiceClient fileService;
  private final LogService logService;
  private final FailoverProbes probes;
  private final PolicyRefresher policyRefresher;

  Activation(
      MasterTerm term,
      FileServiceClient fileService,
      FailoverProbes probes,
      PolicyRefresher policyRefresher) {
    this.term = term;
    this.fileService = fileService;
    this.probes = probes;
    this.policyRefresher = policyRefresher;
    logService = new ReplicatedLogService(term.getContext(), fileService);
  }

  CompletableFuture<ActiveMaster> run(Optional<MetadataReplica> replica) {
    CompletableFuture<MetadataStore> takeover = RootStorage.takeOver(term, logService, fileService);
    CompletableFuture<WriteAheadLog> log = createLog();
    // The predecessor is fenced, so it confirms no change that these two miss.
    CompletableFuture<Optional<MapPublisher>> currentCopy =
        takeover.thenCompose(rootStore -> catchUp(replica, rootStore));
    CompletableFuture<Void> policy =
        takeover.thenCompose(
            _ -> term.retry(() -> policyRefresher.refreshPolicy(term.getContext())));
    CompletableFuture<ActiveMaster> activation =
        takeover
            .thenCombine(log, this::createRegion)
            .thenCompose(
                region ->
                    region
                        .open()
                        .thenCompose(_ -> currentCopy)
                        .thenCompose(
                            copy ->
                                copy.map(CompletableFuture::completedFuture)
                                    .orElseGet(() -> loadTable(region)))
                        .thenCombine(
                            policy,
                            (publisher, _) ->
                                new ActiveMaster(
                                    term,
                                    fileService,
                                    logService,
                                    region,
                                    publisher,
                                    probes,
                                    policyRefresher)))
            .thenApply(
                master -> {
                  // A standby with a copy has been running since an earlier term.
                  term.runInBackground(
                      master.tableAdmin.resumeStreams(/* mayFollowRestart= */ replica.isEmpty()),
                      "resuming the change streams");
                  return master;
                });
    new EarlyRecovery(term, logService, probes).runUntil(activation);
    return activation;
  }

  private CompletableFuture<Optional<MapPublisher>> catchUp(
      Optional<MetadataReplica> replica, MetadataStore rootStore) {
    if (replica.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    List<RedoPoint> redoPoints =
        MetadataRegion.getRecord(rootStore).getRedoPointsList().stream()
            .filter(redoPoint -> redoPoint.getLogId() != term.getIncarnationId())
            .toList();
    return term.bind(
        replica
            .get()
            .catchUp(logService, redoPoints)
            .thenApply(Optional::of)
            .exceptionally(
                failure -> {
                  Futures.logFailure(failedFuture(failure), "the catch-up of the standby's copy");
                  return Optional.empty();
                }));
  }

  private MetadataRegion createRegion(MetadataStore rootStore, WriteAheadLog log) {
    new GarbageCollector(term, rootStore, fileService, logService).start();
    return new MetadataRegion(term, log, logService, fileService, rootStore);
  }

  private CompletableFuture<MapPublisher> loadTable(MetadataRegion region) {
    return region
        .loadState()
        .thenCompose(
            state -> term.computeForActivation(() -> new MapPublisher(term.getContext(), state)));
  }

  private CompletableFuture<WriteAheadLog> createLog() {
    return term.bind(
        logService
            .createLog(term.getIncarnationId())
            .thenApply(
                log -> {
                  term.addCleanup(log::abort);
                  term.runInBackground(
                      log.awaitFenced().thenRun(() -> term.end("its log is fenced")), "the log");
                  return log;
                }));
  }
}
