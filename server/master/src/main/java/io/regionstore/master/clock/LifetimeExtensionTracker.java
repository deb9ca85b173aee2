package io.regionstore.master.clock;

import io.regionstore.master.store.LifetimeExtensionState;
import io.regionstore.master.store.LifetimeExtensionState.Entry;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.LifetimeExtension;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the correction of clocks that were behind from expiring what they have dated.
 *
 * <p>Even the latest time may be behind after an unmeasured downtime, or after it has fallen, and
 * writes cannot wait for an operator then. So until the time is confirmed, every jump of cluster
 * time is added to the lifetimes that have started since. These keep their ages across the jump.
 */
final class LifetimeExtensionTracker {
  /** Bounds the metadata row and the heartbeats. Further entries are merged. */
  private static final int MAX_ENTRY_COUNT = 32;

  /** Covers the delay of the region servers' copies of the time. */
  private static final long START_MARGIN_MICROS = 1_000_000;

  private final List<Entry> entries;
  private long errorStartMicros;
  private long maxErrorMicros;

  LifetimeExtensionTracker(LifetimeExtensionState stored) {
    entries = new ArrayList<>(stored.getEntriesList());
    errorStartMicros = stored.getErrorStartMicros();
    maxErrorMicros = stored.getMaxErrorMicros();
  }

  List<LifetimeExtension> listExtensions() {
    return entries.stream()
        .map(LifetimeExtensionTracker::limitSize)
        .filter(LifetimeExtensionTracker::isEffective)
        .toList();
  }

  /** As {@link #listExtensions}, for another cluster, which needs to know the final ones. */
  List<LifetimeExtension> exportExtensions() {
    return entries.stream()
        .map(
            entry ->
                limitSize(entry).toBuilder().setIsConfirmed(entry.getMaxSizeMicros() == 0).build())
        .filter(LifetimeExtensionTracker::isEffective)
        .toList();
  }

  /** Returns whether an entry has the interval of {@code extension}, whatever its size is now. */
  boolean tracksInterval(LifetimeExtension extension) {
    return entries.stream()
        .map(Entry::getExtension)
        .anyMatch(
            own ->
                own.getStartMicros() == extension.getStartMicros()
                    && own.getEndMicros() == extension.getEndMicros());
  }

  /** Returns how far the latest time may be behind. {@code Long.MAX_VALUE} is unbounded. */
  long getMaxErrorMicros() {
    return maxErrorMicros;
  }

  /** Records a downtime or suspend that ended at {@code times}, and may have been any longer. */
  void recordDowntime(ClusterTimes times) {
    recordPossibleError(times, Long.MAX_VALUE);
  }

  /** Records a change of cluster time during which no time is known to have passed. */
  void recordJump(ClusterTimes before, ClusterTimes after) {
    long sizeMicros = after.nowMicros() - before.nowMicros();
    entries.replaceAll(entry -> entry.getMaxSizeMicros() == 0 ? entry : addSize(entry, sizeMicros));
    if (maxErrorMicros > 0 && errorStartMicros <= before.latestMicros()) {
      var extension =
          LifetimeExtension.newBuilder()
              .setStartMicros(errorStartMicros)
              .setEndMicros(before.latestMicros())
              .setSizeMicros(after.nowMicros() - before.latestMicros());
      entries.add(
          Entry.newBuilder().setExtension(extension).setMaxSizeMicros(maxErrorMicros).build());
    }
    limitEntryCount();
    recordFall(before, after);
  }

  /**
   * Records a step by the rest of a suspend that ended at {@code resumeMicros}. That time has
   * passed for earlier cells, and only the timestamps since then are behind.
   */
  void recordLateSuspend(long resumeMicros, ClusterTimes before, long sizeMicros) {
    var extension =
        LifetimeExtension.newBuilder()
            .setStartMicros(resumeMicros - START_MARGIN_MICROS)
            .setEndMicros(before.latestMicros())
            .setSizeMicros(sizeMicros);
    entries.add(
        Entry.newBuilder().setExtension(extension).setMaxSizeMicros(Long.MAX_VALUE).build());
    limitEntryCount();
  }

  private void limitEntryCount() {
    if (entries.size() > MAX_ENTRY_COUNT) {
      mergeNearestEntries();
    }
  }

