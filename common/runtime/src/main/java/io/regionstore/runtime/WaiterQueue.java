package io.regionstore.runtime;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Alternates between owners of type {@code K}, and keeps each owner's elements in FIFO order. */
public final class WaiterQueue<K, E> {
  private final Map<K, Set<E>> elementsByOwner = new LinkedHashMap<>();
  private int elementCount;

  public int getElementCount() {
    return elementCount;
  }

  public void addElement(K owner, E element) {
    if (elementsByOwner.computeIfAbsent(owner, absentOwner -> new LinkedHashSet<>()).add(element)) {
      elementCount++;
    }
  }

  /** Returns the next owner that {@code filter} accepts, or null if there is none. */
  public @Nullable K findOwner(Predicate<K> filter) {
    for (K owner : elementsByOwner.keySet()) {
      if (filter.test(owner)) {
        return owner;
      }
    }
    return null;
  }

  public E getFirstElement(K owner) {
    return Objects.requireNonNull(elementsByOwner.get(owner)).iterator().next();
  }

  /** Removes the first element of {@code owner}, which then follows all other owners. */
  public E takeFirstElement(K owner) {
    E element = getFirstElement(owner);
    removeElement(owner, element);
    Set<E> remainingElements = elementsByOwner.remove(owner);
    if (remainingElements != null) {
      elementsByOwner.put(owner, remainingElements);
    }
    return element;
  }

  /** Returns whether {@code element} was queued. */
  public boolean removeElement(K owner, E element) {
    Set<E> elements = elementsByOwner.get(owner);
    if (elements == null || !elements.remove(element)) {
      return false;
    }
    elementCount--;
    if (elements.isEmpty()) {
      elementsByOwner.remove(owner);
    }
    return true;
  }
}
