package io.regionstore.storage.cache;

import static java.util.Objects.requireNonNull;

import io.regionstore.runtime.Environment;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.WeightedSemaphore;
import io.regionstore.storage.file.BlockCodec;
import io.regionstore.storage.file.BlockHandle;
import io.regionstore.storage.file.SortedBlock;
import io.regionstore.storage.read.AccessPattern;
import io.regionstore.storage.read.RequestContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of store files that are in memory, in two tiers. It is confined to the event loop.
 *
 * <p>Every block that is read or flushed enters the compressed tier. The decoded tier takes indexes
 * and filters at once, and a data block only after repeated use, because the garbage collector has
 * to copy whatever enters it. Any other data block is decoded for one request and dies young.
 */
public final class BlockCache {
  private static final int DECODED_SHARE_DIVISOR = 3;
  private static final int BACKGROUND_SHARE_DIVISOR = 8;
  private static final long MAX_BACKGROUND_BYTES = 16 << 20;
  private static final long LARGE_VALUE_BUDGET_BYTES = 32 << 20;

  /** The uses after which a data block evicts others from the decoded tier. */
  private static final int ADMISSION_USE_COUNT = 4;

  /** Decoding all rows of a columnar block costs about as much as this many reads of a few. */
  private static final int COLUMNAR_ADMISSION_INTERVAL = 16;

  /** A block is not idle until long scans have decoded this many, which takes about a second. */
  static final int MIN_IDLE_TICK_COUNT = 1 << 16;

  /** A smaller cache would evict prefetched blocks before their use. */
  private static final long MIN_PREFETCH_CAPACITY_BYTES = 1 << 20;

  private final boolean canHoldPrefetchedBlocks;
  private final MissRateMonitor missRate;
  private final DecodedBlockCache decodedBlocks;
  private final CompressedBlockCache compressedBlocks;
  private final BackgroundDecoder backgroundDecoder;
  private final WeightedSemaphore largeValueBudget =
      new WeightedSemaphore("large values", LARGE_VALUE_BUDGET_BYTES);
  private long hitCount;
  private long missCount;
  private long backgroundHitCount;

  /**
   * While misses are frequent, the compressed tier grows the cache by up to {@code growthFactor}.
   */
  public BlockCache(Environment environment, long capacityBytes, int growthFactor) {
    long decodedBytes = capacityBytes / DECODED_SHARE_DIVISOR;
    canHoldPrefetchedBlocks = capacityBytes >= MIN_PREFETCH_CAPACITY_BYTES;
    missRate = new MissRateMonitor(environment.getEventLoop());
    backgroundDecoder =
        new BackgroundDecoder(
            environment, Math.min(MAX_BACKGROUND_BYTES, capacityBytes / BACKGROUND_SHARE_DIVISOR));
    decodedBlocks = new DecodedBlockCache(decodedBytes);
    compressedBlocks =
        new CompressedBlockCache(
            capacityBytes - decodedBytes,
            growthFactor * capacityBytes - decodedBytes,
            missRate::isMissRateHigh);
  }

  /** Counts a read of the file service that a request waits for. */
  void recordMiss() {
    missCount++;
    missRate.recordMiss();
  }

  public void reportMetrics(MetricSink sink) {
    sink.addCounter("block.cache.hits", "Block lookups that the cache served", (double) hitCount);
    sink.addCounter(
        "block.cache.misses", "File reads that requests waited for", (double) missCount);
    sink.addCounter(
        "block.cache.background.hits",
        "Hits on blocks that a background thread had decoded for a long scan",
        (double) backgroundHitCount);
  }

  /** Evicts every block, and frees all slabs but one permanently. */
  public void shrink() {
    backgroundDecoder.evictAll();
    decodedBlocks.evictAll();
    compressedBlocks.shrink();
  }

  /** Returns the bound on the large values that loads and jobs hold outside this cache. */
  public WeightedSemaphore getLargeValueBudget() {
    return largeValueBudget;
  }

  /** Returns the bytes of indexes and filters that one output file may add to the decoded tier. */
  public long getMaxMetadataBytesPerFile() {
    return decodedBlocks.getCapacityBytes() / 2;
  }

  boolean canHoldPrefetchedBlocks() {
    return canHoldPrefetchedBlocks;
  }

  boolean containsBlock(BlockId id) {
    return decodedBlocks.findBlock(id.fileId(), id.offset(), /* countsAsUse= */ false) != null
        || compressedBlocks.containsBlock(id.fileId(), id.offset());
  }

  /** Returns a block, or null. A block that {@code countsAsUse} stays in the cache for longer. */
  @Nullable Cacheable findDecodedBlock(long fileId, long offset, boolean countsAsUse) {
    Cacheable block = decodedBlocks.findBlock(fileId, offset, countsAsUse);
    hitCount += block == null ? 0 : 1;
    return block;
  }

