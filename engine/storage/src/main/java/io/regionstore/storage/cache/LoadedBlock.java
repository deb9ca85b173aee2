package io.regionstore.storage.cache;

import io.regionstore.storage.file.BlockCodec;
import io.regionstore.storage.row.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A verified block that requests hold between their attempts. It is decoded on first use, since
 * read-ahead also loads blocks that no request reaches. It is confined to the event loop.
 */
public final class LoadedBlock {
  private final BlockId id;
  private final byte[] array;
  private final int offset;
  private @Nullable Cacheable decodedBlock;

  /** Refers to the stored form at {@code array[offset]}. */
  LoadedBlock(BlockId id, byte[] array, int offset) {
    this.id = id;
    this.array = array;
    this.offset = offset;
  }

  LoadedBlock(BlockId id, Cacheable decodedBlock) {
    this(id, Bytes.EMPTY, 0);
    this.decodedBlock = decodedBlock;
  }

  public BlockId getId() {
    return id;
  }

  Cacheable decodeBlock() {
    if (decodedBlock == null) {
      decodedBlock = BlockCodec.decodeBlock(array, offset, id.fileId());
    }
    return decodedBlock;
  }
}
