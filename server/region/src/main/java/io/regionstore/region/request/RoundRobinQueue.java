package io.regionstore.region.request;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** A FIFO queue per client, from which elements are removed in round-robin order. */
final class RoundRobinQueue<T> {
  /** Has no empty queue. The first client is next. */
  private final LinkedHashMap<String, Deque<T>> queuesByClient = new LinkedHashMap<>();

  boolean isEmpty() {
    return queuesByClient.isEmpty();
  }

  /** An urgent element precedes the other elements of its client. */
  void addElement(String client, T element, boolean isUrgent) {
    Deque<T> queue = queuesByClient.computeIfAbsent(client, _ -> new ArrayDeque<>());
    if (isUrgent) {
      queue.addFirst(element);
    } else {
      queue.addLast(element);
    }
  }

  /** The queue must not be empty. */
  T removeNext() {
    Map.Entry<String, Deque<T>> first = queuesByClient.pollFirstEntry();
    T element = first.getValue().remove();
    if (!first.getValue().isEmpty()) {
      queuesByClient.put(first.getKey(), first.getValue());
    }
    return element;
  }
}
