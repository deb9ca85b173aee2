package io.regionstore.gateway;

import com.google.protobuf.ByteString;
import io.regionstore.client.ChangeStreamPage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one {@code ReadChangeStream} call. It covers each page from its arrival until its
 * changes are sent. A page that does not fit is discarded, and the call reserves its size before it
 * reads it again. The call never waits while it holds a page.
 */
final class ChangePageMemory {
  private static final long MIN_RESERVED_BYTES = 1 << 20;

  /** The page, the change that is being sent, and its encoding. */
  private static final int HEAP_BYTES_PER_PAGE_BYTE = 3;

  private final PageReservation reservation;
  private long reservedBytes;
  private long retainedBytes;

  /** The most that the pages since the latest reservation have needed, and so the next may. */
  private long peakBytes;

  /** The start key of a discarded page, whose {@link #discardedBytes} no other page may use. */
  private @Nullable ByteString discardedStartKey;

  private long discardedBytes;
  private boolean isWaiting;
  private boolean isClosed;

  ChangePageMemory(GatewayMemory memory, ConnectionUsage usage) {
    reservation = new PageReservation(memory, usage);
  }

  /** Runs {@code read} once the call may take its retained pages, or request further ones. */
  void acquireBytes(Executor loop, Runnable read) {
    if (retainedBytes > 0 || (reservedBytes > 0 && reservedBytes >= discardedBytes)) {
      read.run();
      return;
    }
    releaseReservation();
    long sizeBytes = Math.max(peakBytes, MIN_RESERVED_BYTES + discardedBytes);
    peakBytes = 0;
    isWaiting = true;
    reservation.acquireBytes(
        sizeBytes,
        loop,
        () -> {
          isWaiting = false;
          reservedBytes = sizeBytes;
          read.run();
        });
  }

  /** Returns whether the call may hold {@code page}, which has just arrived. */
  boolean tryRetainPage(ChangeStreamPage page) {
    long sizeBytes = estimateHeapBytes(page);
    ByteString startKey = page.queryCursor().getStartKey();
    boolean hasPriority = discardedStartKey == null || discardedStartKey.equals(startKey);
    boolean isRetained =
        sizeBytes == 0
            || tryReserve(retainedBytes + sizeBytes + (hasPriority ? 0 : discardedBytes));
    if (hasPriority) {
      discardedStartKey = isRetained ? null : startKey;
      discardedBytes = isRetained ? 0 : sizeBytes;
    }
    if (isRetained) {
      retainedBytes += sizeBytes;
      peakBytes = Math.max(peakBytes, retainedBytes);
    }
    return isRetained;
  }

  void releasePage(ChangeStreamPage page) {
    retainedBytes -= estimateHeapBytes(page);
  }

  /** Lets other calls take their turn, unless a retained or a discarded page needs the memory. */
  void releaseUnusedBytes() {
    if (retainedBytes == 0 && discardedStartKey == null) {
      releaseReservation();
    }
  }

  /** Also cancels a wait, and refuses all further pages. */
  void releaseAll() {
    isClosed = true;
    releaseReservation();
  }

  private boolean tryReserve(long totalBytes) {
    long sizeBytes = Math.max(reservedBytes, Math.max(MIN_RESERVED_BYTES, totalBytes));
    if (isClosed || isWaiting || !reservation.tryResize(sizeBytes, /* isPrefetch= */ false)) {
      return false;
    }
    reservedBytes = sizeBytes;
    return true;
  }

  private void releaseReservation() {
    reservation.releaseBytes();
    reservedBytes = 0;
  }

  private static long estimateHeapBytes(ChangeStreamPage page) {
    return (long) HEAP_BYTES_PER_PAGE_BYTE * page.result().getChanges().size();
  }
}
