package io.regionstore.storage.cache;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that one request holds, which count against a {@link ReadBudget}.
 *
 * <p>It retains the blocks that were loaded for the request until {@link #releaseBlocks}, so that
 * the request makes progress however small the cache is. It keeps their decoded forms, which can be
 * far larger, only while there is space. Confined to the event loop.
 */
public final class RequestBlocks {
  private static final long MAX_LOADED_BYTES = 8 << 20;
  private static final long MAX_DECODED_BYTES = 4 << 20;

  /** A running read of blocks, which are expected to take {@code sizeBytes}. */
  record Load(CompletableFuture<List<LoadedBlock>> blocks, long sizeBytes) {
    // Linking the generated methods takes milliseconds, and the first load often follows a
    // failover.
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof Load load && blocks == load.blocks;
    }

    @Override
    public int hashCode() {
      return blocks.hashCode();
    }
  }

  private final ReadBudget budget;
  private final Map<Load, CompletableFuture<Void>> completionsByLoad = new HashMap<>();
  private final Map<BlockId, LoadedBlock> loadedBlocks = new HashMap<>();
  private final Map<BlockId, Cacheable> decodedBlocks = new HashMap<>();
  private final Set<ByteBuffer> largeRowKeys = new HashSet<>();

  /** The size of {@link #loadedBlocks} and of the running loads. */
  private long loadedBytes;

  private long decodedBytes;
  private boolean hasRequestedAdmission;
  private boolean hasExternalValues;

  RequestBlocks(ReadBudget budget) {
    this.budget = budget;
  }

  /** Returns whether the request should start the loads of no further row. */
  public boolean isAtLoadLimit() {
    return loadedBytes >= MAX_LOADED_BYTES || budget.isWaiting(this);
  }

  public boolean hasExternalValues() {
    return hasExternalValues;
  }

  /**
   * Lets the request use the external values of the row {@code key}. Throws {@code UNAVAILABLE} if
   * it already holds the maximum for other rows.
   */
  public void admitLargeRow(byte[] key) {
    if (hasExternalValues
        && loadedBytes >= MAX_LOADED_BYTES
        && !largeRowKeys.contains(ByteBuffer.wrap(key))) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "the request has loaded too many large rows to load another");
    }

    largeRowKeys.add(ByteBuffer.wrap(key));
  }

  /** Drops all blocks, and ignores the results of running loads. */
  public void releaseBlocks() {
    loadedBlocks.values().forEach(block -> block.releaseReference(budget));
    loadedBlocks.clear();
    completionsByLoad.clear();
    loadedBytes = 0;
    hasExternalValues = false;
    largeRowKeys.clear();
    releaseDecodedBlocks();
    if (hasRequestedAdmission) {
      hasRequestedAdmission = false;
      budget.removeRequest(this);
    }
  }

  long getLoadedBytes() {
    return loadedBytes;
  }

  void recordExternalValue() {
    hasExternalValues = true;
  }

  /** See {@link ReadBudget#requestAdmission}. */
  @Nullable CompletableFuture<Void> requestAdmission(long sizeBytes) {
    hasRequestedAdmission = true;
    return budget.requestAdmission(this, sizeBytes);
  }

  /** Completes when the blocks of {@code load} have been retained. */
  CompletableFuture<Void> joinLoad(Load load) {
    CompletableFuture<Void> completion = completionsByLoad.get(load);
    if (completion == null) {
      completion = load.blocks().thenAccept(blocks -> retainBlocks(load, blocks));
      completionsByLoad.put(load, completion);
      loadedBytes += load.sizeBytes();
    }

    return completion;
  }

  @Nullable Cacheable findBlock(BlockId id) {
    Cacheable block = decodedBlocks.get(id);
    LoadedBlock loadedBlock = block == null ? loadedBlocks.get(id) : null;
    if (loadedBlock != null) {
      block = loadedBlock.decodeBlock();
      if (!loadedBlock.isDecoded()) {
        offerDecodedBlock(id, block);
      }
    }

    return block;
  }

  /** Keeps {@code block} if there is space, so that the request need not decode it again. */
  void offerDecodedBlock(BlockId id, Cacheable block) {
    if (decodedBytes >= MAX_DECODED_BYTES) {
      releaseDecodedBlocks();
    }

    if (budget.hasFreeBytes(block.getSizeBytes())) {
      decodedBlocks.put(id, block);
      decodedBytes += block.getSizeBytes();
      budget.chargeBytes(block.getSizeBytes());
    }
  }

  private void retainBlocks(Load load, List<LoadedBlock> blocks) {
    if (completionsByLoad.remove(load) == null) {
      return; // The request has released its blocks since it joined the load.
    }

    loadedBytes -= load.sizeBytes();
    for (LoadedBlock block : blocks) {
      if (loadedBlocks.putIfAbsent(block.getId(), block) == null) {
        block.addReference(budget);
        loadedBytes += block.getSizeBytes();
      }
    }
  }

  private void releaseDecodedBlocks() {
    decodedBlocks.clear();
    budget.releaseBytes(decodedBytes);
    decodedBytes = 0;
  }
}
