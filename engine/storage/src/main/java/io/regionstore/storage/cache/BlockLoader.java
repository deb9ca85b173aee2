package io.regionstore.storage.cache;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.FileReference;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.file.BlockCodec;
import io.regionstore.storage.file.BlockHandle;
import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.file.FileSummary;
import io.regionstore.storage.file.PartitionGroups;
import io.regionstore.storage.file.SortedBlock;
import io.regionstore.storage.read.AccessPattern;
import io.regionstore.storage.read.RequestContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives requests the blocks of store files, on the event loop. A lookup that finds no block in
 * memory starts or joins a load, or waits for the {@link ReadBudget}. It records that in the
 * request's context, and returns null.
 */
public final class BlockLoader {
  /** Holds the footer and, for all but large files, the summary. */
  private static final int TAIL_BYTES = 4 << 10;

  /**
   * The size of a summary is unknown before its load, and is estimated at this share of its file.
   */
  private static final int SUMMARY_SHARE_DIVISOR = 256;

  private static final long ESTIMATED_INDEX_BLOCK_BYTES = 8 << 10;
  private static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  private final FileAccess fileAccess;
  private final BlockCache cache;
  private final ReadBudget budget;
  private final Map<BlockId, RequestBlocks.Load> runningLoads = new HashMap<>();

  public BlockLoader(FileAccess fileAccess, BlockCache cache, ReadBudget budget) {
    this.budget = budget;
    this.fileAccess = fileAccess;
    this.cache = cache;
  }

  public RequestContext createContext() {
    return new RequestContext(new RequestBlocks(budget));
  }

  public @Nullable FileSummary findSummary(FileReference file, RequestContext context) {
    var id = new BlockId(file.getFileId(), BlockId.getSummaryOffset(file.getStartOffset()));
    Cacheable summary = findInMemory(id.fileId(), id.offset(), /* countsAsUse= */ true, context);
    if (summary == null && !joinLoad(id, context)) {
      long estimatedBytes =
          Math.clamp(
              file.getFileSizeBytes() / SUMMARY_SHARE_DIVISOR,
              TAIL_BYTES,
              FileSummary.MAX_ROW_INDEX_BYTES);
      startLoad(List.of(id), estimatedBytes, () -> readSummary(file, id), context);
    }
    return (FileSummary) summary;
  }

  /** Looks up a summary without starting a load. */
  public DecodedBlockCache.@Nullable Entry findSummaryEntry(FileReference file) {
    return cache.findDecodedEntry(
        file.getFileId(), BlockId.getSummaryOffset(file.getStartOffset()));
  }

  /**
   * Looks up the index of the partition, or with {@code isGroup} the group, at {@code entryIndex}.
   */
  public @Nullable SortedBlock findPartitionIndex(
      long fileId,
      SortedBlock sectionIndex,
      int entryIndex,
      boolean isGroup,
      RequestContext context) {
    BlockHandle firstHandle = sectionIndex.getHandle(entryIndex, FileSummary.INDEX_HANDLE);
    if (!isGroup) {
      return (SortedBlock) findMetadataBlock(fileId, firstHandle, context);
    }

    // No stored block starts at this offset.
    var id = new BlockId(fileId, firstHandle.offset() + 1);
    Cacheable groupIndex = findInMemory(fileId, id.offset(), /* countsAsUse= */ true, context);
    if (groupIndex == null && !joinLoad(id, context)) {
      List<BlockHandle> handles = sectionIndex.listHandles(entryIndex);
      startLoad(
          List.of(id),
          ESTIMATED_INDEX_BLOCK_BYTES * handles.size(),
          () ->
              PartitionGroups.readGroupIndex(fileAccess, fileId, handles)
                  .thenApply(block -> cacheDecodedBlock(id, block)),
          context);
    }

    return (SortedBlock) groupIndex;
  }

  /** Looks up an index or a filter. */
  public @Nullable Cacheable findMetadataBlock(
      long fileId, BlockHandle handle, RequestContext context) {
    Cacheable block = findInMemory(fileId, handle.offset(), /* countsAsUse= */ true, context);
    if (block == null && !joinLoad(new BlockId(fileId, handle.offset()), context)) {
      loadBlocks(fileId, List.of(handle), /* countsAsUse= */ true, context);
    }
    return block;
  }

