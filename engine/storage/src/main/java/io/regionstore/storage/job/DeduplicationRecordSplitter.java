package io.regionstore.storage.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.file.FileExtent;
import io.regionstore.storage.file.StreamingCursor;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.row.DeduplicationKeys;
import io.regionstore.storage.row.Slice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a compaction the deduplication records of its inputs. A file's deduplication records are
 * sorted by time, so a partial reference has to read all of them. If this server has many
 * references to the file, one such scan also keeps the deduplication records of the others for
 * their compactions. Owned by the event loop.
 */
public final class DeduplicationRecordSplitter {
  /**
   * The two daughters of a single split each stream the deduplication records, which needs no
   * memory.
   */
  private static final int MIN_REFERENCES_PER_SCAN = 3;

  /**
   * Bounds the references of one scan, by their estimated share of the compressed deduplication
   * records.
   */
  private static final long MAX_STORED_BYTES_PER_SCAN = 2 << 20;

  /** A scan whose references have more than this, despite that estimate, is abandoned. */
  private static final long MAX_BYTES_PER_SCAN = 16 << 20;

  private static final long MAX_RETAINED_BYTES = 32 << 20;

  /** The reference may have split or moved away. */
  private static final Duration RETENTION = Duration.ofMinutes(1);

  /** Listing a server's references takes milliseconds, and an outdated list only wastes a part. */
  private static final Duration LISTING_LIFETIME = Duration.ofSeconds(5);

  private record StoreFileId(long fileId, long startOffset) {
    static StoreFileId of(FileReference file) {
      return new StoreFileId(file.getFileId(), file.getStartOffset());
    }
  }

  /** The deduplication records of one reference, as the entries of a data block. */
  private record Part(FileReference reference, ByteWriter entries) {}

  private final MergeJob.Resources resources;
  private final Map<StoreFileId, CompletableFuture<?>> runningScans = new HashMap<>();

  /** Oldest first. */
  private final LinkedHashMap<FileReference, Part> partsByReference = new LinkedHashMap<>();

  private long retainedBytes;

  /** The partial references of one table's regions, in key order. */
  private Map<StoreFileId, List<FileReference>> listing = Map.of();

  public DeduplicationRecordSplitter(MergeJob.Resources resources) {
    this.resources = resources;
  }

  /**
   * Returns a factory of cursors over at least the deduplication records within the bounds of
   * {@code extent}.
   *
   * @param hostedFiles lists the references of all regions of the table on this server
   */
  public CompletableFuture<Supplier<SourceCursor>> loadDeduplicationRecords(
      FileExtent extent, Supplier<Stream<FileReference>> hostedFiles) {
    FileReference file = extent.file();
    if (!file.getIsPartial()) {
      return completedFuture(() -> extent.streamDeduplicationRecords(resources.fileAccess()));
    }
    Part part = removePart(file);
    if (part != null) {
      return completedFuture(() -> openPart(part));
    }
    CompletableFuture<?> runningScan = runningScans.get(StoreFileId.of(file));
    if (runningScan != null && !runningScan.isDone()) {
      return Futures.awaitEnd(runningScan)
          .thenCompose(_ -> loadDeduplicationRecords(extent, hostedFiles));
    }
    List<FileReference> references = selectReferences(extent, listReferences(file, hostedFiles));
    return references.size() < MIN_REFERENCES_PER_SCAN
        ? streamWhenPermitted(extent)
        : startScan(extent, references)
            .thenCompose(
                ownPart ->
                    ownPart == null
                        ? streamWhenPermitted(extent)
                        : completedFuture(() -> openPart(ownPart)));
  }

  private SourceCursor openPart(Part part) {
    return StreamingCursor.overEntries(
        resources.fileAccess(), part.reference.getFileId(), part.entries);
  }

  /**
   * The deduplication records that are read can far exceed the output, so they count against the
   * rate too.
   */
  private CompletableFuture<Supplier<SourceCursor>> streamWhenPermitted(FileExtent extent) {
    return resources
        .throttle()
        .awaitPermit(Math.clamp(extent.getDeduplicationRecordBytes(), 0, Integer.MAX_VALUE))
        .thenApply(_ -> () -> extent.streamDeduplicationRecords(resources.fileAccess()));
  }

