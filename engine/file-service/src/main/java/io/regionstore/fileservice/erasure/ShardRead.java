package io.regionstore.fileservice.erasure;

import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * One read of a range of a shard. It ends when that shard responds, or enough others to compute it.
 * Each failed call is replaced by one to the next source. Owned by the event loop.
 */
public final class ShardRead {
  /** A longer range is decoded on the background executor. */
  private static final int MAX_INLINE_DECODE_BYTES = 96 << 10;

  private final Environment environment;
  private final ErasureCode code;
  private final int shardIndex;
  private final Queue<Integer> untriedIndexes;
  private final IntFunction<CompletableFuture<byte[]>> rangeReader;
  private final Set<Integer> awaitedIndexes = new TreeSet<>();
  private final Map<Integer, byte[]> rangesByIndex = new TreeMap<>();
  private final List<Throwable> failures = new ArrayList<>();
  private final CompletableFuture<byte[]> result = new CompletableFuture<>();
  private int hedgeCount;

  /**
   * @param sourceIndexes in order of preference. If {@code shardIndex} is first, it is tried alone
   * @param rangeReader reads the range from the shard with a given index
   */
  public ShardRead(
      Environment environment,
      ErasureCode code,
      int shardIndex,
      List<Integer> sourceIndexes,
      IntFunction<CompletableFuture<byte[]>> rangeReader) {
    this.environment = environment;
    this.code = code;
    this.shardIndex = shardIndex;
    this.untriedIndexes = new ArrayDeque<>(sourceIndexes);
    this.rangeReader = rangeReader;
  }

  /** Fails with {@code CORRUPTED} if too many shards do, and otherwise with {@code UNAVAILABLE}. */
  public CompletableFuture<byte[]> start() {
    callSources(untriedIndexes.element() == shardIndex ? 1 : code.getDataShardCount());
    return result;
  }

  /** Calls further sources in place of those that have not responded, and returns the latter. */
  public List<Integer> sendHedges() {
    List<Integer> slowIndexes = hasEnoughRanges() ? List.of() : List.copyOf(awaitedIndexes);
    hedgeCount = slowIndexes.size();
    callSources(code.getDataShardCount() + hedgeCount);
    return slowIndexes;
  }

  private boolean hasEnoughRanges() {
    return result.isDone() || rangesByIndex.size() == code.getDataShardCount();
  }

  private void callSources(int sourceCount) {
    while (!hasEnoughRanges()
        && !untriedIndexes.isEmpty()
        && awaitedIndexes.size() + rangesByIndex.size() < sourceCount) {
      int index = untriedIndexes.remove();
      awaitedIndexes.add(index);
      Futures.handleOutcome(
          Futures.invoke(() -> rangeReader.apply(index)),
          range -> acceptRange(index, range),
          failure -> handleFailure(index, failure));
    }
    if (!hasEnoughRanges() && awaitedIndexes.isEmpty()) {
      result.completeExceptionally(combineFailures());
    }
  }

  private void acceptRange(int index, byte[] range) {
    awaitedIndexes.remove(index);
    if (index == shardIndex) {
      result.complete(range);
    } else if (!hasEnoughRanges()) {
      rangesByIndex.put(index, range);
      if (!hasEnoughRanges()) {
        callSources(code.getDataShardCount());
      } else if (range.length <= MAX_INLINE_DECODE_BYTES) {
        result.complete(code.computeShard(shardIndex, rangesByIndex));
      } else {
        Futures.forward(
            Futures.computeInBackground(
                environment, () -> code.computeShard(shardIndex, rangesByIndex)),
            result);
      }
    }
  }

  private void handleFailure(int index, Throwable failure) {
    awaitedIndexes.remove(index);
    failures.add(Futures.unwrap(failure));
    callSources(code.getDataShardCount() + hedgeCount);
  }

  private StoreException combineFailures() {
    long corruptCount =
        failures.stream().filter(it -> StoreException.getCode(it) == ErrorCode.CORRUPTED).count();
    return new StoreException(
        corruptCount > ErasureCode.PARITY_SHARD_COUNT ? ErrorCode.CORRUPTED : ErrorCode.UNAVAILABLE,
        "shardIndex=%d needs %d other shards, but only %d are readable: %s"
            .formatted(
                shardIndex,
                code.getDataShardCount(),
                rangesByIndex.size(),
                failures.stream().map(Throwable::getMessage).toList()));
  }
}
