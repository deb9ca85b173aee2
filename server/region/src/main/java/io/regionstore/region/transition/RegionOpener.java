package io.regionstore.region.transition;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.fileservice.FileService;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HeldRequests;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Job;
import io.regionstore.region.core.Region;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.region.recovery.LogReplayer;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.TaskLimiter;
import io.regionstore.storage.Memtable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens regions that the metadata gives to this host. A region serves only after this host has won
 * a commit that makes the last redo point its own, which a delayed request to open it loses.
 */
public final class RegionOpener {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionOpener.class);

  private static final int MAX_CLAIMS_PER_COMMIT = 256;
  private static final int PREFETCHED_FILE_COUNT = 32;
  private static final int MAX_PREFETCHES_DURING_REPLAY = 8;

  private final HostContext host;
  private final FileService fileService;
  private final CommitQueue commitQueue;
  private final LogReplayer replayer;
  private final Flusher flusher;
  private final TaskLimiter prefetchLimiter = new TaskLimiter(MAX_PREFETCHES_DURING_REPLAY);
  private final HeldRequests heldRequests;

  /**
   * The regions that this host has claimed and not yet served. Each leaves the set once: to serve,
   * or to be reassigned.
   */
  private final Set<Region> unservedRegions = new HashSet<>();

  /** One commit at a time, so that all servers together cannot stall the master's event loop. */
  private final TaskLimiter claimExecutor;

  /** For requests of several commits, which must not delay the regions that the master prefers. */
  private final TaskLimiter bulkClaimExecutor;

  public RegionOpener(
      HostContext host,
      FileService fileService,
      CommitQueue commitQueue,
      LogReplayer replayer,
      Flusher flusher,
      HeldRequests heldRequests) {
    this.host = host;
    this.fileService = fileService;
    this.commitQueue = commitQueue;
    this.replayer = replayer;
    this.flusher = flusher;
    this.heldRequests = heldRequests;
    claimExecutor = new TaskLimiter(1, host.environment().getEventLoop());
    bulkClaimExecutor = new TaskLimiter(1, host.environment().getEventLoop());
  }

  /** Completes when each region serves, or has turned out to belong to another server. */
  public CompletableFuture<Void> openRegions(List<RegionRecord> records) {
    // Regions that open together serve together, and the covered ones need not wait for a replay.
    Predicate<RegionRecord> isCovered = replayer.createCoverageTest();
    return CompletableFuture.allOf(
        openTogether(records.stream().filter(isCovered).toList()),
        openTogether(records.stream().filter(isCovered.negate()).toList()));
  }

  private CompletableFuture<Void> openTogether(List<RegionRecord> records) {
    var job = new Job();
    var completions = new ArrayList<CompletableFuture<Void>>();
    var newRegions = new ArrayList<Region>();
    var runningTransitions = new LinkedHashSet<Job>();
    for (RegionRecord record : records) {
      List<Region> hosted =
          host.regions().listOverlapping(record.getTableId(), KeyRange.of(record));
      if (!hosted.isEmpty()) {
        hosted.forEach(region -> runningTransitions.add(region.getLastTransition()));
      } else if (record.getOwnerId() == host.getServerId()) {
        newRegions.add(addOpeningRegion(record, job));
      }
    }
    runningTransitions.forEach(transition -> completions.add(transition.awaitEnd()));
    List<Region> unopenedRegions =
        newRegions.stream()
            .filter(region -> !RecordTransitions.isOpenedByOwner(region.getRecord()))
            .toList();
    TaskLimiter executor =
        newRegions.size() > MAX_CLAIMS_PER_COMMIT ? bulkClaimExecutor : claimExecutor;
    List<CompletableFuture<List<Region>>> claims =
        newRegions.stream()
            .gather(Gatherers.windowFixed(MAX_CLAIMS_PER_COMMIT))
            .map(regions -> executor.submit(() -> claimRegions(regions)))
            .toList();
    CompletableFuture<Void> allClaims =
        Futures.collectAll(claims).thenAccept(claimed -> claimed.forEach(unservedRegions::addAll));
    Function<List<Region>, CompletableFuture<Void>> serveRegions =
        recovered ->
            allClaims.thenRun(
                () -> markOnline(recovered.stream().filter(unservedRegions::remove).toList()));
    completions.add(
        job.endWith(
            replayer
                .replayLogs(
                    unopenedRegions,
                    Futures.awaitEnd(Futures.awaitAll(claims)),
                    recovered ->
                        Futures.logFailure(
                            serveRegions.apply(recovered), "Opening recovered regions"))
                .thenCompose(_ -> serveRegions.apply(newRegions))));
    unopenedRegions.forEach(region -> prefetchDuringReplay(region, job));
    return Futures.awaitAll(completions);
  }

  /** Gives a region whose logs this host is still replaying to {@code newOwnerId}. */
  public CompletableFuture<Void> reassignRegion(long regionId, long newOwnerId) {
    return commitQueue.runExclusively(
        () -> {
          Region region = host.regions().findById(regionId);
          return region != null
                  && region.isOwned()
                  && newOwnerId != host.getServerId()
                  && RecordTransitions.canReassign(region.getRecord())
                  && unservedRegions.remove(region)
              ? commitReassignment(region, newOwnerId)
              : Futures.fail(
                  ErrorCode.UNAVAILABLE, "this server is not replaying regionId=" + regionId);
        });
  }

  /** Commit point: from then on, the record names only the logs of the earlier owners. */
  private CompletableFuture<Void> commitReassignment(Region region, long newOwnerId) {
    return commitQueue
        .commit(
            List.of(region), List.of(RecordTransitions.reassign(region.getRecord(), newOwnerId)))
        .thenCompose(
            outcome ->
                outcome instanceof CommitQueue.Superseded
                    ? commitReassignment(region, newOwnerId)
                    : discardRegion(region).thenRun(() -> {}));
  }

  /** Adds a region that overlaps no hosted one, and stays offline during {@code job}. */
  Region addOpeningRegion(RegionRecord record, Job job) {
    Memtable activeMemtable = host.regions().findActiveMemtable(record.getTableId());
    if (activeMemtable != null && activeMemtable.hasRowIn(KeyRange.of(record))) {
      // The range has moved away from here, and these rows would hide what was written since.
      flusher.freezeTable(record.getTableId());
    }
    Region region = createRegion(record, job);
    host.regions().add(region);
    return region;
  }

  /** Lets opened regions serve. */
  void markOnline(List<Region> regions) {
    if (!regions.isEmpty()) {
      host.environment().reachFailpoint(Failpoint.OPEN_REPLAYED);
      LOGGER.info("Opened {} regions", regions.size());
      regions.forEach(Region::markOnline);
      heldRequests.handleOpening(regions);
      Futures.logFailure(
          Futures.retry(
              host.environment(),
              failure -> host.isRunning() && Futures.isTransient(failure),
              () -> loadFileRecords(regions.stream().map(Region::getRecord).toList())),
          "Loading the file records of opened regions");
    }
  }

  /** Loads what reads of the regions' files would otherwise request from the coordinators. */
  CompletableFuture<Void> loadFileRecords(List<RegionRecord> records) {
    return fileService.loadSealedRecords(
        records.stream()
            .flatMap(record -> FileReferences.listAllFiles(record).stream())
            .map(FileReference::getFileId)
            .collect(Collectors.toSet()));
  }

  /** Loads the indexes of a region's newest files. */
  CompletableFuture<?> prefetchFiles(RegionRecord record) {
    CompletableFuture<?> prefetch = Futures.completedVoid();
    for (FileReference file :
        record.getFilesList().reversed().stream().limit(PREFETCHED_FILE_COUNT).toList()) {
      prefetch = prefetch.thenCompose(_ -> host.engine().prefetchFile(file));
    }
    return prefetch;
  }

  /** The clients' backlog reads these files as soon as the replay has ended. */
  private void prefetchDuringReplay(Region region, Job opening) {
    var _ =
        prefetchLimiter.submit(
            () ->
                opening.isRunning()
                    ? Futures.awaitEnd(prefetchFiles(region.getRecord()))
                    : Futures.completedVoid());
  }

  private Region createRegion(RegionRecord record, Job job) {
    Memtable sharedMemtable = host.regions().findActiveMemtable(record.getTableId());
    if (sharedMemtable != null) {
      return new Region(
          host.engine(), host.regions().getSharedFileUsage(), record, sharedMemtable, job);
    }
    Memtable firstMemtable = host.engine().createMemtable();
    var region =
        new Region(host.engine(), host.regions().getSharedFileUsage(), record, firstMemtable, job);
    firstMemtable.release();
    return region;
  }

  /** Claims regions in one commit or, if a record is stale, one by one. */
  private CompletableFuture<List<Region>> claimRegions(List<Region> regions) {
    List<RegionRecord> records = regions.stream().map(Region::getRecord).toList();
    if (records.stream().anyMatch(RecordTransitions::isOpenedByOwner)) {
      return claimSeparately(regions);
    }
    long fromLsn = host.log().getLastLsn();
    return commitQueue
        .tryCommit(
            regions,
            records.stream().map(record -> RecordTransitions.open(record, fromLsn)).toList())
        .thenCompose(
            outcome -> {
              if (!(outcome instanceof CommitQueue.Committed(var openedRecords))) {
                return claimSeparately(regions);
              }
              Region.setRecords(regions, openedRecords);
              host.environment().reachFailpoint(Failpoint.OPEN_COMMITTED);
              return completedFuture(regions);
            });
  }

  private CompletableFuture<List<Region>> claimSeparately(List<Region> regions) {
    return Futures.collectAll(regions.stream().map(this::claimRegion).toList())
        .thenApply(claimed -> claimed.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Optional<Region>> claimRegion(Region region) {
    if (!region.isOwned()) {
      return discardRegion(region);
    }
    if (RecordTransitions.isOpenedByOwner(region.getRecord())) {
      return verifyRequestIsStale(region);
    }
    RegionRecord opened = RecordTransitions.open(region.getRecord(), host.log().getLastLsn());
    return commitQueue
        .commit(List.of(region), List.of(opened))
        .thenCompose(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> {
                    region.setRecord(records.getFirst());
                    host.environment().reachFailpoint(Failpoint.OPEN_COMMITTED);
                    yield completedFuture(Optional.of(region));
                  }
                  case CommitQueue.Superseded _ -> claimRegion(region);
                  case CommitQueue.Lost _ -> discardRegion(region);
                });
  }

  /**
   * This host opened the region once and no longer has it, so the request should be older than a
   * move. If the record is current instead, only a fence lets anyone replay this host's log.
   */
  private CompletableFuture<Optional<Region>> verifyRequestIsStale(Region region) {
    return commitQueue
        .commit(List.of(region), List.of(RecordTransitions.raiseEpoch(region.getRecord())))
        .thenCompose(
            outcome -> {
              if (!(outcome instanceof CommitQueue.Lost)) {
                LOGGER.warn("Leaving the cluster: {} is assigned here but was released", region);
                host.log().abort();
              }
              return discardRegion(region);
            });
  }

  private CompletableFuture<Optional<Region>> discardRegion(Region region) {
    host.regions().remove(region);
    return completedFuture(Optional.empty());
  }
}
