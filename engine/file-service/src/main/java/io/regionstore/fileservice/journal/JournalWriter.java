package io.regionstore.fileservice.journal;

import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The journal's group commit. Appends complete in order, once they are synced and in the {@link
 * JournalIndex}.
 *
 * <p>One disk task commits whatever is queued, and goes on until the queue is empty or its file is
 * full. So under load a commit costs a write, a sync and one wake-up of the event loop. Only the
 * queue is shared. All other state is owned by the event loop.
 */
final class JournalWriter {
  /** A commit takes no further append beyond this size. */
  private static final int MAX_COMMIT_BYTES = 2 << 20;

  private record Request(JournalPages.Append append, CompletableFuture<Void> result) {}

  private final Environment environment;
  private final DiskScheduler scheduler;
  private final JournalFiles files;
  private final JournalIndex index;
  private final long filePageCount;
  private final Queue<Request> queue = new ConcurrentLinkedQueue<>();

  /** The deletions in the active file, which its footer repeats. */
  private final List<JournalEntry> deletions = new ArrayList<>();

  private JournalManifest lastManifest;
  private @Nullable JournalFile activeFile;
  private JournalManifest manifestBeforeActiveFile = JournalManifest.NONE;

  /** Created in advance, so that no commit waits for the directory. */
  private @Nullable CompletableFuture<JournalFile> nextFile;

  /** Whether a disk task runs, or waits for its file. */
  private boolean isRunning;

  /** Whether {@link #startCommits} is scheduled for the end of the commit interval. */
  private boolean isStartScheduled;

  private long commitIntervalNanos;
  private long lastStartNanos;

  /** The disk task reads it, and makes only one commit until then. */
  private volatile long pacingEndNanos;

