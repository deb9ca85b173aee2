package io.regionstore.region.core;

import io.regionstore.protocol.SlowRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Keeps a bounded number of the slowest requests. A scan's report replaces its earlier one. */
public final class SlowestRequests {
  private static final int MAX_REQUEST_COUNT = 5;

  private final List<SlowRequest> requests = new ArrayList<>();

  public void addRequest(SlowRequest request) {
    requests.removeIf(
        other ->
            other.getNumber() == request.getNumber()
                && other.getServerName().equals(request.getServerName()));
    requests.add(request);
    requests.sort(Comparator.comparingLong(SlowRequest::getDurationNanos).reversed());
    if (requests.size() > MAX_REQUEST_COUNT) {
      requests.removeLast();
    }
  }

  /** Returns the requests, slowest first. */
  public List<SlowRequest> listRequests() {
    return List.copyOf(requests);
  }

  boolean isAmongSlowest(long durationNanos) {
    return requests.size() < MAX_REQUEST_COUNT
        || durationNanos > requests.getLast().getDurationNanos();
  }
}