  /**
   * Returns the contents of one row's or deduplication record's values, or throws {@link
   * WouldBlockException}.
   */
  public List<ExternalValue.Content> getExternalValues(
      List<ExternalValue> values, RequestContext context) {
    var contents = new ArrayList<ExternalValue.Content>();
    for (ExternalValue value : values) {
      Cacheable content =
          findInMemory(value.fileId(), value.handle().offset(), /* countsAsUse= */ true, context);
      if (content != null) {
        contents.add((ExternalValue.Content) content);
      } else if (joinLoad(value.getBlockId(), context) || startExternalLoad(value, context)) {
        context.getBlocks().recordExternalValue();
      }
    }
    context.throwIfBlocked();
    return contents;
  }

  private boolean startExternalLoad(ExternalValue value, RequestContext context) {
    return startLoad(
        List.of(value.getBlockId()),
        value.length(),
        () -> cache.getLargeValueBudget().runTask(value.length(), () -> readExternalValue(value)),
        context);
  }

  private CompletableFuture<List<LoadedBlock>> readExternalValue(ExternalValue value) {
    return fileAccess.readAndDecode(
        value.fileId(),
        value.handle().offset(),
        value.handle().length(),
        block -> {
          ExternalValue.Content content = value.decodeContent(block);
          if (!cache.addCompressedBlock(value.fileId(), value.handle(), block, 0)) {
            cache.addDecodedBlock(value.getBlockId(), content);
          }
          return List.of(new LoadedBlock(value.getBlockId(), content));
        });
  }

  /** Looks up a data block without starting a load. */
  public @Nullable SortedBlock findDataBlock(
      long fileId, BlockHandle handle, boolean countsAsUse, RequestContext context) {
    var block = (SortedBlock) findInMemory(fileId, handle.offset(), countsAsUse, context);
    if (block != null
        && block.isDecodedFromColumns()
        && context.getAccessPattern() == AccessPattern.NUMBERS) {
      Cacheable columnarBlock =
          cache.decodeCompressedBlock(new BlockId(fileId, handle.offset()), countsAsUse, context);
      return columnarBlock == null ? block : (SortedBlock) columnarBlock;
    }
    return block;
  }

  /** Looks up a row that {@link #addLastRow} has cached. */
  public @Nullable LastRow findLastRow(long fileId, long fileStartOffset, byte[] endKey) {
    long offset = LastRow.computeCacheOffset(fileStartOffset, endKey);
    return cache.findDecodedBlock(fileId, offset, /* countsAsUse= */ true) instanceof LastRow row
            && row.fileStartOffset() == fileStartOffset
            && Arrays.equals(row.endKey(), endKey)
        ? row
        : null;
  }

  public void addLastRow(long fileId, LastRow row) {
    cache.addDecodedBlock(
        new BlockId(fileId, LastRow.computeCacheOffset(row.fileStartOffset(), row.endKey())), row);
  }

  /**
   * Loads the data block at {@code blockIndex} of a partition and, in the same read, the blocks
   * from there to {@code readAheadIndex}, which may be lower or higher.
   */
  public void loadDataBlocks(
      long fileId,
      SortedBlock partition,
      int blockIndex,
      int readAheadIndex,
      boolean countsAsUse,
      RequestContext context) {
    if (!joinLoad(new BlockId(fileId, partition.getHandle(blockIndex, 0).offset()), context)) {
      loadBlocks(
          fileId,
          collectAbsentBlocks(fileId, partition, blockIndex, readAheadIndex),
          countsAsUse,
          context);
    }
  }

  /**
   * Makes sure that some blocks of {@code index} from {@code firstIndex} towards {@code lastIndex}
   * are cached or being loaded, unless the budget is spent. No request waits for such a load.
   *
   * @return the number of those blocks, at least 1
   */
  public int prefetchBlocks(long fileId, SortedBlock index, int firstIndex, int lastIndex) {
    int direction = lastIndex < firstIndex ? -1 : 1;
    int presentCount = 0;
    while (presentCount <= Math.abs(lastIndex - firstIndex)
        && isPresent(fileId, index.getHandle(firstIndex + direction * presentCount, 0))) {
      presentCount++;
    }
    if (presentCount > 0) {
      return presentCount;
    }
    List<BlockHandle> handles = collectAbsentBlocks(fileId, index, firstIndex, lastIndex);
    if (cache.canHoldPrefetchedBlocks() && budget.hasFreeBytes(MAX_READ_AHEAD_BYTES)) {
      RequestContext context = createContext();
      loadBlocks(fileId, handles, /* countsAsUse= */ false, context);
      context.releaseBlocks();
    }
    return handles.size();
  }

