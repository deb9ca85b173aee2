package io.regionstore.master.gc;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.log.LogService;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes garbage rows for the files and logs that revoked incarnations or ended restores created
 * and never committed. The listings only propose candidates. Each is judged inside a transaction,
 * by the metadata alone, so a stale or incomplete listing can delay a deletion but never cause a
 * wrong one. Nothing is swept while the metadata references a file that does not exist.
 *
 * <p>A revoked incarnation can still create files, for example when it resumes after a long pause.
 * So the sweep after its failure is not the last: sweeps repeat as often as the catalog's size
 * allows.
 */
public final class OrphanSweeper {
  /** The delay from a failure, or the start of a term, to a sweep. It lets recovery go first. */
  private static final Duration SWEEP_DELAY = Duration.ofSeconds(10);

  private static final Duration MIN_SWEEP_INTERVAL = Duration.ofSeconds(30);

  /** Keeps the share of time spent on sweeps constant as the catalog grows. */
  private static final Duration SWEEP_INTERVAL_PER_FILE = Duration.ofMillis(2);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Bounds one commit, and keeps the root record far below the coordination store's size limit. */
  private static final int MAX_ROWS_PER_SWEEP = 5_000;

  private static final int FILES_PER_TURN = 5_000;

  private final MasterTerm term;
  private final List<MetadataStore> stores;
  private final MetadataReferences references;
  private final FileService fileService;
  private final LogService logService;
  private long nextSweepNanos;
  private int fileCount;

  public OrphanSweeper(
      MasterTerm term,
      List<MetadataStore> stores,
      MetadataReferences references,
      FileService fileService,
      LogService logService) {
    this.term = term;
    this.stores = stores;
    this.references = references;
    this.fileService = fileService;
    this.logService = logService;
    nextSweepNanos = term.getNowNanos() + getSweepIntervalNanos();
  }

  public void start() {
    requestSweep();
    for (MetadataStore store : stores) {
      store.addListener(
          changes -> {
            // The unlisted segments of a log are collected only once the log is fenced or deleted.
            if (changes.stream()
                .map(RowChange::oldRow)
                .anyMatch(
                    row ->
                        row.hasServer()
                            || row.hasGarbageLogId()
                            || row.getSnapshot().getFileCreatorId() != 0)) {
              requestSweep();
            }
          });
    }
    term.repeatTask(POLL_INTERVAL, "sweeping orphans", this::sweepIfDue);
  }

  private long getSweepIntervalNanos() {
    return Math.min(
        MIN_SWEEP_INTERVAL.plus(SWEEP_INTERVAL_PER_FILE.multipliedBy(fileCount)).toNanos(),
        term.getSetting(MasterSettings.SWEEP_INTERVAL).toNanos());
  }

  private void requestSweep() {
    long nowNanos = term.getNowNanos();
    nextSweepNanos = nowNanos + Math.min(nextSweepNanos - nowNanos, SWEEP_DELAY.toNanos());
  }

  private CompletableFuture<Void> sweepIfDue() {
    if (term.getNowNanos() - nextSweepNanos < 0) {
      return Futures.completedVoid();
    }
    nextSweepNanos = term.getNowNanos() + getSweepIntervalNanos();
    return logService
        .listLogIds()
        .thenCompose(
            logIds -> fileService.listFiles().thenCompose(files -> sweepStores(logIds, files)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                requestSweep();
              }
            });
  }

  private CompletableFuture<Void> sweepStores(List<Long> logIds, List<FileSummary> files) {
    fileCount = files.size();
    return references
        .selectUnreferencedFiles(files)
        .thenCompose(unreferencedFiles -> sweepFiles(logIds, unreferencedFiles));
  }

  private CompletableFuture<Void> sweepFiles(List<Long> logIds, List<FileSummary> files) {
    var candidates = new ArrayList<FileSummary>();
    return AsyncLoops.forEach(
            term.getLoop(),
            IntStream.iterate(0, start -> start < files.size(), start -> start + FILES_PER_TURN)
                .mapToObj(
                    start -> files.subList(start, Math.min(files.size(), start + FILES_PER_TURN)))
                .toList(),
            1,
            batch -> {
              batch.stream().filter(this::isUnreferenced).forEach(candidates::add);
              return Futures.completedVoid();
            })
        .thenCompose(
            _ ->
                hasOrphans(logIds, candidates)
                    ? collectOrphans(logIds, candidates)
                    : Futures.completedVoid());
  }

  private boolean hasOrphans(List<Long> logIds, List<FileSummary> candidates) {
    return logIds.stream().anyMatch(this::isLogUnused)
        || candidates.stream().anyMatch(file -> isRevoked(file.creatorId()));
  }

  private CompletableFuture<Void> collectOrphans(List<Long> logIds, List<FileSummary> candidates) {
    // A referenced log keeps the segments that its record does not list: the record may be old.
    List<FileSummary> filesOfUnusedLogs =
        candidates.stream().filter(file -> isLogUnused(file.creatorId())).toList();
    return references
        .verifyReferencedFilesExist()
        .thenCompose(
            _ ->
                Futures.awaitAll(
                    stores.stream()
                        .map(
                            store ->
                                store.update(
                                    edit ->
                                        addGarbageRows(store.getState(), edit, logIds, candidates)))
                        .toList()))
        .thenCompose(_ -> logService.deleteUnlistedSegments(filesOfUnusedLogs));
  }

  private boolean isLogUnused(long logId) {
    return isRevoked(logId) && !references.isLogReferenced(logId);
  }

  private boolean isRevoked(long serverId) {
    return stores.stream().anyMatch(store -> store.getState().isRevoked(serverId));
  }

  private boolean isUnreferenced(FileSummary file) {
    return stores.stream().allMatch(store -> store.getState().isFileUnknown(file.fileId()));
  }

  private void addGarbageRows(
      MetadataState state, MetadataEdit edit, List<Long> logIds, List<FileSummary> files) {
    logIds.forEach(logId -> state.collectLogIfUnreferenced(edit, logId));
    // LIVE_FILES: a restore can add a reference to its files for as long as its snapshot exists.
    Set<Long> restoreCreatorIds =
        state.getSnapshots().getRecords().stream()
            .map(SnapshotRecord::getFileCreatorId)
            .collect(Collectors.toSet());
    for (FileSummary file : files) {
      if (edit.getRowsByKey().size() >= MAX_ROWS_PER_SWEEP) {
        requestSweep();
        return;
      }
      if (file.kind() == FileKind.STORE_FILE
          && state.isRevoked(file.creatorId())
          && !restoreCreatorIds.contains(file.creatorId())) {
        state.collectFileIfUnreferenced(edit, file.fileId());
      }
    }
  }
}