  /** Records that the latest time has fallen, so that it may be behind by the difference. */
  void recordFall(ClusterTimes before, ClusterTimes after) {
    long fallMicros = ClusterTimes.filterForwardStep(before.latestMicros() - after.latestMicros());
    if (fallMicros > 0) {
      recordPossibleError(after, fallMicros);
    }
  }

  /** Makes the extensions final, because the present time is correct. */
  void confirmTime() {
    List<LifetimeExtension> extensions = listExtensions();
    entries.clear();
    extensions.forEach(
        extension -> entries.add(Entry.newBuilder().setExtension(extension).build()));
    errorStartMicros = 0;
    maxErrorMicros = 0;
  }

  LifetimeExtensionState toMessage() {
    return LifetimeExtensionState.newBuilder()
        .addAllEntries(entries)
        .setErrorStartMicros(errorStartMicros)
        .setMaxErrorMicros(maxErrorMicros)
        .build();
  }

  private void recordPossibleError(ClusterTimes times, long errorMicros) {
    long startMicros = times.trustedMicros() - START_MARGIN_MICROS;
    errorStartMicros = maxErrorMicros == 0 ? startMicros : Math.min(errorStartMicros, startMicros);
    maxErrorMicros += Math.min(errorMicros, Long.MAX_VALUE - maxErrorMicros);
  }

  /**
   * Replaces two entries by one that covers both, so no cell expires early. It selects the pair for
   * which cells expire least late.
   */
  private void mergeNearestEntries() {
    int firstIndex = 0;
    int secondIndex = 0;
    long minDelayMicros = Long.MAX_VALUE;
    for (int first = 0; first < entries.size(); first++) {
      for (int second = first + 1; second < entries.size(); second++) {
        long delayMicros = computeMergeDelayMicros(entries.get(first), entries.get(second));
        if (delayMicros < minDelayMicros) {
          minDelayMicros = delayMicros;
          firstIndex = first;
          secondIndex = second;
        }
      }
    }
    Entry removed = entries.remove(secondIndex);
    entries.set(firstIndex, mergeEntries(entries.get(firstIndex), removed));
  }

  /** A final entry must not follow later jumps, so it merges only with another final one. */
  private static long computeMergeDelayMicros(Entry first, Entry second) {
    if ((first.getMaxSizeMicros() == 0) != (second.getMaxSizeMicros() == 0)) {
      return Long.MAX_VALUE;
    }
    long firstMicros = first.getExtension().getSizeMicros();
    long secondMicros = second.getExtension().getSizeMicros();
    return first.getExtension().getStartMicros() == second.getExtension().getStartMicros()
        ? Math.abs(firstMicros - secondMicros)
        : Math.max(Math.abs(firstMicros), Math.abs(secondMicros));
  }

  private static Entry mergeEntries(Entry first, Entry second) {
    LifetimeExtension other = second.getExtension();
    Entry.Builder result =
        first.toBuilder()
            .setMaxSizeMicros(Math.max(first.getMaxSizeMicros(), second.getMaxSizeMicros()));
    LifetimeExtension.Builder extension = result.getExtensionBuilder();
    extension
        .setStartMicros(Math.min(extension.getStartMicros(), other.getStartMicros()))
        .setEndMicros(Math.max(extension.getEndMicros(), other.getEndMicros()))
        .setSizeMicros(Math.max(extension.getSizeMicros(), other.getSizeMicros()));
    return result.build();
  }

  private static Entry addSize(Entry entry, long sizeMicros) {
    Entry.Builder result = entry.toBuilder();
    result.getExtensionBuilder().setSizeMicros(entry.getExtension().getSizeMicros() + sizeMicros);
    return result.build();
  }

  private static LifetimeExtension limitSize(Entry entry) {
    LifetimeExtension extension = entry.getExtension();
    return entry.getMaxSizeMicros() == 0 || extension.getSizeMicros() <= entry.getMaxSizeMicros()
        ? extension
        : extension.toBuilder().setSizeMicros(entry.getMaxSizeMicros()).build();
  }

  private static boolean isEffective(LifetimeExtension extension) {
    return ClusterTimes.filterForwardStep(extension.getSizeMicros()) > 0;
  }
}
