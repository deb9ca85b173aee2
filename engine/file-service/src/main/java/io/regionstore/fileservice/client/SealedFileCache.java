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
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * The records of sealed files that one client has read. A length never changes. A replica set may
 * be stale, so a user that finds it wrong calls {@link #reloadFile}.
 *
 * <p>Other processes delete most files. {@link #listFiles} and {@link #retainFiles} remove their
 * records, so that the size follows the number of files in use.
 */
public final class SealedFileCache {
  /** Concurrent reads share one quorum write, so a listing's duration falls with this number. */
  private static final int MAX_CONCURRENT_BUCKETS = 64;

  private static final int RECORDS_PER_READ = 128;
  private static final int MAX_RELOADED_RECORD_COUNT = 2048;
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

  /** Lets other work run between buckets, whose listings arrive together. */
  private final TaskLimiter cacheLookups;

  /** Locations would otherwise be most of a record's memory. */
  private final Map<ReplicaLocation, ReplicaLocation> internedLocations = new HashMap<>();

  private int capacity = MIN_CAPACITY;

  /** The cached files that the last call of {@link #retainFiles} did not name. */
  private Set<Long> unusedFileIds = Set.of();

  SealedFileCache(EventLoop loop, Catalog catalog) {
    this.loop = loop;
    this.catalog = catalog;
    this.cacheLookups = new TaskLimiter(1, loop);
  }

  /** Returns the record, which may be open. Fails with {@code NOT_FOUND} if there is none. */
  public CompletableFuture<FileRecord> getFile(long fileId) {
    FileRecord file = sealedFiles.get(fileId);
    return file != null ? completedFuture(file) : reloadFile(fileId);
  }

  Optional<FileRecord> findCachedFile(long fileId) {
    return Optional.ofNullable(sealedFiles.get(fileId));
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
              return loadInto(new HashMap<>(), List.copyOf(fileIds));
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
    return AsyncLoops.forEach(
        loop,
        splitIntoReads(fileIds.subList(0, Math.min(fileIds.size(), MAX_RELOADED_RECORD_COUNT))),
        1,
        batch -> reloadInto(new HashMap<>(), batch));
  }

  /** Keeps {@code file} if it is sealed. */
  public void putFile(long fileId, FileRecord file) {
    if (file.hasSealedLength()) {
      sealedFiles.put(fileId, internLocations(file));
      while (sealedFiles.size() > capacity) {
        sealedFiles.pollFirstEntry();
      }
    }
  }

  public void removeFile(long fileId) {
    sealedFiles.remove(fileId);
  }

  int getFileCount() {
    return sealedFiles.size();
  }

  /**
   * Removes the records that neither this call nor the previous one names. One call does not
   * suffice, because a file is sealed before its user knows it.
   */
  void retainFiles(Set<Long> usedFileIds) {
    capacity = Math.max(capacity, MIN_CAPACITY + usedFileIds.size());
    sealedFiles.keySet().removeIf(id -> unusedFileIds.contains(id) && !usedFileIds.contains(id));
    unusedFileIds = new HashSet<>(sealedFiles.keySet());
    usedFileIds.forEach(unusedFileIds::remove);
  }

  /** Returns every record in the catalog. Only new and open files cost a read. */
  public CompletableFuture<Map<Long, FileRecord>> listFiles() {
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

  private CompletableFuture<Map<Long, FileRecord>> readListing() {
    Map<Long, FileRecord> files = LinkedHashMap.newLinkedHashMap(sealedFiles.size());
    return catalog
        .listBuckets()
        .thenCompose(
            buckets ->
                AsyncLoops.forEach(
                    loop,
                    buckets,
                    MAX_CONCURRENT_BUCKETS,
                    bucket ->
                        catalog
                            .listFileIds(bucket)
                            .thenCompose(fileIds -> loadInto(files, fileIds))))
        .thenApply(
            _ -> {
              // The listing has used the record of every file that exists, so the others are first.
              while (!sealedFiles.isEmpty()
                  && !files.containsKey(sealedFiles.firstEntry().getKey())) {
                sealedFiles.pollFirstEntry();
              }
              return files;
            });
  }

  private CompletableFuture<Void> loadInto(Map<Long, FileRecord> files, List<Long> fileIds) {
    return cacheLookups
        .submit(() -> completedFuture(addCachedFiles(files, fileIds)))
        .thenCompose(
            uncachedIds ->
                AsyncLoops.forEach(
                    loop, splitIntoReads(uncachedIds), 1, batch -> reloadInto(files, batch)));
  }

  /** Returns those of {@code fileIds} that are not cached. */
  private List<Long> addCachedFiles(Map<Long, FileRecord> files, List<Long> fileIds) {
    var uncachedIds = new ArrayList<Long>();
    for (long fileId : fileIds) {
      FileRecord file = sealedFiles.get(fileId);
      if (file == null) {
        uncachedIds.add(fileId);
      } else {
        files.put(fileId, file);
      }
    }
    return uncachedIds;
  }

  /**
   * Replaces or removes the entries of {@code fileIds} in {@code files}, as the catalog has them.
   */
  public CompletableFuture<Void> reloadInto(Map<Long, FileRecord> files, List<Long> fileIds) {
    return catalog
        .readFiles(fileIds)
        .thenAccept(
            records -> {
              capacity = Math.max(capacity, MIN_CAPACITY + files.size());
              for (int index = 0; index < fileIds.size(); index++) {
                long fileId = fileIds.get(index);
                FileRecord file = records.get(index).orElse(null);
                if (file == null) {
                  files.remove(fileId);
                  removeFile(fileId);
                } else {
                  putFile(fileId, file);
                  files.put(fileId, sealedFiles.getOrDefault(fileId, file));
                }
              }
            });
  }
}
