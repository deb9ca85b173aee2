package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of sealed files that one client has read. A length never changes. A replica set may
 * be stale, so a user that finds it wrong calls {@link #reloadFile}.
 *
 * <p>Other processes delete most files. {@link #listFiles} and {@link #retainFiles} remove their
 * records, so that the size follows the number of files in use.
 */
public final class SealedFileCache {
  /** Leaves most of the event loop's time to other work during a listing of uncached files. */
  private static final int MAX_CONCURRENT_READS = 4;

  private static final int RECORDS_PER_READ = 128;
  private static final int MAX_RELOADED_RECORD_COUNT = 2048;
  private static final int ROTATED_RECORD_COUNT = 256;
  private static final int MAX_INTERNED_LOCATION_COUNT = 10_000;

  /** The bound on the records beyond those that are listed, preloaded or retained. */
  private static final int MIN_CAPACITY = 100_000;

  private final EventLoop loop;
  private final Catalog catalog;

  /** Least recently used first. */
  private final LinkedHashMap<Long, FileRecord> sealedFiles = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Long, CompletableFuture<FileRecord>> loadsByFileId = new HashMap<>();

  /** Concurrent listings of an empty cache would each read every record. */
  private final TaskLimiter listings = new TaskLimiter(1);

  private final TaskLimiter preloads = new TaskLimiter(1);

  /** Locations would otherwise be most of a record's memory. */
  private final Map<ReplicaLocation, ReplicaLocation> internedLocations = new HashMap<>();

  /**
   * The sealed files of the last listing. Where {@link #sealedFiles} has one too, both are equal.
   */
  private FileTable listedFiles = new FileTable();

  private int capacity = MIN_CAPACITY;

  /** The files that {@link #reloadNextFiles} has yet to reload in this rotation. */
  private Iterator<Long> rotationFileIds = Collections.emptyIterator();

  /** The cached files that the last call of {@link #retainFiles} did not name. */
  private Set<Long> unusedFileIds = Set.of();

  SealedFileCache(EventLoop loop, Catalog catalog) {
    this.loop = loop;
    this.catalog = catalog;
  }

  /** Returns the record, which may be open. Fails with {@code NOT_FOUND} if there is none. */
  public CompletableFuture<FileRecord> getFile(long fileId) {
    return findCachedFile(fileId)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> reloadFile(fileId));
  }

  public Optional<FileRecord> findCachedFile(long fileId) {
    FileRecord file = sealedFiles.get(fileId);
    return Optional.ofNullable(file != null ? file : listedFiles.findFile(fileId));
  }

  /** As {@link #getFile}, from the catalog. A cached record survives a failure to reach it. */
  CompletableFuture<FileRecord> reloadFile(long fileId) {
    CompletableFuture<FileRecord> pendingLoad = loadsByFileId.get(fileId);
    if (pendingLoad != null) {
      return pendingLoad;
    }
    var load = new CompletableFuture<FileRecord>();
    loadsByFileId.put(fileId, load);
    Futures.forward(
        catalog
            .readExistingFile(fileId)
            .thenApply(Versioned::value)
            .whenComplete(
                (file, failure) -> {
                  loadsByFileId.remove(fileId);
                  if (failure == null) {
                    putFile(fileId, file);
                  } else if (StoreException.getCode(failure) == ErrorCode.NOT_FOUND) {
                    removeFile(fileId);
                  }
                }),
        load);
    return load;
  }

  /** Reads the records of {@code fileIds} that are not cached, and evicts none for them. */
  CompletableFuture<Void> loadFiles(Set<Long> fileIds) {
    return fileIds.stream().allMatch(sealedFiles::containsKey)
        ? Futures.completedVoid()
        : preloads.submit(
            () -> {
              capacity = Math.max(capacity, MIN_CAPACITY + sealedFiles.size() + fileIds.size());
              return readInSequence(
                  fileIds.stream().filter(id -> sealedFiles.get(id) == null).toList());
            });
  }

  /** Reloads a bounded, random selection of the cached records that match {@code mayBeStale}. */
  CompletableFuture<Void> reloadFiles(Predicate<FileRecord> mayBeStale, RandomGenerator random) {
    List<Long> fileIds =
        sealedFiles.entrySet().stream()
            .filter(it -> mayBeStale.test(it.getValue()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(fileIds, random);
    return readInSequence(fileIds.subList(0, Math.min(fileIds.size(), MAX_RELOADED_RECORD_COUNT)));
  }

  /** Reloads a bounded number of cached records, so that repeated calls cover all of them. */
  CompletableFuture<Void> reloadNextFiles() {
    if (!rotationFileIds.hasNext()) {
      rotationFileIds =
          Arrays.stream(sealedFiles.keySet().stream().mapToLong(id -> id).toArray()).iterator();
    }
    var fileIds = new ArrayList<Long>();
    while (rotationFileIds.hasNext() && fileIds.size() < ROTATED_RECORD_COUNT) {
      long fileId = rotationFileIds.next();
      if (sealedFiles.containsKey(fileId)) {
        fileIds.add(fileId);
      }
    }
    return readInSequence(fileIds);
  }

  private CompletableFuture<Void> readInSequence(List<Long> fileIds) {
    return AsyncLoops.forEach(
        loop,
        splitIntoReads(fileIds),
        1,
        batch ->
            readFiles(
                batch,
                (id, file) -> {
                  if (file != null) {
                    putFile(id, file);
                  }
                }));
  }

  /** Keeps {@code file} if it is sealed. */
  public void putFile(long fileId, FileRecord file) {
    if (file.hasSealedLength()) {
      FileRecord interned = internLocations(file);
      listedFiles.replaceFile(fileId, interned);
      sealedFiles.put(fileId, interned);
      while (sealedFiles.size() > capacity) {
        sealedFiles.pollFirstEntry();
      }
    }
  }

  public void removeFile(long fileId) {
    sealedFiles.remove(fileId);
    listedFiles.replaceFile(fileId, null);
  }

  int getFileCount() {
    return listedFiles.getFileCount()
        + (int) sealedFiles.keySet().stream().filter(id -> !listedFiles.containsFile(id)).count();
  }

  /**
   * Removes the records that neither this call nor the previous one names. One call does not
   * suffice, because a file is sealed before its user knows it.
   */
  void retainFiles(Set<Long> usedFileIds) {
    capacity = Math.max(capacity, MIN_CAPACITY + usedFileIds.size());
    listedFiles = new FileTable();
    sealedFiles.keySet().removeIf(id -> unusedFileIds.contains(id) && !usedFileIds.contains(id));
    unusedFileIds = new HashSet<>(sealedFiles.keySet());
    usedFileIds.forEach(unusedFileIds::remove);
  }

  /** Returns every record in the catalog. Only new and open files cost a read. */
  public CompletableFuture<FileTable> listFiles() {
    return listings.submit(this::readListing);
  }

  /** Returns batches for {@link #reloadInto}. */
  public static List<List<Long>> splitIntoReads(Collection<Long> fileIds) {
    return fileIds.stream().gather(Gatherers.windowFixed(RECORDS_PER_READ)).toList();
  }

  private FileRecord internLocations(FileRecord file) {
    if (internedLocations.size() > MAX_INTERNED_LOCATION_COUNT) {
      internedLocations.clear();
    }
    FileRecord.Builder interned = file.toBuilder().clearReplicas();
    for (ReplicaLocation location : file.getReplicasList()) {
      interned.addReplicas(internedLocations.computeIfAbsent(location, _ -> location));
    }
    if (file.hasShards()) {
      interned.setShards(
          file.getShards().toBuilder().setServerNames(file.getShards().getServerNames().intern()));
    }
    return interned.build();
  }

  private CompletableFuture<FileTable> readListing() {
    var files = new FileTable();
    List<Long> earlierFileIds = List.copyOf(sealedFiles.keySet());
    return catalog
        .listBuckets()
        .thenCompose(buckets -> listBuckets(files, buckets))
        .thenCompose(missingIds -> readMissingFiles(files, missingIds))
        .thenApply(
            _ -> {
              earlierFileIds.stream()
                  .filter(id -> !files.containsFile(id))
                  .forEach(this::removeFile);
              return files;
            });
  }

  /** Gives {@code files} their ids and cached records. Returns the other ids of each bucket. */
  private CompletableFuture<List<long[]>> listBuckets(FileTable files, List<Integer> buckets) {
    // The coordinators bound each response, so a large catalog arrives in many turns.
    return Futures.collectAll(
        IntStream.range(0, Catalog.BUCKET_COUNT)
            .mapToObj(
                bucket ->
                    (buckets.contains(bucket)
                            ? catalog.listFileIds(bucket)
                            : completedFuture(new long[0]))
                        .thenApply(fileIds -> replaceBucket(files, bucket, fileIds)))
            .toList());
  }

  private long[] replaceBucket(FileTable files, int bucket, long[] fileIds) {
    for (long fileId : listedFiles.replaceBucket(bucket, fileIds, listedFiles)) {
      FileRecord file = sealedFiles.get(fileId);
      if (file != null) {
        listedFiles.replaceFile(fileId, file);
      }
    }
    return files.replaceBucket(bucket, fileIds, listedFiles);
  }

  private CompletableFuture<Void> readMissingFiles(FileTable files, List<long[]> fileIdsByBucket) {
    Iterator<List<Long>> batches =
        fileIdsByBucket.stream()
            .flatMapToLong(Arrays::stream)
            .boxed()
            .gather(Gatherers.windowFixed(RECORDS_PER_READ))
            .iterator();
    return Futures.awaitAll(
        Stream.generate(
                () ->
                    AsyncLoops.repeatWhile(
                        loop, batches::hasNext, () -> reloadInto(files, batches.next())))
            .limit(MAX_CONCURRENT_READS)
            .toList());
  }

  /**
   * Replaces or removes the records of {@code fileIds} in {@code files}, as the catalog has them.
   */
  public CompletableFuture<Void> reloadInto(FileTable files, List<Long> fileIds) {
    return readFiles(
        fileIds,
        (fileId, stored) -> {
          FileRecord file = stored;
          if (file != null && file.hasSealedLength()) {
            file = internLocations(file);
            listedFiles.replaceFile(fileId, file);
            sealedFiles.replace(fileId, file);
          }
          files.replaceFile(fileId, file);
        });
  }

  /** Passes each record to {@code consumer}, or null after removing an absent one. */
  private CompletableFuture<Void> readFiles(
      List<Long> fileIds, BiConsumer<Long, @Nullable FileRecord> consumer) {
    return catalog
        .readFiles(fileIds)
        .thenAccept(
            records -> {
              for (int index = 0; index < fileIds.size(); index++) {
                FileRecord file = records.get(index).orElse(null);
                if (file == null) {
                  removeFile(fileIds.get(index));
                }
                consumer.accept(fileIds.get(index), file);
              }
            });
  }
}
