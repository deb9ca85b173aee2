package io.regionstore.gateway;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Alternates between owners of type {@code K}, and keeps each owner's elements in FIFO order. */
final class WaiterQueue<K, E> {
  private final SequencedMap<K, SequencedSet<E>> elementsByOwner = new LinkedHashMap<>();
  private int elementCount;

  int getElementCount() {
    return elementCount;
  }

  void addElement(K owner, E element) {
    if (elementsByOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(element)) {
      elementCount++;
    }
  }

  /** Returns the next owner that {@code filter} accepts, or null if there is none. */
  @Nullable K findOwner(Predicate<K> filter) {
    for (K owner : elementsByOwner.keySet()) {
      if (filter.test(owner)) {
        return owner;
      }
    }
    return null;
  }

  E getFirstElement(K owner) {
    return Objects.requireNonNull(elementsByOwner.get(owner)).getFirst();
  }

  /** Removes the first element of {@code owner}, which then follows all other owners. */
  E takeFirstElement(K owner) {
    E element = getFirstElement(owner);
    removeElement(owner, element);
    SequencedSet<E> remainingElements = elementsByOwner.get(owner);
    if (remainingElements != null) {
      elementsByOwner.putLast(owner, remainingElements);
    }
    return element;
  }

  void removeElement(K owner, E element) {
    SequencedSet<E> elements = elementsByOwner.get(owner);
    if (elements != null && elements.remove(element)) {
      elementCount--;
      if (elements.isEmpty()) {
        elementsByOwner.remove(owner);
      }
    }
  }
}
