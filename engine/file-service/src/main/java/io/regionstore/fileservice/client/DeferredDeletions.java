package io.regionstore.fileservice.client;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Deletes, in the background, the files that no caller will come back for: those whose creation had
 * an unknown outcome, and those whose deletion failed. Otherwise they would stay until the end of
 * their creator's incarnation.
 */
final class DeferredDeletions {
  /** Long enough for a delayed creation to take effect before the deletion. */
  private static final Duration DELAY = Duration.ofSeconds(5);

  private static final int MAX_PENDING_COUNT = 10_000;

  private final EventLoop loop;
  private final LongFunction<CompletableFuture<Void>> deleter;
  private final Set<Long> pendingFileIds = new HashSet<>();
  private boolean isStopped;

  /** Uses {@code deleter}, which calls {@link #addFile} again if it fails. */
  DeferredDeletions(EventLoop loop, LongFunction<CompletableFuture<Void>> deleter) {
    this.loop = loop;
    this.deleter = deleter;
  }

  void addFile(long fileId) {
    if (pendingFileIds.size() < MAX_PENDING_COUNT && pendingFileIds.add(fileId)) {
      loop.schedule(DELAY, () -> deleteFile(fileId));
    }
  }

  void stop() {
    isStopped = true;
  }

  private void deleteFile(long fileId) {
    pendingFileIds.remove(fileId);
    if (!isStopped) {
      Futures.logFailure(deleter.apply(fileId), "deleting the unused fileId=" + fileId);
    }
  }
}
