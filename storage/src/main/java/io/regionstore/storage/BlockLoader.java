package io.regionstore.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.FileReference;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.BlockCache.BlockId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives requests the blocks of store files, on the event loop. A lookup that finds no block in
 * memory starts or joins a load, records it in the request's context, and returns null.
 */
final class BlockLoader {
  /** Holds the footer and, for all but large files, the summary. */
  private static final int TAIL_BYTES = 4 << 10;

  private static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  private final FileAccess fileAccess;
  private final BlockCache cache;
  private final Map<BlockId, CompletableFuture<Map<BlockId, Cacheable>>> runningLoads =
      new HashMap<>();

  BlockLoader(FileAccess fileAccess, BlockCache cache) {
    this.fileAccess = fileAccess;
    this.cache = cache;
  }

  @Nullable FileSummary findSummary(FileReference file, RequestContext context) {
    var id = new BlockId(file.getFileId(), BlockCache.getSummaryOffset(file.getStartOffset()));
    Cacheable summary = findInMemory(id, /* countsAsUse= */ true, context);
    if (summary == null && !joinLoad(id, context)) {
      startLoad(List.of(id), /* isMetadata= */ true, () -> readSummary(file), context);
    }
    return (FileSummary) summary;
  }

  /** Looks up an index or a filter. */
  @Nullable Cacheable findMetadataBlock(long fileId, BlockHandle handle, RequestContext context) {
    var id = new BlockId(fileId, handle.offset());
    Cacheable block = findInMemory(id, /* countsAsUse= */ true, context);
    if (block == null && !joinLoad(id, context)) {
      startLoad(
          List.of(id), /* isMetadata= */ true, () -> readBlocks(fileId, List.of(handle)), context);
    }
    return block;
  }

  /**
   * Looks up the data block at {@code blockIndex} of a partition. A miss also loads, in the same
   * read, the blocks from there to {@code readAheadIndex}, which may be lower or higher.
   */
  @Nullable SortedBlock findDataBlock(
      long fileId,
      SortedBlock partition,
      int blockIndex,
      int readAheadIndex,
      boolean countsAsUse,
      RequestContext context) {
    var id = new BlockId(fileId, partition.getHandle(blockIndex, 0).offset());
    Cacheable block = findInMemory(id, countsAsUse, context);
    if (block == null && !joinLoad(id, context)) {
      List<BlockHandle> handles =
          collectAbsentBlocks(fileId, partition, blockIndex, readAheadIndex);
      startLoad(
          handles.stream().map(handle -> new BlockId(fileId, handle.offset())).toList(),
          /* isMetadata= */ false,
          () -> readBlocks(fileId, handles),
          context);
    }
    return (SortedBlock) block;
  }

  private @Nullable Cacheable findInMemory(
      BlockId id, boolean countsAsUse, RequestContext context) {
    Cacheable block = context.findLoadedBlock(id);
    return block != null ? block : cache.findBlock(id, countsAsUse);
  }

  private boolean joinLoad(BlockId id, RequestContext context) {
    CompletableFuture<Map<BlockId, Cacheable>> load = runningLoads.get(id);
    if (load != null) {
      context.addPendingLoad(load);
    }
    return load != null;
  }

  /** Returns adjacent handles in file order. */
  private List<BlockHandle> collectAbsentBlocks(
      long fileId, SortedBlock partition, int firstIndex, int lastIndex) {
    int direction = Integer.signum(lastIndex - firstIndex);
    var handles = new ArrayList<>(List.of(partition.getHandle(firstIndex, 0)));
    long totalBytes = handles.getFirst().length();
    for (int index = firstIndex + direction; index != lastIndex + direction; index += direction) {
      BlockHandle handle = partition.getHandle(index, 0);
      var id = new BlockId(fileId, handle.offset());
      totalBytes += handle.length();
      if (totalBytes > MAX_READ_AHEAD_BYTES
          || runningLoads.containsKey(id)
          || cache.findBlock(id, /* countsAsUse= */ false) != null) {
        break;
      }
      handles.add(handle);
    }
    return direction < 0 ? handles.reversed() : handles;
  }

  private void startLoad(
      List<BlockId> ids,
      boolean isMetadata,
      Supplier<CompletableFuture<List<Cacheable>>> read,
      RequestContext context) {
    var load = new CompletableFuture<Map<BlockId, Cacheable>>();
    ids.forEach(id -> runningLoads.put(id, load));
    context.addPendingLoad(load);
    Futures.forward(
        Futures.invoke(read)
            .whenComplete((_, _) -> ids.forEach(runningLoads::remove))
            .thenApply(blocks -> cacheBlocks(ids, blocks, isMetadata)),
        load);
  }

  private Map<BlockId, Cacheable> cacheBlocks(
      List<BlockId> ids, List<Cacheable> blocks, boolean isMetadata) {
    var blocksById = new HashMap<BlockId, Cacheable>();
    for (int index = 0; index < ids.size(); index++) {
      blocksById.put(ids.get(index), blocks.get(index));
      cache.addBlock(ids.get(index), blocks.get(index), isMetadata);
    }
    return blocksById;
  }

  private CompletableFuture<List<Cacheable>> readBlocks(long fileId, List<BlockHandle> handles) {
    long offset = handles.getFirst().offset();
    return fileAccess
        .read(fileId, offset, (int) (handles.getLast().getEndOffset() - offset))
        .thenApply(
            bytes ->
                handles.stream()
                    .map(
                        handle ->
                            BlockCodec.decodeBlock(
                                bytes, (int) (handle.offset() - offset), fileId, handle))
                    .toList());
  }

  private CompletableFuture<List<Cacheable>> readSummary(FileReference file) {
    long endOffset = file.getStartOffset() + file.getFileSizeBytes();
    long tailOffset = Math.max(file.getStartOffset(), endOffset - TAIL_BYTES);
    return fileAccess
        .read(file.getFileId(), tailOffset, (int) (endOffset - tailOffset))
        .thenCompose(
            tail -> {
              BlockHandle handle = FileSummary.decodeFooter(tail, file);
              return handle.offset() < tailOffset
                  ? readBlocks(file.getFileId(), List.of(handle))
                  : completedFuture(
                      List.of(
                          BlockCodec.decodeBlock(
                              tail,
                              (int) (handle.offset() - tailOffset),
                              file.getFileId(),
                              handle)));
            });
  }
}
