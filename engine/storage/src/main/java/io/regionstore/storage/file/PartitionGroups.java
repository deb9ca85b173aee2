package io.regionstore.storage.file;

import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.FileAccess;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Shrinks an oversized summary in memory. With keys of 4 KiB, the summary of a file of 0.2.0 or
 * earlier has a quarter of the file's uncompressed bytes, which no cache or request could hold.
 *
 * <p>Consecutive partitions form a group, whose entry has their last key and the handles of all
 * their index blocks. The concatenation of those blocks is its index. A group has no filters.
 */
public final class PartitionGroups {
  /** Exceeds the summary of a file that ended at {@link FileSummary#MAX_ROW_INDEX_BYTES}. */
  static final int MAX_UNGROUPED_SUMMARY_BYTES = FileSummary.MAX_ROW_INDEX_BYTES + (1 << 20);

  private static final int TARGET_KEY_BYTES = 1 << 20;

  private PartitionGroups() {}

  /** Returns the index of the groups of the partitions in {@code sectionIndex}. */
  static SortedBlock groupPartitions(Slice sectionIndex) {
    int partitionsPerGroup = Math.ceilDiv(sectionIndex.getLength(), TARGET_KEY_BYTES);
    var entries = new ByteReader();
    entries.reset(sectionIndex.getArray(), sectionIndex.getOffset(), sectionIndex.getLength());
    var key = new Slice();
    var value = new Slice();
    var handles = new ArrayList<BlockHandle>();
    var groups = new ByteWriter(0);
    while (entries.hasRemaining()) {
      key.readField(entries);
      value.readField(entries);
      handles.add(BlockHandle.decode(value.getArray(), value.getOffset()));
      if (handles.size() == partitionsPerGroup || !entries.hasRemaining()) {
        key.writeField(groups);
        BlockHandle.encodeHandles(handles).writeField(groups);
        handles.clear();
      }
    }

    return SortedBlock.decode(groups.toByteArray());
  }

  /** Reads the index of the group that has {@code handles}. */
  public static CompletableFuture<SortedBlock> readGroupIndex(
      FileAccess fileAccess, long fileId, List<BlockHandle> handles) {
    return Futures.collectAll(
            handles.stream()
                .map(handle -> BlockCodec.readVerifiedBlock(fileAccess, fileId, handle))
                .toList())
        .thenApply(
            blocks -> {
              var content = new ByteWriter(0);
              for (int index = 0; index < blocks.size(); index++) {
                byte[] entries =
                    new byte
                        [BlockCodec.verifyBlock(blocks.get(index), 0, fileId, handles.get(index))];
                BlockCodec.extractContent(blocks.get(index), 0, fileId, entries);
                content.writeBytes(entries, 0, entries.length);
              }

              return SortedBlock.decode(content.toByteArray());
            });
  }
}
