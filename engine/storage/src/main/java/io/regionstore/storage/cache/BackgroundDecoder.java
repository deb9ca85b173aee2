package io.regionstore.storage.cache;

import io.regionstore.runtime.Environment;
import io.regionstore.storage.file.BlockCodec;
import io.regionstore.storage.file.SortedBlock;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the data blocks that a long scan will reach next, so that decoding overlaps the transfer
 * of its pages. No request waits for it: the event loop decodes a block that is late itself.
 *
 * <p>Confined to the event loop. A background thread uses only the volatile fields of its {@link
 * PendingBlock}s. See journal/decisions/background-decoding.md.
 */
final class BackgroundDecoder {
  /** Less content costs more to pass between threads than to decode. */
  static final int MIN_TASK_BYTES = 32 << 10;

  /** An older block probably belongs to an abandoned scan, and may be evicted. */
  static final Duration MIN_EVICTION_AGE = Duration.ofSeconds(1);

  /** Bounds the queue of a busy pool, and the delay of the flushes in it. */
  static final int MAX_TASK_COUNT = 32;

  /** A verified data block in an array of its own. */
  record StoredBlock(BlockId id, byte[] bytes) {
    int getContentLength() {
      return BlockCodec.getContentLength(bytes, 0);
    }
  }

  private static final class PendingBlock {
    final int sizeBytes;
    final long startNanos;

    /** Null once the block has been removed, which cancels its decoding. */
    volatile @Nullable StoredBlock input;

    volatile @Nullable SortedBlock output;

    PendingBlock(StoredBlock input, long startNanos) {
      this.input = input;
      this.startNanos = startNanos;
      sizeBytes = input.getContentLength();
    }

    void decodeInput() {
      StoredBlock block = input;
      if (block != null) {
        output = BlockCodec.decodeAllRows(block.bytes(), 0, block.id().fileId());
      }
    }
  }

  private final Environment environment;
  private final long capacityBytes;
  private final LinkedHashMap<BlockId, PendingBlock> blocksById = new LinkedHashMap<>();
  private final AtomicInteger taskCount = new AtomicInteger();
  private long usedBytes;

  BackgroundDecoder(Environment environment, long capacityBytes) {
    this.environment = environment;
    this.capacityBytes = capacityBytes;
  }

  boolean containsBlock(BlockId id) {
    return blocksById.containsKey(id);
  }

  /** Evicts old blocks if it must, and returns whether {@link #startTask} may be called. */
  boolean tryMakeSpace(long contentBytes) {
    if (contentBytes < MIN_TASK_BYTES || taskCount.get() >= MAX_TASK_COUNT) {
      return false;
    }
    long evictionNanos =
        environment.getEventLoop().getMonotonicNanos() - MIN_EVICTION_AGE.toNanos();
    while (usedBytes + contentBytes > capacityBytes) {
      var oldest = blocksById.firstEntry();
      if (oldest == null || oldest.getValue().startNanos - evictionNanos > 0) {
        return false;
      }
      takeBlock(oldest.getKey());
    }
    return true;
  }

  /** Starts to decode {@code blocks}, which are in scan order, and none of which it contains. */
  void startTask(List<StoredBlock> blocks) {
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    List<PendingBlock> pendingBlocks =
        blocks.stream().map(block -> addBlock(block, nowNanos)).toList();
    taskCount.incrementAndGet();
    environment.getBackgroundExecutor().execute(() -> decodeBlocks(pendingBlocks));
  }

  /** Removes a block, and returns it if it has been decoded. It has an array of its own. */
  @Nullable SortedBlock takeBlock(BlockId id) {
    PendingBlock block = usedBytes == 0 ? null : blocksById.remove(id);
    if (block == null) {
      return null;
    }
    usedBytes -= block.sizeBytes;
    block.input = null;
    return block.output;
  }

  void evictAll() {
    List.copyOf(blocksById.keySet()).forEach(this::takeBlock);
  }

  private PendingBlock addBlock(StoredBlock input, long nowNanos) {
    var block = new PendingBlock(input, nowNanos);
    blocksById.put(input.id(), block);
    usedBytes += block.sizeBytes;
    return block;
  }

  /** In reverse order, a scan that catches up decodes at most one block at the same time. */
  private void decodeBlocks(List<PendingBlock> blocks) {
    try {
      blocks.reversed().forEach(PendingBlock::decodeInput);
    } catch (RuntimeException _) {
      // The scan gets the same exception when it decodes the malformed block itself.
    } finally {
      taskCount.decrementAndGet();
    }
  }
}
