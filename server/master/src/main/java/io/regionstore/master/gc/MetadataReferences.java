package io.regionstore.master.gc;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.repair.ReferenceSource;
import io.regionstore.log.LogService;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.ReferenceCounts;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Compares the metadata, which is stored on the file servers, with the coordination store. A
 * deletion that follows from an absent entry in one of them needs the agreement of the other.
 */
public final class MetadataReferences implements ReferenceSource {
  /** A new file has no reference until its writer has committed it. */
  private static final Duration COMMIT_GRACE_PERIOD = Duration.ofMinutes(2);

  private final MasterTerm term;
  private final List<MetadataStore> stores;
  private final FileService fileService;
  private final LogService logService;

  /** When each file of the last query was first queried. */
  private final Map<Long, Long> firstQueryNanosByFileId = new HashMap<>();

  /** The first of {@code stores} is the metadata table, and the second is the root record. */
  public MetadataReferences(
      MasterTerm term, List<MetadataStore> stores, FileService fileService, LogService logService) {
    this.term = term;
    this.stores = stores;
    this.fileService = fileService;
    this.logService = logService;
  }

  @Override
  public CompletableFuture<Set<Long>> selectUnreferenced(Set<Long> fileIds) {
    Set<Long> overdueIds = selectPastGracePeriod(fileIds);
    if (overdueIds.isEmpty()) {
      return completedFuture(overdueIds);
    }
    long[] logIds =
        streamCounts()
            .flatMap(counts -> counts.getLogIds().stream())
            .mapToLong(Long::longValue)
            .toArray();
    return logService
        .listSegmentIds()
        .thenCompose(
            segmentIdsByLogId ->
                stores
                    .getFirst()
                    .read(
                        () -> {
                          // Any of fileIds may be a segment of a log whose record is lost.
                          checkNoneIsReferenced(
                              "logId",
                              selectAbsent(Arrays.stream(logIds), segmentIdsByLogId.keySet()),
                              this::isLogReferenced);
                          var unreferencedIds = new HashSet<>(overdueIds);
                          segmentIdsByLogId
                              .values()
                              .forEach(ids -> ids.forEach(unreferencedIds::remove));
                          unreferencedIds.removeIf(this::isFileReferenced);
                          return unreferencedIds;
                        }));
  }

  /**
   * Fails with {@code CORRUPTED} if the metadata references a file that the catalog lacks. Metadata
   * that has lost commits references the files which those commits replaced.
   */
  CompletableFuture<Void> verifyReferencedFilesExist() {
    Supplier<LongStream> referencedIds = captureReferencedFileIds();
    return fileService
        .listFiles()
        .thenCompose(
            files ->
                term.computeInBackground(
                    () ->
                        referencedIds
                            .get()
                            .filter(
                                createAbsenceTest(files.stream().mapToLong(FileSummary::fileId)))
                            .toArray()))
        .thenAccept(
            absentIds -> checkNoneIsReferenced("fileId", absentIds, this::isFileReferenced));
  }

  /** Returns those of {@code files} that no present row references, computed off the event loop. */
  CompletableFuture<List<FileSummary>> selectUnreferencedFiles(List<FileSummary> files) {
    Supplier<LongStream> referencedIds = captureReferencedFileIds();
    return term.computeInBackground(
        () -> {
          LongPredicate isUnreferenced = createAbsenceTest(referencedIds.get());
          return files.stream().filter(file -> isUnreferenced.test(file.fileId())).toList();
        });
  }

  /** The result visits the present rows, on any thread. */
  private Supplier<LongStream> captureReferencedFileIds() {
    List<Collection<MetadataRow>> rowsByStore =
        stores.stream().map(store -> store.getState().getRows()).toList();
    return () ->
        rowsByStore.stream()
            .flatMap(Collection::stream)
            .flatMap(row -> FileReferences.listAllFiles(MetadataRows.getRegionRecord(row)).stream())
            .mapToLong(FileReference::getFileId);
  }

  /** The garbage collector would pause the process to copy a hash set of millions of ids. */
  private static LongPredicate createAbsenceTest(LongStream presentIds) {
    long[] sortedIds = presentIds.toArray();
    Arrays.sort(sortedIds);
    return id -> Arrays.binarySearch(sortedIds, id) < 0;
  }

  @Override
  public boolean isMetadataFile(long fileId) {
    return stores.getLast().getState().getReferenceCounts().isFileReferenced(fileId);
  }

  boolean isLogReferenced(long logId) {
    return streamCounts().anyMatch(counts -> counts.isLogReferenced(logId));
  }

  private Set<Long> selectPastGracePeriod(Set<Long> fileIds) {
    long nowNanos = term.getNowNanos();
    firstQueryNanosByFileId.keySet().retainAll(fileIds);
    return fileIds.stream()
        .filter(
            id ->
                nowNanos - firstQueryNanosByFileId.computeIfAbsent(id, _ -> nowNanos)
                    >= COMMIT_GRACE_PERIOD.toNanos())
        .collect(Collectors.toSet());
  }

  /** An id that is referenced before and after a listing must be in that listing. */
  private void checkNoneIsReferenced(String idName, long[] absentIds, LongPredicate isReferenced) {
    for (long id : absentIds) {
      if (isReferenced.test(id)) {
        throw new StoreException(
            ErrorCode.CORRUPTED,
            "the metadata references %s=%d, which has no record in the coordination store"
                .formatted(idName, id));
      }
    }
  }

  @Override
  public boolean isFileReferenced(long fileId) {
    return streamCounts().anyMatch(counts -> counts.isFileReferenced(fileId));
  }

  private Stream<ReferenceCounts> streamCounts() {
    return stores.stream().map(store -> store.getState().getReferenceCounts());
  }

  private static long[] selectAbsent(LongStream ids, Set<Long> existingIds) {
    return ids.filter(id -> !existingIds.contains(id)).toArray();
  }
}
