package io.regionstore.storage.cache;

import io.regionstore.storage.file.BlockCodec;
import io.regionstore.storage.row.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A verified block that requests hold between their attempts. It counts against the {@link
 * ReadBudget} once, however many requests hold it. It is confined to the event loop.
 */
final class LoadedBlock {
  private final BlockId id;
  private final byte[] array;
  private final int offset;
  private final long sizeBytes;
  private @Nullable Cacheable decodedBlock;
  private int referenceCount;

  /** Refers to the stored form, which has {@code sizeBytes} at {@code array[offset]}. */
  LoadedBlock(BlockId id, byte[] array, int offset, long sizeBytes) {
    this.id = id;
    this.array = array;
    this.offset = offset;
    this.sizeBytes = sizeBytes;
  }

  LoadedBlock(BlockId id, Cacheable decodedBlock) {
    this(id, Bytes.EMPTY, 0, decodedBlock.getSizeBytes());
    this.decodedBlock = decodedBlock;
  }

  BlockId getId() {
    return id;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isDecoded() {
    return decodedBlock != null;
  }

  void addReference(ReadBudget budget) {
    if (referenceCount++ == 0) {
      budget.chargeBytes(sizeBytes);
    }
  }

  void releaseReference(ReadBudget budget) {
    if (--referenceCount == 0) {
      budget.releaseBytes(sizeBytes);
    }
  }

  /** Each call decodes a stored form again. */
  Cacheable decodeBlock() {
    return decodedBlock != null ? decodedBlock : BlockCodec.decodeBlock(array, offset, id.fileId());
  }
}
