package io.regionstore.region.core;

import io.regionstore.protocol.Rejection;
import io.regionstore.runtime.EventLoop;
import io.regionstore.storage.WouldBlockException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Holds the requests whose keys are all in opening regions, and repeats them once one has opened.
 *
 * <p>After a rejection, a client would send its whole backlog again, which saturates the event loop
 * that also reads the log. The limit on blocked requests bounds their memory.
 *
 * <p>The rest of the backlog arrives just after the opening, and is older than the requests for any
 * other region. Confined to the event loop.
 */
public final class HeldRequests {
  /** No request is held for twice as long. The client's retry also notices a change of owner. */
  private static final Duration HOLD_TIME = Duration.ofMillis(400);

  /** The time after an opening in which the clients' retries arrive. */
  private static final Duration BACKLOG_TIME = Duration.ofMillis(200);

  private final EventLoop loop;
  private final RegionIndex regions;
  private final Set<Region> newlyOpenedRegions = new HashSet<>();
  private List<CompletableFuture<Void>> releases = new ArrayList<>();
  private EventLoop.ScheduledTask timer = () -> {};

  public HeldRequests(EventLoop loop, RegionIndex regions) {
    this.loop = loop;
    this.regions = regions;
  }

  /** {@code rejections} cover all keys of the request of {@code trace}. */
  public boolean shouldHold(RequestTrace trace, List<Rejection> rejections) {
    return rejections.size() == 1
        && rejections.getFirst().getIsOpening()
        && loop.getMonotonicNanos() - trace.getStartNanos() < HOLD_TIME.toNanos();
  }

  /** Returns the exception with which the request's step must end. */
  public WouldBlockException holdRequest() {
    if (releases.isEmpty()) {
      timer = loop.schedule(HOLD_TIME, this::releaseAll);
    }
    releases.add(new CompletableFuture<>());
    return new WouldBlockException(releases.getLast());
  }

  /** Returns whether the first key of the request of {@code trace} is in a newly opened region. */
  public boolean isPartOfBacklog(RequestTrace trace) {
    if (newlyOpenedRegions.isEmpty()) {
      return false;
    }
    byte[] key = trace.getFirstKey().toByteArray();
    return newlyOpenedRegions.contains(
        regions.getRanges(trace.getTableId()).find(key, 0, key.length));
  }

  public void handleOpening(List<Region> openedRegions) {
    newlyOpenedRegions.addAll(openedRegions);
    loop.schedule(BACKLOG_TIME, () -> openedRegions.forEach(newlyOpenedRegions::remove));
    releaseAll();
  }

  /** Repeats the held requests in a later task, in the order of their arrival. */
  private void releaseAll() {
    timer.cancel();
    List<CompletableFuture<Void>> dueReleases = releases;
    releases = new ArrayList<>();
    loop.execute(() -> dueReleases.forEach(release -> release.complete(null)));
  }
}
