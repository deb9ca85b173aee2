package io.regionstore.storage.policy;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.file.FileSummary;
import io.regionstore.storage.file.SortedBlock;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.memtable.ArenaTree;
import io.regionstore.storage.read.MergingCursor;
import io.regionstore.storage.read.RequestContext;
import io.regionstore.storage.read.SourceCursor.Step;
import io.regionstore.storage.read.SourceQuery;
import io.regionstore.storage.read.SourceSet;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Chooses one region's split key and {@link SplitGuards guards} from weighted key samples of its
 * memtables and file indexes.
 */
public final class SplitKeyFinder {
  private static final int SAMPLES_PER_SOURCE = 128;

  /** Many files share this number of samples, each of which holds a key of up to 4 KiB. */
  private static final int MAX_FILE_SAMPLE_COUNT = 4_096;

  /** A file with more partitions in the range is sampled by partition, and not by block. */
  private static final int MAX_LOADED_PARTITION_COUNT = 24;

  /** The share of the lower daughter when keys ascend, since it will get no more writes. */
  private static final double ASCENDING_QUANTILE = 0.9;

  private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

  private record Sample(byte[] key, double sizeBytes) {}

  private final SourceSet fileSources;

  /** The samples of each memtable that has rows in the range, newest first. */
  private final List<List<Sample>> memtableSamples = new ArrayList<>();

  private final List<byte[]> lowestMemtableKeys;
  private final boolean isMemtableAscending;

  /** Reads the memtables, whose bytes count at {@code storedBytesRatio}. They are not kept. */
  public SplitKeyFinder(SourceSet sources, double storedBytesRatio) {
    fileSources = new SourceSet(sources.loader(), sources.bounds(), List.of(), sources.files());
    for (ArenaMemtable memtable : sources.memtables()) {
      memtableSamples.add(sampleMemtable(memtable.getRows(), sources.bounds(), storedBytesRatio));
    }
    lowestMemtableKeys =
        findLowestKeys(
            new SourceSet(sources.loader(), sources.bounds(), sources.memtables(), List.of()),
            sources.loader().createContext());
    isMemtableAscending =
        sources.memtables().stream().anyMatch(memtable -> memtable.getRows().isWrittenAscending());
  }

  public CompletableFuture<Optional<ByteString>> findSplitKey() {
    return sampleSources()
        .thenCombine(
            RequestContext.runUntilLoaded(
                fileSources.loader(), context -> findLowestKeys(fileSources, context)),
            this::chooseKey);
  }

  /** Returns no guards if keys ascend, since the region then splits above its present files. */
  public CompletableFuture<List<ByteString>> findGuards(int fileCount) {
    return sampleSources()
        .thenApply(
            samplesBySource ->
                samplesBySource.isEmpty() || isAscending(samplesBySource)
                    ? List.of()
                    : createGuards(samplesBySource).selectGuards(fileCount));
  }

  /**
   * Returns the samples of each source that has any, newest first. A job's files are one source.
   */
  private CompletableFuture<List<List<Sample>>> sampleSources() {
    // One context for all files would hold all their indexes at once.
    return Futures.collectAll(
            fileSources.files().stream()
                .map(
                    file ->
                        RequestContext.runUntilLoaded(
                            fileSources.loader(), context -> sampleFile(file, context)))
                .toList())
        .thenApply(this::groupSamplesBySource);
  }

  private List<List<Sample>> groupSamplesBySource(List<List<Sample>> samplesByFile) {
    var samplesBySource = new ArrayList<>(memtableSamples);
    var runSamples = new ArrayList<Sample>();
    for (int index = 0; index < samplesByFile.size(); index++) {
      runSamples.addAll(0, samplesByFile.get(index));
      if (!fileSources.files().get(index).reference().getContinuesRun()) {
        samplesBySource.add(List.copyOf(runSamples));
        runSamples.clear();
      }
    }
    samplesBySource.add(runSamples);
    samplesBySource.removeIf(List::isEmpty);
    return samplesBySource;
  }

  private SplitGuards createGuards(List<List<Sample>> samplesBySource) {
    List<Sample> samples = sortSamples(samplesBySource);
    return new SplitGuards(
        fileSources.files().stream().map(SourceSet.BoundedFile::reference).toList(),
        quantile -> ByteString.copyFrom(findQuantile(samples, quantile)));
  }

  private Optional<ByteString> chooseKey(
      List<List<Sample>> samplesBySource, List<byte[]> lowestFileKeys) {
    var lowestKeys = new TreeSet<>(KEY_ORDER);
    lowestKeys.addAll(lowestMemtableKeys);
    lowestKeys.addAll(lowestFileKeys);
    if (lowestKeys.size() < 2) {
      return Optional.empty();
    }
    byte[] splitKey = requireNonNull(lowestKeys.higher(lowestKeys.first()));
    if (!samplesBySource.isEmpty()) {
      byte[] quantileKey =
          isAscending(samplesBySource)
              ? findQuantile(sortSamples(samplesBySource), ASCENDING_QUANTILE)
              : createGuards(samplesBySource).selectMedian().toByteArray();
      splitKey = KEY_ORDER.compare(quantileKey, splitKey) > 0 ? quantileKey : splitKey;
    }
    return Optional.of(ByteString.copyFrom(splitKey));
  }

