package io.regionstore.log;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The ids of all logs that have ever been deleted, as bitmaps in the coordination store.
 *
 * <pre>
 * path  = /log-tombstones/N, where N = id / 65536 * 64 + id % 64
 * value = version:1 bitmap, whose little-endian bit (id % 65536) / 64 is set
 * </pre>
 *
 * Neighbouring ids are in different records, because their logs are often deleted together.
 */
final class LogTombstones {
  private static final byte FORMAT_VERSION = 1;
  private static final int IDS_PER_GROUP = 1 << 16;
  private static final int RECORDS_PER_GROUP = 64;

  private final CoordinationStore store;

  LogTombstones(CoordinationStore store) {
    this.store = store;
  }

  CompletableFuture<Boolean> containsLog(long logId) {
    return store
        .read(getPath(logId))
        .thenApply(stored -> decodeBitmap(logId, stored).get(getBitIndex(logId)));
  }

  /** Sets the log's bit, and starts again after a conflict with another deletion. */
  CompletableFuture<Void> addLog(long logId) {
    String path = getPath(logId);
    return store
        .read(path)
        .thenCompose(
            stored -> {
              BitSet bitmap = decodeBitmap(logId, stored);
              bitmap.set(getBitIndex(logId));
              byte[] value = encodeBitmap(bitmap);
              return stored.isEmpty()
                  ? store.create(path, value)
                  : store.compareAndSet(path, stored.get().version(), value);
            })
        .thenCompose(isWritten -> isWritten ? Futures.completedVoid() : addLog(logId));
  }

  private static byte[] encodeBitmap(BitSet bitmap) {
    byte[] bytes = bitmap.toByteArray();
    return ByteBuffer.allocate(1 + bytes.length).put(FORMAT_VERSION).put(bytes).array();
  }

  private static BitSet decodeBitmap(long logId, Optional<VersionedRecord> stored) {
    if (stored.isEmpty()) {
      return new BitSet();
    }
    ByteBuffer value = ByteBuffer.wrap(stored.get().value());
    if (!value.hasRemaining() || value.get() != FORMAT_VERSION) {
      throw new StoreException(
          ErrorCode.CORRUPTED, getPath(logId) + " does not have formatVersion=" + FORMAT_VERSION);
    }
    return BitSet.valueOf(value);
  }

  private static String getPath(long logId) {
    return "/log-tombstones/"
        + (logId / IDS_PER_GROUP * RECORDS_PER_GROUP + logId % RECORDS_PER_GROUP);
  }

  private static int getBitIndex(long logId) {
    return (int) (logId % IDS_PER_GROUP / RECORDS_PER_GROUP);
  }
}