  /** Returns the partial references that this server recently had to the file of {@code file}. */
  private List<FileReference> listReferences(
      FileReference file, Supplier<Stream<FileReference>> hostedFiles) {
    if (!listing.containsKey(StoreFileId.of(file))) {
      listing =
          hostedFiles
              .get()
              .filter(FileReference::getIsPartial)
              .collect(Collectors.groupingBy(StoreFileId::of));
      resources.environment().getEventLoop().schedule(LISTING_LIFETIME, () -> listing = Map.of());
    }
    return listing.getOrDefault(StoreFileId.of(file), List.of());
  }

  /** Returns the reference of {@code extent}, and others to its file, those above it first. */
  private List<FileReference> selectReferences(FileExtent extent, List<FileReference> candidates) {
    FileReference file = extent.file();
    Stream<FileReference> others =
        candidates.stream()
            .filter(other -> !KeyRange.of(other).overlaps(KeyRange.of(file)))
            .filter(other -> !partsByReference.containsKey(other))
            .sorted(
                Comparator.comparing(
                    other ->
                        KeyRange.KEY_ORDER.compare(other.getLowerBound(), file.getLowerBound())
                            < 0));
    double deduplicationRecordShare =
        (double) extent.getDeduplicationRecordBytes() / file.getFileSizeBytes();
    var references = new ArrayList<FileReference>();
    double storedBytes = 0;
    for (FileReference reference : Stream.concat(Stream.of(file), others).toList()) {
      storedBytes += deduplicationRecordShare * reference.getSizeEstimateBytes();
      if (storedBytes > MAX_STORED_BYTES_PER_SCAN) {
        break;
      }
      references.add(reference);
    }
    return references;
  }

  /** Returns the part of the first reference and retains the others, or returns null. */
  private CompletableFuture<@Nullable Part> startScan(
      FileExtent extent, List<FileReference> references) {
    List<Part> parts = references.stream().map(file -> new Part(file, new ByteWriter(0))).toList();
    var index = new RangeIndex<>(parts, part -> KeyRange.of(part.reference));
    CompletableFuture<@Nullable Part> scan =
        streamWhenPermitted(extent)
            .thenCompose(cursors -> scanDeduplicationRecords(cursors.get(), index))
            .thenApply(
                isComplete -> {
                  if (!isComplete) {
                    return null;
                  }
                  retainParts(parts.subList(1, parts.size()));
                  return parts.getFirst();
                });
    StoreFileId id = StoreFileId.of(extent.file());
    runningScans.put(id, scan);
    return scan.whenComplete((_, _) -> runningScans.remove(id, scan));
  }

  /** Returns false if the parts outgrow their limit. */
  private CompletableFuture<Boolean> scanDeduplicationRecords(
      SourceCursor deduplicationRecords, RangeIndex<Part> parts) {
    return deduplicationRecords
        .refillInput()
        .thenCompose(
            _ ->
                resources.runInBackground(
                    () -> copyAvailableDeduplicationRecords(deduplicationRecords, parts)))
        .thenCompose(
            step -> {
              long sizeBytes =
                  parts.getValues().stream().mapToLong(part -> part.entries.getLength()).sum();
              return step == SourceCursor.Step.END || sizeBytes > MAX_BYTES_PER_SCAN
                  ? completedFuture(step == SourceCursor.Step.END)
                  : scanDeduplicationRecords(deduplicationRecords, parts);
            });
  }

  private static SourceCursor.Step copyAvailableDeduplicationRecords(
      SourceCursor deduplicationRecords, RangeIndex<Part> parts) {
    SourceCursor.Step step;
    while ((step = deduplicationRecords.advance()) == SourceCursor.Step.ENTRY) {
      Slice rowKey = DeduplicationKeys.getRowKey(deduplicationRecords.key);
      Part part = parts.find(rowKey.getArray(), rowKey.getOffset(), rowKey.getLength());
      if (part != null) {
        deduplicationRecords.key.writeField(part.entries);
        deduplicationRecords.value.writeField(part.entries);
      }
    }
    return step;
  }

  private void retainParts(List<Part> parts) {
    for (Part part : parts) {
      partsByReference.put(part.reference, part);
      retainedBytes += part.entries.getArray().length;
    }
    while (retainedBytes > MAX_RETAINED_BYTES) {
      removePart(partsByReference.firstEntry().getKey());
    }
    List<FileReference> references = parts.stream().map(Part::reference).toList();
    resources
        .environment()
        .getEventLoop()
        .schedule(RETENTION, () -> references.forEach(this::removePart));
  }

  private @Nullable Part removePart(FileReference reference) {
    Part part = partsByReference.remove(reference);
    if (part != null) {
      retainedBytes -= part.entries.getArray().length;
    }
    return part;
  }
}