  /** Returns whether most of the newest source lies above all the others. */
  private boolean isAscending(List<List<Sample>> samplesBySource) {
    if (samplesBySource.size() == 1) {
      return isMemtableAscending;
    }
    byte[] newestKey = findQuantile(sortSamples(samplesBySource.subList(0, 1)), 0.25);
    return samplesBySource.stream()
        .skip(1)
        .flatMap(List::stream)
        .allMatch(sample -> KEY_ORDER.compare(sample.key(), newestKey) < 0);
  }

  private static List<Sample> sortSamples(List<List<Sample>> samplesBySource) {
    return samplesBySource.stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparing(Sample::key, KEY_ORDER))
        .toList();
  }

  /** {@code samples} are in key order. */
  private static byte[] findQuantile(List<Sample> samples, double quantile) {
    double remainingBytes = quantile * samples.stream().mapToDouble(Sample::sizeBytes).sum();
    for (Sample sample : samples) {
      remainingBytes -= sample.sizeBytes();
      if (remainingBytes < 0) {
        return sample.key();
      }
    }
    return samples.getLast().key();
  }

  /** Returns up to two keys. Fewer are returned if a block is missing from memory. */
  private static List<byte[]> findLowestKeys(SourceSet sources, RequestContext context) {
    MergingCursor rows = sources.openRows(SourceQuery.forFirstRows(sources.bounds()), context);
    var keys = new ArrayList<byte[]>();
    while (keys.size() < 2 && rows.advance() == Step.ENTRY) {
      keys.add(rows.key.toByteArray());
    }
    return keys;
  }

  private static List<Sample> sampleMemtable(
      ArenaTree rows, KeyBounds bounds, double storedBytesRatio) {
    long startWeight = rows.estimateWeightBelow(Slice.wrap(bounds.start()));
    double sampleWeight = (double) rows.estimateWeight(bounds) / SAMPLES_PER_SOURCE;
    var samples = new ArrayList<Sample>();
    for (int index = 0; sampleWeight > 0 && index < SAMPLES_PER_SOURCE; index++) {
      Slice key = rows.findKeyAtWeight(startWeight + (long) ((index + 0.5) * sampleWeight));
      if (bounds.contains(key)) {
        samples.add(new Sample(key.toByteArray(), sampleWeight * storedBytesRatio));
      }
    }
    return samples;
  }

  private List<Sample> sampleFile(SourceSet.BoundedFile file, RequestContext context) {
    var samples = new ArrayList<Sample>();
    FileSummary summary = fileSources.loader().findSummary(file.reference(), context);
    if (summary == null) {
      return samples;
    }
    SortedBlock partitions = summary.rowIndex();
    int firstIndex = partitions.findCeilingIndex(file.bounds().start());
    int lastIndex =
        Math.min(partitions.findEndIndex(file.bounds()), partitions.getEntryCount() - 1);
    int partitionCount = lastIndex - firstIndex + 1;
    int maxSampleCount =
        Math.clamp(
            MAX_FILE_SAMPLE_COUNT / fileSources.files().size(),
            MAX_LOADED_PARTITION_COUNT,
            SAMPLES_PER_SOURCE);
    if (partitionCount > MAX_LOADED_PARTITION_COUNT) {
      sampleIndex(partitions, file.bounds(), maxSampleCount, samples);
      return samples;
    }
    for (int index = firstIndex; index <= lastIndex; index++) {
      SortedBlock blocks =
          fileSources
              .loader()
              .findPartitionIndex(
                  file.reference().getFileId(),
                  partitions,
                  index,
                  summary.hasPartitionGroups(),
                  context);
      if (blocks != null) {
        sampleIndex(blocks, file.bounds(), maxSampleCount / partitionCount, samples);
      }
    }
    return samples;
  }

  /**
   * Samples the keys of an index within {@code bounds}, weighted by the file bytes between them.
   */
  private static void sampleIndex(
      SortedBlock index, KeyBounds bounds, int maxSampleCount, List<Sample> samples) {
    int startIndex = index.findCeilingIndex(bounds.start());
    int entryCount = index.findEndIndex(bounds) - startIndex;
    if (entryCount == 0) {
      return;
    }
    int sampleCount = Math.min(entryCount, maxSampleCount);
    long previousOffset = index.getHandle(startIndex, 0).offset();
    for (int sampleNumber = 1; sampleNumber <= sampleCount; sampleNumber++) {
      int entryIndex = startIndex + (int) ((long) sampleNumber * entryCount / sampleCount) - 1;
      long endOffset = index.getHandle(entryIndex, 0).getEndOffset();
      samples.add(
          new Sample(
              index.getKey(entryIndex).toByteArray(), (double) (endOffset - previousOffset)));
      previousOffset = endOffset;
    }
  }
}