  DecodedBlockCache.@Nullable Entry findDecodedEntry(long fileId, long offset) {
    return decodedBlocks.findEntry(fileId, offset);
  }

  /**
   * Decodes a block of the compressed tier, or returns null. A data block is valid as long as the
   * arrays of {@code context}.
   */
  @Nullable Cacheable decodeCompressedBlock(
      BlockId id, boolean countsAsUse, RequestContext context) {
    CompressedBlockCache.Hit hit =
        compressedBlocks.findBlock(id.fileId(), id.offset(), countsAsUse);
    if (hit == null) {
      return null;
    }
    hitCount++;
    SortedBlock decodedRows =
        context.getAccessPattern() == AccessPattern.ROWS ? backgroundDecoder.takeBlock(id) : null;
    if (decodedRows != null) {
      backgroundHitCount++;
      if (decodedBlocks.hasFreeSpace(decodedRows) || tryAdmitScannedBlock(id, decodedRows)) {
        decodedBlocks.addBlock(id, decodedRows);
      }
      return decodedRows;
    }
    byte kind = BlockCodec.getKind(hit.array(), hit.offset());
    Cacheable block =
        kind == BlockCodec.DATA_KIND
            ? BlockCodec.decodeDataBlock(
                hit.array(), hit.offset(), id.fileId(), context.getArrayScope())
            : BlockCodec.decodeBlock(hit.array(), hit.offset(), id.fileId());
    if (block instanceof SortedBlock rows && rows.isColumnar()) {
      int interval =
          decodedBlocks.hasFreeSpace(block) ? ADMISSION_USE_COUNT : COLUMNAR_ADMISSION_INTERVAL;
      if (context.getAccessPattern() == AccessPattern.NUMBERS
          || (countsAsUse ? hit.useCount() % interval != 0 : context.getProjection() != null)) {
        return block;
      }
    }
    if ((kind != BlockCodec.DATA_KIND && kind != BlockCodec.VALUE_KIND)
        || decodedBlocks.hasFreeSpace(block)
        || (countsAsUse
            ? hit.useCount() >= ADMISSION_USE_COUNT
            : tryAdmitScannedBlock(id, block))) {

      block = kind == BlockCodec.DATA_KIND ? ((SortedBlock) block).copyBlock() : block;
      decodedBlocks.addBlock(id, block);
    }
    return block;
  }

  /**
   * Starts to decode the data blocks of {@code handles}, which are in scan order, on a background
   * thread. Does nothing if one of them is absent, or if the decoder has no space.
   */
  void decodeInBackground(long fileId, List<BlockHandle> handles) {
    var encodedHandles = new ArrayList<BlockHandle>();
    long contentBytes = 0;
    for (BlockHandle handle : handles) {
      if (!isDecodedOrPending(fileId, handle)) {
        var hit = compressedBlocks.findBlock(fileId, handle.offset(), /* countsAsUse= */ false);
        if (hit == null) {
          return;
        }
        encodedHandles.add(handle);
        contentBytes += BlockCodec.getContentLength(hit.array(), hit.offset());
      }
    }
    if (backgroundDecoder.tryMakeSpace(contentBytes)) {
      backgroundDecoder.startTask(
          encodedHandles.stream().map(handle -> copyStoredBlock(fileId, handle)).toList());
    }
  }

  boolean isDecodedOrPending(long fileId, BlockHandle handle) {
    return decodedBlocks.findEntry(fileId, handle.offset()) != null
        || backgroundDecoder.containsBlock(new BlockId(fileId, handle.offset()));
  }

  private BackgroundDecoder.StoredBlock copyStoredBlock(long fileId, BlockHandle handle) {
    var hit =
        requireNonNull(
            compressedBlocks.findBlock(fileId, handle.offset(), /* countsAsUse= */ false));
    return new BackgroundDecoder.StoredBlock(
        new BlockId(fileId, handle.offset()),
        Arrays.copyOfRange(hit.array(), hit.offset(), hit.offset() + handle.length()));
  }

  /**
   * A repeated scan displaces the blocks that have been idle since its last pass, such as those of
   * deleted files. A scan that exceeds the tier does not displace its own blocks.
   */
  private boolean tryAdmitScannedBlock(BlockId id, Cacheable block) {
    long tick = decodedBlocks.advanceScanTick();
    long previousTick = compressedBlocks.exchangeScanTick(id.fileId(), id.offset(), tick);
    long idleSinceTick = Math.min(previousTick, tick - MIN_IDLE_TICK_COUNT);
    return idleSinceTick > 0 && decodedBlocks.tryEvictIdleEntries(block, idleSinceTick);
  }

  public void addDecodedBlock(BlockId id, Cacheable block) {
    decodedBlocks.addBlock(id, block);
  }

  /** Copies the verified block at {@code array[offset]}, or returns false if it is too large. */
  public boolean addCompressedBlock(long fileId, BlockHandle handle, byte[] array, int offset) {
    return compressedBlocks.addBlock(fileId, handle, array, offset);
  }
}
