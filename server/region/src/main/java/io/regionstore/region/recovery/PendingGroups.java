package io.regionstore.region.recovery;

import io.regionstore.region.core.Region;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The unrecovered regions of one sequence of logs. They form one group, unless their rows fit
 * neither the memory nor the disks. Then a group that fails is halved, so that the regions which
 * fit can serve. One group is replayed at a time.
 */
final class PendingGroups {
  /** Each group reads the whole log. */
  private static final int MAX_GROUP_COUNT = 16;

  private final BooleanSupplier areDisksFull;
  private final Consumer<List<Region>> fullDiskListener;

  /** Their concatenation keeps the order of the constructor's regions. */
  private final List<List<Region>> groups = new ArrayList<>();

  private int nextIndex;

  PendingGroups(
      List<Region> regions, BooleanSupplier areDisksFull, Consumer<List<Region>> fullDiskListener) {
    this.areDisksFull = areDisksFull;
    this.fullDiskListener = fullDiskListener;
    groups.add(regions);
  }

  /**
   * Applies {@code recovery} to the groups until it fails. The next call continues with the
   * following group.
   */
  CompletableFuture<Void> recoverGroups(
      BooleanSupplier hasSpillFailed, Function<List<Region>, CompletableFuture<Void>> recovery) {
    if (groups.isEmpty()) {
      return Futures.completedVoid();
    }
    if (groups.size() > 1 && !areDisksFull.getAsBoolean()) {
      List<Region> regions = groups.stream().flatMap(List::stream).toList();
      groups.clear();
      groups.add(regions);
    }
    int index = nextIndex % groups.size();
    List<Region> group = groups.get(index);
    // Only an attempt that follows a failed spill uses all of the memory.
    boolean usesAllMemory = hasSpillFailed.getAsBoolean();
    return Futures.invoke(() -> recovery.apply(group))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                removeGroup(index);
              } else if (usesAllMemory && areDisksFull.getAsBoolean()) {
                divideGroup(index);
              }
            })
        .thenCompose(_ -> recoverGroups(hasSpillFailed, recovery));
  }

  private void removeGroup(int index) {
    List<Region> group = groups.remove(index);
    nextIndex = index;
    if (areDisksFull.getAsBoolean()) {
      fullDiskListener.accept(group);
    }
  }

  private void divideGroup(int index) {
    List<Region> group = groups.get(index);
    nextIndex = index + 1;
    if (group.size() > 1 && groups.size() < MAX_GROUP_COUNT) {
      groups.set(index, group.subList(0, group.size() / 2));
      groups.add(index + 1, group.subList(group.size() / 2, group.size()));
      nextIndex++;
    }
  }
}