  JournalWriter(
      Environment environment,
      DiskScheduler scheduler,
      JournalFiles files,
      JournalIndex index,
      long fileBytes,
      JournalManifest lastManifest) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.files = files;
    this.index = index;
    this.filePageCount = fileBytes / Page.BYTES;
    this.lastManifest = lastManifest;
    lastStartNanos = environment.getEventLoop().getMonotonicNanos();
    pacingEndNanos = lastStartNanos;
  }

  /** Completes once {@code append} is durable. Its bytes are in use until the result completes. */
  CompletableFuture<Void> submitAppend(JournalPages.Append append) {
    var request = new Request(append, new CompletableFuture<>());
    queue.add(request);
    startIfIdle();
    return request.result();
  }

  void paceCommits(Duration interval, Duration duration) {
    commitIntervalNanos = interval.toNanos();
    pacingEndNanos = environment.getEventLoop().getMonotonicNanos() + duration.toNanos();
  }

  /** Returns the manifest of the last commit that is known to be synced. */
  JournalManifest getLastManifest() {
    return lastManifest;
  }

  /** Closes the oldest file before it is full, unless a commit is running or would need it. */
  void closeIfIdle(JournalFile oldestFile) {
    if (isRunning || files.isLastSpace(oldestFile)) {
      return;
    }
    if (oldestFile.equals(activeFile)) {
      finishFile(oldestFile);
    } else if (nextFile != null
        && nextFile.state() == Future.State.SUCCESS
        && oldestFile.equals(nextFile.resultNow())) {
      nextFile = null;
      files.closeThrough(oldestFile);
    }
  }

  private void startIfIdle() {
    if (isRunning || isStartScheduled || queue.isEmpty()) {
      return;
    }
    if (!isPaced()) {
      startCommits();
      return;
    }
    // Even without a delay, this waits for the other appends that have arrived.
    EventLoop loop = environment.getEventLoop();
    isStartScheduled = true;
    loop.schedule(
        Duration.ofNanos(
            Math.max(0, lastStartNanos + commitIntervalNanos - loop.getMonotonicNanos())),
        this::startCommits);
  }

  private boolean isPaced() {
    return environment.getEventLoop().getMonotonicNanos() - pacingEndNanos < 0;
  }

  private void startCommits() {
    isStartScheduled = false;
    isRunning = true;
    lastStartNanos = environment.getEventLoop().getMonotonicNanos();
    if (activeFile != null) {
      startTask(activeFile);
      return;
    }
    CompletableFuture<JournalFile> creation =
        nextFile == null || nextFile.isCompletedExceptionally() ? files.createFile() : nextFile;
    nextFile = null;
    Futures.handleOutcome(
        creation,
        file -> {
          activeFile = file;
          manifestBeforeActiveFile = lastManifest;
          deletions.clear();
          startTask(file);
        },
        failure -> failRequests(List.of(), failure));
  }

  private void startTask(JournalFile file) {
    JournalManifest previous = lastManifest;
    scheduler.trackOpenFile(file.getDiskFile());
    environment.getDiskExecutor().execute(() -> commitQueuedRequests(file, previous));
  }

  /** Runs on the disk executor. */
  private void commitQueuedRequests(JournalFile file, JournalManifest firstPrevious) {
    EventLoop loop = environment.getEventLoop();
    for (JournalManifest previous = firstPrevious; previous != null; ) {
      List<Request> batch = takeBatch();
      try {
        JournalManifest manifest =
            file.writeCommit(previous, batch.stream().map(Request::append).toList());
        boolean isLast = queue.isEmpty() || isPaced() || manifest.endPageIndex() >= filePageCount;
        loop.execute(() -> completeCommit(file, manifest, batch, isLast));
        previous = isLast ? null : manifest;
      } catch (IOException | RuntimeException exception) {
        loop.execute(() -> failRequests(batch, DiskScheduler.wrapFailure(exception)));
        return;
      }
    }
  }

  private List<Request> takeBatch() {
    var batch = new ArrayList<Request>();
    for (long byteCount = 0; byteCount < MAX_COMMIT_BYTES && !queue.isEmpty(); ) {
      batch.add(queue.remove());
      byteCount +=
          JournalManifest.computeEncodedBytes(1) + batch.getLast().append().bytes().remaining();
    }
    return batch;
  }

  private void completeCommit(
      JournalFile file, JournalManifest manifest, List<Request> batch, boolean isLast) {
    lastManifest = manifest;
    for (int requestIndex = 0; requestIndex < batch.size(); requestIndex++) {
      JournalEntry entry = manifest.entries().get(requestIndex);
      if (entry.isDeletion()) {
        deletions.add(entry);
      } else {
        index.addEntry(entry, batch.get(requestIndex).append().bytes());
      }
    }
    batch.forEach(request -> request.result().complete(null));
    if (nextFile == null && manifest.endPageIndex() >= filePageCount * 3 / 4) {
      nextFile = files.createFile();
    }
    if (manifest.endPageIndex() >= filePageCount) {
      file.markFull(new JournalFile.Overflow((int) filePageCount, manifest.endPageIndex()));
      finishFile(file);
    }
    if (isLast) {
      isRunning = false;
      startIfIdle();
    }
  }

  private void finishFile(JournalFile file) {
    closeActiveFile();
    var entries = new ArrayList<>(deletions);
    entries.addAll(index.listEntriesInFile(file.getSequence()));
    var footer =
        new JournalManifest(
            file.getSequence(),
            manifestBeforeActiveFile.fileSequence(),
            manifestBeforeActiveFile.lastCommit() + 1,
            lastManifest.lastCommit(),
            JournalPages.FIRST_PAGE_INDEX,
            lastManifest.endPageIndex(),
            entries);
    Futures.logFailure(
        file.access(scheduler, Priority.BULK_WRITE, pages -> pages.writeFooter(footer)),
        "writing the footer of " + file.getName());
  }

  private void closeActiveFile() {
    if (activeFile != null) {
      files.closeThrough(activeFile);
      activeFile = null;
    }
  }

  /**
   * Fails {@code batch}, and the queued requests too, because they would leave gaps in their
   * replicas.
   */
  private void failRequests(List<Request> batch, Throwable failure) {
    // A torn overwrite of the failed commit could consist of valid pages of both commits.
    closeActiveFile();
    var failedRequests = new ArrayList<>(batch);
    failedRequests.addAll(queue);
    queue.clear();
    failedRequests.forEach(request -> request.result().completeExceptionally(failure));
    isRunning = false;
    startIfIdle();
  }
}