  /**
   * Lets a background thread decode the data blocks of {@code partition} from {@code firstIndex}
   * through {@code lastIndex}, which may be lower, unless the first of them needs no decoding.
   */
  public void decodeInBackground(
      long fileId, SortedBlock partition, int firstIndex, int lastIndex) {
    if (!cache.isDecodedOrPending(fileId, partition.getHandle(firstIndex, 0))) {
      int direction = lastIndex < firstIndex ? -1 : 1;
      cache.decodeInBackground(
          fileId,
          IntStream.rangeClosed(0, Math.abs(lastIndex - firstIndex))
              .mapToObj(distance -> partition.getHandle(firstIndex + direction * distance, 0))
              .toList());
    }
  }

  /** Returns the index of a partition, or starts a load for which no request waits. */
  public @Nullable SortedBlock prefetchPartitionIndex(
      long fileId, SortedBlock sectionIndex, int entryIndex, RequestContext context) {
    long offset = sectionIndex.getHandle(entryIndex, FileSummary.INDEX_HANDLE).offset();
    Cacheable index = findInMemory(fileId, offset, /* countsAsUse= */ true, context);
    if (index == null) {
      prefetchBlocks(fileId, sectionIndex, entryIndex, entryIndex);
    }
    return (SortedBlock) index;
  }

  private boolean isPresent(long fileId, BlockHandle handle) {
    var id = new BlockId(fileId, handle.offset());
    return cache.containsBlock(id) || runningLoads.containsKey(id);
  }

  private @Nullable Cacheable findInMemory(
      long fileId, long offset, boolean countsAsUse, RequestContext context) {
    Cacheable block = cache.findDecodedBlock(fileId, offset, countsAsUse);
    return block != null ? block : decodeBlock(new BlockId(fileId, offset), countsAsUse, context);
  }

  private @Nullable Cacheable decodeBlock(BlockId id, boolean countsAsUse, RequestContext context) {
    Cacheable retainedBlock = context.getBlocks().findBlock(id);
    if (retainedBlock != null) {
      return retainedBlock;
    }
    Cacheable block = cache.decodeCompressedBlock(id, countsAsUse, context);
    if (block != null) {
      context.getBlocks().offerDecodedBlock(id, block);
    }
    return block;
  }

  private boolean joinLoad(BlockId id, RequestContext context) {
    RequestBlocks.Load load = runningLoads.get(id);
    if (load != null) {
      context.addPendingLoad(context.getBlocks().joinLoad(load));
    }
    return load != null;
  }

  /** Returns adjacent handles in file order. Cached blocks between absent ones are read again. */
  private List<BlockHandle> collectAbsentBlocks(
      long fileId, SortedBlock partition, int firstIndex, int lastIndex) {
    int direction = Integer.signum(lastIndex - firstIndex);
    var handles = new ArrayList<>(List.of(partition.getHandle(firstIndex, 0)));

    for (int index = firstIndex + direction; index != lastIndex + direction; index += direction) {
      BlockHandle handle = partition.getHandle(index, 0);
      var id = new BlockId(fileId, handle.offset());
      // The distance includes the external values between the blocks.
      if (Math.abs(handle.offset() - handles.getFirst().offset()) + handle.length()
              > MAX_READ_AHEAD_BYTES
          || runningLoads.containsKey(id)) {
        break;
      }
      handles.add(handle);
    }
    while (handles.size() > 1
        && cache.containsBlock(new BlockId(fileId, handles.getLast().offset()))) {
      handles.removeLast();
    }
    return direction < 0 ? handles.reversed() : handles;
  }

  private void loadBlocks(
      long fileId, List<BlockHandle> handles, boolean countsAsUse, RequestContext context) {
    if (countsAsUse) {
      cache.recordMiss();
    }
    var ids = new ArrayList<BlockId>(handles.size());
    handles.forEach(handle -> ids.add(new BlockId(fileId, handle.offset())));
    long offset = handles.getFirst().offset();
    int length = (int) (handles.getLast().getEndOffset() - offset);
    startLoad(
        ids,
        length,
        () ->
            fileAccess.readAndDecode(
                fileId, offset, length, bytes -> cacheBlocks(fileId, handles, bytes, countsAsUse)),
        context);
  }

  /** Returns false if the request has to wait for {@code sizeBytes} of the budget instead. */
  private boolean startLoad(
      List<BlockId> ids,
      long sizeBytes,
      Supplier<CompletableFuture<List<LoadedBlock>>> read,
      RequestContext context) {
    CompletableFuture<Void> admission = context.getBlocks().requestAdmission(sizeBytes);
    if (admission != null) {
      context.addPendingLoad(admission);
      return false;
    }

    var load = new RequestBlocks.Load(new CompletableFuture<>(), sizeBytes);
    budget.chargeBytes(sizeBytes);
    ids.forEach(id -> runningLoads.put(id, load));
    context.addPendingLoad(context.getBlocks().joinLoad(load));
    Futures.forward(
        Futures.invoke(read)
            .whenComplete(
                (_, _) -> {
                  ids.forEach(runningLoads::remove);
                  budget.releaseBytes(sizeBytes);
                }),
        load.blocks());
    return true;
  }

  /** Verifies the adjacent blocks in {@code bytes}, and adds them to the cache. */
  private List<LoadedBlock> cacheBlocks(
      long fileId, List<BlockHandle> handles, byte[] bytes, boolean countsAsUse) {
    var blocks = new ArrayList<LoadedBlock>(handles.size());
    for (BlockHandle handle : handles) {
      int offset = (int) (handle.offset() - handles.getFirst().offset());
      BlockCodec.verifyBlock(bytes, offset, fileId, handle);
      var block =
          new LoadedBlock(new BlockId(fileId, handle.offset()), bytes, offset, handle.length());
      boolean isCached = cache.addCompressedBlock(fileId, handle, bytes, offset);
      if (BlockCodec.getKind(bytes, offset) != BlockCodec.DATA_KIND || (countsAsUse && !isCached)) {
        cache.addDecodedBlock(block.getId(), block.decodeBlock());
      }
      blocks.add(block);
    }
    return blocks;
  }

  private CompletableFuture<List<LoadedBlock>> readSummary(FileReference file, BlockId id) {
    long endOffset = file.getStartOffset() + file.getFileSizeBytes();
    long tailOffset = Math.max(file.getStartOffset(), endOffset - TAIL_BYTES);
    return fileAccess
        .readAndDecode(
            file.getFileId(),
            tailOffset,
            (int) (endOffset - tailOffset),
            tail -> verifyTail(file, tailOffset, tail))
        .thenCompose(
            tail -> {
              BlockHandle handle = FileSummary.decodeFooter(tail, file);
              return handle.offset() < tailOffset
                  ? readSummaryBlock(id, handle)
                  : completedFuture(
                      cacheSummary(id, handle, tail, (int) (handle.offset() - tailOffset)));
            });
  }

  /** Returns {@code tail}, or throws {@code CORRUPTED}. */
  private static byte[] verifyTail(FileReference file, long tailOffset, byte[] tail) {
    BlockHandle handle = FileSummary.decodeFooter(tail, file);
    if (handle.offset() >= tailOffset) {
      BlockCodec.verifyBlock(tail, (int) (handle.offset() - tailOffset), file.getFileId(), handle);
    }
    return tail;
  }

  private CompletableFuture<List<LoadedBlock>> readSummaryBlock(BlockId id, BlockHandle handle) {
    Supplier<CompletableFuture<List<LoadedBlock>>> read =
        () ->
            fileAccess.readAndDecode(
                id.fileId(),
                handle.offset(),
                handle.length(),
                bytes -> cacheSummary(id, handle, bytes, 0));
    return handle.length() > FileSummary.MAX_ROW_INDEX_BYTES
        ? cache.getLargeValueBudget().runTask(handle.length(), read)
        : read.get();
  }

  private List<LoadedBlock> cacheSummary(BlockId id, BlockHandle handle, byte[] bytes, int offset) {
    BlockCodec.verifyBlock(bytes, offset, id.fileId(), handle);
    return cacheDecodedBlock(id, BlockCodec.decodeBlock(bytes, offset, id.fileId()));
  }

  private List<LoadedBlock> cacheDecodedBlock(BlockId id, Cacheable block) {
    cache.addDecodedBlock(id, block);
    return List.of(new LoadedBlock(id, block));
  }
}
